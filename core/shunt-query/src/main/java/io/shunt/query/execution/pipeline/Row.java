package io.shunt.query.execution.pipeline;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.shunt.api.RowKey;
import io.shunt.api.RuleMatcher;
import io.shunt.protocol.ScorerDemand;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.codec.ScanFields;
import io.shunt.protocol.wire.ScanRecord;
import io.shunt.query.plan.Plan;
import io.shunt.rules.DeltaIndex;
import org.jspecify.annotations.Nullable;

/** One distinct input row of a query, and its checkpoints. {@link RowLedger} changes its state. */
public final class Row {
    public enum State {
        /** A read or a score recovery is responsible for the row. */
        HELD,
        /** It waits in the {@link StageExecution} of its stage. */
        QUEUED,
        /** {@link #attempt} is responsible for it. */
        RUNNING,
        /** Another query, or the rebase of a cached verdict, is responsible for it. */
        PARKED,
        JOINED,
        /** No worker could score it. */
        FAILED
    }

    // A sweep retains millions of rows, so the key is not an object of its own.
    public final long keyHigh;
    public final long keyLow;
    public final ByteString payload;
    /** A hash of the station and scanner. */
    public final int streamHash;
    /** By scorer index, and valid for {@link #knownScorers}. */
    public final int[] scores;

    /** The position in its ledger. */
    public int index;

    public State state = State.HELD;
    ScorerSet knownScorers = ScorerSet.NONE;
    /** What the last join found. It is null before the first, and after a change of the rule version until the next. */
    @Nullable
    ScorerDemand demand;
    /**
     * The {@code on_demand} scores that the row's join sees, or null if those follow from {@link #demand}. A recall sets it, because
     * its result can have another rule version than its joins.
     */
    public @Nullable ScorerSet visibleScorers;
    /** The {@code on_demand} scorers that a recall needs for all of the row's verdicts. It includes {@link #visibleScorers}. */
    ScorerSet comparedScorers = ScorerSet.NONE;
    /** The scorers that have failed on the row, or may. They run on it again only if it needs them. */
    ScorerSet failedScorers = ScorerSet.NONE;
    /** Other scorers have left a verdict that may hold for the row's scores, so its scoring is not fused with a join. */
    boolean defersJoin;
    /** Where a queued row waits. */
    @Nullable
    StageExecution stage;

    public RuleMatcher.@Nullable Match match;
    int blockingRuleCount;
    /** While this equals the history's discard count, that history still counts a verdict of the row which was reopened. */
    int reopenedDiscardCount = -1;
    /** The responsible attempt of a running row, and the replaced one of a queued row that has moved. */
    @Nullable
    Attempt attempt;
    /** How many times the usual cost of its stream the row took to score, if that was far more. */
    float costRatio = 1;
    // The estimates for the pending scorers and for the join, from when the row was queued.
    float scoreWorkNanos;
    float joinWorkNanos;

    Row(RowKey key, ByteString payload, ScanFields fields, int scorerCount) {
        this(key.high(), key.low(), payload, hashStream(fields), new int[scorerCount]);
    }

    public Row(long keyHigh, long keyLow, ByteString payload, int streamHash, int[] scores) {
        this.keyHigh = keyHigh;
        this.keyLow = keyLow;
        this.payload = payload;
        this.streamHash = streamHash;
        this.scores = scores;
    }

    private static int hashStream(ScanFields fields) {
        int hash = hashField(
                fields, ScanRecord.SCANNER_FIELD_NUMBER, hashField(fields, ScanRecord.STATION_FIELD_NUMBER, 0));
        return hash ^ (hash >>> 16);
    }

    private static int hashField(ScanFields fields, int fieldNumber, int seed) {
        int hash = seed;
        for (int offset = fields.getStart(fieldNumber); offset < fields.getEnd(fieldNumber); offset++) {
            hash = 31 * hash + fields.getBytes()[offset];
        }
        return hash * 0x9E3779B1;
    }

    public RowKey getKey() {
        return new RowKey(keyHigh, keyLow);
    }

    public DeltaIndex.CountedMatch getCountedMatch() {
        return new DeltaIndex.CountedMatch(requireNonNull(match), blockingRuleCount, requireNonNull(demand));
    }

    public ScorerSet getKnownScorers() {
        return knownScorers;
    }

    /** Returns the demand of a joined row. */
    public ScorerDemand getDemand() {
        return requireNonNull(demand);
    }

    /** Returns the scorers without which the row has no result, as far as that is known. Only their failures can fail it. */
    ScorerSet listRequiredScorers(Plan plan) {
        ScorerSet scorers = plan.getAlwaysScorers().plus(comparedScorers);
        return demand == null || visibleScorers != null ? scorers : scorers.plus(demand.scorers());
    }

    boolean isFinished() {
        return state == State.JOINED || state == State.FAILED;
    }

    boolean isOwnedBy(Attempt other) {
        return state == State.RUNNING && other.equals(attempt);
    }

    /** Returns how often a queued row has moved since its last checkpoint. */
    int getMoveCount() {
        return attempt == null ? 0 : attempt.moveCount + 1;
    }
}
