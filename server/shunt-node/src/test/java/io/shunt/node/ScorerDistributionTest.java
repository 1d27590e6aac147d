package io.shunt.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.coordinator.admin.ScorerUploads;
import io.shunt.node.config.DirectoryTrees;
import io.shunt.node.config.ScorerConfig;
import io.shunt.protocol.ProtocolVersions;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.PackageChunks;
import io.shunt.protocol.codec.Sha256;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.wire.AdminRequest;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.NodeReport;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.PackageChunk;
import io.shunt.protocol.wire.PackageStatus;
import io.shunt.protocol.wire.ScorerVersion;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import io.shunt.testkit.SimulatedBackgroundExecutor;
import io.shunt.testkit.SimulatedNetwork;
import io.shunt.testkit.SimulatedNode;
import io.shunt.testkit.VirtualScheduler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A coordinator and workers with real archives, on a virtual clock. Their loader starts no process. */
class ScorerDistributionTest {
    private static final List<String> WORKER_IDS =
            IntStream.range(0, 6).mapToObj(index -> "rule-" + index).toList();
    private static final List<ScorerConfig> STAND_IN = List.of(ScorerConfig.createStandIn("risk", 0));

    /** Found by a birthday search: as the class of the scorer {@code risk}, both give one digest. */
    private static final List<String> COLLIDING_CLASS_NAMES = List.of("a.Cpilblielehohbilo", "a.Cbbklcobolafpalhg");

    private final VirtualScheduler scheduler = new VirtualScheduler(1);
    private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
    private final Map<String, Worker> workerById = new HashMap<>();
    private final List<ScorerArchive.Version> loadedVersions = new ArrayList<>();
    private final List<Long> killedDigests = new ArrayList<>();
    private final ClusterState.Builder state = ClusterState.newBuilder()
            .setEpoch(1)
            .setClusterVersion(ProtocolVersions.V0_5)
            .addScorerNames("risk")
            .setScorerDigest(ScorerConfig.computeSettingsDigest(STAND_IN));

    @TempDir
    private Path directory;

    private SimulatedNode coordinator;
    private ScorerUploads uploads;
    private ByteString packageBytes;
    private long digest;
    private long sentDataBytes;
    private boolean failsLoad;
    private TokenRole role = TokenRole.OPERATOR;

    private record Worker(SimulatedNode node, ScorerVersions versions, List<Component> components) {}

    @BeforeEach
    void startCluster() throws IOException {
        byte[] model = new byte[4 * PackageChunks.MAX_DATA_BYTES];
        new SplittableRandom(1).nextBytes(model);
        Files.write(directory.resolve("model.jar"), model);
        ScorerArchive.Version version = new FileScorerArchive(directory.resolve("client"))
                .addVersion(
                        List.of(ScorerConfig.createForClass("risk", "a.B", List.of("model.jar"), Map.of())), directory);
        digest = version.digest();
        ScorerPackages.writePackage(version, directory.resolve("package.zip"));
        packageBytes = ByteString.copyFrom(Files.readAllBytes(directory.resolve("package.zip")));
        WORKER_IDS.forEach(id -> state.addMembersBuilder().setId(id).setRole(NodeRole.RULE));
        for (String id : WORKER_IDS) {
            startWorker(id);
        }
        coordinator = network.addNode("coordinator-0");
        uploads = new ScorerUploads(coordinator.getContext(), null);
        coordinator.start(new Topology(state.build()), uploads);
        var _ = network.observe((_, _, envelope) -> sentDataBytes +=
                envelope.getScorerPackage().getReadReply().getChunk().getData().size());
    }

    @Test
    void loadsAnUploadOnEveryWorkerOnlyOnceItIsPublished() {
        assertThat(uploadPackage().getVersion().getDigest()).isEqualTo(digest);
        scheduler.runFor(Duration.ofSeconds(30));
        assertThat(listHolders()).isEmpty();

        network.drop((_, _, _) -> coordinator.getLoop().random().nextInt(10) == 0);
        network.setDuplicationProbability(0.2);
        publishVersion();

        assertThat(listHolders()).isEqualTo(WORKER_IDS);
    }

