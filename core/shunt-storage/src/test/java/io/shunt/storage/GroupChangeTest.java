package io.shunt.storage;

import static io.shunt.protocol.wire.ScanPage.Status.COMPLETE;
import static io.shunt.protocol.wire.ScanPage.Status.UNAVAILABLE;
import static io.shunt.storage.TestCluster.COORDINATOR_ID;
import static io.shunt.storage.TestCluster.getId;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.shunt.api.RowKey;
import io.shunt.protocol.GroupChanges;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.GroupCopyProgress;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.storage.TestCluster.Listing;
import io.shunt.storage.TestCluster.Write;
import io.shunt.storage.disk.MemoryDisk;
import io.shunt.storage.store.FreeSpace;
import io.shunt.testkit.KnownIssue;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of group 0. A comment in capitals names the variant of models/group.pml that the test rules out. */
class GroupChangeTest {
    private static final int A = 0;
    private static final int B = 1;
    private static final int C = 2;
    private static final int D = 3;
    private static final int E = 4;
    private static final int F = 5;
    private static final int G = 6;
    private static final int H = 7;

    private final Set<RowKey> keys = new HashSet<>();
    private TestCluster cluster = startCluster(4, 3);

    /** EARLY_READ. */
    @Test
    void answersNoReadOnAJoiningMemberBeforeItsCopy() {
        storeWithout(C);
        Cancellable heldCopy = holdRowPagesTo(E);
        announceChange(3, A, B, C, E);

        assertThat(cluster.readStatus(E)).isEqualTo(UNAVAILABLE);
        assertThat(cluster.get(E).isReady())
                .as("the node serves its other groups")
                .isTrue();
        assertEveryReadQuorumIsComplete();
        heldCopy.cancel();
        finishChange();
    }

    /** ONE_SOURCE. */
    @Test
    void waitsForASecondSource() {
        storeWithout(A);
        Cancellable partition = cluster.network.partition(List.of(getId(E)), List.of(getId(C), getId(D)));
        Cancellable heldDigests = cluster.network.hold((sender, receiver, envelope) -> sender.equals(getId(B))
                && receiver.equals(getId(E))
                && envelope.getStorage().getRepairReply().hasDigestPage());
        announceChange(3, A, B, C, E);
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(cluster.readStatus(E)).isEqualTo(UNAVAILABLE);
        assertThat(cluster.getGroup().hasChange()).isTrue();
        partition.cancel();
        heldDigests.cancel();
        finishChange();
    }

    /** NO_FENCE. */
    @Test
    void confirmsNoWriteOfAStaleCoordinatorAfterTheCopy() {
        cluster.nodeIdsWithoutCatalog.addAll(List.of(COORDINATOR_ID, getId(C), getId(D)));
        announceChange(3, A, B, C, E);

        assertThat(cluster.readStatus(E)).isEqualTo(COMPLETE);
        assertThat(cluster.write(cluster.createScans(1))).isEqualTo("OUTCOME_UNKNOWN");
    }

    /** NO_START_PIN. The source restarts with the topology of a stale catalog replica. */
    @ParameterizedTest
    @ValueSource(strings = {"intact", "old", "empty"})
    void staysFencedAfterARestart(String diskKind) {
        Topology staleTopology = cluster.topology;
        MemoryDisk disk = switch (diskKind) {
            case "intact" -> cluster.get(A).disk;
            case "old" -> cluster.get(A).disk.copy();
            default -> new MemoryDisk();
        };
        cluster.nodeIdsWithoutCatalog.addAll(List.of(COORDINATOR_ID, getId(C), getId(D)));
        announceChange(3, A, B, C, E);
        Topology currentTopology = cluster.topology;

        cluster.nodeIdsWithoutCatalog.add(getId(A));
        cluster.topology = staleTopology;
        cluster.restart(A, disk);
        cluster.topology = currentTopology;

        assertThat(cluster.write(cluster.createScans(1))).isEqualTo("OUTCOME_UNKNOWN");
    }

    /** MIXED_EPOCHS. */
    @Test
    void countsNoAcknowledgementOfAnEarlierEpoch() {
        Cancellable partition = cluster.network.partition(List.of(COORDINATOR_ID), List.of(getId(B), getId(C)));
        List<EncodedScan> scans = cluster.createScans(1);
        Write write = cluster.startWrite(scans, Duration.ofSeconds(30));
        cluster.runFor(Duration.ofMillis(50));
        announceChange(3, A, B, C, E);

        assertThat(write.outcome).isNull();
        partition.cancel();
        cluster.waitUntil(() -> "CONFIRMED".equals(write.outcome));
        keys.addAll(TestCluster.getKeys(scans));
        finishChange();
    }

