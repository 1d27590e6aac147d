package io.shunt.protocol.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.shunt.protocol.wire.ResultSummary;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable view of a result's {@code packed_rule_counts}, which decodes them when they are read. Thread-safe. */
public final class PackedRuleCounts extends AbstractMap<String, Long> {
    private final ByteString encoding;
    private final int size;
    private volatile @Nullable Map<String, Long> index;

    private PackedRuleCounts(ByteString encoding, int size) {
        this.encoding = encoding;
        this.size = size;
    }

    /** Returns the rule counts of {@code summary}, packed or not, in constant time. */
    public static Map<String, Long> getRuleCounts(ResultSummary summary) {
        return summary.hasPackedRuleCounts()
                ? new PackedRuleCounts(
                        summary.getPackedRuleCounts().getEntries(),
                        summary.getPackedRuleCounts().getEntryCount())
                : summary.getRuleCountsMap();
    }

    public static ResultSummary.PackedCounts encodeCounts(Map<String, ? extends Number> countByRuleId) {
        ByteString.Output bytes = ByteString.newOutput();
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        try {
            for (Entry<String, ? extends Number> entry : countByRuleId.entrySet()) {
                output.writeStringNoTag(entry.getKey());
                output.writeUInt64NoTag(entry.getValue().longValue());
            }
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return ResultSummary.PackedCounts.newBuilder()
                .setEntryCount(countByRuleId.size())
                .setEntries(bytes.toByteString())
                .build();
    }

    @Override
    public @Nullable Long get(Object ruleId) {
        Map<String, Long> countByRuleId = index;
        if (countByRuleId == null) {
            countByRuleId = new HashMap<>(this);
            index = countByRuleId;
        }
        return countByRuleId.get(ruleId);
    }

    @Override
    public boolean containsKey(Object ruleId) {
        return get(ruleId) != null;
    }

    @Override
    public Set<Entry<String, Long>> entrySet() {
        return new AbstractSet<>() {
            @Override
            public int size() {
                return size;
            }

            @Override
            public Iterator<Entry<String, Long>> iterator() {
                CodedInputStream input = encoding.newCodedInput();
                return IntStream.range(0, size).mapToObj(_ -> readEntry(input)).iterator();
            }
        };
    }

    private static Entry<String, Long> readEntry(CodedInputStream input) {
        try {
            return Map.entry(input.readString(), input.readUInt64());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
