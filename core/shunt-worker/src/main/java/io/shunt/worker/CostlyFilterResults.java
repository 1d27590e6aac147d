package io.shunt.worker;

import com.google.protobuf.ByteString;
import io.shunt.protocol.StepBudget;
import io.shunt.protocol.StepCounter;
import io.shunt.protocol.codec.ScanParser;
import io.shunt.rules.ScanFilter;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Caches whether a row passes a {@code where}, for the rows whose test exceeds a step budget. Thread-safe. */
final class CostlyFilterResults {
    private static final long MAX_CACHED_BYTES = 8 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    /** About 50 ms. A test continues this long after its read is cancelled, so that the next read finds its result. */
    static final long MIN_LINGER_STEP_COUNT = 50L * StepBudget.MAX_STEP_COUNT;

    /** What the tests of a row have left: its result, or else how long the next test may linger. */
    private record Outcome(@Nullable Boolean isSelected, long lingerStepCount) {}

    private static final Outcome UNTESTED = new Outcome(null, MIN_LINGER_STEP_COUNT);

    /** An encoded {@code where} includes its matching version, so these determine the result. */
    private record Key(ByteString whereDigest, ByteString payload) {}

    /** In order of last use. */
    private final SequencedMap<Key, Outcome> outcomeByKey = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

    private long cachedBytes;

    @Nullable
    Boolean findResult(ByteString whereDigest, ByteString payload) {
        return getOutcome(whereDigest, payload).isSelected();
    }

    private synchronized Outcome getOutcome(ByteString whereDigest, ByteString payload) {
        return outcomeByKey.isEmpty() ? UNTESTED : outcomeByKey.getOrDefault(new Key(whereDigest, payload), UNTESTED);
    }

    /**
     * Returns whether {@code payload} passes {@code filter}, whose encoding has {@code whereDigest}, and caches a costly result. It may
     * return null once {@code isCancelled} holds.
     */
    @Nullable
    Boolean testRow(
            ScanFilter filter,
            ByteString whereDigest,
            ByteString payload,
            ScanParser parser,
            BooleanSupplier isCancelled) {
        Outcome outcome = getOutcome(whereDigest, payload);
        if (outcome.isSelected() != null) {
            return outcome.isSelected();
        }
        var steps = new IntSummaryStatistics();
        var linger = new StepBudget(outcome.lingerStepCount());
        try {
            boolean isSelected = filter.test(parser.locateFields(payload), stepCount -> {
                steps.accept(stepCount);
                if (isCancelled.getAsBoolean()) {
                    linger.addSteps(stepCount);
                }
            });
            if (steps.getSum() > StepBudget.MAX_STEP_COUNT) {
                putOutcome(whereDigest, payload, new Outcome(isSelected, 0));
            }
            return isSelected;
        } catch (StepCounter.AbortException _) {
            // The next test may linger twice as long, so a row that outlasts every query still gets a result.
            putOutcome(whereDigest, payload, new Outcome(null, 2 * outcome.lingerStepCount()));
            return null;
        }
    }

    private synchronized void putOutcome(ByteString whereDigest, ByteString payload, Outcome outcome) {
        // A payload shares the buffer of its whole page.
        var key = new Key(whereDigest, ByteString.copyFrom(payload.asReadOnlyByteBuffer()));
        if (outcomeByKey.put(key, outcome) == null) {
            cachedBytes += ENTRY_OVERHEAD_BYTES + payload.size();
        }
        while (cachedBytes > MAX_CACHED_BYTES) {
            Map.Entry<Key, Outcome> oldest = outcomeByKey.pollFirstEntry();
            cachedBytes -= ENTRY_OVERHEAD_BYTES + oldest.getKey().payload().size();
        }
    }
}
