package io.shunt.worker;

import com.google.protobuf.ByteString;
import io.shunt.api.Limits;
import io.shunt.protocol.RuleCodec;
import io.shunt.protocol.ScanFields;
import io.shunt.protocol.ScanParser;
import io.shunt.protocol.wire.ConditionsRecord;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.rules.ScanFilter;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Applies a sweep's {@code where} to pages, and caches the compiled predicates. Not thread-safe. */
public final class PageFilter {
    static final int MAX_ENTRY_COUNT = 64;

    private static final int MAX_ENCODED_BYTES = 8 * Limits.MAX_FILTER_BYTES;

    /** In order of last use. */
    private final SequencedMap<ByteString, Predicate<ScanFields>> predicateByEncoding = new LinkedHashMap<>();

    private int encodedBytes;

    /** Returns {@code page} with only the rows that pass {@code where}. */
    public ScanPage filterPage(ScanPage page, @Nullable ConditionsRecord where) {
        if (where == null) {
            return page;
        }
        return applyPredicate(page, getPredicate(where));
    }

    static ScanPage applyPredicate(ScanPage page, Predicate<ScanFields> predicate) {
        var parser = new ScanParser();
        return page.toBuilder()
                .clearRows()
                .addAllRows(page.getRowsList().stream()
                        .filter(row -> predicate.test(parser.locateFields(row.getPayload())))
                        .toList())
                .build();
    }

    Predicate<ScanFields> getPredicate(ConditionsRecord where) {
        ByteString encoding = where.toByteString();
        Predicate<ScanFields> predicate = predicateByEncoding.get(encoding);
        if (predicate == null) {
            predicate = ScanFilter.compile(RuleCodec.decode(where));
            encodedBytes += encoding.size();
        }
        predicateByEncoding.putLast(encoding, predicate);
        while (predicateByEncoding.size() > MAX_ENTRY_COUNT || encodedBytes > MAX_ENCODED_BYTES) {
            encodedBytes -= predicateByEncoding.pollFirstEntry().getKey().size();
        }
        return predicate;
    }
}
