package io.shunt.query.execution.screen;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.RowKey;
import io.shunt.api.ShuntException;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.codec.PackedRows;
import io.shunt.protocol.codec.ResultPages;
import io.shunt.protocol.codec.ScanParser;
import io.shunt.protocol.runtime.LargeRequestQueue;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.Request;
import io.shunt.query.execution.ClientRequest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Validates the scans of a request and removes repeats, page by page. */
final class ScanDecoder {
    private static final int PAGE_SCAN_COUNT = 512;
    private static final int PAGE_BYTES = 128 << 10;
    private static final int MAX_SEARCHED_SCAN_COUNT = 8;
    private static final int MAX_UNQUEUED_SCAN_COUNT = 1_000;
    private static final int DECODED_SCAN_OVERHEAD_BYTES = 500;

    private List<ByteString> payloads;
    private final List<EncodedScan> scans;
    /** Stays empty while a search of the scans is cheaper. */
    private final Set<RowKey> keys;

    private final long heapBytes;
    private int nextIndex;

    ScanDecoder(List<ByteString> payloads) {
        if (payloads.size() > Limits.MAX_SCANS_PER_REQUEST) {
            throw new ShuntException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "scans has %d items, expected at most %d".formatted(payloads.size(), Limits.MAX_SCANS_PER_REQUEST));
        }
        this.payloads = payloads;
        this.keys = payloads.size() > MAX_SEARCHED_SCAN_COUNT ? new HashSet<>() : Set.of();
        this.scans = new ArrayList<>(payloads.size());
        this.heapBytes = sumHeapBytes(payloads);
    }

    /**
     * Returns what to retain of {@code request}, whose scans these are. If it will wait in {@code queue}, its scans move into one array, and the
     * result keeps only enough of them to count as large.
     */
    ClientRequest packIfQueued(ClientRequest request, LargeRequestQueue queue) {
        if (!isLarge() || !queue.isFull(request.deadlineNanos())) {
            return request;
        }
        List<ByteString> leadingScans = payloads.subList(0, MAX_UNQUEUED_SCAN_COUNT + 1);
        payloads = new PackedRows(payloads, ByteBuffer::allocate);
        Request.Builder message = request.message().toBuilder();
        if (message.hasScreen()) {
            message.getScreenBuilder().clearScans().addAllScans(leadingScans);
        } else {
            message.getStoreBuilder().clearScans().addAllScans(leadingScans);
        }
        return new ClientRequest(
                request.key(), message.build(), request.arrivalNanos(), request.deadlineNanos(), request.status());
    }

    /** Returns whether the request must wait for its turn in the {@link LargeRequestQueue}. */
    boolean isLarge() {
        return payloads.size() > MAX_UNQUEUED_SCAN_COUNT;
    }

    int getPayloadCount() {
        return payloads.size();
    }

    /** Returns the heap that the scans take until they are decoded. */
    long getPayloadBytes() {
        return ResultPages.sumRowBytes(payloads);
    }

    /** Returns the heap that the request's bytes and the decoded scans take, without their new encoding. */
    long estimateHeapBytes() {
        return heapBytes;
    }

    private static long sumHeapBytes(List<ByteString> payloads) {
        long bytes = 0;
        for (ByteString payload : payloads) {
            // A string with one character outside Latin-1 takes two bytes for each of its characters.
            bytes += 3L * payload.size() + DECODED_SCAN_OVERHEAD_BYTES;
        }
        return bytes;
    }

    /** Decodes the next page, and returns whether all scans are decoded. Throws {@link ShuntException} for an invalid one. */
    boolean decodePage(ScanParser parser) {
        int endIndex = Math.min(payloads.size(), nextIndex + PAGE_SCAN_COUNT);
        for (int byteCount = 0; nextIndex < endIndex && byteCount < PAGE_BYTES; nextIndex++) {
            ByteString payload = payloads.get(nextIndex);
            byteCount += payload.size();
            try {
                EncodedScan scan = parser.canonicalize(payload);
                if (isNew(scan.key())) {
                    scans.add(scan);
                }
            } catch (ShuntException e) {
                throw new ShuntException(e.getCode(), "scans[" + nextIndex + "]: " + e.getMessage());
            }
        }
        return nextIndex == payloads.size();
    }

    private boolean isNew(RowKey key) {
        if (payloads.size() > MAX_SEARCHED_SCAN_COUNT) {
            return keys.add(key);
        }
        for (EncodedScan scan : scans) {
            if (scan.key().equals(key)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the distinct scans in request order. */
    List<EncodedScan> getScans() {
        return scans;
    }

    static boolean isStationOpen(Topology topology, EncodedScan scan) {
        return topology.findGroup(scan.station()) != null && !topology.isStationClosed(scan.station());
    }

    boolean hasOnlyOpenStationsOf(Topology topology) {
        for (EncodedScan scan : scans) {
            if (!isStationOpen(topology, scan)) {
                return false;
            }
        }
        return true;
    }

    /** Returns null if {@code topology} has the station of every scan, and none is closed. */
    @Nullable
    Failure findStationRefusal(Topology topology) {
        try {
            for (EncodedScan scan : scans) {
                topology.requireGroup(scan.station());
                if (topology.isStationClosed(scan.station())) {
                    throw ShuntException.invalidArgument("station=\"" + scan.station() + "\" is closed");
                }
            }
            return null;
        } catch (ShuntException refusal) {
            return Failures.fromException(refusal).toBuilder()
                    .setNamesUnknownStation(true)
                    .build();
        }
    }
}
