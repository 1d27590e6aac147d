package io.shunt.cli.rules;

import io.shunt.api.Conditions;
import io.shunt.api.Decision;
import io.shunt.api.DecisionHistory;
import io.shunt.api.Limits;
import io.shunt.api.Rule;
import io.shunt.api.RuleMatcher.Match;
import io.shunt.cli.ConnectionOptions;
import io.shunt.cli.TextTable;
import io.shunt.cli.TimeOptions;
import io.shunt.cli.history.FollowCommand;
import io.shunt.cli.history.ParcelCommand;
import io.shunt.client.ShuntClient;
import io.shunt.decisionlog.OfflineSearch;
import io.shunt.json.JsonOutput;
import io.shunt.json.ScanJson;
import io.shunt.rules.MatchingVersion;
import io.shunt.rules.RuleIndex;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code shunt decisions}. */
@Command(
        name = "decisions",
        description = "Finds a parcel's past verdicts and reproduces them, or follows all verdicts.",
        subcommands = FollowCommand.class)
public final class DecisionsCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ConnectionOptions connection;

    @Parameters(paramLabel = "PARCEL", arity = "0..1", description = "The exact value of the scan's parcel field.")
    private String parcel = "";

    @Option(
            names = "--log",
            paramLabel = "DIRECTORY",
            description =
                    "Reads the data directory of a stopped coordinator or intake node, or a copy, instead of asking the cluster. Repeatable.")
    private List<Path> logDirectories = new ArrayList<>();

    @Option(
            names = "--reproduce",
            description =
                    "Matches each logged scan and its scores against its rule version again, and fails on a difference.")
    private boolean reproduces;

    @Option(
            names = "--from",
            paramLabel = "TIME",
            description = "Omits earlier decisions: an RFC 3339 time, or an age such as 90s, 5m or 1h.")
    private @Nullable String from;

    @Override
    public Integer call() throws IOException {
        if (parcel.isEmpty()) {
            throw new CommandLine.ParameterException(spec.commandLine(), "Missing required parameter: 'PARCEL'");
        }
        DecisionHistory history = findHistory();
        PrintWriter errors = spec.commandLine().getErr();
        history.logs()
                .forEach(log ->
                        errors.println(TextTable.escapeText("Searched " + log.coordinator() + " from " + log.from())));
        String problem = logDirectories.isEmpty() ? "was not searched" : "was searched, but may lack records";
        history.gaps().forEach(gap -> ParcelCommand.printGap(spec, gap, problem));
        errors.flush();
        if (history.decisions().isEmpty()) {
            throw new IllegalArgumentException("the decision log has no record of parcel="
                    + TextTable.escapeText(parcel) + (history.gaps().isEmpty() ? "" : ", but the log is incomplete"));
        }
        history.decisions().forEach(this::printDecision);
        if (reproduces) {
            reproduce(history.decisions());
        }
        return 0;
    }

    private DecisionHistory findHistory() throws IOException {
        Instant fromTime = from == null ? null : TimeOptions.parseTime("--from", from, Instant.now());
        if (!logDirectories.isEmpty()) {
            return OfflineSearch.findByParcel(logDirectories, parcel, fromTime);
        }
        try (ShuntClient client = connection.createClient()) {
            return client.findDecisions(parcel, fromTime, Limits.MAX_DEADLINE).join();
        }
    }

    private void printDecision(Decision decision) {
        printLine("%s %s query_id=%s rule_version=%d: %s"
                .formatted(
                        decision.at(),
                        decision.type(),
                        decision.queryId(),
                        decision.ruleVersion(),
                        ImpactPreview.formatMatch(decision.match())));
        printLine("  decision_id=" + decision.decisionId() + " scores=" + decision.scores()
                + (decision.scorerDigest() == null ? "" : " scorer_digest=" + decision.scorerDigest()) + " scan="
                + JsonOutput.format(json -> ScanJson.write(json, decision.scan())));
    }

    private void reproduce(List<Decision> decisions) throws IOException {
        try (Catalog catalog = new Catalog(connection)) {
            RuleIndex index = null;
            long indexedVersion = 0;
            List<String> scorerNames = List.of();
            for (Decision decision : decisions) {
                if (index == null || decision.ruleVersion() != indexedVersion) {
                    indexedVersion = decision.ruleVersion();
                    List<Rule> rules = catalog.getRules(indexedVersion).rules();
                    scorerNames = rules.stream()
                            .filter(rule -> rule.conditions().minScore() != null)
                            .map(rule ->
                                    Objects.requireNonNullElse(rule.conditions().scorer(), Conditions.DEFAULT_SCORER))
                            .distinct()
                            .toList();
                    index = RuleIndex.build(rules, scorerNames, selectMatcher(decision));
                }
                // A record has no score of an on_demand scorer that its row did not need.
                Match match = index.match(
                        decision.scan(),
                        scorerNames.stream()
                                .mapToInt(name -> decision.scores().getOrDefault(name, Integer.MIN_VALUE))
                                .toArray());
                if (!isReproduced(decision, match)) {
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

    private static boolean isReproduced(Decision decision, Match match) {
        List<String> ruleIds = decision.match().ruleIds();
        return match.verdict() == decision.match().verdict()
                && match.ruleIds().size() == ruleIds.size() + decision.omittedRuleCount()
                && match.ruleIds().subList(0, ruleIds.size()).equals(ruleIds);
    }

    /** Returns the matcher that gave the verdict, or the nearest that this release implements. */
    private static MatchingVersion selectMatcher(Decision decision) {
        return MatchingVersion.fromNumber(Math.clamp(
                decision.matchingVersion(), MatchingVersion.V3.getNumber(), MatchingVersion.LATEST.getNumber()));
    }

    private static String describeMatchingChange(Decision decision) {
        return decision.matchingVersion() == selectMatcher(decision).getNumber()
                ? ""
                : " with this release's matching=%d, but a release with matching=%d logged the verdict; reproduce it with that release's `shunt rules test --draft`"
                        .formatted(selectMatcher(decision).getNumber(), decision.matchingVersion());
    }

    private void printLine(String line) {
        spec.commandLine()
                .getOut()
                .append(TextTable.escapeText(line))
                .append('\n')
                .flush();
    }
}
