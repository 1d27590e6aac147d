package io.shunt.storage.retention;

import io.shunt.protocol.wire.SecondRange;
import io.shunt.protocol.wire.WatermarkHistory;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An immutable record of the epoch seconds in which a store may lack confirmed rows because of a purge. The watermark normally
 * only rises. After the correction of a site's time it can be in the future, and is then lowered. No operation removes a
 * second from the purged ones. See journal/decisions/retention-bound.md.
 */
public final class Watermark {
    public static final Watermark ZERO = new Watermark(0, SecondSet.EMPTY, 0);

    private static final int MAX_GAP_COUNT = 8;

    private final long second;

    /** Includes seconds from {@link #second} on only after a watermark was lowered, here or on a peer. */
    private final SecondSet purgedSeconds;

    /** The latest time at which a watermark was lowered, or 0 if the operator has accepted the loss since. */
    private final long loweredAtSecond;

    private final WatermarkHistory history;

    /** Counts all but the longest gaps on each side of {@code second} as purged, which bounds the size of the history. */
    private Watermark(long second, SecondSet purgedSeconds, long loweredAtSecond) {
        this.second = second;
        this.loweredAtSecond = loweredAtSecond;
        SecondSet laterSeconds = purgedSeconds.selectRange(second, Long.MAX_VALUE);
        this.history = WatermarkHistory.newBuilder()
                .addAllGaps(listLongestGaps(purgedSeconds, 0, second))
                .setPurgedRange(SecondSet.createRange(laterSeconds.getFromSecond(), laterSeconds.getToSecond()))
                .addAllPurgedRangeGaps(
                        listLongestGaps(laterSeconds, laterSeconds.getFromSecond(), laterSeconds.getToSecond()))
                .setLoweredAtSecond(loweredAtSecond)
                .build();
        this.purgedSeconds = decodePurgedSeconds(second, history);
    }

    public static Watermark decode(long second, WatermarkHistory history) {
        return new Watermark(second, decodePurgedSeconds(second, history), history.getLoweredAtSecond());
    }

    /** Returns a watermark below which every second counts as purged. */
    public static Watermark of(long second) {
        return decode(second, WatermarkHistory.getDefaultInstance());
    }

    /**
     * Returns the watermark of the union of the rows of peers, of which any {@code quorum} have each confirmed row that they
     * have not purged. A second counts as purged unless that many have purged nothing in it.
     */
    public static Watermark combine(List<Watermark> watermarks, int quorum) {
        int count = Math.min(quorum, watermarks.size());
        if (count == 0) {
            return ZERO;
        }
        List<SecondSet> sets =
                watermarks.stream().map(watermark -> watermark.purgedSeconds).toList();
        return new Watermark(
                selectLowest(watermarks, Watermark::getSecond, count),
                SecondSet.selectCommon(sets, sets.size() - count + 1),
                selectLowest(watermarks, Watermark::getLoweredAtSecond, count));
    }

    /** Returns the epoch second before which the store may lack confirmed rows, and accepts none. */
    public long getSecond() {
        return second;
    }

    public WatermarkHistory getHistory() {
        return history;
    }

    SecondSet getPurgedSeconds() {
        return purgedSeconds;
    }

    long getLoweredAtSecond() {
        return loweredAtSecond;
    }

    /** Returns a watermark that covers this one and {@code other}. */
    public Watermark unite(Watermark other) {
        return equals(other) ? this : combine(List.of(this, other), 2);
    }

    /** {@code rowSeconds} are the seconds with rows from the present watermark to {@code newSecond}. */
    public Watermark raise(long newSecond, List<SecondRange> rowSeconds) {

        return new Watermark(
                Math.max(second, newSecond), purgedSeconds.unite(SecondSet.of(rowSeconds)), loweredAtSecond);
    }

    /** Lowers a later watermark to {@code presentSecond}, or to the start of the gap that contains that second. */
    public Watermark lower(long presentSecond) {
        long newSecond = Math.min(
                presentSecond, purgedSeconds.selectRange(0, presentSecond + 1).getToSecond());
        return new Watermark(newSecond, purgedSeconds, Math.max(loweredAtSecond, presentSecond));
    }

    /** Returns the purges at and after {@code fromSecond}, which the watermark must not exceed, under a watermark of 0. */
    public Watermark selectFrom(long fromSecond) {
        return new Watermark(0, purgedSeconds.selectRange(fromSecond, Long.MAX_VALUE), loweredAtSecond);
    }

    /** Omits the purges from {@code toSecond} up to the watermark, which must exceed it. */
    Watermark selectBefore(long toSecond) {
        return new Watermark(toSecond, purgedSeconds.subtract(SecondSet.of(toSecond, second)), loweredAtSecond);
    }

    /** Accepts the loss of the rows that were purged before the end of their retention. */
    public Watermark reset() {
        return new Watermark(0, purgedSeconds, 0);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Watermark watermark && second == watermark.second && history.equals(watermark.history);
    }

    @Override
    public int hashCode() {
        return history.hashCode() + Long.hashCode(second);
    }

    private static SecondSet decodePurgedSeconds(long second, WatermarkHistory history) {
        return SecondSet.of(0, second)
                .subtract(SecondSet.of(history.getGapsList()))
                .unite(SecondSet.of(List.of(history.getPurgedRange()))
                        .subtract(SecondSet.of(history.getPurgedRangeGapsList())));
    }

    private static List<SecondRange> listLongestGaps(SecondSet seconds, long fromSecond, long toSecond) {
        return SecondSet.of(fromSecond, toSecond)
                .subtract(seconds)
                .selectLongestRanges(MAX_GAP_COUNT)
                .ranges();
    }

    private static long selectLowest(List<Watermark> watermarks, ToLongFunction<Watermark> getValue, int rank) {
        return watermarks.stream().mapToLong(getValue).sorted().toArray()[rank - 1];
    }
}
