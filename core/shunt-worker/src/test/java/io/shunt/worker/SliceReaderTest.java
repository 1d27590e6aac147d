package io.shunt.worker;

import static io.shunt.protocol.SliceSource.PARTITION_SIZE_FACTOR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.shunt.protocol.SliceSource;
import io.shunt.protocol.wire.ScanDigest;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.ScanSlice;
import io.shunt.protocol.wire.SliceReply;
import io.shunt.protocol.wire.SliceRequest;
import io.shunt.testkit.SimulatedBackgroundExecutor;
import io.shunt.testkit.SimulatedNetwork;
import io.shunt.testkit.VirtualScheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SliceReaderTest {
    @Test
    void splitsASliceThatListsTooManyBytesAlthoughItsSourceEstimatesItAsSmall() {
        var scheduler = new VirtualScheduler(1);
        var loop = new SimulatedNetwork(scheduler).addNode("intake-0").getLoop();
        var reader = new SliceReader(
                loop,
                new LargeRows(10 * PARTITION_SIZE_FACTOR + 1),
                new SimulatedBackgroundExecutor(loop, () -> 0),
                1,
                () -> 0);
        SliceRequest request = SliceRequest.newBuilder()
                .setSlice(ScanSlice.newBuilder().setPartitionMask(7).setPartitionIndex(5))
                .setListsRows(true)
                .build();
        var reply = new CompletableFuture<SliceReply>();

        loop.execute(() -> reader.readSlice(request, () -> false, reply::complete));
        scheduler.runUntil(reply::isDone, Duration.ofSeconds(1));

        assertThat(reply.resultNow().getSubslicesList())
                .extracting(ScanSlice::getPartitionMask, ScanSlice::getPartitionIndex)
                .containsExactly(tuple(15L, 5L), tuple(15L, 13L));
    }

    @ParameterizedTest
    @CsvSource({"0, PARTIAL", "1, COMPLETE"})
    void listsMoreBytesOfAKeyPartitionThanOfAWholeRange(long partitionMask, ScanPage.Status expectedStatus) {
        var scheduler = new VirtualScheduler(1);
        var loop = new SimulatedNetwork(scheduler).addNode("intake-0").getLoop();
        var reader =
                new SliceReader(loop, new LargeRows(35), new SimulatedBackgroundExecutor(loop, () -> 0), 1, () -> 0);
        SliceRequest request = SliceRequest.newBuilder()
                .setSlice(ScanSlice.newBuilder().setPartitionMask(partitionMask))
                .setListsRows(true)
                .build();
        var reply = new CompletableFuture<SliceReply>();

        loop.execute(() -> reader.readSlice(request, () -> false, reply::complete));
        scheduler.runUntil(reply::isDone, Duration.ofSeconds(1));

        assertThat(reply.resultNow().getStatus()).isEqualTo(expectedStatus);
    }

    private record LargeRows(int rowCount) implements SliceSource {
        @Override
        public void readPage(ScanSlice slice, RowVisitor visitor, Consumer<ScanPage> onPage) {
            byte[] payload = new byte[MAX_LISTED_BYTES / 10];
            for (int index = 1; index <= rowCount; index++) {
                visitor.visitRow(index, index, payload, 0, payload.length);
            }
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
