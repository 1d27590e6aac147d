package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.catalog.witness.CatalogWitness;
import io.shunt.catalog.witness.LogPositions;
import io.shunt.catalog.witness.QuorumGate;
import io.shunt.catalog.witness.WitnessFile;
import io.shunt.catalog.witness.WitnessQuorum;
import io.shunt.catalog.witness.WitnessStore;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.CatalogCommand;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.LogPosition;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.WitnessMessage;
import io.shunt.protocol.wire.WitnessRecord;
import io.shunt.testkit.KnownIssue;
import io.shunt.testkit.SimulatedBackgroundExecutor;
import io.shunt.testkit.SimulatedNetwork;
import io.shunt.testkit.SimulatedNode;
import io.shunt.testkit.VirtualScheduler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The gates of two of five replicas, with three witnesses. The other replicas' answers are scripted. */
class WitnessTest {
    private static final List<String> WITNESS_IDS = List.of("intake-0", "intake-1", "intake-2");
    private static final long CATALOG_ID = 7;

    private final VirtualScheduler scheduler = new VirtualScheduler(1);
    private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
    private final Map<String, SimulatedNode> nodeById = new HashMap<>();
    private final Map<String, WitnessStore> storeById = new HashMap<>();
    private Topology topology = createTopology(CATALOG_ID, 1);
    private final Replica leader = new Replica("catalog-0");
    private final Replica candidate = new Replica("catalog-1");
    private Duration writeDuration = Duration.ofMillis(1);

    private final class Replica implements ReplicatedLog {
        final SimulatedNode node;
        final WitnessQuorum witnesses;
        final QuorumGate voteGate;
        final QuorumGate commitGate;
        LogPosition committedPosition;

        Replica(String nodeId) {
            node = network.addNode(nodeId);
            var stateMachine = new CatalogStateMachine(() -> {});
            CatalogCommand.Builder command = CatalogState.createCommand().setTopology(topology.getState());
            command.addVersionsBuilder().getInfoBuilder().setVersion(8).setSkippedVersionCount(7);
            stateMachine.apply(command.build().toByteString());
            witnesses = new WitnessQuorum(node.getContext(), this, stateMachine);
            voteGate = new QuorumGate(node.getLoop(), 4, witnesses::requestVotes);
            commitGate = new QuorumGate(node.getLoop(), 4, witnesses::storePosition);
            node.start(topology, witnesses);
        }

        @Override
        public void attach(StateMachine stateMachine, Runnable onStatusChanged) {}

        @Override
        public void append(ByteString command, Consumer<Boolean> onFinished) {
            throw new UnsupportedOperationException();
        }

        @Override
        public String getLeaderId() {
            return node.getId();
        }

        @Override
        public LogPosition getCommittedPosition() {
            return committedPosition;
        }

        List<String> acknowledge(long term, long index, String... peerIds) {
            return passGate(commitGate, LogPositions.create(term, term, index), peerIds);
        }

        List<String> vote(long term, long entryTerm, long entryIndex) {
            return passGate(voteGate, LogPositions.create(term, entryTerm, entryIndex), "A", "B");
        }

        /** Returns a live list of the peers whose replies the gate has released. */
        List<String> passGate(QuorumGate gate, LogPosition position, String... peerIds) {
            List<String> releasedIds = new ArrayList<>();
            for (String peerId : peerIds) {
                node.getLoop().execute(() -> gate.holdReply(peerId, position, () -> releasedIds.add(peerId)));
            }
            runUntilIdle();
            return releasedIds;
        }

        CompletableFuture<LogPosition> readPosition() {
            CompletableFuture<LogPosition> position = new CompletableFuture<>();
            node.getLoop().execute(() -> witnesses.readPosition(position::complete));
            runUntilIdle();
            return position;
        }
    }

    @BeforeEach
    void restartWitnesses() throws IOException {
        for (String nodeId : WITNESS_IDS) {
            Optional.ofNullable(nodeById.get(nodeId)).ifPresent(SimulatedNode::crash);
            SimulatedNode node = network.addNode(nodeId);
            nodeById.put(nodeId, node);
            WitnessStore store = storeById.computeIfAbsent(nodeId, _ -> new WitnessStore.InMemory());
            BackgroundExecutor background =
                    new SimulatedBackgroundExecutor(node.getLoop(), () -> writeDuration.toNanos());
            node.start(topology, new CatalogWitness(node.getContext(), store, background));
        }
    }

