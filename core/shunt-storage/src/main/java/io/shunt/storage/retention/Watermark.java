package io.shunt.storage.retention;

import io.shunt.protocol.wire.SecondRange;
import io.shunt.protocol.wire.StoreState;
import io.shunt.protocol.wire.WatermarkHistory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;

/**
 * Which epoch seconds a store has purged. The watermark normally only rises. After the correction of a site's time it can
 * be in the future, and is then lowered. See journal/bugs/clock-step-purges-scans.md.
 */
public final class Watermark {
    private static final int MAX_GAP_COUNT = 8;

    private long second;
    private WatermarkHistory history = WatermarkHistory.getDefaultInstance();

    /** Returns the epoch second before which the store may lack confirmed rows, and accepts none. */
    public long getSecond() {
        return second;
    }

    WatermarkHistory getHistory() {
        return history;
    }

    /** Of two copies that differ, the one with the higher watermark is the safe one. */
    public void merge(StoreState state) {
        if (state.getWatermarkSecond() >= second) {
            second = state.getWatermarkSecond();
            history = state.getWatermarkHistory();
        }
    }

    public void writeTo(StoreState.Builder state) {
        state.setWatermarkSecond(second).setWatermarkHistory(history);
    }

    /** {@code rowSeconds} are the seconds with rows from the present watermark to {@code newSecond}, which is higher. */
    public void raise(long newSecond, SortedSet<Long> rowSeconds) {
        List<SecondRange> gaps = new ArrayList<>(history.getGapsList());
        for (long rowSecond : rowSeconds) {
            addGap(gaps, rowSecond);
            second = rowSecond + 1;
        }
        addGap(gaps, newSecond);
        second = newSecond;
        history = history.toBuilder().clearGaps().addAllGaps(gaps).build();
    }

    /** Lowers a later watermark to {@code presentSecond}, or to the start of the gap that contains that second. */
    public void lower(long presentSecond) {
        SecondRange gap = history.getGapsList().stream()
                .filter(range -> overlaps(range, presentSecond, presentSecond + 1))
                .findAny()
                .orElse(createRange(presentSecond, presentSecond));
        history = WatermarkHistory.newBuilder()
                .addAllGaps(history.getGapsList().stream()
                        .filter(range -> range.getToSecond() <= gap.getFromSecond())
                        .toList())
                .setPurgedRange(createRange(
                        gap.getToSecond(),
                        Math.max(second, history.getPurgedRange().getToSecond())))
                .setLoweredAtSecond(presentSecond)
                .build();
        second = gap.getFromSecond();
    }

    /** Accepts the loss of the rows that were purged before the end of their retention. */
    public void reset() {
        history = WatermarkHistory.newBuilder()
                .setPurgedRange(
                        createRange(0, Math.max(second, history.getPurgedRange().getToSecond())))
                .build();
        second = 0;
    }

    static boolean overlaps(SecondRange range, long fromSecond, long toSecond) {
        return Math.max(fromSecond, range.getFromSecond()) < Math.min(toSecond, range.getToSecond());
    }

    private void addGap(List<SecondRange> gaps, long toSecond) {
        if (toSecond > second) {
            gaps.add(createRange(second, toSecond));
            if (gaps.size() > MAX_GAP_COUNT) {
                gaps.sort(Comparator.comparingLong(gap -> gap.getFromSecond() - gap.getToSecond()));
                gaps.removeLast();
            }
        }
    }

    private static SecondRange createRange(long fromSecond, long toSecond) {
        return SecondRange.newBuilder()
                .setFromSecond(fromSecond)
                .setToSecond(toSecond)
                .build();
    }
}
