package io.shunt.worker;

import com.google.protobuf.ByteString;
import io.shunt.protocol.StepBudget;
import io.shunt.protocol.codec.ScanParser;
import io.shunt.rules.ScanFilter;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Caches whether a row passes a {@code where}, for the rows whose test exceeds a step budget. Thread-safe. */
final class CostlyFilterResults {
    private static final long MAX_CACHED_BYTES = 8 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    /** An encoded {@code where} includes its matching version, so these determine the result. */
    private record Key(ByteString whereDigest, ByteString payload) {}

    /** In order of last use. */
    private final SequencedMap<Key, Boolean> resultByKey = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

    private long cachedBytes;

    synchronized @Nullable Boolean findResult(ByteString whereDigest, ByteString payload) {
        return resultByKey.isEmpty() ? null : resultByKey.get(new Key(whereDigest, payload));
    }

    /** Returns whether {@code payload} passes {@code filter}, whose encoding has {@code whereDigest}. It caches a costly result. */
    boolean testRow(ScanFilter filter, ByteString whereDigest, ByteString payload, ScanParser parser) {
        Boolean cachedResult = findResult(whereDigest, payload);
        if (cachedResult != null) {
            return cachedResult;
        }
        var steps = new IntSummaryStatistics();
        boolean isSelected = filter.test(parser.locateFields(payload), steps::accept);
        if (steps.getSum() > StepBudget.MAX_STEP_COUNT) {
            putResult(whereDigest, payload, isSelected);
        }
        return isSelected;
    }

    private synchronized void putResult(ByteString whereDigest, ByteString payload, boolean isSelected) {
        // A payload shares the buffer of its whole page.
        var key = new Key(whereDigest, ByteString.copyFrom(payload.asReadOnlyByteBuffer()));
        if (resultByKey.put(key, isSelected) == null) {
            cachedBytes += ENTRY_OVERHEAD_BYTES + payload.size();
        }
        while (cachedBytes > MAX_CACHED_BYTES) {
            Map.Entry<Key, Boolean> oldest = resultByKey.pollFirstEntry();
            cachedBytes -= ENTRY_OVERHEAD_BYTES + oldest.getKey().payload().size();
        }
    }
}
