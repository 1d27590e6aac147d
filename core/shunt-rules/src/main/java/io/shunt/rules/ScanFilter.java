package io.shunt.rules;

import io.shunt.api.Conditions;
import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.StepCounter;
import io.shunt.protocol.codec.ScanFields;
import io.shunt.protocol.wire.ConditionsRecord;
import io.shunt.protocol.wire.ScanRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The compiled {@code where} of a sweep, which selects every scan if it has no condition. Its time per scan is logarithmic
 * in the sizes of the lists. Thread-safe.
 */
public final class ScanFilter implements Predicate<ScanFields> {
    private static final int[] NO_SCORES = {};

    /** A string, its array and a reference to it, without the characters. */
    private static final int STRING_OVERHEAD_BYTES = 56;

    private static final int SET_ENTRY_BYTES = 40;

    private final RuleStore rules;
    private final MatchingVersion version;
    private final KeyFilter filter;
    private final Set<String> parcels;

    private ScanFilter(RuleStore rules, MatchingVersion version, List<String> parcels) {
        this.version = version;
        this.rules = rules;
        this.filter = KeyFilter.create(rules, () -> {});
        this.parcels = new HashSet<>(parcels);
    }

    /** Throws {@link ShuntException} if a condition is invalid or tests a score. */
    public static ScanFilter compile(Conditions where) {
        return compile(where, MatchingVersion.LATEST, Long.MAX_VALUE);
    }

    /** Also throws {@link ShuntException} with {@code LIMIT_EXCEEDED}, as soon as the compiled size exceeds {@code maxBytes}. */
    public static ScanFilter compile(Conditions where, MatchingVersion version, long maxBytes) {
        var rules = new RuleStore(1);
        if (rules.add("where", RuleEffect.INSPECT, parseConditions(where), version, maxBytes) > maxBytes) {
            throw createSizeError(maxBytes);
        }
        return new ScanFilter(rules, version, where.parcel());
    }

    public static ShuntException createSizeError(long maxBytes) {
        return new ShuntException(
                ErrorCode.LIMIT_EXCEEDED,
                "where has over %d bytes with all spellings of its names and keywords; use fewer or shorter items"
                        .formatted(maxBytes));
    }

    /** Returns about the heap that {@code where} takes as a parsed message, which is many times its size if its items are short. */
    public static long estimateParsedBytes(ConditionsRecord where) {
        int itemCount = where.getPartyCount()
                + where.getExceptPartyCount()
                + where.getKeywordCount()
                + where.getHsPrefixCount()
                + where.getOriginCount()
                + where.getDestinationCount()
                + where.getUnNumberCount()
                + where.getMissingCount()
                + where.getParcelCount();
        return (long) STRING_OVERHEAD_BYTES * itemCount + (long) Character.BYTES * where.getSerializedSize();
    }

    @Override
    public boolean test(ScanFields scan) {
        return test(scan, StepCounter.UNLIMITED);
    }

    public boolean test(ScanFields scan, StepCounter steps) {
        return (parcels.isEmpty() || parcels.contains(scan.getText(ScanRecord.PARCEL_FIELD_NUMBER)))
                && rules.matches(0, ScanFeatures.load(scan, NO_SCORES, filter, version, steps));
    }

    public long getHeapBytes() {
        return rules.getHeapBytes()
                + filter.getHeapBytes()
                + parcels.stream()
                        .mapToLong(parcel ->
                                SET_ENTRY_BYTES + STRING_OVERHEAD_BYTES + (long) Character.BYTES * parcel.length())
                        .sum();
    }

    /** Throws what {@link #compile(Conditions)} throws, in a fraction of its time. */
    public static void validate(Conditions where) {
        parseConditions(where);
    }

    private static CompiledConditions parseConditions(Conditions where) {
        if (where.minScore() != null || where.scorer() != null) {
            throw ShuntException.invalidArgument("where: min_score and scorer are not allowed");
        }
        if (where.parcel().contains("")) {
            throw ShuntException.invalidArgument("where: parcel has an empty item");
        }
        try {
            return new CompiledConditions(where, List.of());
        } catch (ShuntException e) {
            throw new ShuntException(e.getCode(), "where: " + e.getMessage());
        }
    }
}