    /** UNPINNED_READ: C and D would answer a stale reader, so no row may be confirmed in an epoch that a pin can miss. */
    @Test
    void confirmsNoWriteInAnEpochThatTheCoordinatorHasNotPinned() {
        cluster.nodeIdsWithoutCatalog.add(COORDINATOR_ID);
        announceChange(3, A, B, C, E);
        Write write = cluster.startWrite(cluster.createScans(1), Duration.ofSeconds(30));
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(write.outcome).isNull();
        cluster.nodeIdsWithoutCatalog.clear();
        cluster.runFor(Duration.ofMillis(20));
        assertThat(write.outcome).isEqualTo("CONFIRMED");
    }

    /** RETIRED_READ and EARLY_DELETE. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void answersNoReadOnARemovedMemberAndDeletesItsRowsOnlyAfterTheChange(boolean restarts) {
        storeWithout(A);
        ScanRange staleRange = cluster.createRange(0, cluster.getTime().minusSeconds(1), cluster.getTime());
        Cancellable heldCopy = holdRowPagesTo(E);
        announceChange(3, A, B, C, E);
        if (restarts) {
            cluster.restart(D, cluster.get(D).disk);
        }
        cluster.runFor(Duration.ofSeconds(5));
        MemoryDisk diskWithRows = cluster.get(D).disk.copy();

        assertThat(cluster.read(D, staleRange).status).isEqualTo(UNAVAILABLE);
        assertThat(listSegments(D)).isNotEmpty();
        heldCopy.cancel();
        finishChange();
        if (restarts) {
            cluster.restart(D, diskWithRows);
        }
        cluster.runFor(Duration.ofSeconds(3));

        assertThat(listSegments(D)).isEmpty();
        assertThat(cluster.get(D).getMetric("storage_rows")).isZero();
        assertThat(cluster.read(D, staleRange).status).isEqualTo(UNAVAILABLE);
        assertThat(cluster.readKeys(B, staleRange)).containsExactlyElementsOf(keys);
        cluster.restartAll();
        assertThat(cluster.get(D).getMetric("storage_corruptions_total")).isZero();
    }

    /** JOINING_SOURCE. */
    @Test
    void copiesFromNoJoiningMember() {
        storeWithout(A);
        Cancellable heldCopy = holdRowPagesTo(E, F, A);
        announceChange(3, A, B, C, E);
        announceChange(3, A, B, E, F);
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(cluster.readStatus(F)).isEqualTo(UNAVAILABLE);
        heldCopy.cancel();
        finishChange();
    }

    /** NO_COPY_ON_RETURN. D has heard of neither change, of only the second, or of both. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void copiesAgainWhenARemovedMemberReturns(int knownChangeCount) {
        storeWithout(A);
        if (knownChangeCount < 2) {
            cluster.nodeIdsWithoutCatalog.add(getId(D));
        }
        announceChange(3, A, B, C, E);
        cluster.runFor(Duration.ofSeconds(3));
        storeWithout(C);
        Cancellable heldCopy = holdRowPagesTo(C, D);
        cluster.startChange(3, A, B, C, D);
        if (knownChangeCount > 0) {
            cluster.nodeIdsWithoutCatalog.clear();
        }
        cluster.announceTopology();
        cluster.runFor(Duration.ofSeconds(1));

        assertEveryReadQuorumIsComplete();
        cluster.nodeIdsWithoutCatalog.clear();
        heldCopy.cancel();
        finishChange();
        assertThat(cluster.readKeys(D)).isEqualTo(keys);
    }

    /** UNRECOVERED_SOURCE and NEW_PEERS_ONLY. Only the leaving member still has the row. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoversFromTheLeavingMemberAfterTheLossOfADisk(boolean isEmpty) {
        cluster = startCluster(3, 2);
        MemoryDisk disk = isEmpty ? new MemoryDisk() : cluster.get(A).disk.copy();
        storeWithout(B);
        cluster.get(C).node.crash();
        cluster.startChange(2, A, B, E);
        cluster.restart(A, disk);
        cluster.announceTopology();
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(List.of(A, E)).allMatch(index -> cluster.readStatus(index) == UNAVAILABLE);
        cluster.start(C, cluster.get(C).disk);
        finishChange();
    }

    /** The copy has about 35 windows, and a request to a dead source times out after 2.5 s. */
    @Test
    void copyWaitsOnlyOnceForASourceThatHasDied() {
        cluster.setRetention(Duration.ofHours(1));
        storeWithout(A);
        Cancellable hold = holdRowPagesTo(E);
        announceChange(3, A, B, C, E);
        List.of(B, C).forEach(index -> cluster.get(index).node.crash());
        hold.cancel();

        cluster.runFor(Duration.ofSeconds(10));

        assertThat(cluster.getGroup().hasChange()).isFalse();
    }