    @Test
    void anUploadContinuesFromTheStoredBytesAndMovesFromADeadWorker() throws IOException {
        sendChunk(0);
        sendChunk(PackageChunks.MAX_DATA_BYTES);
        String receiverId = WORKER_IDS.stream()
                .filter(id -> Files.exists(directory.resolve(id).resolve("transfers")))
                .findFirst()
                .orElseThrow();
        workerById.get(receiverId).node().crash();
        scheduler.runFor(Duration.ofSeconds(1));
        startWorker(receiverId);
        assertThat(sendChunk(0).getStoredByteCount()).isEqualTo(2 * PackageChunks.MAX_DATA_BYTES);

        workerById.get(receiverId).node().crash();

        assertThat(sendChunk(2 * PackageChunks.MAX_DATA_BYTES).getStoredByteCount())
                .isZero();
        assertThat(uploadPackage().getVersion().getDigest()).isEqualTo(digest);
    }

    @Test
    void refusesAnUploadWithOtherBytesOrWithoutPermission() {
        PackageChunk chunk = PackageChunk.newBuilder()
                .setSha256(Sha256.hash(packageBytes))
                .setByteCount(1)
                .setData(ByteString.copyFromUtf8("x"))
                .build();
        sendChunk(chunk);
        scheduler.runFor(Duration.ofSeconds(1));
        assertThat(sendChunk(chunk).getFailure().getMessage()).contains("do not have its sha256");
        assertThat(sendChunk(chunk.toBuilder().setByteCount(1L << 40).build())
                        .getFailure()
                        .getCode())
                .isEqualTo("LIMIT_EXCEEDED");
        assertThat(sendChunk(chunk.toBuilder().setOffset(1).build())
                        .getFailure()
                        .getCode())
                .isEqualTo("INVALID_ARGUMENT");

        role = TokenRole.ANALYST;
        assertThat(sendChunk(0).getFailure().getCode()).isEqualTo("PERMISSION_DENIED");
    }

