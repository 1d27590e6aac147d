package io.shunt.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.protocol.SliceSource;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.codec.RuleCodec;
import io.shunt.protocol.wire.RecallQuery;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.RuleForm;
import io.shunt.protocol.wire.ScanDigest;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.ScanSlice;
import io.shunt.testkit.SimulatedBackgroundExecutor;
import io.shunt.worker.SliceReader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A sweep's {@code where} and a recall's delta can cost far more than their encoded size suggests. */
class LargeFilterTest {
    private final TestCluster cluster = TestCluster.createWarm("adaptive", Map.of());
    private boolean hasSentDelta;

    /** The timeout only ends a comparison that is quadratic in the forms, which takes many minutes. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void recallsAcrossManyEditsOfAMatchingRule() {
        for (int version = 2; version < 40_000; version++) {
            addForm("edited", Conditions.builder().maxWeightG(0L).build(), version);
        }
        storeScans(200, 40_000);

        assertListsHeavyRows(cluster.await(submitRecall()), 200);
    }

    @Test
    void comparesEveryRowOfSeveralBatches() {
        cluster.coordinatorNode.getLoop().setAfterEachEvent(() -> {});
        storeScans(3_000, 4);

        assertListsHeavyRows(cluster.await(submitRecall()), 3_000);
    }

    @Test
    void filtersOnTheCoordinatorIfASmallDeltaCompilesToMoreThanAReplicaHolds() {
        addForm("large", createExpandingNames(200), 2);
        storeScans(40, 4);

        assertListsHeavyRows(cluster.await(submitRecall()), 40);
        assertThat(hasSentDelta).isFalse();
    }

    @Test
    void refusesADeltaThatCompilesToMoreThanTheCoordinatorHolds() {
        addForm("large", createExpandingNames(2_000), 2);
        storeScans(40, 4);

        assertThat(cluster.await(submitRecall()).getFailure().getCode()).isEqualTo("LIMIT_EXCEEDED");
    }

    @Test
    void compilesOnlyAsManyDeltasAtOnceAsFitAndThenReleasesThem() {
        addLargeForms();
        storeScans(40, 4);

        for (int round = 0; round < 2; round++) {
            long[] requestIds = LongStream.generate(this::submitRecall).limit(4).toArray();
            assertThat(LongStream.of(requestIds)
                            .mapToObj(id -> cluster.await(id).getFailure().getCode()))
                    .containsExactlyInAnyOrder("", "", "OVERLOADED", "OVERLOADED");
            cluster.scheduler.runFor(Duration.ofSeconds(1));
        }
    }

    @Test
    void reservesALargeDeltaByItsMeasuredExpansion() {
        for (int index = 0; index < 16_000; index++) {
            addForm(
                    "r" + index,
                    Conditions.builder()
                            .keyword("x".repeat(500), "y".repeat(300))
                            .build(),
                    2);
        }
        storeScans(40, 4);

        assertListsHeavyRows(cluster.await(submitRecall()), 40);
    }

    @Test
    void compilesADeltaOnceForAllPartsOfAQuery() {
        addLargeForms();
        storeScans(40, 4);

        List<Long> requestIds = TestCluster.INTAKE_IDS.stream()
                .map(station -> cluster.submit(
                        Request.newBuilder()
                                .setSweep(TestCluster.createSweep()
                                        .setQueryId(7)
                                        .setAllStations(false)
                                        .addStations(station)
                                        .setRecall(RecallQuery.newBuilder().setSinceVersion(1))),
                        20_000))
                .toList();

        requestIds.forEach(id -> assertListsHeavyRows(cluster.await(id), 40));
    }

    /** The coordinator has room to compile these twice at a time. */
    private void addLargeForms() {
        for (int index = 0; index < 4_000; index++) {
            addForm(
                    "r" + index,
                    Conditions.builder().keyword("x".repeat(500) + index).build(),
                    2);
        }
    }

    @Test
    void refusesAWhereThatCompilesToMoreThanAReplicaHolds() {
        storeScans(40, 1);
        Request.Builder sweep = Request.newBuilder()
                .setSweep(TestCluster.createSweep().setWhere(RuleCodec.encode(createExpandingNames(200))));

        assertThat(cluster.await(cluster.submit(sweep, 5_000)).getFailure().getCode())
                .isEqualTo("LIMIT_EXCEEDED");
        assertThat(cluster.await(cluster.sweep(5_000)).getResult().getRowCount())
                .isEqualTo(40);
    }

    /** Each name has about 90 KB of variants. */
    private static Conditions createExpandingNames(int count) {
        return Conditions.builder()
                .party(IntStream.range(0, count)
                        .mapToObj(index -> "x" + index + "-co".repeat(165))
                        .toArray(String[]::new))
                .build();
    }

    private void addForm(String ruleId, Conditions conditions, long version) {
        cluster.furtherForms.add(RuleForm.newBuilder()
                .setRule(RuleCodec.encode(new Rule(ruleId, Action.BLOCK, "", conditions))
                        .toByteString())
                .setFirstVersion(version)
                .setLastVersion(version)
                .build());
    }

    private void storeScans(int scanCount, long activeVersion) {
        List<EncodedScan> scans = TestCluster.createScans(scanCount);
        cluster.storeEverywhere(scans);
        cluster.activeVersion = activeVersion;
        for (TestCluster.TestWorker worker : cluster.workers.values()) {
            worker.versions.clear();
            worker.versions.add(activeVersion);
            worker.component.setSliceReader(new SliceReader(
                    worker.node.getLoop(),
                    new StoredRows(scans),
                    new SimulatedBackgroundExecutor(worker.node.getLoop(), () -> 0),
                    1,
                    () -> 0));
        }
        cluster.network.observe((_, _, envelope) ->
                hasSentDelta |= envelope.getExecution().getTask().getSlice().hasDelta());
    }

    private long submitRecall() {
        return cluster.submit(
                Request.newBuilder()
                        .setSweep(TestCluster.createSweep()
                                .setRecall(RecallQuery.newBuilder().setSinceVersion(1))),
                20_000);
    }

    /** Version 1 blocks three of four scans, and versions from 4 block none. */
    private static void assertListsHeavyRows(Response response, int scanCount) {
        assertThat(response.getFailure().getMessage()).isEmpty();
        assertThat(TestCluster.decodeRows(response.getResult()).stream()
                        .map(row -> Integer.parseInt(row.getId()))
                        .sorted())
                .isEqualTo(IntStream.range(0, scanCount)
                        .filter(id -> id % 4 > 0)
                        .boxed()
                        .toList());
    }

    private record StoredRows(List<EncodedScan> scans) implements SliceSource {
        @Override
        public void readPage(ScanSlice slice, RowVisitor visitor, Consumer<ScanPage> onPage) {
            scans.forEach(scan -> visitor.visitRow(
                    scan.key().high(),
                    scan.key().low(),
                    scan.payload().toByteArray(),
                    0,
                    scan.payload().size()));
            onPage.accept(
                    ScanPage.newBuilder().setStatus(ScanPage.Status.COMPLETE).build());
        }

        @Override
        public ScanDigest findDigest(ScanSlice slice) {
            return null;
        }

        @Override
        public List<ScanSlice> splitSlice(ScanSlice slice, int maxRowCount) {
            return List.of(slice);
        }
    }
}