    @Test
    void reportsACopyWhoseWritesBlock() {
        storeWithout(A);
        cluster.get(E).syncNanos = Duration.ofHours(1).toNanos();

        announceChange(3, A, B, C, E);
        cluster.runFor(Duration.ofSeconds(11));

        assertThat(cluster.get(E).replica.listCopies()).singleElement().matches(copy -> copy.getLacksSpace());
    }

    @Test
    void replacesTwoDeadMembersAtOnce() {
        storeWithout(A);
        storeWithout(B);
        List.of(C, D).forEach(index -> cluster.get(index).node.crash());
        announceChange(3, A, B, E, F);

        assertThat(cluster.getGroup().hasChange()).isFalse();
        assertThat(List.of(E, F)).allMatch(index -> cluster.readKeys(index).equals(keys));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void supersedingChangeSurvivesTheLossOfASourcesDisk(boolean restartsOtherSource) {
        Cancellable hold = supersedeReplacementOfTwoMembers();
        cluster.announceTopology();
        cluster.runFor(Duration.ofSeconds(1));

        cluster.restart(A, new MemoryDisk());
        if (restartsOtherSource) {
            cluster.restart(B, cluster.get(B).disk);
        }
        hold.cancel();
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(cluster.getGroup().hasChange()).isFalse();
        assertThat(List.of(A, B, G, H))
                .allMatch(index -> cluster.readKeys(index).equals(keys));
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "restart", "old disk"})
    void joiningMemberThatHasCopiedIsASourceOfTheNextChange(String fault) {
        List.of(G, H).forEach(cluster::addSpareNode);
        storeWithout(A);
        MemoryDisk oldDisk = cluster.get(E).disk.copy();
        cluster.completesChanges = false;
        Cancellable hold = holdRowPagesTo(F);
        announceChange(3, A, B, E, F);
        storeWithout(fault.equals("old disk") ? E : A);
        assertThat(GroupChanges.hasCopied(
                        cluster.getGroup(), cluster.get(E).replica.listCopies()))
                .isTrue();
        List.of(B, C, D, F).forEach(index -> cluster.get(index).node.crash());
        hold.cancel();
        cluster.topology = new Topology(cluster.topology.getState().toBuilder()
                .setGroups(0, GroupChanges.addCopiedSources(cluster.getGroup(), getId(E)::equals))
                .build());
        cluster.completesChanges = true;
        if (!fault.equals("none")) {
            cluster.get(E).node.crash();
        }
        cluster.startChange(3, A, E, G, H);
        cluster.announceTopology();
        if (!fault.equals("none")) {
            cluster.start(E, fault.equals("old disk") ? oldDisk : cluster.get(E).disk);
            cluster.runFor(Duration.ofSeconds(10));
            assertThat(cluster.readStatus(E)).isEqualTo(UNAVAILABLE);
            cluster.start(B, cluster.get(B).disk);
        }
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(cluster.getGroup().hasChange()).isFalse();
        assertThat(List.of(G, H)).allMatch(index -> cluster.readKeys(index).equals(keys));
    }

    /** Known issue: the nodes that have the rows are no sources. See journal/bugs/superseded-change-has-no-spare-source.md. */
    @Test
    void supersedingChangeSurvivesTheLossOfASourcesDiskBeforeTheSourcesHaveMerged() {
        supersedeReplacementOfTwoMembers().cancel();

        cluster.restart(A, new MemoryDisk());
        List.of(C, D, E, F).forEach(index -> cluster.start(index, cluster.get(index).disk));
        cluster.announceTopology();
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(cluster.readStatus(A)).isEqualTo(UNAVAILABLE);
        KnownIssue.expectFailure(
                "change is pending",
                () -> assertThat(cluster.getGroup().hasChange())
                        .as("change is pending")
                        .isFalse());
    }

