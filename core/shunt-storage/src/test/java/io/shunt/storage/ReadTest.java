package io.shunt.storage;

import static io.shunt.protocol.wire.ScanPage.Status.COMPLETE;
import static io.shunt.protocol.wire.ScanPage.Status.PARTIAL;
import static io.shunt.protocol.wire.ScanPage.Status.UNAVAILABLE;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.RowKey;
import io.shunt.api.Scan;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.storage.TestCluster.Listing;
import io.shunt.storage.store.ScanIndex;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadTest {
    private static final Duration CACHE_EXPIRY =
            Duration.ofNanos(ScanIndex.MAX_CACHE_IDLE_NANOS).plusSeconds(2);

    private final TestCluster cluster = TestCluster.startDefault();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void selectsByStationAndHalfOpenTimeRange(boolean cached) {
        Instant from = cluster.getTime().minusMillis(1_500);
        Instant to = cluster.getTime();
        List<RowKey> expected =
                cluster.store(List.of(cluster.createScan(1, from), cluster.createScan(2, to.minusNanos(1))));
        cluster.store(List.of(
                cluster.createScan(1, from.minusNanos(1)), cluster.createScan(2, to), cluster.createScan(3, from)));
        cluster.runFor(cached ? Duration.ofMillis(50) : CACHE_EXPIRY);

        ScanRange range = cluster.createRange(0, from, to).toBuilder()
                .clearStations()
                .addStations("intake-2")
                .addStations("intake-1")
                .build();

        assertThat(cluster.readKeys(0, range)).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(cluster.readKeys(0, cluster.createRange(0, from, from))).isEmpty();
        assertThat(cluster.readKeys(0, cluster.createRange(0, from, Instant.MAX)))
                .hasSize(4);
        assertThat(cluster.get(0).getMetric("storage_cache_bytes") > 0).isEqualTo(cached);
    }

    @Test
    void answersARecentRangeWithinTheCallWhileASyncIsBlocked() {
        List<RowKey> keys = cluster.store(cluster.createScans(3));
        cluster.runFor(Duration.ofMillis(20));
        cluster.get(0).syncNanos = SECONDS.toNanos(60);
        cluster.get(0).readNanos = SECONDS.toNanos(60);
        cluster.store(cluster.createScans(1));

        Listing listing = cluster.startRead(
                cluster.get(0),
                cluster.createRange(0, cluster.getTime().minusMillis(200), cluster.getTime()),
                Duration.ZERO);

        assertThat(listing.status).isEqualTo(COMPLETE);
        assertThat(listing.keys).containsAll(keys);
    }

    @Test
    void readsRandomRangesOfRowsWithRandomDelaysFromDisk() {
        var random = new SplittableRandom(1);
        List<EncodedScan> scans = new ArrayList<>();
        for (int commit = 0; commit < 60; commit++) {
            List<EncodedScan> batch = random.longs(random.nextInt(1, 800), 0, 1L << random.nextInt(16))
                    .mapToObj(
                            ageMillis -> cluster.createScan(0, cluster.getTime().minusMillis(ageMillis)))
                    .toList();
            cluster.store(batch);
            scans.addAll(batch);
            cluster.runFor(Duration.ofMillis(500));
        }
        cluster.restartAll();

        for (int count = 0; count < 50; count++) {
            Instant from = cluster.getTime().minusMillis(random.nextInt(60_000));
            Instant to = from.plusMillis(1L << random.nextInt(17));
            assertThat(cluster.readKeys(0, cluster.createRange(0, from, to)))
                    .isEqualTo(TestCluster.getKeys(scans.stream()
                            .filter(scan -> !scan.scannedAt().isBefore(from)
                                    && scan.scannedAt().isBefore(to))
                            .toList()));
        }
    }

    @Test
    void storesAResendOnce() {
        List<EncodedScan> scans = cluster.createScans(3);
        cluster.store(scans);
        cluster.store(scans);
        cluster.runFor(CACHE_EXPIRY);

        assertThat(cluster.readKeys(0, cluster.createRetainedRange())).isEqualTo(TestCluster.getKeys(scans));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void pagesALargeRangeWhoseRowsArrivedOutOfOrder(boolean cached) {
        List<RowKey> keys = cluster.store(createShuffledScans(30_000));
        cluster.runFor(cached ? Duration.ofMillis(50) : CACHE_EXPIRY);

        Listing listing = cluster.read(0, cluster.createRetainedRange());

        assertThat(listing.status).isEqualTo(COMPLETE);
        assertThat(listing.keys.size()).isEqualTo(keys.size());
        assertThat(new HashSet<>(listing.keys).containsAll(keys)).isTrue();
        assertThat(listing.maxPageBytes).isLessThan(512 << 10);
        assertThat(cluster.get(0).readBytes)
                .isLessThanOrEqualTo(cluster.get(0).disk.getUsedBytes());
    }

    @Test
    void continuesFromDiskWhenTheCacheIsEvictedBetweenPages() {
        List<RowKey> keys = cluster.store(createShuffledScans(5_000));
        cluster.runFor(Duration.ofMillis(50));
        ScanRange range = cluster.createRange(0, cluster.getTime().minusSeconds(31), cluster.getTime());

        Listing listing = cluster.startRead(cluster.get(0), range, CACHE_EXPIRY);
        assertThat(listing.status).isEqualTo(PARTIAL);
        cluster.scheduler.runUntil(() -> listing.status != PARTIAL, Duration.ofMinutes(5));

        assertThat(listing.status).isEqualTo(COMPLETE);
        assertThat(new HashSet<>(listing.keys).containsAll(keys)).isTrue();
    }

    @Test
    void readsOnlyTheBlocksOfAnOldRangeDespiteALateRow() {
        Instant from = cluster.getTime();
        List<RowKey> expected = new ArrayList<>(cluster.store(cluster.createScans(1_000)));
        for (int second = 0; second < 40; second++) {
            cluster.runFor(Duration.ofSeconds(1));
            cluster.store(cluster.createScans(1_000));
        }
        expected.addAll(cluster.store(List.of(cluster.createScan(0, from))));
        cluster.runFor(Duration.ofMillis(50));

        assertThat(cluster.readKeys(0, cluster.createRange(0, from, from.plusMillis(100))))
                .isEqualTo(expected);
        assertThat(cluster.get(0).readBytes).isBetween(1L, cluster.get(0).disk.getUsedBytes() / 20);
    }

    @Test
    void keepsThePresentCachedDuringABackfillLargerThanTheCache() {
        var single = new TestCluster(1, 1, 1);
        single.waitUntilAllReady();
        ScanRange present =
                single.createRange(0, single.getTime(), single.getTime().plusMillis(100));
        List<RowKey> keys = single.store(single.createScans(1));
        for (int second = 10; second < 30; second++) {
            Instant time = single.getTime().minusSeconds(second);
            single.store(IntStream.range(0, 1_000)
                    .mapToObj(id -> EncodedScan.of(Scan.builder("intake-0", "" + id, time, "P".repeat(2_000))
                            .build()))
                    .toList());
        }

        assertThat(single.get(0).getMetric("storage_cache_bytes")).isLessThanOrEqualTo(ScanIndex.MAX_CACHE_BYTES);
        assertThat(single.startRead(single.get(0), present, Duration.ZERO).keys).isEqualTo(keys);
        assertThat(single.readKeys(0).size()).isEqualTo(20_001);
    }

    @Test
    void refusesReadsBeyondItsQueuedBytesAndAnswersTheOthers() {
        cluster.store(cluster.createScans(3_000));
        cluster.runFor(CACHE_EXPIRY);
        List<ScanPage.Status> statuses = new ArrayList<>();

        for (int count = 0; count < 1_500; count++) {
            cluster.get(0).replica.read(cluster.createRetainedRange(), page -> statuses.add(page.getStatus()));
        }

        // Each submitted read holds its page until the event loop takes it.
        assertThat(cluster.get(0).submittedReadCount).isLessThan(10);
        cluster.waitUntil(() -> statuses.size() == 1_500);
        assertThat(statuses).containsOnly(COMPLETE, ScanPage.Status.BUSY);
        assertThat(cluster.readKeys(0)).hasSize(3_000);
    }

    @Test
    void continuesAStartedListWhileItRefusesNewOnes() {
        cluster.store(cluster.createScans(10_000));
        cluster.runFor(CACHE_EXPIRY);
        ScanRange range = cluster.createRetainedRange();
        List<ScanPage> pages = new ArrayList<>();
        cluster.get(0).replica.read(range, pages::add);
        cluster.waitUntil(() -> pages.size() == 1);
        for (int count = 0; count < 1_500 && pages.size() == 1; count++) {
            cluster.get(0).replica.read(range, page -> {
                if (page.getStatus() == ScanPage.Status.BUSY) {
                    pages.add(page);
                }
            });
        }

        cluster.get(0)
                .replica
                .read(
                        range.toBuilder()
                                .setCursor(pages.getFirst().getNextCursor())
                                .build(),
                        pages::add);

        cluster.waitUntil(() -> pages.size() == 3);
        assertThat(pages.getLast().getRowsList()).isNotEmpty();
    }

    @Test
    void refusesACursorFromBeforeARestart() {
        cluster.store(cluster.createScans(10_000));
        cluster.runFor(Duration.ofMillis(50));
        ScanRange range = cluster.createRetainedRange();
        List<ScanPage> pages = new ArrayList<>();
        cluster.get(0).replica.read(range, pages::add);

        cluster.restart(0, cluster.get(0).disk);
        cluster.waitUntilAllReady();

        assertThat(pages.getFirst().getStatus()).isEqualTo(PARTIAL);
        assertThat(cluster.read(
                                0,
                                range.toBuilder()
                                        .setCursor(pages.getFirst().getNextCursor())
                                        .build())
                        .status)
                .isEqualTo(UNAVAILABLE);
    }

    @Test
    void refusesAnUnknownGroupOrStationAndAMalformedCursor() {
        ScanRange range = cluster.createRetainedRange();

        assertThat(List.of(
                        range.toBuilder().setGroupId(7),
                        range.toBuilder().addStations("intake-7"),
                        range.toBuilder().setCursor(ByteString.copyFromUtf8("?"))))
                .allMatch(invalidRange -> cluster.read(0, invalidRange.build()).status == UNAVAILABLE);
    }

    private List<EncodedScan> createShuffledScans(int count) {
        return new SplittableRandom(1)
                .longs(count, 0, 30_000)
                .mapToObj(ageMillis -> cluster.createScan(0, cluster.getTime().minusMillis(ageMillis)))
                .toList();
    }
}
