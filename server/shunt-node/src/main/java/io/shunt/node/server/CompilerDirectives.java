package io.shunt.node.server;

import static java.util.stream.Collectors.joining;

import io.shunt.protocol.wire.NodeRole;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * Confines the C2 compiler to the warm-up, on a node where it would otherwise take the CPU time of queries. A method
 * that becomes hot later stays with C1. See journal/decisions/jvm-warm-up.md.
 */
final class CompilerDirectives {
    /** The warm-up runs every role, so C2 gets only this code and the role's own. It still inlines the rest. */
    private static final List<String> COMMON_PATTERNS = List.of(
            "java/util/concurrent/*.*",
            "io/netty/*.*",
            "com/google/protobuf/Coded*.*",
            "io/shunt/transport/*.*",
            "io/shunt/node/NodeAssembly.*",
            "io/shunt/protocol/codec/Scan*.*",
            "io/shunt/protocol/wire/Envelope*.*",
            "io/shunt/protocol/wire/Execution*.*",
            "io/shunt/protocol/wire/Task*.*");

    private static final List<String> COORDINATOR_PATTERNS = List.of(
            "java/lang/*.*",
            "java/nio/*.*",
            "java/util/*.*",
            "sun/security/provider/*.*",
            "com/google/protobuf/*.*",
            "io/shunt/api/*.*",
            "io/shunt/catalog/CatalogClient*.*",
            "io/shunt/catalog/CatalogMessages.*",
            "io/shunt/catalog/distribution/TopologyExchange*.*",
            "io/shunt/catalog/pin/*.*",
            "io/shunt/coordinator/*.*",
            "io/shunt/decisionlog/*.*",
            "io/shunt/http/*.*",
            "io/shunt/protocol/*.*",
            "io/shunt/query/*.*",
            "io/shunt/storage/retention/RetentionWindow.*",
            "io/shunt/storage/row/*.*",
            "io/shunt/storage/statistics/*.*",
            "io/shunt/storage/write/*.*");

    private static final List<String> INTAKE_PATTERNS = List.of(
            "io/shunt/worker/*.*",
            "io/shunt/storage/*.*",
            "io/shunt/protocol/wire/Storage*.*",
            "io/shunt/protocol/wire/Write*.*",
            "io/shunt/protocol/wire/Scan*.*");

    private static final List<String> CATALOG_PATTERNS = List.of(
            "java/util/*.*",
            "com/google/protobuf/*.*",
            "io/shunt/catalog/*.*",
            "io/shunt/protocol/metrics/*.*",
            "io/shunt/protocol/wire/Catalog*.*",
            "io/shunt/protocol/wire/Pin*.*");

    /** The whole matcher, of which the warm-up selects the hot methods. */
    private static final List<String> JOIN_PATTERNS = List.of("io/shunt/worker/*.*", "io/shunt/rules/*.*");

    /** The warm-up has no such rules or scans. Their searches take most of a row's time, so they are never excluded. */
    private static final List<String> SEARCH_PATTERNS =
            List.of("io/shunt/rules/Fuzzy*.*", "io/shunt/rules/Lattice*.*", "io/shunt/rules/RuleStore.*Lattice*");

    /**
     * A recall or a large result runs these for each row, so they repay their compilation within a second, and are never excluded on
     * its nodes. Join workers run some for one row in a hundred, and would all compile those in the same second of their traffic.
     */
    private static final List<String> ROW_PATTERNS = List.of(
            "io/shunt/json/*.*",
            "io/shunt/storage/store/Page*.*",
            "io/shunt/storage/row/ColumnBlock*.*",
            "io/shunt/protocol/codec/ScanColumns*.*",
            "io/shunt/protocol/codec/ValueDictionary.*",
            "io/shunt/rules/ColumnFilter.*",
            "io/shunt/rules/RuleMasks.*",
            "io/shunt/storage/store/Block*.*",
            "io/shunt/storage/store/FeedRead.*",
            "io/shunt/storage/row/Rows.*",
            "io/shunt/storage/row/RowFilter.*",
            "io/shunt/worker/Slice*.*",
            "io/shunt/query/execution/read/Recall*.*",
            "io/shunt/query/execution/result/Recall*.*",
            "io/shunt/protocol/codec/RowKey*.*",
            "io/shunt/protocol/codec/ScanParser.*",
            "io/shunt/rules/DeltaIndex.*Candidate",
            "io/shunt/rules/RuleIndex.*atch*",
            "io/shunt/rules/RuleIndex.loadFeatures",
            "io/shunt/rules/Segment.findCandidates",
            "io/shunt/rules/Scan*.*",
            "io/shunt/rules/Hs*.*",
            "io/shunt/rules/Terms.*",
            "io/shunt/rules/IntList.*",
            "io/shunt/rules/LongList.*",
            "io/shunt/rules/PhraseSearch.*",
            "io/shunt/rules/NormalizedText.*",
            "io/shunt/rules/TrigramFilter.mayOccur",
            "io/shunt/rules/KeyFilter.has*",
            "io/shunt/rules/CandidateTree.*",
            "io/shunt/rules/Bounds.computePoint");

