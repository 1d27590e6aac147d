package io.shunt.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.SliceSource;
import io.shunt.protocol.wire.ConditionsRecord;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.ScanDigest;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.ScanSlice;
import io.shunt.protocol.wire.SweepQuery;
import io.shunt.testkit.SimulatedBackgroundExecutor;
import io.shunt.worker.SliceReader;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The replicas count a sweep's rows while its reads make no progress. */
class RowLimitTest {
    private static final int SLICE_COUNT = 64;
    private static final byte[] PAYLOAD =
            TestCluster.createScans(1).getFirst().payload().toByteArray();

    private final TestCluster cluster = TestCluster.createWarm("adaptive", Map.of());

    @ParameterizedTest
    @CsvSource({
        "2000001, , LIMIT_EXCEEDED",
        "2000000, , INPUT_UNAVAILABLE",
        "2000001, 0, LIMIT_EXCEEDED",
        "2000000, 0, INPUT_UNAVAILABLE",
        "2000001, 1, INPUT_UNAVAILABLE"
    })
    void refusesOnlyASweepWithTooManyDistinctSelectedRows(int rowCount, Long minWeightG, String expectedCode) {
        for (String id : List.of("intake-0", "intake-1", "intake-2", "intake-3")) {
            TestCluster.TestWorker worker = cluster.workers.get(id);
            worker.refusal = ScanPage.Status.UNAVAILABLE;
            // The first replica rejects the count too.
            if (!id.equals("intake-0")) {
                worker.component.setSliceReader(new SliceReader(
                        worker.node.getLoop(),
                        new GeneratedRows(rowCount),
                        new SimulatedBackgroundExecutor(worker.node.getLoop(), () -> 0),
                        1,
                        () -> 0));
            }
        }
        SweepQuery.Builder sweep = TestCluster.createSweep();
        if (minWeightG != null) {
            sweep.setWhere(ConditionsRecord.newBuilder().setMinWeightG(minWeightG));
        }

        Response response = cluster.await(cluster.submit(Request.newBuilder().setSweep(sweep), 1_000));

        assertThat(response.getFailure().getCode()).isEqualTo(expectedCode);
    }

    /** Rows of 0 g. Each slice lists its first row twice, as after a resend. */
    private record GeneratedRows(int rowCount) implements SliceSource {
        @Override
        public void readPage(ScanSlice slice, RowVisitor visitor, Consumer<ScanPage> onPage) {
            visitRow(visitor, slice.getPartitionIndex());
            for (long index = slice.getPartitionIndex(); index < rowCount; index += SLICE_COUNT) {
                visitRow(visitor, index);
            }
            onPage.accept(
                    ScanPage.newBuilder().setStatus(ScanPage.Status.COMPLETE).build());
        }

        @Override
        public ScanDigest findDigest(ScanSlice slice) {
            return ScanDigest.newBuilder()
                    .setRowCount(rowCount / SLICE_COUNT + 1)
                    .build();
        }

        private static void visitRow(RowVisitor visitor, long index) {
            var random = new SplittableRandom(index);
            visitor.visitRow(random.nextLong(), random.nextLong(), PAYLOAD, 0, PAYLOAD.length);
        }

        @Override
        public List<ScanSlice> splitSlice(ScanSlice slice, int maxRowCount) {
            return slice.getPartitionMask() != 0
                    ? List.of(slice)
                    : IntStream.range(0, SLICE_COUNT)
                            .mapToObj(index -> slice.toBuilder()
                                    .setPartitionMask(SLICE_COUNT - 1)
                                    .setPartitionIndex(index)
                                    .build())
                            .toList();
        }
    }
}
