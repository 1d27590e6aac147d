package io.shunt.cli.rules;

import io.shunt.api.RuleMatcher.Match;
import io.shunt.cli.ConnectionOptions;
import io.shunt.cli.TextTable;
import io.shunt.decisionlog.DecisionLog;
import io.shunt.decisionlog.DecisionRecord;
import io.shunt.decisionlog.DecisionSearch;
import io.shunt.json.JsonOutput;
import io.shunt.json.ScanJson;
import io.shunt.launcher.ClusterDirectory;
import io.shunt.protocol.RowMatcher;
import io.shunt.rules.RuleIndex;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code shunt decisions}. */
@Command(name = "decisions", description = "Finds a parcel's past verdicts in the decision log, and reproduces them.")
public final class DecisionsCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ConnectionOptions connection;

    @Parameters(paramLabel = "PARCEL", description = "The exact value of the scan's parcel field.")
    private String parcel;

    @Option(
            names = "--log",
            paramLabel = "DIRECTORY",
            description = "A coordinator's data or log directory, or a copy. Repeatable. Default: those in --dir.")
    private List<Path> logDirectories = new ArrayList<>();

    @Option(
            names = "--reproduce",
            description =
                    "Matches each logged scan and its scores against its rule version again, and fails on a difference.")
    private boolean reproduces;

    @Override
    public Integer call() throws IOException {
        DecisionSearch search = DecisionSearch.findByParcel(findLogDirectories(), parcel);
        PrintWriter errors = spec.commandLine().getErr();
        search.warnings().forEach(warning -> errors.println("shunt: warning: " + TextTable.escapeText(warning)));
        errors.flush();
        if (search.decisions().isEmpty()) {
            throw new IllegalArgumentException(
                    "the decision log has no record of parcel=" + TextTable.escapeText(parcel)
                            + (search.warnings().isEmpty() ? "" : ", but the log is incomplete"));
        }
        search.decisions().forEach(this::printDecision);
        if (reproduces) {
            reproduce(search.decisions());
        }
        return 0;
    }

    private List<Path> findLogDirectories() throws IOException {
        if (!logDirectories.isEmpty()) {
            return logDirectories.stream()
                    .map(path -> Files.isDirectory(path.resolve(DecisionLog.DIRECTORY_NAME))
                            ? path.resolve(DecisionLog.DIRECTORY_NAME)
                            : path)
                    .toList();
        }
        if (connection.getDirectory() == null) {
            throw new IllegalArgumentException("name the decision log with --dir or --log");
        }
        ClusterDirectory cluster = ClusterDirectory.open(connection.getDirectory());
        return cluster.getNodeIds().stream()
                .map(nodeId -> cluster.getDataDirectory(nodeId).resolve(DecisionLog.DIRECTORY_NAME))
                .filter(Files::isDirectory)
                .toList();
    }

    private void printDecision(DecisionRecord decision) {
        printLine("%s %s query_id=%s rule_version=%d: %s"
                .formatted(
                        decision.at(),
                        decision.type(),
                        decision.queryId(),
                        decision.ruleVersion(),
                        ImpactPreview.formatMatch(decision.match())));
        printLine("  scores=" + decision.scores()
                + (decision.scorerDigest() == null ? "" : " scorer_digest=" + decision.scorerDigest()) + " scan="
                + JsonOutput.format(json -> ScanJson.write(json, decision.scan())));
    }

    private void reproduce(List<DecisionRecord> decisions) throws IOException {
        try (Catalog catalog = new Catalog(connection)) {
            RuleIndex index = null;
            long indexedVersion = 0;
            for (DecisionRecord decision : decisions) {
                if (index == null || decision.ruleVersion() != indexedVersion) {
                    indexedVersion = decision.ruleVersion();
                    index = RuleIndex.build(
                            catalog.getRules(indexedVersion).rules(),
                            List.copyOf(decision.scores().keySet()));
                }
                Match match = index.match(
                        decision.scan(),
                        decision.scores().values().stream()
                                .mapToInt(Integer::intValue)
                                .toArray());
                if (!match.equals(decision.match())) {
                    throw new IOException("query_id=%s is not reproduced: rule_version=%d gives %s%s"
                            .formatted(
                                    decision.queryId(),
                                    indexedVersion,
                                    ImpactPreview.formatMatch(match),
                                    describeMatchingChange(decision)));
                }
            }
        }
        printLine("Reproduced %d of %<d verdicts".formatted(decisions.size()));
    }

    private static String describeMatchingChange(DecisionRecord decision) {
        return decision.matchingVersion() == RowMatcher.MATCHING_VERSION
                ? ""
                : " with this release's matching=%d, but a release with matching=%d logged the verdict; reproduce it with that release's `shunt rules test --draft`"
                        .formatted(RowMatcher.MATCHING_VERSION, decision.matchingVersion());
    }

    private void printLine(String line) {
        spec.commandLine()
                .getOut()
                .append(TextTable.escapeText(line))
                .append('\n')
                .flush();
    }
}