    /** Commits the change to A, B, G and H, of which no node has learned. Returns the hold of the joining members' copies. */
    private Cancellable supersedeReplacementOfTwoMembers() {
        List.of(G, H).forEach(cluster::addSpareNode);
        storeWithout(B);
        List.of(C, D).forEach(index -> cluster.get(index).node.crash());
        Cancellable hold = holdRowPagesTo(E, F, G, H);
        announceChange(3, A, B, E, F);
        storeWithout(B);
        List.of(E, F).forEach(index -> cluster.get(index).node.crash());
        cluster.startChange(3, A, B, G, H);
        return hold;
    }

    /** NO_LATE_MERGE. A sweep from before the completion may have read a member that had not copied yet. */
    @Test
    void memberThatMissedItsRemovalAndReturnMergesBeforeItAnswers() {
        cluster.nodeIdsWithoutCatalog.add(getId(D));
        announceChange(3, A, B, C, E);
        storeWithout(C);
        cluster.failedNodeIds.add(getId(D));
        announceChange(3, A, B, C, D);
        assertThat(cluster.getGroup().hasChange()).isFalse();

        Cancellable heldCopy = holdRowPagesTo(D);
        cluster.nodeIdsWithoutCatalog.clear();
        cluster.announceTopology();
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(cluster.readStatus(D)).isEqualTo(UNAVAILABLE);
        heldCopy.cancel();
        cluster.waitUntilAllReady();
        assertThat(cluster.readKeys(D)).isEqualTo(keys);
    }

    /** NO_LATE_MERGE. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void joiningMemberThatMissedTheCompletionMergesBeforeItAnswers(boolean restarts) {
        storeWithout(A);
        storeWithout(B);
        Cancellable heldCopy = holdRowPagesTo(E);
        announceChange(3, A, B, C, E);
        cluster.failedNodeIds.add(getId(E));
        cluster.runFor(Duration.ofSeconds(1));
        if (restarts) {
            cluster.restart(E, cluster.get(E).disk);
        }
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(cluster.getGroup().hasChange()).isFalse();
        assertThat(cluster.readStatus(E)).isEqualTo(UNAVAILABLE);
        assertEveryReadQuorumIsComplete();
        heldCopy.cancel();
        cluster.waitUntilAllReady();
        assertThat(cluster.readKeys(E)).isEqualTo(keys);
    }

    @ParameterizedTest
    @ValueSource(ints = {B, E})
    void confirmsWritesDuringAChangeOfThreeMembersWhileOneIsDead(int deadIndex) {
        cluster = startCluster(3, 2);
        List.of(C, deadIndex).forEach(index -> cluster.get(index).node.crash());
        announceChange(2, A, B, E);

        keys.addAll(cluster.store(cluster.createScans(1)));

        cluster.start(deadIndex, cluster.get(deadIndex).disk);
        cluster.start(C, cluster.get(C).disk);
        finishChange();
    }

    @Test
    void reportsItsSpareSpaceAndTheSizeOfItsGroup() {
        storeBacklog();
        var _ = cluster.get(A).replica.describeHealth();
        cluster.runFor(Duration.ofSeconds(1));
        var health = cluster.get(A).replica.describeHealth();

        assertThat(health.getSpareBytes())
                .isPositive()
                .isLessThan(cluster.get(A).disk.getUsableBytes());
        assertThat(health.getBytesByReadyGroupIdOrThrow(0))
                .isCloseTo(cluster.get(A).getMetric("storage_disk_bytes"), within(1L));
    }

    /** SMALL_READ_QUORUM and EARLY_COMPLETION. Each row is on only two of the four survivors. */
    @ParameterizedTest
    @ValueSource(strings = {"intact", "old", "empty"})
    void shrinksToTheSurvivorsOfAZoneAndToleratesTheLossOfAFurtherDisk(String diskKind) {
        cluster = startCluster(6, 4);
        MemoryDisk oldDisk = cluster.get(A).disk.copy();
        storeWithout(A, B);
        storeWithout(B, C);
        storeWithout(C, D);
        List.of(E, F).forEach(index -> cluster.get(index).node.crash());
        Cancellable heldCopy = holdRowPagesTo(A, B, C, D);
        announceChange(3, A, B, C, D);

        assertThat(cluster.getGroup().getReadQuorum()).isEqualTo(3);
        assertEveryReadQuorumIsComplete();
        storeWithout(D);
        if (!diskKind.equals("intact")) {
            cluster.restart(A, diskKind.equals("old") ? oldDisk : new MemoryDisk());
        }
        heldCopy.cancel();
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(cluster.getGroup().getReadQuorum()).isEqualTo(2);
        assertEveryReadQuorumIsComplete();
    }