    @Test
    void commitsWithoutWitnessesOnlyWhenEveryReplicaAcknowledges() {
        WITNESS_IDS.forEach(network::isolate);

        List<String> releasedIds = leader.acknowledge(1, 5, "A", "B", "C");
        assertThat(releasedIds).containsExactly("A");

        assertThat(leader.acknowledge(1, 5, "D")).containsExactly("D");
        assertThat(releasedIds).containsExactly("A", "B", "C");
    }

    @Test
    void commitsNothingOnceTheWitnessesHavePromisedALaterGeneration() throws IOException {
        Envelope request = Envelope.newBuilder()
                .setWitness(WitnessMessage.newBuilder().setSurveyRequest(Generations.createGeneration(2, 1)))
                .build();
        candidate
                .node
                .getLoop()
                .execute(() ->
                        WITNESS_IDS.forEach(id -> candidate.node.getPeer(id).send(request)));
        runUntilIdle();
        restartWitnesses();

        assertThat(leader.acknowledge(1, 5, "A", "B")).containsExactly("A");
    }

    /** Otherwise a query could return the version, one holder die, and the others restart on old disks. */
    @Test
    void commitsOnlyAfterMostWitnessesHaveSyncedThePosition() throws IOException {
        runUntilIdle();
        writeDuration = Duration.ofSeconds(3);
        Cancellable isolation = network.isolate("intake-0");

        List<String> releasedIds = leader.acknowledge(1, 5, "A", "B");
        assertThat(releasedIds).containsExactly("A");
        runUntilIdle();
        assertThat(releasedIds).containsExactly("A", "B");

        restartWitnesses();
        isolation.cancel();
        assertThat(candidate.readPosition()).isCompletedWithValue(LogPositions.create(1, 1, 5));
        assertThat(storeById.get("intake-1").readRecord().getHighestVersion()).isEqualTo(8);
    }

    @Test
    void storesNoEntryThatOnlyAMinorityHolds() {
        leader.acknowledge(1, 9, "A");
        leader.acknowledge(1, 5, "B");

        assertThat(candidate.readPosition()).isCompletedWithValue(LogPositions.create(1, 1, 5));
    }

    /** A and B acknowledged index 6, lost it, and read the witnesses before the leader stored it there. */
    @Test
    void electsNoCandidateThatLacksACommittedEntry() {
        leader.acknowledge(1, 6, "A", "B");

        assertThat(candidate.vote(2, 1, 5)).containsExactly("A");
        assertThat(candidate.vote(3, 1, 6)).containsExactly("A", "B");
    }

    /** The other order of the same race. */
    @Test
    void commitsNothingInATermBeforeAnElection() throws IOException {
        leader.acknowledge(1, 5, "A", "B");
        assertThat(candidate.vote(2, 1, 5)).containsExactly("A", "B");
        restartWitnesses();

        assertThat(leader.acknowledge(1, 6, "A", "B")).containsExactly("A");
    }

    @Test
    void electsOneLeaderWhenReplicasVoteTwiceInATerm() {
        network.setDuplicationProbability(1);

        assertThat(leader.vote(2, 1, 5)).containsExactly("A", "B");
        assertThat(candidate.vote(2, 1, 5)).containsExactly("A");
    }

    @Test
    void witnessesOnEmptyDisksSupplyNoFloorUntilTheLeaderRefreshesThem() throws IOException {
        leader.acknowledge(1, 5, "A", "B");
        storeById.keySet().retainAll(Set.of("intake-0"));
        restartWitnesses();
        leader.vote(2, 1, 5);

        CompletableFuture<LogPosition> position = candidate.readPosition();
        assertThat(position).isNotDone();
        leader.committedPosition = LogPositions.create(2, 2, 6);
        runUntilIdle();

        assertThat(position).isCompletedWithValue(leader.committedPosition);
    }

    @Test
    void countsNoWitnessOfALaterMembershipOrOfAnotherCatalog() throws IOException {
        for (Topology other : List.of(createTopology(CATALOG_ID, 3), createTopology(CATALOG_ID + 2, 1))) {
            topology = other;
            restartWitnesses();

            assertThat(leader.acknowledge(1, 5, "A", "B")).doesNotContain("B");
        }
    }

