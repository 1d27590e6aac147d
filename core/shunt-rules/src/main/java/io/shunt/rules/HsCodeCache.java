package io.shunt.rules;

import io.shunt.protocol.StepCounter;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A direct-mapped cache of {@link HsCodes#findCodes}, which takes as long as matching dozens of scans. A shipper repeats its
 * spelling on every parcel. Thread-safe.
 */
final class HsCodeCache {
    static final int SLOT_COUNT = 1 << 12;
    /** Bounds the cache to a few MB. */
    private static final int MAX_FIELD_LENGTH = 32;

    private static final AtomicReferenceArray<@Nullable Entry> ENTRIES = new AtomicReferenceArray<>(SLOT_COUNT);

    private record Entry(String field, MatchingVersion version, List<String> codes) {}

    private HsCodeCache() {}

    static List<String> findCodes(String field, MatchingVersion version, StepCounter steps) {
        int slot = field.hashCode() & (SLOT_COUNT - 1);
        Entry entry = ENTRIES.get(slot);
        if (entry == null || entry.version() != version || !entry.field().equals(field)) {
            // The count must not depend on what the cache holds.
            boolean isCacheable = field.length() <= MAX_FIELD_LENGTH;
            entry = new Entry(
                    field,
                    version,
                    List.copyOf(HsCodes.findCodes(field, version, isCacheable ? StepCounter.UNLIMITED : steps)));
            if (isCacheable) {
                ENTRIES.set(slot, entry);
            }
        }
        return entry.codes();
    }
}