    /** Only the coordinator, or only one member, is told of the change. No write waits for a retry, which takes 100 ms. */
    @ParameterizedTest
    @CsvSource({"3, 0124, true", "3, 0124, false", "4, 012345, true", "4, 012345, false", "2, 012, true"})
    void confirmsEveryWritePromptlyDuringAChangeWhileOneMemberIsDead(
            int writeQuorum, String indexes, boolean tellsCoordinator) {
        cluster.get(D).node.crash();
        List<Write> writes = new ArrayList<>();
        for (int step = 0; step < 100; step++) {
            List<EncodedScan> scans = cluster.createScans(1);
            keys.addAll(TestCluster.getKeys(scans));
            writes.add(cluster.startWrite(scans, Duration.ofMillis(70)));
            if (step == 20) {
                Topology topology = cluster.startChange(
                        writeQuorum,
                        indexes.chars().map(Character::getNumericValue).toArray());
                (tellsCoordinator ? cluster.writer : cluster.get(A).replica).onTopology(topology);
            }
            cluster.runFor(Duration.ofMillis(2));
        }
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(writes).extracting(write -> write.outcome).containsOnly("CONFIRMED");
        assertThat(cluster.getGroup().hasChange()).isFalse();
        assertEveryReadQuorumIsComplete();
    }

    @Test
    void servesTheNewestSecondsWhileItCopiesEarlierOnes() {
        storeBacklog();
        cluster.getIntakes().forEach(intake -> intake.readNanos = MILLISECONDS.toNanos(20));
        ScanRange newestRange = cluster.createRange(0, cluster.getTime().minusSeconds(10), cluster.getTime());
        Set<RowKey> newestKeys = Set.copyOf(cluster.readKeys(A, newestRange));
        cluster.startChange(3, A, B, C, E);
        cluster.announceTopology();
        cluster.runFor(Duration.ofMillis(400));

        assertThat(Set.copyOf(cluster.readKeys(E, newestRange)).equals(newestKeys))
                .isTrue();
        assertThat(cluster.readStatus(E)).isEqualTo(UNAVAILABLE);
        GroupCopyProgress progress = cluster.get(E).replica.listCopies().getFirst();
        assertThat(progress.getRemainingRowCount()).isPositive().isEqualTo(keys.size() - progress.getRowCount());
        finishChange();
    }

    @Test
    void resumesACopyAfterPowerLossOnEveryNode() {
        storeBacklog();
        cluster.startChange(3, A, B, C, E);
        cluster.announceTopology();
        cluster.waitUntil(() -> cluster.get(E).getMetric("storage_rows") > keys.size() / 2);
        var random = new SplittableRandom(1);
        cluster.getIntakes().forEach(intake -> intake.disk.losePower(random));
        cluster.restartAll();

        assertThat(cluster.get(E).getMetric("storage_rows")).isEqualTo(keys.size());
        assertThat(cluster.get(E).getMetric("storage_repaired_rows_total")).isBetween(1L, keys.size() / 2L);
        assertEveryReadQuorumIsComplete();
    }

    @Test
    void pausesACopyBeforeItFillsTheDisk() {
        storeBacklog();
        MemoryDisk disk = cluster.get(E).disk;
        disk.setCapacity(FreeSpace.RESERVED_BYTES + (1 << 20));
        announceChange(3, A, B, C, E);
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(disk.getUsedBytes()).isLessThan(2 << 20);
        assertThat(cluster.get(E).replica.listCopies().getFirst().getLacksSpace())
                .isTrue();
        storeWithout(A);
        disk.setCapacity(Long.MAX_VALUE);
        finishChange();
    }