    @Test
    void aWorkerWithAnEmptyOrDamagedDiskObtainsTheActiveVersion() throws IOException {
        uploadPackage();
        publishVersion();
        state.setScorerDigest(digest);
        announceTopology();
        List.of("rule-0", "rule-1").forEach(id -> workerById.get(id).node().crash());
        DirectoryTrees.delete(directory.resolve("rule-0"));
        Files.writeString(directory.resolve("rule-1/%016x/0-0".formatted(digest)), "damaged");

        startWorker("rule-0");
        startWorker("rule-1");

        scheduler.runFor(Duration.ofMillis(10));
        assertThat(workerById.get("rule-0").versions().getUnreadyReason()).isNotNull();
        scheduler.runFor(Duration.ofSeconds(3));
        assertThat(listHolders()).isEqualTo(WORKER_IDS);
        assertThat(workerById.get("rule-0").versions().getUnreadyReason()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWorkerWithAnEmptyDiskKeepsTheActiveOrderOfSettings(boolean isUnorderedDigest) throws IOException {
        List<ScorerConfig> activeScorers = createScorers("930630", "93");
        var archive = new FileScorerArchive(directory.resolve("rule-1"));
        ScorerArchive.Version version = ScorerDigests.describeVersion(activeScorers, directory);
        if (isUnorderedDigest) {
            digest = archive.addPackagedVersion(version, version.unorderedDigest(), /* isUpload= */ false)
                    .unorderedDigest();
        } else {
            digest = archive.addVersion(activeScorers, directory).digest();
        }
        state.setScorerDigest(digest);
        workerById.get("rule-0").node().crash();
        DirectoryTrees.delete(directory.resolve("rule-0"));

        startWorker("rule-0", createScorers("93", "930630"));
        announceTopology();

        assertThat(listHolders()).isEqualTo(WORKER_IDS);
        for (String id : WORKER_IDS) {
            assertThat(new FileScorerArchive(directory.resolve(id))
                            .findVersion(digest)
                            .orElseThrow()
                            .scorers()
                            .getFirst()
                            .settings()
                            .keySet())
                    .containsExactly("930630", "93");
        }
    }

    private static List<ScorerConfig> createScorers(String... keys) {
        Map<String, String> settings = new LinkedHashMap<>();
        List.of(keys).forEach(key -> settings.put(key, "1"));
        return List.of(ScorerConfig.createForClass("risk", "a.B", List.of("model.jar"), settings));
    }

    @Test
    void aCopyContinuesAfterTheReceiverRestartsAndItsSourceDies() throws IOException {
        uploadPackage();
        publishVersion();
        workerById.get("rule-0").node().crash();
        DirectoryTrees.delete(directory.resolve("rule-0"));
        List<String> sourceIds = new ArrayList<>();
        var _ = network.observe((senderId, _, envelope) -> {
            if (envelope.getScorerPackage().getReadReply().hasChunk()) {
                sourceIds.add(senderId);
            }
        });
        startWorker("rule-0");
        scheduler.runUntil(() -> sourceIds.size() == 4, Duration.ofSeconds(30));
        workerById.get("rule-0").node().crash();
        workerById.get(sourceIds.getLast()).node().crash();
        sentDataBytes = 0;

        startWorker("rule-0");
        scheduler.runFor(Duration.ofSeconds(30));

        assertThat(listHolders()).contains("rule-0");
        assertThat(sentDataBytes).isLessThan(packageBytes.size() - PackageChunks.MAX_DATA_BYTES);
    }

    @Test
    void aWorkerIsReadyAlthoughNoOtherHasTheActiveVersion() {
        state.setScorerDigest(digest);

        announceTopology();

        assertThat(workerById.get("rule-0").versions().getUnreadyReason()).isNull();
    }

    @Test
    void reportsAFailedLoadAndTriesAgain() {
        uploadPackage();
        failsLoad = true;
        publishVersion();
        NodeReport.Builder report = NodeReport.newBuilder();
        workerById.get("rule-0").versions().addToReport(report);
        assertThat(report.getScorerLoadErrors(0).getMessage()).isEqualTo("injected");
        assertThat(workerById.get("rule-0").versions().getUnreadyReason()).isNull();

        failsLoad = false;
        scheduler.runFor(Duration.ofMinutes(2));

        assertThat(listHolders()).isEqualTo(WORKER_IDS);
    }

    @Test
    void unloadsARemovedVersionAfterTheLongestQueryAndThenDeletesIt() {
        uploadPackage();
        publishVersion();

        state.clearScorerVersions();
        announceTopology();

        assertThat(listHolders()).isEqualTo(WORKER_IDS);
        scheduler.runFor(Duration.ofSeconds(20));
        assertThat(listHolders()).isEmpty();
        assertThat(killedDigests).hasSize(WORKER_IDS.size()).containsOnly(digest);
        scheduler.runFor(Duration.ofMinutes(10));
        assertThat(directory.resolve("rule-0").toFile().list())
                .containsExactly("%016x".formatted(state.getScorerDigest()));
    }

    @Test
    void workersLoadOnlyThePublishedOneOfTwoPackagesWithOneDigest() throws IOException {
        state.setClusterVersion(ProtocolVersions.V0_6);
        announceTopology();
        ByteString unpublishedPackage = createCollidingPackage(0);
        storeUploadOnWorker("rule-0", unpublishedPackage);
        workerById.get("rule-1").node().crash();
        startWorker("rule-1", createCollidingScorers(0));
        ByteString publishedHash =
                storeUploadOnWorker("rule-2", createCollidingPackage(1)).contentHash();

        state.addScorerContentsBuilder().setDigest(digest).setSha256(publishedHash);
        publishVersion();

        assertThat(listHolders()).isEqualTo(WORKER_IDS);
        assertThat(loadedVersions.stream()
                        .filter(version -> version.digest() == digest)
                        .skip(1))
                .as("the versions that follow rule-1's configured one")
                .hasSize(WORKER_IDS.size())
                .allMatch(version -> version.scorers().equals(createCollidingScorers(1)));
        packageBytes = unpublishedPackage;
        assertThat(uploadPackage().getFailure().getMessage()).contains("other content");
    }

    @Test
    void anUploadDoesNotReplaceTheConfiguredVersionThatTwoOperatorsActivate() throws IOException {
        state.setClusterVersion(ProtocolVersions.V0_6).setRequireSecondOperator(true);
        announceTopology();
        packageBytes = createCollidingPackage(0);
        assertThat(uploadPackage().getVersion().getContentSha256()).hasSize(32);
        String configuredId = WORKER_IDS.stream()
                .filter(id -> !Files.exists(directory.resolve(id).resolve("transfers")))
                .findFirst()
                .orElseThrow();
        workerById.get(configuredId).node().crash();
        startWorker(configuredId, createCollidingScorers(1));

        state.setScorerDigest(digest);
        announceTopology();

        assertThat(listHolders()).isEqualTo(WORKER_IDS);
        assertThat(loadedVersions).noneMatch(version -> version.scorers().equals(createCollidingScorers(0)));
    }

    private static List<ScorerConfig> createCollidingScorers(int index) {
        return List.of(ScorerConfig.createForClass("risk", COLLIDING_CLASS_NAMES.get(index), List.of(), Map.of()));
    }

    /** Also sets {@link #digest}, which is the same for both indexes. */
    private ByteString createCollidingPackage(int index) throws IOException {
        ScorerArchive.Version version = new FileScorerArchive(directory.resolve("client-" + index))
                .addVersion(createCollidingScorers(index), directory);
        digest = version.digest();
        assertThat(ScorerDigests.computeDigest(createCollidingScorers(1 - index), directory))
                .isEqualTo(digest);
        Path file = directory.resolve("package-" + index + ".zip");
        ScorerPackages.writePackage(version, file);
        return ByteString.copyFrom(Files.readAllBytes(file));
    }

    private ScorerArchive.Version storeUploadOnWorker(String id, ByteString content) throws IOException {
        var store = new ScorerPackageStore(new FileScorerArchive(directory.resolve(id)));
        PackageChunk chunk = PackageChunk.newBuilder()
                .setSha256(Sha256.hash(content))
                .setByteCount(content.size())
                .setData(content)
                .build();
        store.appendChunk(chunk);
        return store.installPackage(chunk, /* fetchedDigest= */ null);
    }

    private void startWorker(String id) throws IOException {
        startWorker(id, STAND_IN);
    }

    private void startWorker(String id, List<ScorerConfig> configuredScorers) throws IOException {
        SimulatedNode node = network.addNode(id);
        var archive = new FileScorerArchive(directory.resolve(id));
        Supplier<BackgroundExecutor> executors = () -> new SimulatedBackgroundExecutor(node.getLoop(), () -> 1_000_000);
        var versions = new ScorerVersions(
                node.getContext(),
                archive,
                archive.addVersion(configuredScorers, directory),
                this::loadScorers,
                executors,
                _ -> false);
        var server = new ScorerPackageServer(
                node.getLoop(),
                new ScorerPackageStore(archive),
                executors.get(),
                executors.get(),
                versions::postponeDeletion);
        var fetcher = new ScorerFetcher(node.getContext(), server);
        versions.setFetcher(fetcher);
        node.start(new Topology(state.build()), versions, server, fetcher);
        workerById.put(id, new Worker(node, versions, List.of(versions, server, fetcher)));
    }

    private LoadedScorers loadScorers(ScorerArchive.Version version) throws IOException {
        if (failsLoad) {
            throw new IOException("injected");
        }
        loadedVersions.add(version);
        return new LoadedScorers(version, List.of(), () -> killedDigests.add(version.digest()));
    }

    private List<String> listHolders() {
        return WORKER_IDS.stream()
                .filter(id -> workerById.get(id).versions().findScorers(digest) != null)
                .toList();
    }

    private void publishVersion() {
        state.addScorerVersions(
                ScorerVersion.newBuilder().setDigest(digest).addNames("risk").setIsPublished(true));
        announceTopology();
    }

    /** Then runs for a minute. */
    private void announceTopology() {
        var topology = new Topology(state.setEpoch(state.getEpoch() + 1).build());
        coordinator.getLoop().execute(() -> uploads.onTopology(topology));
        WORKER_IDS.stream()
                .map(workerById::get)
                .forEach(worker -> worker.node()
                        .getLoop()
                        .execute(() -> worker.components().forEach(component -> component.onTopology(topology))));
        scheduler.runFor(Duration.ofMinutes(1));
    }

    private PackageStatus uploadPackage() {
        PackageStatus status = sendChunk(0);
        while (status.getOutcomeCase() == PackageStatus.OutcomeCase.OUTCOME_NOT_SET) {
            status = sendChunk((int) status.getStoredByteCount());
        }
        return status;
    }

    private PackageStatus sendChunk(int offset) {
        return sendChunk(PackageChunk.newBuilder()
                .setSha256(Sha256.hash(packageBytes))
                .setByteCount(packageBytes.size())
                .setOffset(offset)
                .setData(packageBytes.substring(
                        offset, Math.min(packageBytes.size(), offset + PackageChunks.MAX_DATA_BYTES)))
                .build());
    }

    private PackageStatus sendChunk(PackageChunk chunk) {
        List<PackageStatus> statuses = new ArrayList<>();
        coordinator
                .getLoop()
                .execute(() -> uploads.handle(
                        AdminRequest.newBuilder().setScorerUpload(chunk).build(),
                        TokenGrant.newBuilder().addRoles(role).build(),
                        Duration.ofSeconds(30).toNanos(),
                        response -> statuses.add(response.getScorerUpload()),
                        failure -> statuses.add(
                                PackageStatus.newBuilder().setFailure(failure).build())));
        scheduler.runUntil(() -> !statuses.isEmpty(), Duration.ofSeconds(30));
        return statuses.getFirst();
    }
}
