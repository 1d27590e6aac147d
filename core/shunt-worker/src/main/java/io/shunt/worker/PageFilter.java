package io.shunt.worker;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.ShuntException;
import io.shunt.protocol.StepBudget;
import io.shunt.protocol.StepCounter;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.RuleCodec;
import io.shunt.protocol.codec.ScanFields;
import io.shunt.protocol.codec.ScanParser;
import io.shunt.protocol.wire.ConditionsRecord;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.VersionDelta;
import io.shunt.rules.ColumnFilter;
import io.shunt.rules.DeltaIndex;
import io.shunt.rules.MatchingVersion;
import io.shunt.rules.ScanFilter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Applies a sweep's {@code where} to pages, and caches compiled filters within a limit on their heap. Not thread-safe. */
public final class PageFilter {
    static final int MAX_ENTRY_COUNT = 64;

    /** The newest entry stays even if it is larger. */
    static final long MAX_HEAP_BYTES = Limits.MAX_COMPILED_FILTER_BYTES;

    private final long maxHeapBytes;

    /** In order of last use. */
    private final SequencedMap<Key, Entry> entryByKey = new LinkedHashMap<>();

    private long heapBytes;

    /** {@code scorerNames} is null for a {@code where}, and present for a delta. */
    private record Key(ByteString encoding, @Nullable List<String> scorerNames) {}

    /** {@code columnFilter} is present for a delta that is not too large. It selects at least the rows that pass {@code predicate}. */
    record Entry(Predicate<ScanFields> predicate, @Nullable ColumnFilter columnFilter, long heapBytes) {}

    public PageFilter() {
        this(MAX_HEAP_BYTES);
    }

    PageFilter(long maxHeapBytes) {
        this.maxHeapBytes = maxHeapBytes;
    }

    /** Like {@link #filterPage}, for an event loop. Returns null if all rows together exceed one {@link StepBudget}. */
    @Nullable
    ScanPage tryFilterPage(ScanPage page, ConditionsRecord where) {
        ScanFilter filter = getPredicate(where);
        var budget = new StepBudget();
        try {
            return applyPredicate(page, scan -> filter.test(scan, budget));
        } catch (StepCounter.AbortException _) {
            return null;
        }
    }

    /** Returns {@code page} with only the rows that pass {@code where}. */
    public ScanPage filterPage(ScanPage page, @Nullable ConditionsRecord where) {
        if (where == null) {
            return page;
        }
        return applyPredicate(page, getPredicate(where));
    }

    private static ScanPage applyPredicate(ScanPage page, Predicate<ScanFields> predicate) {
        var parser = new ScanParser();
        return page.toBuilder()
                .clearRows()
                .addAllRows(page.getRowsList().stream()
                        .filter(row -> predicate.test(parser.locateFields(row.getPayload())))
                        .toList())
                .build();
    }

    ScanFilter getPredicate(ConditionsRecord where) {
        return getPredicate(where.toByteString());
    }

    /** Throws {@link ShuntException} past {@link Limits#MAX_COMPILED_FILTER_BYTES}. */
    ScanFilter getPredicate(ByteString encodedWhere) {
        return (ScanFilter) getOrCompile(new Key(encodedWhere, null), () -> {
                    ConditionsRecord where = CatalogCodec.parse(ConditionsRecord.parser(), encodedWhere);
                    ScanFilter filter = ScanFilter.compile(
                            RuleCodec.decode(where),
                            MatchingVersion.fromNumber(where.getMatchingVersion()),
                            Limits.MAX_COMPILED_FILTER_BYTES);
                    return new Entry(filter, null, filter.getHeapBytes());
                })
                .predicate();
    }

    static boolean isSizeError(Exception failure) {
        return failure instanceof ShuntException refusal && refusal.getCode() == ErrorCode.LIMIT_EXCEEDED;
    }

    /** Selects at least the scans that a form of {@code delta} may match. The coordinator tests them again. */
    Entry getCandidateFilter(ByteString delta, List<String> scorerNames) {
        return getOrCompile(new Key(delta, scorerNames), () -> {
            DeltaIndex index = DeltaIndex.compile(
                    CatalogCodec.parse(VersionDelta.parser(), delta),
                    scorerNames,
                    Limits.MAX_COMPILED_FILTER_BYTES,
                    () -> {});
            if (index == null) {
                return new Entry(_ -> true, null, 0);
            }
            ColumnFilter columnFilter = index.createColumnFilter();
            return new Entry(index::mayBeCandidate, columnFilter, index.getHeapBytes() + columnFilter.getHeapBytes());
        });
    }

    private Entry getOrCompile(Key key, Supplier<Entry> compiler) {
        Entry entry = entryByKey.get(key);
        if (entry == null) {
            entry = compiler.get();
            heapBytes += key.encoding().size() + entry.heapBytes();
        }
        entryByKey.putLast(key, entry);
        while (entryByKey.size() > (heapBytes > maxHeapBytes ? 1 : MAX_ENTRY_COUNT)) {
            Map.Entry<Key, Entry> oldest = entryByKey.pollFirstEntry();
            heapBytes -= oldest.getKey().encoding().size() + oldest.getValue().heapBytes();
        }
        return entry;
    }
}
