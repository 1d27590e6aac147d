package io.shunt.checker;

import io.shunt.api.RowKey;
import io.shunt.api.Scan;
import io.shunt.api.SweepRequest;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The recently sent rows. One thread writes it, and any number read it between writes. */
final class RowTable {
    private static final int BUCKETS_PER_SECOND = 16;

    private final Map<Scan, Row> rowByScan = new HashMap<>();
    // Each bucket is in order of sending.
    private final Map<String, NavigableMap<Long, ArrayDeque<Row>>> bucketsByStation = new HashMap<>();
    private final Map<RowKey, Row> rowByKey = new HashMap<>();
    private final ArrayDeque<Row> rowsInSendOrder = new ArrayDeque<>();
    private @Nullable Instant newestEvictedTime;

    /** Returns the distinct rows of {@code scans}, in order. A resent scan has its earlier row. */
    List<Row> addAll(List<Scan> scans, Timestamp sent) {
        Set<Row> rows = new LinkedHashSet<>();
        scans.forEach(scan -> rows.add(rowByScan.computeIfAbsent(scan, _ -> add(scan, sent))));
        return List.copyOf(rows);
    }

    private Row add(Scan scan, Timestamp sent) {
        Row row = new Row(scan, sent);
        getBuckets(scan)
                .computeIfAbsent(getBucketIndex(scan.scannedAt()), _ -> new ArrayDeque<>(4))
                .add(row);
        rowsInSendOrder.add(row);
        return row;
    }

    private NavigableMap<Long, ArrayDeque<Row>> getBuckets(Scan scan) {
        return bucketsByStation.computeIfAbsent(scan.station(), _ -> new TreeMap<>());
    }

    private static long getBucketIndex(Instant time) {
        return time.getEpochSecond() * BUCKETS_PER_SECOND + time.getNano() / (1_000_000_000 / BUCKETS_PER_SECOND);
    }

    /** Gives {@code key} to {@code row} if it has none, and returns false if another scan has that key. */
    boolean bindKey(Row row, RowKey key) {
        if (row.key != null) {
            return true;
        }
        row.key = key;
        Row owner = rowByKey.putIfAbsent(key, row);
        return owner == null || owner.scan.equals(row.scan);
    }

    /** Returns the rows of the sweep's stations and window, before its {@code where}. */
    List<Row> findRows(SweepRequest sweep) {
        if (newestEvictedTime != null && !sweep.from().isAfter(newestEvictedTime)) {
            throw new IllegalArgumentException("a sweep has from=%s, but rows up to scanned_at=%s are past the lookback"
                    .formatted(sweep.from(), newestEvictedTime));
        }
        List<Row> rows = new ArrayList<>();
        for (String station :
                new LinkedHashSet<>(sweep.stations() != null ? sweep.stations() : bucketsByStation.keySet())) {
            NavigableMap<Long, ArrayDeque<Row>> buckets =
                    bucketsByStation.getOrDefault(station, Collections.emptyNavigableMap());
            buckets.subMap(getBucketIndex(sweep.from()), true, getBucketIndex(sweep.to()), true)
                    .values()
                    .forEach(rows::addAll);
        }
        rows.removeIf(row -> row.scan.scannedAt().isBefore(sweep.from())
                || !row.scan.scannedAt().isBefore(sweep.to()));
        return rows;
    }

    void evictSentBefore(long timeNanos) {
        while (!rowsInSendOrder.isEmpty() && rowsInSendOrder.element().sent.nanos() < timeNanos) {
            Row row = rowsInSendOrder.remove();
            Instant scannedAt = row.scan.scannedAt();
            getBuckets(row.scan).computeIfPresent(getBucketIndex(scannedAt), (_, rows) -> {
                rows.remove();
                return rows.isEmpty() ? null : rows;
            });
            rowByScan.remove(row.scan);
            rowByKey.remove(row.key, row);
            if (newestEvictedTime == null || scannedAt.isAfter(newestEvictedTime)) {
                newestEvictedTime = scannedAt;
            }
        }
    }
}
