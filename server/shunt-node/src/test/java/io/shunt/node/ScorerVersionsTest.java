package io.shunt.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.node.config.ScorerConfig;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.HeldScorers;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeReport;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.testkit.SimulatedBackgroundExecutor;
import io.shunt.testkit.SimulatedNetwork;
import io.shunt.testkit.SimulatedNode;
import io.shunt.testkit.VirtualScheduler;
import io.shunt.worker.scoring.LoadedScorer;
import io.shunt.worker.scoring.ScorerAdapter;
import io.shunt.worker.scoring.ScorerLimits;
import io.shunt.worker.scoring.ThreadBatchRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScorerVersionsTest {
    private static final Map<String, String> JOINED_SETTINGS = Map.of("region", "north, weight=900");
    private static final Map<String, String> SPLIT_SETTINGS = Map.of("region", "north", "weight", "900");

    /** Release 0.2.0 gives it to both settings, and wrote the fixture for the joined ones. */
    private static final String LEGACY_DIGEST = "547b8de665fa1903";

    @TempDir
    private Path directory;

    private int loadCount;
    private boolean loadsOnlyParentFirst;
    private boolean failsEveryLoad;
    private long activeDigest = HexFormat.fromHexDigitsToLong(LEGACY_DIGEST);
    private ScorerArchive.Version lastLoadedVersion;
    private VirtualScheduler scheduler;

    /** Whether another worker runs on the disk that 0.2.0 wrote. */
    private boolean hasPeer = true;

    @Test
    void settingsThatPrintAlikeHaveDifferentDigests() throws IOException {
        assertThat(computeDigest(JOINED_SETTINGS)).isNotEqualTo(computeDigest(SPLIT_SETTINGS));
        assertThat(computeDigest(Map.of("a=b", "c"))).isNotEqualTo(computeDigest(Map.of("a", "b=c")));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsScoringUnderTheLegacyDigestAndIgnoresALaterEdit(boolean hasArchive) throws IOException {
        hasPeer = !hasArchive;
        if (hasArchive) {
            copyFixture("scorers");
        }
        ScorerVersions versions = startWorker(JOINED_SETTINGS);

        assertThat(computeActiveScore(versions)).isEqualTo(100);
        assertThat(loadCount).isEqualTo(2);
        assertThat(lastLoadedVersion.isParentFirst()).isTrue();
        String newDigest = HexFormat.of().toHexDigits(computeDigest(JOINED_SETTINGS));
        assertThat(createReport(versions).getScorerDigest()).isEqualTo(newDigest);
        assertThat(createReport(versions).getHeldScorersList())
                .extracting(HeldScorers::getDigest)
                .containsExactly(newDigest, LEGACY_DIGEST);
        hasPeer = false;
        assertThat(computeActiveScore(startWorker(SPLIT_SETTINGS))).isEqualTo(100);
    }

    @Test
    void startsOnTheLegacyCopyOfAScorerThatLoadsOnlyParentFirst() throws IOException {
        hasPeer = false;
        loadsOnlyParentFirst = true;
        copyFixture("scorers");

        ScorerVersions versions = startWorker(JOINED_SETTINGS);

        assertThat(computeActiveScore(versions)).isEqualTo(100);
        assertThat(createReport(versions).getHeldScorersList())
                .extracting(HeldScorers::getDigest)
                .containsExactly(LEGACY_DIGEST);
    }

    @Test
    void scoresOnAnEmptyDiskWithAScorerThatLoadsOnlyParentFirst() throws IOException {
        loadsOnlyParentFirst = true;

        ScorerVersions versions = startWorker(JOINED_SETTINGS);

        assertThat(computeActiveScore(versions)).isEqualTo(100);
        assertThat(versions.getUnreadyReason()).isNull();
        assertThat(createReport(versions).getHeldScorersList())
                .extracting(HeldScorers::getDigest)
                .containsExactly(LEGACY_DIGEST);
    }

    @Test
    void isNotReadyInANewClusterWithAScorerThatLoadsOnlyParentFirst() throws IOException {
        loadsOnlyParentFirst = true;
        activeDigest = ScorerConfig.computeSettingsDigest(createScorers(JOINED_SETTINGS));

        assertThat(startWorker(JOINED_SETTINGS).getUnreadyReason()).contains("class_path");
    }

    @Test
    void failsToStartWithAScorerThatLoadsInNeitherOrder() {
        hasPeer = false;
        failsEveryLoad = true;

        assertThatThrownBy(() -> startWorker(JOINED_SETTINGS)).hasMessage("ClassCastException");
    }

    @Test
    void failsToStartWithAStandInWhoseProcessCannotStart() {
        hasPeer = false;
        failsEveryLoad = true;

        assertThatThrownBy(() -> startWorker(List.of(new ScorerConfig("risk", 1.0, null, null, List.of(), Map.of()))))
                .isInstanceOf(IOException.class);
    }

    @Test
    void settingsThatAreEditedAtTheUpgradeStayInactive() throws IOException {
        hasPeer = false;
        copyFixture("scorers");
        ScorerVersions versions = startWorker(SPLIT_SETTINGS);

        assertThat(computeActiveScore(versions)).isEqualTo(100);
        assertThat(createReport(versions).getScorerDigest()).isNotEqualTo(LEGACY_DIGEST);
        assertThat(computeScore(versions, computeDigest(SPLIT_SETTINGS))).isEqualTo(900);
    }

    @Test
    void emptyDiskDoesNotScoreEditedSettingsUnderTheLegacyDigest() throws IOException {
        List<?> scorers = startWorker(SPLIT_SETTINGS).findScorers(HexFormat.fromHexDigitsToLong(LEGACY_DIGEST));

        assertThat(scorers).as("scorers under the legacy digest").isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void emptyDiskScoresUnderTheLegacyDigestOnlyWithThePeersOrderOfSettings(boolean isReversed) throws IOException {
        var settings = new TreeMap<>(SPLIT_SETTINGS);
        new FileScorerArchive(directory.resolve("peer-scorers"))
                .addLegacyVersion(ScorerDigests.describeVersion(createScorers(settings), directory));
        scheduler = new VirtualScheduler(1);
        var network = new SimulatedNetwork(scheduler);
        startNode(network.addNode("rule-1"), "peer-scorers", createScorers(settings));

        ScorerVersions versions = startNode(
                network.addNode("rule-0"), "scorers", createScorers(isReversed ? settings.reversed() : settings));

        assertThat(versions.findScorers(activeDigest) == null)
                .as("lacks the active scorers")
                .isEqualTo(isReversed);
    }

    @Test
    void emptyDiskWithoutAPeerOffersItsAmbiguousSettingsOnlyUnderTheirNewDigest() throws IOException {
        hasPeer = false;
        ScorerVersions versions = startWorker(JOINED_SETTINGS);

        assertThat(createReport(versions).getHeldScorersList())
                .extracting(HeldScorers::getDigest)
                .containsExactly(HexFormat.of().toHexDigits(computeDigest(JOINED_SETTINGS)));
    }

    @Test
    void replacesADamagedCopyOfTheLegacyVersion() throws IOException {
        copyFixture("scorers");
        Files.writeString(directory.resolve("scorers", LEGACY_DIGEST, "0-0"), "damaged");

        assertThat(computeActiveScore(startWorker(JOINED_SETTINGS))).isEqualTo(100);
    }

    @Test
    void dataFileIsNoResourceUnderTheLegacyDigestOnAnEmptyDisk() throws IOException {
        Files.writeString(directory.resolve("model.txt"), "code");
        List<ScorerConfig> scorers =
                List.of(createScorers(JOINED_SETTINGS).getFirst().withClassPath(List.of("model.txt")));

        assertThat(computeActiveScore(startWorker(scorers))).isEqualTo(100);

        assertThat(lastLoadedVersion.scorers().getFirst().classPath()).containsExactly("0-0");
    }

    @Test
    void keepsOtherCopiesWhileTheFirstTopologyMayBeStale() throws IOException {
        var archive = new FileScorerArchive(directory.resolve("scorers"));
        long otherDigest =
                archive.addVersion(createScorers(Map.of()), directory).digest();

        startWorker(JOINED_SETTINGS);
        assertThat(archive.findVersion(otherDigest)).isPresent();

        scheduler.runFor(Duration.ofMinutes(10));
        assertThat(archive.findVersion(otherDigest)).isEmpty();
    }

    private ScorerVersions startWorker(Map<String, String> settings) throws IOException {
        return startWorker(createScorers(settings));
    }

    private ScorerVersions startWorker(List<ScorerConfig> scorers) throws IOException {
        scheduler = new VirtualScheduler(1);
        var network = new SimulatedNetwork(scheduler);
        SimulatedNode peer = network.addNode("rule-1");
        if (hasPeer) {
            copyFixture("peer-scorers");
            startNode(peer, "peer-scorers", scorers);
            loadCount = 0;
        }
        return startNode(network.addNode("rule-0"), "scorers", scorers);
    }

    private ScorerVersions startNode(SimulatedNode node, String archiveName, List<ScorerConfig> scorers)
            throws IOException {
        var archive = new FileScorerArchive(directory.resolve(archiveName));
        var versions = new ScorerVersions(
                node.getContext(),
                archive,
                archive.addVersion(scorers, directory),
                this::loadScorers,
                () -> new SimulatedBackgroundExecutor(node.getLoop(), () -> 1_000),
                _ -> false);
        ClusterState.Builder state = ClusterState.newBuilder().setEpoch(2).setScorerDigest(activeDigest);
        List.of("rule-0", "rule-1")
                .forEach(id -> state.addMembers(Member.newBuilder().setId(id).setRole(NodeRole.RULE)));
        node.start(new Topology(state.build()), versions);
        scheduler.runFor(Duration.ofSeconds(1));
        return versions;
    }

    private LoadedScorers loadScorers(ScorerArchive.Version version) throws IOException {
        if (failsEveryLoad || (loadsOnlyParentFirst && !version.isParentFirst())) {
            throw new IOException("ClassCastException");
        }
        loadCount++;
        lastLoadedVersion = version;
        return new LoadedScorers(
                version,
                List.of(LoadedScorer.createInWorker(
                        "risk",
                        new ScorerAdapter(_ -> Integer.parseInt(
                                version.scorers().getFirst().settings().getOrDefault("weight", "100"))),
                        ScorerLimits.UNDECLARED,
                        null)),
                () -> {});
    }

    private static int computeActiveScore(ScorerVersions versions) {
        return computeScore(versions, HexFormat.fromHexDigitsToLong(LEGACY_DIGEST));
    }

    private static int computeScore(ScorerVersions versions, long digest) {
        var runner = (ThreadBatchRunner) versions.findScorers(digest).getFirst().runner();
        return ((ScorerAdapter) runner.scorer()).scorer().score(null);
    }

    private static NodeReport createReport(ScorerVersions versions) {
        NodeReport.Builder report = NodeReport.newBuilder();
        versions.addToReport(report);
        return report.build();
    }

    private long computeDigest(Map<String, String> settings) throws IOException {
        return ScorerDigests.computeDigest(createScorers(settings), directory);
    }

    private List<ScorerConfig> createScorers(Map<String, String> settings) throws IOException {
        Files.writeString(directory.resolve("model.jar"), "code");
        return List.of(ScorerConfig.createForClass("risk", "a.B", List.of("model.jar"), settings));
    }

    private void copyFixture(String archiveName) throws IOException {
        Path target = Files.createDirectories(directory.resolve(archiveName, LEGACY_DIGEST));
        for (String name : List.of("scorers.yaml", "0-0")) {
            try (var input = getClass().getResourceAsStream("scorers-0.2.0/" + LEGACY_DIGEST + "/" + name)) {
                Files.copy(input, target.resolve(name), StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }
}
