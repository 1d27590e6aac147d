package io.shunt.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.RowKey;
import io.shunt.protocol.SliceSource;
import io.shunt.protocol.codec.RowKeyList;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.ScanSlice;
import io.shunt.storage.store.ScanIndex;
import io.shunt.testkit.KnownIssue;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SliceTest {
    private final TestCluster cluster = TestCluster.startDefault();

    /** Each second has 100 rows. */
    @ParameterizedTest
    @CsvSource({"true, 700", "false, 700", "false, 40"})
    void splitsARangeIntoSlicesThatHoldEachRowOnce(boolean cached, int maxRowCount) {
        Instant start = cluster.getTime().truncatedTo(ChronoUnit.SECONDS).minusSeconds(30);
        List<RowKey> keys = cluster.store(IntStream.range(0, 3_000)
                .mapToObj(index -> cluster.createScan(0, start.plusMillis(10L * index)))
                .toList());
        cluster.runFor(Duration.ofSeconds(2).plusNanos(cached ? 0 : ScanIndex.MAX_CACHE_IDLE_NANOS));
        ScanReplica replica = cluster.get(0).replica;
        Queue<ScanSlice> slices = new ArrayDeque<>(List.of(createUnboundedSlice()));
        List<RowKey> listedKeys = new ArrayList<>();
        int indexedCount = 0;

        while (!slices.isEmpty()) {
            ScanSlice slice = slices.remove();
            List<ScanSlice> subslices = replica.splitSlice(slice, maxRowCount);
            if (subslices.size() > 1) {
                slices.addAll(subslices);
                continue;
            }
            var sliceKeys = new RowKeyList();
            readSlice(replica, slice, (keyHigh, keyLow, _, _, _) -> {
                sliceKeys.append(keyHigh, keyLow);
                listedKeys.add(new RowKey(keyHigh, keyLow));
            });
            sliceKeys.removeRepeats();
            assertThat(sliceKeys.size()).isLessThan(2 * maxRowCount);
            assertThat(replica.findDigest(slice)).isIn(null, sliceKeys.computeDigest());
            indexedCount += replica.findDigest(slice) == null ? 0 : 1;
        }

        assertThat(listedKeys).hasSameSizeAs(keys);
        assertThat(Set.copyOf(listedKeys)).isEqualTo(Set.copyOf(keys));
        assertThat(indexedCount > 0)
                .as("whole seconds on disk have a digest in the index")
                .isEqualTo(!cached && maxRowCount > 100);
    }

    @Test
    void readsASecondAboutOnceHoweverManySlicesItHas() {
        Instant time = cluster.getTime().minusSeconds(30);
        cluster.store(IntStream.range(0, 3_200)
                .mapToObj(_ -> cluster.createScan(0, time))
                .toList());
        cluster.runFor(Duration.ofSeconds(2).plusNanos(ScanIndex.MAX_CACHE_IDLE_NANOS));
        ScanReplica replica = cluster.get(0).replica;
        long startBytes = cluster.get(0).readBytes;

        for (ScanSlice slice : replica.splitSlice(createUnboundedSlice(), 100)) {
            readSlice(replica, slice, (_, _, _, _, _) -> {});
        }

        KnownIssue.expectFailure(
                "bytes read for all slices",
                () -> assertThat(cluster.get(0).readBytes - startBytes)
                        .as("bytes read for all slices")
                        .isLessThan(4 * cluster.get(0).disk.getUsedBytes()));
    }

    /** The smaller offset puts only the older row before the replica's retention window. */
    @ParameterizedTest
    @ValueSource(strings = {"PT1M", "P1D"})
    void skipsNoRetainedRowAfterStartingWithAFastClock(Duration clockOffset) {
        List<RowKey> keys = cluster.store(List.of(
                cluster.createScan(0, cluster.getTime().minusSeconds(90)), cluster.createScan(0, cluster.getTime())));
        cluster.runFor(Duration.ofMillis(20));

        cluster.clockOffsetMillis = clockOffset.toMillis();
        cluster.restartAll();

        assertThat(readAllKeys()).containsExactlyInAnyOrderElementsOf(keys);
    }

    @Test
    void skipsPurgedRows() {
        cluster.store(cluster.createScans(5));
        cluster.runFor(TestCluster.RETENTION.plusSeconds(5));
        List<RowKey> keys = cluster.store(cluster.createScans(5));
        cluster.runFor(Duration.ofMillis(20));

        assertThat(readAllKeys()).containsExactlyInAnyOrderElementsOf(keys);
    }

    private ScanSlice createUnboundedSlice() {
        return ScanSlice.newBuilder()
                .setRange(cluster.createRange(0, Instant.MIN, Instant.MAX))
                .setSkipsExpiredRows(true)
                .build();
    }

    private List<RowKey> readAllKeys() {
        List<RowKey> keys = new ArrayList<>();
        readSlice(
                cluster.get(0).replica,
                createUnboundedSlice(),
                (keyHigh, keyLow, _, _, _) -> keys.add(new RowKey(keyHigh, keyLow)));
        return keys;
    }

    private void readSlice(ScanReplica replica, ScanSlice slice, SliceSource.RowVisitor visitor) {
        var page = new CompletableFuture<ScanPage>();
        replica.readPage(slice, visitor, page::complete);
        cluster.scheduler.runUntil(page::isDone, Duration.ofSeconds(5));

        assertThat(page.resultNow().getStatus()).isIn(ScanPage.Status.PARTIAL, ScanPage.Status.COMPLETE);
        if (page.resultNow().getStatus() == ScanPage.Status.PARTIAL) {
            readSlice(
                    replica,
                    slice.toBuilder()
                            .setRange(slice.getRange().toBuilder()
                                    .setCursor(page.resultNow().getNextCursor()))
                            .build(),
                    visitor);
        }
    }
}