    /** A line of {@code Compiler.codelist} with a method of a named class that C2 has compiled. */
    private static final Pattern OPTIMIZED_METHOD = Pattern.compile("(?m)^\\d+ 4 \\d+ ([\\w.$]+)\\.([\\w$]+)\\(");

    private CompilerDirectives() {}

    /** Lets C2 compile the code of {@code role}. That code waits for it, so a busy machine gets the same result. */
    static void beginWarmUp(NodeRole role) throws IOException {
        restrictC2(streamPatterns(role), /* isBlocking= */ true);
    }

    /** Lets C2 compile, in the background, every method that it has not been refused yet. */
    static void clearDirectives() throws IOException {
        runDiagnosticCommand("compilerDirectivesClear");
    }

    static Stream<String> streamPatterns(NodeRole role) {
        List<String> rolePatterns = switch (role) {
            case COORDINATOR -> COORDINATOR_PATTERNS;
            case INTAKE -> INTAKE_PATTERNS;
            case CATALOG -> CATALOG_PATTERNS;
            default -> JOIN_PATTERNS;
        };
        return Stream.of(COMMON_PATTERNS, SEARCH_PATTERNS, ROW_PATTERNS, rolePatterns)
                .flatMap(List::stream);
    }

    /** C2 may still replace its own code, which the JVM discards when a path such as an error's first runs. */
    static void endWarmUp(NodeRole role) throws IOException {
        Stream<String> optimizedMethods = OPTIMIZED_METHOD
                .matcher(runDiagnosticCommand("compilerCodelist"))
                .results()
                .map(method -> method.group(1).replace('.', '/') + "." + method.group(2));
        boolean joinsRows = role == NodeRole.RULE || role == NodeRole.MIXED;
        Stream<String> patterns =
                Stream.concat(SEARCH_PATTERNS.stream(), joinsRows ? Stream.empty() : ROW_PATTERNS.stream());
        restrictC2(Stream.concat(patterns, optimizedMethods.distinct()), /* isBlocking= */ false);
    }

    /** The JVM reads directives only from a file. The newest ones take precedence. */
    private static void restrictC2(Stream<String> methodPatterns, boolean isBlocking) throws IOException {
        Path file = Files.createTempFile("shunt-directives-", ".json");
        try {
            Files.writeString(file, """
                    [{"match": [%s], "c2": {"Exclude": false, "BackgroundCompilation": %b}},
                     {"match": "*.*", "c2": {"Exclude": true}}]
                    """.formatted(methodPatterns.collect(joining("\", \"", "\"", "\"")), !isBlocking));
            String output = runDiagnosticCommand("compilerDirectivesAdd", '"' + file.toString() + '"');
            if (!output.contains("directives added")) {
                throw new IOException("the JVM refused the compiler directives: " + output);
            }
        } finally {
            Files.delete(file);
        }
    }

    private static String runDiagnosticCommand(String operation, String... arguments) throws IOException {
        try {
            return (String) ManagementFactory.getPlatformMBeanServer()
                    .invoke(
                            new ObjectName("com.sun.management:type=DiagnosticCommand"),
                            operation,
                            new Object[] {arguments},
                            new String[] {String[].class.getName()});
        } catch (JMException e) {
            throw new IOException("the JVM's diagnostic command " + operation + " failed", e);
        }
    }
}
