package io.shunt.launcher;

import io.shunt.protocol.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/**
 * Restricts C2 to the code that runs for each packet or task, which a small node can compile during its warm-up, and to
 * the code that a recall runs for each stored row. The JVM
 * reads the directives from a file, which is written with the {@link AotCache}. See journal/roofline.md.
 */
final class CompilerDirectives {
    private static final String CONTENT = """
            [{"match": ["io/netty/*.*", "com/google/protobuf/*.*", "java/util/concurrent/*.*",
                        "io/shunt/transport/*.*", "io/shunt/worker/*.*", "io/shunt/protocol/wire/Envelope*.*",
                        "io/shunt/protocol/wire/Execution*.*", "io/shunt/protocol/wire/Task*.*",
                        "io/shunt/storage/PageReader.*", "io/shunt/storage/Rows.*", "io/shunt/storage/RowFilter.*",
                        "io/shunt/protocol/RowKeySet.*", "io/shunt/protocol/ScanParser.*",
                        "io/shunt/rules/DeltaIndex.isCandidate", "io/shunt/rules/RuleIndex.*atch*",
                        "io/shunt/rules/RuleIndex.loadFeatures", "io/shunt/rules/Segment.findCandidates",
                        "io/shunt/rules/Scan*.*", "io/shunt/rules/PhraseSearch.*", "io/shunt/rules/KeyFilter.has*",
                        "io/shunt/rules/CandidateTree.*", "io/shunt/rules/Bounds.computePoint"],
              "c2": {"Exclude": false}},
             {"match": "*.*", "c2": {"Exclude": true}}]
            """;

    private CompilerDirectives() {}

    static void writeFile(Path aotCache) throws IOException {
        DurableFiles.replace(locateFile(aotCache), temporaryFile -> {
            Files.writeString(temporaryFile, CONTENT);
            Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString("rw-r--r--"));
        });
    }

    static Path locateFile(Path aotCache) {
        return Path.of(aotCache + ".directives");
    }

    static List<String> listFlags(Path file) {
        return List.of(
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:CompilerDirectivesFile=" + file,
                // The JVM announces the directives, and standard output has only the log's JSON.
                "-XX:+DisplayVMOutputToStderr",
                // Recorded profiles would keep the other methods in code that counts its calls.
                "-XX:-AOTReplayTraining",
                // The warm-up reaches these thresholds.
                "-XX:Tier4InvocationThreshold=250",
                "-XX:Tier4MinInvocationThreshold=120",
                "-XX:Tier4CompileThreshold=2000",
                "-XX:Tier3InvokeNotifyFreqLog=8",
                "-XX:Tier4LoadFeedback=100");
    }
}
