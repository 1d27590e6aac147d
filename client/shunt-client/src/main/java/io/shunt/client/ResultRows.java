package io.shunt.client;

import com.google.protobuf.ByteString;
import io.shunt.api.MatchDetail;
import io.shunt.api.ResultRow;
import io.shunt.api.RowKey;
import io.shunt.api.RuleMatcher;
import io.shunt.api.Verdict;
import io.shunt.protocol.codec.EncodedRows;
import io.shunt.protocol.codec.ResultPages;
import io.shunt.protocol.codec.RowVerdictCodec;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.RowVerdict;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/** An immutable list that converts each row when it is read, so that a large result does not stall the event loop. */
final class ResultRows extends AbstractList<ResultRow> implements RandomAccess, EncodedRows {
    private final List<List<ByteString>> pages;

    /** The number of rows up to the end of each page. No page is empty, so they are distinct. */
    private final int[] endIndexes;

    private final List<String> scorerNames;

    ResultRows(List<List<ByteString>> allPages, List<String> scorerNames) {
        this.pages = new ArrayList<>(allPages);
        pages.removeIf(List::isEmpty);
        this.endIndexes = new int[pages.size()];
        Arrays.setAll(
                endIndexes,
                index -> (index == 0 ? 0 : endIndexes[index - 1])
                        + pages.get(index).size());
        this.scorerNames = scorerNames;
    }

    @Override
    public int size() {
        return endIndexes.length == 0 ? 0 : endIndexes[endIndexes.length - 1];
    }

    @Override
    public ByteString getEncodedRow(int index) {
        int position = Arrays.binarySearch(endIndexes, Objects.checkIndex(index, size()) + 1);
        int pageIndex = position < 0 ? -position - 1 : position;
        List<ByteString> page = pages.get(pageIndex);
        return page.get(index - endIndexes[pageIndex] + page.size());
    }

    @Override
    public long getEncodedBytes() {
        long bytes = 0;
        for (List<ByteString> page : pages) {
            bytes += ResultPages.sumRowBytes(page);
        }
        return bytes;
    }

    @Override
    public List<String> getScorerNames() {
        return scorerNames;
    }

    @Override
    public ResultRow get(int index) {
        RowVerdict row = RowVerdictCodec.decode(getEncodedRow(index));
        RuleMatcher.Match match = RowVerdictCodec.decodeMatch(row);
        return new ResultRow(
                new RowKey(row.getKeyHigh(), row.getKeyLow()),
                row.getStation(),
                row.getId(),
                row.getParcel(),
                match.verdict(),
                match.ruleIds(),
                decodeScores(row),
                row.getScan().isEmpty() ? null : ScanCodec.decode(row.getScan()),
                row.getPreviousVerdict().isEmpty() ? null : Verdict.valueOf(row.getPreviousVerdict()),
                match.shadowRuleIds(),
                match.isShadowTruncated(),
                row.getDetailsList().stream()
                        .map(detail -> new MatchDetail(detail.getRuleId(), detail.getField(), detail.getItem()))
                        .toList());
    }

    private Map<String, Integer> decodeScores(RowVerdict row) {
        if (scorerNames.size() == 1 && row.getScoresCount() == 1) {
            return Map.of(scorerNames.getFirst(), row.getScores(0));
        }
        List<@Nullable Integer> scores = RowVerdictCodec.decodeScores(row);
        Map<String, Integer> scoreByName = new LinkedHashMap<>();
        for (int index = 0; index < scorerNames.size(); index++) {
            Integer score = scores.get(index);
            if (score != null) {
                scoreByName.put(scorerNames.get(index), score);
            }
        }
        return Collections.unmodifiableMap(scoreByName);
    }
}