    @Test
    void reportsACopyWhoseWritesFail() {
        storeBacklog();
        cluster.get(E).writeBackFails = true;
        announceChange(3, A, B, C, E);
        cluster.runFor(Duration.ofSeconds(5));

        cluster.waitUntil(() -> cluster.get(E).replica.listCopies().stream().anyMatch(copy -> copy.getLacksSpace()));
    }

    /** One of the two failed members has each earlier row, so the two that have copied make a write quorum with it. */
    @Test
    void completesAChangeWithoutTwoFailedSources() {
        storeWithout(A);
        storeWithout(B);
        storeWithout(C);
        Cancellable heldCopy = holdRowPagesTo(A, E);
        List.of(B, C).forEach(index -> {
            cluster.get(index).node.crash();
            cluster.failedNodeIds.add(getId(index));
        });
        announceChange(3, A, B, C, E);
        heldCopy.cancel();
        cluster.waitUntil(() -> !cluster.getGroup().hasChange());
        cluster.get(D).node.crash();
        assertEveryReadQuorumIsComplete();
        assertThat(List.of(A, E))
                .allMatch(index -> cluster.get(index).replica.describeHealth().containsBytesByReadyGroupId(0));

        cluster.start(B, cluster.get(B).disk);
        cluster.start(C, new MemoryDisk());
        cluster.runFor(Duration.ofSeconds(10));
        assertEveryReadQuorumIsComplete();
    }

    @Test
    void stopsARunningCopyBeforeItTakesReservedSpace() {
        storeBacklog();
        cluster.get(E).disk.setCapacity(FreeSpace.RESERVED_BYTES + (6 << 20));
        announceChange(3, A, B, C, E);
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(cluster.get(E).getMetric("storage_rows")).isBetween(1L, keys.size() - 1L);
        assertThat(cluster.get(E).disk.getUsableBytes()).isGreaterThan(FreeSpace.RESERVED_BYTES);
    }

    @Test
    void copiesNoPageWhileQueriesWaitForTheSourcesDisks() {
        storeBacklog();
        cluster.get(D).node.crash();
        List<Listing> listings = new ArrayList<>();
        for (int index = 0; index < 3 * 20; index++) {
            listings.add(cluster.startRead(cluster.get(index % 3), cluster.createRetainedRange(), Duration.ZERO));
        }
        cluster.startChange(3, A, B, C, E);
        cluster.announceTopology();
        cluster.waitUntil(() -> listings.stream().anyMatch(listing -> listing.status == COMPLETE));

        assertThat(cluster.get(E).getMetric("storage_rows")).isZero();
        cluster.start(D, cluster.get(D).disk);
        finishChange();
    }

    /** The old disk remembers incarnations that D had before it left and was emptied. */
    @Test
    void suspectsNoMemberBecauseOfItsEarlierMembership() {
        cluster.restartAll();
        MemoryDisk oldDisk = cluster.get(A).disk.copy();
        announceChange(3, A, B, C, E);
        cluster.waitUntil(cluster.restart(D, new MemoryDisk())::isReady);
        announceChange(3, A, B, C, D);

        cluster.restart(A, oldDisk);

        cluster.waitUntil(() -> {
            assertThat(cluster.get(D).isReady()).isTrue();
            return cluster.get(A).isReady();
        });
    }

