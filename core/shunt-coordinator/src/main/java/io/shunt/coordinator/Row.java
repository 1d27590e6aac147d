package io.shunt.coordinator;

import com.google.protobuf.ByteString;
import io.shunt.api.RowKey;
import io.shunt.api.RuleMatcher;
import io.shunt.planner.PlannedRow;
import io.shunt.protocol.ScanFields;
import io.shunt.protocol.wire.ScanRecord;
import org.jspecify.annotations.Nullable;

/** One distinct input row of a query, and its checkpoints. A row that is joined never changes again. */
final class Row implements PlannedRow {
    private static final int[] NO_SCORES = {};

    // A sweep retains millions of rows, so the key is not an object of its own.
    final long keyHigh;
    final long keyLow;
    ByteString payload;
    private final int streamHash;

    int @Nullable [] scores;
    RuleMatcher.@Nullable Match match;
    /** The attempt that is responsible for the row's next checkpoint; null while the row waits for a plan. */
    private @Nullable Attempt owner;
    /** Whether a replica listed the row but the pipeline does not have it yet. */
    private boolean held;

    /** Whether {@link ScoreFailures} has the row, so that no attempt may commit it. */
    boolean isRecovering;

    int moveCount;
    private float costRatio = 1;

    Row(RowKey key, ByteString payload, ScanFields fields) {
        this.keyHigh = key.high();
        this.keyLow = key.low();
        this.payload = payload;

        int hash = hashField(
                fields, ScanRecord.SCANNER_FIELD_NUMBER, hashField(fields, ScanRecord.STATION_FIELD_NUMBER, 0));
        this.streamHash = hash ^ (hash >>> 16);
    }

    private static int hashField(ScanFields fields, int fieldNumber, int seed) {
        int hash = seed;
        for (int offset = fields.getStart(fieldNumber); offset < fields.getEnd(fieldNumber); offset++) {
            hash = 31 * hash + fields.getBytes()[offset];
        }
        return hash * 0x9E3779B1;
    }

    @Nullable
    Attempt getOwner() {
        return owner;
    }

    boolean isHeld() {
        return held;
    }

    /** Keeps a newly listed row from the pipeline, because a replica may be about to score it. */
    void hold() {
        requireUnassigned();
        held = true;
    }

    /** Makes {@code attempt} responsible for a row that is held or waits for a plan. */
    void assignTo(Attempt attempt) {
        requireUnassigned();
        held = false;
        owner = attempt;
    }

    /** Lets the row wait for a plan. */
    void release() {
        held = false;
        owner = null;
    }

    void commitMatch(RuleMatcher.Match firstMatch) {
        if (match != null || scores == null) {
            throw new IllegalStateException("row_key=" + getKey() + " is joined twice, or without scores");
        }
        match = firstMatch;
        release();
    }

    private void requireUnassigned() {
        if (owner != null || match != null) {
            throw new IllegalStateException("row_key=" + getKey() + " is assigned although it is owned or joined");
        }
    }

    /** Records a measured cost, which replaces any estimate from a stall. */
    void setCostRatio(double measuredRatio) {
        costRatio = (float) measuredRatio;
    }

    void multiplyCostRatio(double factor) {
        costRatio *= (float) factor;
    }

    RowKey getKey() {
        return new RowKey(keyHigh, keyLow);
    }

    /** Frees all but the key and verdict of a joined row that is only counted. */
    void releaseContent() {
        payload = ByteString.EMPTY;
        scores = NO_SCORES;
    }

    @Override
    public int getStreamHash() {
        return streamHash;
    }

    @Override
    public double getCostRatio() {
        return costRatio;
    }

    @Override
    public boolean isScored() {
        return scores != null;
    }
}