    @Test
    void grantsNothingFromARecordThatItCannotSync() throws IOException {
        assertThat(leader.acknowledge(1, 5, "A", "B")).containsExactly("A", "B");
        AtomicBoolean isFailing = new AtomicBoolean(true);
        storeById.replaceAll((_, store) -> new FailingStore(store, isFailing));
        restartWitnesses();

        List<String> releasedIds = candidate.acknowledge(1, 5, "A", "B");
        assertThat(releasedIds).containsExactly("A");

        isFailing.set(false);
        scheduler.runFor(Duration.ofSeconds(15));
        assertThat(releasedIds).containsExactly("A", "B");
    }

    private record FailingStore(WitnessStore store, AtomicBoolean isFailing) implements WitnessStore {
        @Override
        public WitnessRecord readRecord() throws IOException {
            return store.readRecord();
        }

        @Override
        public void writeRecord(WitnessRecord record) throws IOException {
            store.writeRecord(record);
            syncRecord();
        }

        @Override
        public void syncRecord() throws IOException {
            if (isFailing.get()) {
                throw new IOException("Input/output error");
            }
        }

        @Override
        public ByteString readLocation() throws IOException {
            return store.readLocation();
        }
    }

    @Test
    void writesBothFilesAgainToSyncThem(@TempDir Path directory) throws IOException {
        WitnessFile file = WitnessFile.open(directory.resolve("witness"), List.of());
        List<Path> paths = List.of(file.path(), directory.resolve("witness.copy"));
        for (Path path : paths) {
            Files.setLastModifiedTime(path, FileTime.fromMillis(0));
        }

        file.syncRecord();

        for (Path path : paths) {
            assertThat(Files.getLastModifiedTime(path).toMillis()).isPositive();
        }
    }

    /** The offsets are in the hash, the length and the record. */
    @ParameterizedTest
    @ValueSource(ints = {0, 35, 37})
    void readsACorruptFileAsEmpty(int offset, @TempDir Path directory) throws IOException {
        WitnessFile file = new WitnessFile(directory.resolve("witness"));
        file.writeRecord(WitnessRecord.newBuilder().setHighestVersion(8).build());
        assertThat(file.readRecord().getHighestVersion()).isEqualTo(8);

        byte[] content = Files.readAllBytes(file.path());
        content[offset]--;
        Files.write(file.path(), content);
        Files.write(directory.resolve("witness.copy"), content);

        assertThat(file.readRecord()).isEqualTo(WitnessRecord.getDefaultInstance());
    }

    /** A full disk permits neither a new file nor a longer one. */
    @Test
    void writesALongerRecordIntoTheSpaceThatItHas(@TempDir Path directory) throws IOException {
        WitnessFile file = WitnessFile.open(directory.resolve("witness"), List.of());
        Path link = Files.createLink(directory.resolve("link"), file.path());
        long fileBytes = Files.size(link);
        ClusterState state = createTopology(CATALOG_ID, 2).getState();

        file.writeRecord(WitnessRecord.newBuilder().setTopology(state).build());

        assertThat(Files.isSameFile(file.path(), link)).isTrue();
        assertThat(file.path()).hasSize(fileBytes).hasSameBinaryContentAs(directory.resolve("witness.copy"));
        assertThat(file.readRecord().getTopology()).isEqualTo(state);
    }

    @Test
    void writesAFileOfFormat1WithoutFurtherSpace(@TempDir Path directory) throws Exception {
        Path path =
                Files.copy(Path.of(getClass().getResource("format-1.witness").toURI()), directory.resolve("witness"));
        Path link = Files.createLink(directory.resolve("link"), path);
        WitnessFile file = WitnessFile.open(path, List.of());

        file.writeRecord(file.readRecord());

        boolean isSameFile = Files.isSameFile(path, link);
        KnownIssue.expectFailure(
                "written in place",
                () -> assertThat(isSameFile).as("written in place").isTrue());
    }