    /** C and D have lost rows, but only as they were replaced. Later they join again, and restart during their copy. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void suspectsNoJoiningMemberBecauseOfALossInItsEarlierMembership(boolean isDiskEmpty) {
        storeBacklog();
        Cancellable heldRecovery = holdRowPagesTo(C, D);
        for (int index : List.of(C, D)) {
            MemoryDisk disk = isDiskEmpty ? new MemoryDisk() : cluster.get(index).disk;
            listSegments(index).stream().limit(1).forEach(disk::delete);
            cluster.restart(index, disk);
        }
        cluster.runFor(Duration.ofSeconds(1));
        announceChange(3, A, B, E, F);
        finishChange();

        announceChange(3, A, B, C, D);
        List.of(C, D).forEach(index -> cluster.restart(index, cluster.get(index).disk));
        cluster.get(B).node.crash();
        heldRecovery.cancel();
        cluster.runFor(Duration.ofSeconds(8));

        assertThat(cluster.getGroup().hasChange()).isFalse();
        assertEveryReadQuorumIsComplete();
    }

    /** The witness has D's progress from before its removal. A's disk is the only one that the group has lost. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void suspectsNoJoiningMemberWhoseDiskWasReplacedAfterItsRemoval(boolean isDiskEmpty) {
        cluster.addWitness();
        cluster.restartAll();
        MemoryDisk disk = isDiskEmpty ? new MemoryDisk() : cluster.get(D).disk.copy();
        storeWithout(A);
        cluster.runFor(Duration.ofSeconds(2));
        announceChange(2, A, B, C);
        finishChange();
        cluster.waitUntil(cluster.restart(D, disk)::isReady);

        cluster.get(A).node.crash();
        Cancellable heldCopy = holdRowPagesTo(D);
        storeWithout(A);
        announceChange(2, A, B, D);
        cluster.start(A, new MemoryDisk());
        cluster.runFor(Duration.ofSeconds(1));
        heldCopy.cancel();

        finishChange();
        assertThat(cluster.readKeys(A)).isEqualTo(keys);
        assertThat(cluster.readKeys(D)).isEqualTo(keys);
    }

    /** C remembers incarnations that D had before it left and was emptied. */
    @Test
    void suspectsNoMemberWhenAFormerPeerJoinsAgain() {
        cluster.restartAll();
        announceChange(3, A, B, E, F);
        cluster.waitUntil(cluster.restart(D, new MemoryDisk())::isReady);
        announceChange(3, A, B, D, E);

        cluster.startChange(3, A, B, C, D);
        cluster.announceTopology();

        cluster.waitUntil(() -> {
            assertThat(cluster.get(D).isReady()).isTrue();
            return !cluster.getGroup().hasChange();
        });
    }

    /** A forced recovery of the catalog has lost the change. Only A, B and E have the row. */
    @Test
    void refusesReadsAndKeepsItsRowsUnderAnEarlierConfigurationUntilTheLossIsAccepted() throws IOException {
        Topology earlierTopology = cluster.topology;
        announceChange(3, A, B, C, E);
        storeWithout(C);
        cluster.restartWithTopology(earlierTopology.getState().toBuilder().setEpoch(100), A, B, D);
        cluster.announceTopology();
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(List.of(A, B, C, D)).allMatch(index -> cluster.readStatus(index) == UNAVAILABLE);
        assertThat(listSegments(E)).isNotEmpty();
        announceChange(3, A, C, D, F);
        assertThat(List.of(A, C, D, F)).allMatch(index -> cluster.readStatus(index) == UNAVAILABLE);
        for (TestCluster.Intake intake : cluster.getIntakes()) {
            intake.disk.write("accept-loss", 0, new byte[0]);
        }
        cluster.restartAll();
        assertThat(cluster.readStatus(F)).isEqualTo(COMPLETE);
    }

    @Test
    void keepsTheRowsOfAnotherGroupThatShareASegment() {
        cluster.addStation(6, D, E);
        cluster.waitUntilAllReady();
        ScanRange otherRange =
                cluster.createRange(1, cluster.getTime(), cluster.getTime().plusSeconds(1));
        List<RowKey> otherKeys = cluster.store(List.of(cluster.createScan(6, cluster.getTime())));
        storeWithout(A);
        cluster.runFor(Duration.ofSeconds(10));
        storeWithout(A);
        announceChange(3, A, B, C, E);
        cluster.runFor(Duration.ofSeconds(3));

        assertThat(listSegments(D)).hasSize(1);
        assertThat(cluster.readKeys(D, otherRange)).isEqualTo(otherKeys);
        announceChange(3, A, B, C, D);
        assertThat(cluster.readKeys(D, cluster.createRetainedRange())).containsExactlyInAnyOrderElementsOf(keys);
    }

    @Test
    void copySlowsDownWhileManyMembersJoinOtherGroups() {
        long aloneNanos = measureCopyNanos(0);

        assertThat(measureCopyNanos(7)).isCloseTo(aloneNanos, Percentage.withPercentage(25));
        assertThat(measureCopyNanos(63)).isBetween(3 * aloneNanos, 9 * aloneNanos);
    }

