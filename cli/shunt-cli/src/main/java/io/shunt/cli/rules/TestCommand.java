package io.shunt.cli.rules;

import static java.util.Objects.requireNonNull;

import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.RuleMatcher.Match;
import io.shunt.api.Scan;
import io.shunt.api.Scorer;
import io.shunt.api.Verdict;
import io.shunt.cli.ConnectionOptions;
import io.shunt.cli.TextTable;
import io.shunt.json.ScanFile;
import io.shunt.launcher.ClusterDirectory;
import io.shunt.node.ScorerArchive;
import io.shunt.node.ScorerDigests;
import io.shunt.node.config.ClusterFile;
import io.shunt.node.config.ScorerConfig;
import io.shunt.node.sandbox.ProcessSandbox;
import io.shunt.protocol.ScorerDemand;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.rulefile.RuleFile;
import io.shunt.rules.MatchingVersion;
import io.shunt.rules.RuleIndex;
import io.shunt.worker.StandInScorer;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "test",
        description = "Screens a file of scans against a draft or a version, in this process. Nothing is stored.")
final class TestCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ConnectionOptions connection;

    @Parameters(paramLabel = "SCANS", description = "JSON Lines, a JSON array, or the body of POST /v1/screen.")
    private Path scanFile;

    @Option(names = "--draft", paramLabel = "FILE", description = "A rule file. It needs no running cluster.")
    private @Nullable Path draft;

    @Option(names = "--rule-version", paramLabel = "N", description = "Default: the active version.")
    private @Nullable Long version;

    @Option(
            names = "--score",
            paramLabel = "SCORER=N",
            description = "The score of every scan. Default: run the scorers that --dir configures.")
    private Map<String, Integer> fixedScores = new LinkedHashMap<>();

    /** Whether the cluster loads its scorers as release 0.2.0 did. */
    private boolean isParentFirst;

    @Override
    public Integer call() throws IOException {
        if (draft != null && version != null) {
            throw new IllegalArgumentException("--draft and --rule-version exclude each other");
        }
        List<Scan> scans;
        try (InputStream input = Files.newInputStream(scanFile)) {
            scans = ScanFile.readScans(input);
        }
        List<String> scorerNames = listScorerNames();
        RuleIndex index = buildIndex(scorerNames);
        try (ProcessSandbox sandbox = openSandbox()) {
            printVerdicts(scans, index, List.copyOf(createScorers(sandbox).values()), listOnDemandScorers(scorerNames));
        }
        return 0;
    }

    private void printVerdicts(List<Scan> scans, RuleIndex index, List<Scorer> scorers, ScorerSet onDemandScorers) {
        TextTable table = new TextTable("PARCEL", "STATION", "ID", "VERDICT");
        List<Verdict> verdicts = new ArrayList<>();
        for (Scan scan : scans) {
            ScorerDemand demand = index.findDemand(ScanCodec.locateFields(ScanCodec.encode(scan)), onDemandScorers);
            ScorerSet unneededScorers = onDemandScorers.minus(demand.scorers());
            int[] scores = new int[scorers.size()];
            Arrays.setAll(
                    scores,
                    scorerIndex -> unneededScorers.contains(scorerIndex)
                            ? 0
                            : scorers.get(scorerIndex).score(scan));
            Match match = index.match(scan, demand.maskScores(scores, onDemandScorers));
            table.addRow(scan.parcel(), scan.station(), scan.id(), ImpactPreview.formatMatch(match));
            verdicts.add(match.verdict());
        }
        spec.commandLine()
                .getOut()
                .append(table.format())
                .printf(
                        "%d clear, %d inspect, %d block%n",
                        Collections.frequency(verdicts, Verdict.CLEAR),
                        Collections.frequency(verdicts, Verdict.INSPECT),
                        Collections.frequency(verdicts, Verdict.BLOCK))
                .flush();
    }

    /** In the order of {@link #createScorers}. */
    private List<String> listScorerNames() throws IOException {
        Set<String> names = new LinkedHashSet<>();
        if (connection.getDirectory() != null) {
            ClusterDirectory.open(connection.getDirectory())
                    .getConfig()
                    .scorers()
                    .forEach(scorer -> names.add(scorer.name()));
        }
        names.addAll(fixedScores.keySet());
        return List.copyOf(names);
    }

    private ScorerSet listOnDemandScorers(List<String> scorerNames) throws IOException {
        if (connection.getDirectory() == null) {
            return ScorerSet.NONE;
        }
        List<ScorerConfig> configs =
                ClusterDirectory.open(connection.getDirectory()).getConfig().scorers();
        return ScorerSet.ofNames(ScorerConfig.listOnDemandNames(configs), scorerNames);
    }

    /** Runs the scorer classes as a worker does. Returns null if there is none. */
    private @Nullable ProcessSandbox openSandbox() throws IOException {
        if (connection.getDirectory() == null) {
            return null;
        }
        ClusterFile file = ClusterDirectory.open(connection.getDirectory()).getClusterFile();
        List<ScorerConfig> configs = file.config().scorers().stream()
                .filter(config -> config.className() != null)
                .toList();
        if (configs.isEmpty()) {
            return null;
        }
        ScorerArchive.Version configured =
                ScorerDigests.describeVersion(configs, file.path().resolveSibling(""));
        return new ProcessSandbox(
                configured.resolveDigest(isParentFirst ? configured.legacyDigest() : configured.digest()),
                file.path().resolveSibling("scorer-crash.log"));
    }

    private Map<String, Scorer> createScorers(@Nullable ProcessSandbox sandbox) throws IOException {
        Map<String, Scorer> scorers = new LinkedHashMap<>();
        if (connection.getDirectory() != null) {

            for (ScorerConfig config :
                    ClusterDirectory.open(connection.getDirectory()).getConfig().scorers()) {
                scorers.put(
                        config.name(),
                        config.className() == null
                                ? StandInScorer.createWithoutCost(config.name())
                                : scan -> requireNonNull(sandbox).computeScore(config.name(), scan));
            }
        }
        fixedScores.forEach((name, score) -> scorers.put(name, _ -> score));
        return scorers;
    }

    private RuleIndex buildIndex(List<String> scorerNames) throws IOException {
        List<Rule> rules;
        MatchingVersion matchingVersion = MatchingVersion.LATEST;
        if (draft != null) {
            List<String> validScorerNames = new ArrayList<>(scorerNames);
            validScorerNames.add(Conditions.DEFAULT_SCORER);
            rules = RuleFile.read(draft, validScorerNames).rules();
        } else {
            try (Catalog catalog = new Catalog(connection)) {
                Catalog.MatchedRules published = catalog.getMatchedRules(version);
                rules = published.rules();
                matchingVersion = published.matchingVersion();
                checkScorersActive(catalog, rules);
            }
        }
        for (Rule rule : rules) {
            if (needsOtherScorer(rule, scorerNames)) {
                throw new IllegalArgumentException(
                        "rule \"%s\" tests a score; pass --score %s=N, or --dir to run the cluster's scorers"
                                .formatted(rule.id(), getScorerName(rule)));
            }
        }
        return RuleIndex.build(rules, scorerNames, matchingVersion);
    }

    /** A published version must not get other scores here than in the cluster. */
    private void checkScorersActive(Catalog catalog, List<Rule> rules) throws IOException {
        if (connection.getDirectory() == null
                || rules.stream().noneMatch(rule -> needsOtherScorer(rule, fixedScores.keySet()))) {
            return;
        }
        ClusterFile file = ClusterDirectory.open(connection.getDirectory()).getClusterFile();
        long activeDigest = catalog.getScorerDigest();
        ScorerArchive.Version configured = ScorerDigests.describeVersion(
                file.config().scorers(), file.path().resolveSibling(""));
        isParentFirst = configured.resolveDigest(activeDigest).isParentFirst();
        if (!configured.hasDigest(activeDigest)) {
            throw new IllegalArgumentException(
                    "the scorers in %s differ from the active scorer_digest=%016x; pass --score SCORER=N, or test them on an export with --draft"
                            .formatted(file.path(), activeDigest));
        }
        if (!configured.hasSettingsOrderOf(activeDigest)) {
            throw new IllegalArgumentException(
                    "the active scorer_digest=%016x is from a release before 0.6.0, and omits the order of the settings; pass --score SCORER=N, or publish and activate the scorers in %s"
                            .formatted(activeDigest, file.path()));
        }
    }

    private static boolean needsOtherScorer(Rule rule, Collection<String> scorerNames) {
        return rule.conditions().minScore() != null && !scorerNames.contains(getScorerName(rule));
    }

    private static String getScorerName(Rule rule) {
        return Objects.requireNonNullElse(rule.conditions().scorer(), Conditions.DEFAULT_SCORER);
    }
}