    @Test
    void opensTheCopyOfAMissingFile(@TempDir Path directory) throws IOException {
        Path path = directory.resolve("witness");
        new WitnessFile(path)
                .writeRecord(WitnessRecord.newBuilder().setHighestVersion(8).build());

        Files.delete(path);

        assertThat(WitnessFile.open(path, List.of()).readRecord().getHighestVersion())
                .isEqualTo(8);
    }

    @Test
    void readsRecordsThatGrowAndShrinkDespiteOneTornFile(@TempDir Path directory) throws IOException {
        WitnessFile file = WitnessFile.open(directory.resolve("witness"), List.of());
        for (String tornName : List.of("witness", "witness.copy")) {
            for (int idCount : List.of(1, 20_000, 2)) {
                file.writeRecord(WitnessRecord.newBuilder()
                        .setTopology(ClusterState.newBuilder().addAllRevokedTokenIds(Collections.nCopies(idCount, 7L)))
                        .build());
                byte[] content = Files.readAllBytes(directory.resolve(tornName));
                Arrays.fill(content, 30, 40, (byte) -1);
                Files.write(directory.resolve(tornName), content);

                assertThat(file.readRecord().getTopology().getRevokedTokenIdsCount())
                        .isEqualTo(idCount);
            }
        }
    }

    @Test
    void reportsUnrecordedHistoryOnlyForFilesThatPrecedeTheRecord(@TempDir Path directory) throws IOException {
        Path path = directory.resolve("witness");
        Path scans =
                Files.createDirectories(directory.resolve("scans/lost+found")).getParent();
        WitnessFile.open(path, List.of(scans));
        Files.createFile(scans.resolve("state"));
        assertThat(WitnessFile.open(path, List.of(scans)).readRecord().getHasUnrecordedHistory())
                .isFalse();

        Files.delete(path);
        Files.delete(directory.resolve("witness.copy"));

        assertThat(WitnessFile.open(path, List.of(scans)).readRecord().getHasUnrecordedHistory())
                .isTrue();
    }

    /** Release 0.2.0 wrote it. */
    @Test
    void readsAFileOfFormat1() throws Exception {
        WitnessRecord record = WitnessFile.open(
                        Path.of(getClass().getResource("format-1.witness").toURI()), List.of())
                .readRecord();

        assertThat(record.getHighestVersion()).isEqualTo(20);
        assertThat(record.getTopology().getTokensList())
                .map(TokenGrant::getName)
                .containsExactly("test", "fixture");
        assertThat(record.getPosition().getEntryTerm()).isEqualTo(1);
    }

    /** Release 0.3.0 wrote it. Most of its reserved space is truncated. */
    @Test
    void readsAFileOfFormat2() throws Exception {
        WitnessRecord record = new WitnessFile(
                        Path.of(getClass().getResource("format-2.witness").toURI()))
                .readRecord();

        assertThat(record.getHead().getId().getVersion()).isEqualTo(2);
        assertThat(record.getGeneration().getId())
                .isEqualTo(record.getTopology().getCatalogId());
        assertThat(record.getTopology().getTokensList())
                .map(TokenGrant::getName)
                .containsExactly("second");
    }

    /** Release 0.4.0 wrote it. Most of its reserved space is truncated. */
    @Test
    void readsAFileOfFormat3() throws Exception {
        WitnessRecord record = new WitnessFile(
                        Path.of(getClass().getResource("format-3.witness").toURI()))
                .readRecord();

        assertThat(record.getHighestVersion()).isEqualTo(20);
        assertThat(record.getTopology().getClusterVersion()).isEqualTo(5);
        assertThat(record.getTopology().getTokensList())
                .map(TokenGrant::getName)
                .containsExactly("admin", "fixture");
    }

    @Test
    void readsAnUnreadableFileAsEmpty(@TempDir Path directory) throws IOException {
        assertThat(new WitnessFile(directory).readRecord()).isEqualTo(WitnessRecord.getDefaultInstance());
    }

    private void runUntilIdle() {
        scheduler.runFor(Duration.ofSeconds(2));
    }

    private static Topology createTopology(long catalogId, long epoch) {
        ClusterState.Builder state =
                ClusterState.newBuilder().setCatalogId(catalogId).setEpoch(epoch);
        WITNESS_IDS.forEach(id -> state.addMembers(TestCluster.createMember(id, NodeRole.INTAKE, 0)));
        return new Topology(state.build());
    }
}