    /** Returns the time from the first to the last page of a copy. */
    private long measureCopyNanos(int otherJoiningCount) {
        keys.clear();
        cluster = startCluster(4, 3);
        storeBacklog();
        cluster.waitUntilAllReady();
        ClusterState.Builder state = cluster.topology.getState().toBuilder();
        for (int groupId = 1; groupId <= otherJoiningCount; groupId++) {
            state.addGroupsBuilder()
                    .setId(groupId)
                    .addStations("station-" + groupId)
                    .addReplicas("joining-" + groupId)
                    .getChangeBuilder()
                    .addSources("source-" + groupId);
        }
        cluster.publishTopology(state);
        // The steps of the copy then outweigh its retry timers.
        cluster.network.setDelay(Duration.ofMillis(20), Duration.ofMillis(20));
        List<Long> pageNanos = new ArrayList<>();
        cluster.network.drop((_, receiver, envelope) -> {
            if (receiver.equals(getId(E))
                    && envelope.getStorage().getRepairReply().hasRowPage()) {
                pageNanos.add(cluster.scheduler.nanoTime());
            }
            return false;
        });
        cluster.startChange(3, A, B, C, E);
        cluster.announceTopology();
        cluster.waitUntil(() -> !cluster.getGroup().hasChange());
        assertThat(cluster.readKeys(E)).isEqualTo(keys);
        return pageNanos.getLast() - pageNanos.getFirst();
    }

    /** Background repair is off, because it would hide a row that a change has missed. */
    private static TestCluster startCluster(int replicaCount, int writeQuorum) {
        var cluster = new TestCluster(1, replicaCount, writeQuorum);
        IntStream.rangeClosed(replicaCount, F).forEach(cluster::addSpareNode);
        cluster.network.drop((_, _, envelope) ->
                envelope.getStorage().getRepairRequest().getDigestQuery().getSettledOnly());
        cluster.waitUntilAllReady();
        return cluster;
    }

    private void storeWithout(int... indexes) {
        Cancellable partition = cluster.network.partition(List.of(COORDINATOR_ID), listIds(indexes));
        keys.addAll(cluster.store(cluster.createScans(1)));
        cluster.runFor(Duration.ofMillis(50));
        partition.cancel();
    }

    /** Stores 1,000 rows in each of the last 80 seconds. The restart empties the caches. */
    private void storeBacklog() {
        Instant now = cluster.getTime();
        for (int ageSeconds = 80; ageSeconds > 0; ageSeconds--) {
            Instant scannedAt = now.minusSeconds(ageSeconds);
            keys.addAll(cluster.store(Stream.generate(() -> cluster.createScan(0, scannedAt))
                    .limit(1_000)
                    .toList()));
        }
        cluster.restartAll();
    }

    private Cancellable holdRowPagesTo(int... indexes) {
        return cluster.network.hold((_, receiver, envelope) -> listIds(indexes).contains(receiver)
                && envelope.getStorage().getRepairReply().hasRowPage());
    }

    private void announceChange(int writeQuorum, int... indexes) {
        cluster.startChange(writeQuorum, indexes);
        cluster.announceTopology();
        cluster.runFor(Duration.ofSeconds(1));
    }

    private void finishChange() {
        cluster.waitUntilAllReady();
        assertEveryReadQuorumIsComplete();
    }

    private void assertEveryReadQuorumIsComplete() {
        int readQuorum = cluster.getGroup().getReadQuorum();
        List<Listing> listings = IntStream.rangeClosed(A, F)
                .filter(index -> cluster.getGroup().getReplicasList().contains(getId(index)))
                .mapToObj(cluster::get)
                .filter(intake -> !intake.node.getLoop().isStopped())
                .map(intake -> cluster.startRead(intake, cluster.createRetainedRange(), Duration.ZERO))
                .toList();
        cluster.runFor(Duration.ofSeconds(2));
        List<Set<RowKey>> lists = listings.stream()
                .filter(listing -> listing.status == COMPLETE)
                .<Set<RowKey>>map(listing -> new HashSet<>(listing.keys))
                .toList();
        assertThat(lists.size()).as("complete lists").isGreaterThanOrEqualTo(readQuorum);
        assertThat(keys)
                .allMatch(key ->
                        lists.stream().filter(list -> !list.contains(key)).count() < readQuorum);
    }

    private List<String> listSegments(int index) {
        return cluster.get(index).disk.listFiles().stream()
                .filter(name -> name.endsWith(".segment"))
                .toList();
    }

    private static List<String> listIds(int... indexes) {
        return IntStream.of(indexes).mapToObj(TestCluster::getId).toList();
    }
}
