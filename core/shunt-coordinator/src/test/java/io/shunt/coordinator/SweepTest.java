package io.shunt.coordinator;

import static io.shunt.coordinator.TestCluster.assertExactResult;
import static io.shunt.coordinator.TestCluster.createScans;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Conditions;
import io.shunt.api.Scan;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.codec.RuleCodec;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.ConditionsRecord;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.RowVerdict;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.protocol.wire.SweepQuery;
import io.shunt.protocol.wire.Task;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SweepTest {
    private final TestCluster cluster = TestCluster.createWarm("adaptive", Map.of());

    @Test
    void unitesReplicasThatEachLackSomeConfirmedRows() {
        List<EncodedScan> scans = createScans(40);
        for (int index = 0; index < scans.size(); index++) {
            for (int offset = 0; offset < 3; offset++) {
                cluster.workers
                        .get("intake-" + (index + offset) % 4)
                        .storedScans
                        .add(scans.get(index));
            }
        }

        assertExactResult(cluster.await(cluster.sweep(300)), scans, 1);
    }

    @ParameterizedTest
    @CsvSource({"3, 0", "4, 1"})
    void appliesItsWhereWithThePinnedMatcher(int matchingVersion, int expectedRowCount) {
        List<EncodedScan> scans = List.of(EncodedScan.of(Scan.builder("intake-0", "0", TestCluster.NOW, "parcel-0")
                .description("rhino%20horn")
                .weightG(0L)
                .build()));
        cluster.storeEverywhere(scans);
        cluster.matchingVersion = matchingVersion;
        SweepQuery.Builder sweep = TestCluster.createSweep()
                .setWhere(RuleCodec.encode(Conditions.builder().keyword("horn").build()));

        assertExactResult(
                cluster.await(cluster.submit(Request.newBuilder().setSweep(sweep), 300)),
                scans.subList(0, expectedRowCount),
                1);
    }

    @Test
    void doesNotCountAListWithoutItsEndMark() {
        List<EncodedScan> scans = createScans(400);
        cluster.storeEverywhere(scans);
        long requestId = cluster.sweep(2_000);

        TestCluster.TestWorker halfway =
                cluster.runUntilMessage(message -> message.getOutput().hasPage());
        halfway.node.getLoop().pause();
        TestCluster.TestWorker other =
                cluster.runUntilTask(task -> !task.getRange().getCursor().isEmpty());
        if (other.equals(halfway)) {
            other = cluster.runUntilTask(task -> !task.getRange().getCursor().isEmpty());
        }
        other.storedScans.removeLast();

        assertExactResult(cluster.await(requestId), scans, 1);
    }

    @Test
    void readsAStationThatItLearnsOfOnlyThroughItsPin() {
        addGroups(1);
        Set<Integer> readGroupIds = observeReadGroupIds();

        assertExactResult(cluster.await(cluster.sweep(300)), List.of(), 1);

        assertThat(readGroupIds).containsExactlyInAnyOrder(0, 1);
    }

    @Test
    void readsEveryGroupBeforeItResponds() {
        addGroups(99);
        Set<Integer> readGroupIds = observeReadGroupIds();
        long requestId = cluster.sweep(300);

        assertExactResult(cluster.await(requestId), List.of(), 1);
        assertThat(readGroupIds).hasSize(100);
    }

    @Test
    void readsOtherReplicasWhenTwoAreRecovering() {
        cluster.storeEverywhere(createScans(20));
        cluster.workers.get("intake-0").refusal = ScanPage.Status.UNAVAILABLE;
        cluster.workers.get("intake-1").refusal = ScanPage.Status.OUTSIDE_RETENTION;

        for (int repeat = 0; repeat < 5; repeat++) {
            assertExactResult(cluster.await(cluster.sweep(300)), createScans(20), 1);
        }
    }

    @Test
    void continuesStartedListsOnceTheirReplicasAreNoLongerBusy() {
        List<EncodedScan> scans = createScans(400);
        cluster.storeEverywhere(scans);
        long requestId = cluster.sweep(2_000);
        for (int count = 0; count < 2; count++) {
            cluster.runUntilTask(task -> !task.getRange().getCursor().isEmpty()).refusal = ScanPage.Status.BUSY;
        }
        List<ScanRange> ranges = new ArrayList<>();
        cluster.network.observe((_, _, envelope) -> {
            if (envelope.getExecution().getTask().hasRange()) {
                ranges.add(envelope.getExecution().getTask().getRange());
            }
        });
        cluster.scheduler.runFor(Duration.ofMillis(300));
        cluster.workers.values().forEach(worker -> worker.refusal = null);

        assertExactResult(cluster.await(requestId), scans, 1);
        assertThat(ranges).isNotEmpty().noneMatch(range -> range.getCursor().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 5, 30, 100})
    void callThatReusesAQueryIdCountsNoListThatBeganBeforeIt(int delayMillis) {
        List<EncodedScan> scans = createScans(1_000);
        cluster.storeEverywhere(scans.subList(1, scans.size()));
        SweepQuery.Builder sweep = TestCluster.createSweep().setQueryId(7);
        cluster.submit(Request.newBuilder().setSweep(sweep.setCallId(1)), 5_000);
        cluster.scheduler.runFor(Duration.ofMillis(delayMillis));
        // Only a list from its first page has this scan.
        cluster.workers.values().forEach(worker -> worker.storedScans.addFirst(scans.getFirst()));

        long requestId = cluster.submit(Request.newBuilder().setSweep(sweep.setCallId(2)), 5_000);

        assertExactResult(cluster.await(requestId), scans, 1);
    }

    @Test
    void unmovedPartFailsEarlyIfItsReplicasAreSilent() {
        List.of("intake-0", "intake-1", "intake-2")
                .forEach(id -> cluster.workers.get(id).node.getLoop().pause());
        long startNanos = cluster.scheduler.nanoTime();

        assertThat(cluster.await(cluster.sweep(150)).getFailure().getCode()).isEqualTo("INPUT_UNAVAILABLE");

        double elapsedMillis = (cluster.scheduler.nanoTime() - startNanos) / 1e6;
        assertThat(elapsedMillis).isLessThan(0.95 * 150);
    }

    @Test
    void staticBaselineRepeatsAReadThatTheNetworkHasLost() {
        TestCluster baseline = TestCluster.createWarm("static", Map.of());
        baseline.storeEverywhere(createScans(20));
        var readCount = new AtomicInteger();
        baseline.network.drop(
                (_, _, envelope) -> envelope.getExecution().getTask().hasRange() && readCount.incrementAndGet() == 1);

        assertExactResult(baseline.await(baseline.sweep(5_000)), createScans(20), 1);
    }

    @Test
    void readsOtherReplicasWhenTwoAreBusy() {
        cluster.storeEverywhere(createScans(20));
        List.of("intake-0", "intake-1").forEach(id -> cluster.workers.get(id).refusal = ScanPage.Status.BUSY);

        for (int repeat = 0; repeat < 5; repeat++) {
            assertExactResult(cluster.await(cluster.sweep(300)), createScans(20), 1);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "UNAVAILABLE,INPUT_UNAVAILABLE",
        "BUSY,OVERLOADED",
        "OUTSIDE_RETENTION,OUTSIDE_RETENTION",
        "PURGED_EARLY,INPUT_UNAVAILABLE"
    })
    void refusesWithoutAReadQuorum(ScanPage.Status status, String expectedCode) {
        cluster.storeEverywhere(createScans(20));
        List.of("intake-0", "intake-1", "intake-2").forEach(id -> cluster.workers.get(id).refusal = status);

        assertThat(cluster.await(cluster.sweep(300)).getFailure().getCode()).isEqualTo(expectedCode);
    }

    @Test
    void readsNoEmptyGroup() {
        addGroups(1);
        cluster.topology = new Topology(
                cluster.topology.getState().toBuilder().addEmptyGroupIds(1).build());
        cluster.storeEverywhere(createScans(20));
        Set<Integer> readGroupIds = observeReadGroupIds();
        SweepQuery.Builder emptySweep =
                TestCluster.createSweep().setAllStations(false).clearStations().addStations("station-1");

        assertExactResult(cluster.await(cluster.sweep(300)), createScans(20), 1);
        assertExactResult(cluster.await(cluster.submit(Request.newBuilder().setSweep(emptySweep), 300)), List.of(), 1);
        assertThat(readGroupIds).containsExactly(0);
    }

    @Test
    void refusesAFilterPastTheSizeLimit() {
        SweepQuery.Builder sweep = TestCluster.createSweep()
                .setWhere(ConditionsRecord.newBuilder().addAllKeyword(Collections.nCopies(1_000, "x".repeat(300))));

        Response response = cluster.await(cluster.submit(Request.newBuilder().setSweep(sweep), 300));

        assertThat(response.getFailure().getCode()).isEqualTo("LIMIT_EXCEEDED");
    }

    @Test
    void refusesAFilterWithAnNaNumberUntilTheFinalization() {
        Request.Builder request = Request.newBuilder()
                .setSweep(TestCluster.createSweep()
                        .setWhere(ConditionsRecord.newBuilder().addUnNumber("NA1993")));
        // The cluster version counts only from epoch 1.
        assertThat(cluster.await(cluster.submit(request, 300)).getFailure().getCode())
                .isEqualTo("VERSION_CONFLICT");

        cluster.topology =
                new Topology(cluster.topology.getState().toBuilder().setEpoch(1).build());

        assertExactResult(cluster.await(cluster.submit(request, 300)), List.of(), 1);
    }

    @Test
    void countsOnlyTheRowsThatPassTheFilter() {
        List<EncodedScan> scans = createScans(40);
        cluster.storeEverywhere(scans);
        SweepQuery.Builder sweep =
                TestCluster.createSweep().setWhere(ConditionsRecord.newBuilder().setMaxWeightG(1_000));

        Response response = cluster.await(cluster.submit(Request.newBuilder().setSweep(sweep), 300));

        assertExactResult(
                response,
                scans.stream()
                        .filter(scan -> ScanCodec.decode(scan.payload()).weightG() <= 1_000)
                        .toList(),
                1);
    }

    /** A batch of such rows reaches its row limit long before its time limit. */
    @Test
    void doesNotDelayAFullBatchOfCheapRows() {
        var cheapCluster = new TestCluster(1, "adaptive", Map.of("max_batch_rows", "8"), /* scoreCostNanos= */ 100);
        cheapCluster.await(cheapCluster.screen(createScans(200), 5_000));
        List<EncodedScan> scans = createScans(3_000);
        cheapCluster.storeEverywhere(scans);
        List<Task> earlyBatches = new ArrayList<>();
        var isRead = new AtomicBoolean();
        cheapCluster.network.observe((_, _, envelope) -> {
            if (envelope.getExecution().getOutput().getPage().getStatus() == ScanPage.Status.COMPLETE) {
                isRead.set(true);
            } else if (!isRead.get() && envelope.getExecution().getTask().getPayloadsCount() > 0) {
                earlyBatches.add(envelope.getExecution().getTask());
            }
        });

        assertExactResult(cheapCluster.await(cheapCluster.sweep(20_000)), scans, 1);
        assertThat(earlyBatches).hasSizeGreaterThan(20);
    }

    /** Twenty sweeps have more lists on a replica than it keeps ids for. */
    @ParameterizedTest
    @ValueSource(ints = {1, 20})
    void sendsALongFilterAgainOnlyIfTheReplicaHasLostIt(int sweepCount) {
        List<EncodedScan> scans = createScans(1_000);
        cluster.storeEverywhere(scans);
        ConditionsRecord where = ConditionsRecord.newBuilder()
                .setMaxWeightG(0)
                .addAllMissing(Collections.nCopies(200, "shipper"))
                .build();
        List<Task> laterPageReads = new ArrayList<>();
        cluster.network.observe((_, _, envelope) -> {
            if (!envelope.getExecution().getTask().getRange().getCursor().isEmpty()) {
                laterPageReads.add(envelope.getExecution().getTask());
            }
        });

        List<Long> requestIds = Stream.generate(() -> cluster.submit(
                        Request.newBuilder().setSweep(TestCluster.createSweep().setWhere(where)), 20_000))
                .limit(sweepCount)
                .toList();

        List<EncodedScan> expectedScans = scans.stream()
                .filter(scan -> ScanCodec.decode(scan.payload()).weightG() == 0)
                .toList();
        requestIds.forEach(requestId -> assertExactResult(cluster.await(requestId), expectedScans, 1));
        assertThat(laterPageReads).isNotEmpty();
        assertThat(laterPageReads.stream().anyMatch(Task::hasWhere)).isEqualTo(sweepCount > 1);
    }

    @Test
    void countsClearRowsWithoutListingThem() {
        cluster.storeEverywhere(createScans(40));

        ResultSummary result = cluster.await(cluster.submit(
                        Request.newBuilder().setSweep(TestCluster.createSweep().setIncludeAll(false)), 300))
                .getResult();

        assertThat(result.getRowCount()).isEqualTo(40);
        assertThat(TestCluster.decodeRows(result)).hasSize(30).allMatch(RowVerdict::getBlocked);
    }

    @Test
    void refusesSweepsButAnswersScreensUnderOverload() {
        cluster.storeEverywhere(createScans(250));
        List<Long> sweepIds = new ArrayList<>();
        List<Long> screenIds = new ArrayList<>();
        for (int index = 0; index < 60; index++) {
            sweepIds.add(cluster.sweep(400));
            screenIds.add(cluster.screen(createScans(2), 150));
            cluster.scheduler.runFor(Duration.ofMillis(10));
        }

        screenIds.forEach(id -> assertExactResult(cluster.await(id), createScans(2), 1));
        assertThat(sweepIds.stream()
                        .map(id -> cluster.await(id).getFailure().getCode())
                        .distinct())
                .containsExactlyInAnyOrder("", "OVERLOADED");
    }

    /** Adds groups with one station each, on the replicas of the first group. */
    private void addGroups(int groupCount) {
        ClusterState.Builder state = cluster.topology.getState().toBuilder().setEpoch(1);
        for (int groupId = 1; groupId <= groupCount; groupId++) {
            state.addGroups(state.getGroups(0).toBuilder()
                    .setId(groupId)
                    .clearStations()
                    .addStations("station-" + groupId));
        }
        cluster.topology = new Topology(state.build());
    }

    private Set<Integer> observeReadGroupIds() {
        Set<Integer> readGroupIds = new HashSet<>();
        cluster.network.observe((_, _, envelope) -> {
            if (envelope.getExecution().getTask().hasRange()) {
                readGroupIds.add(envelope.getExecution().getTask().getRange().getGroupId());
            }
        });
        return readGroupIds;
    }
}
