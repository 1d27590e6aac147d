package io.shunt.planner;

/** What the planner knows of a row. */
public interface PlannedRow {
    /** Returns a hash of the row's station and scanner. */
    int getStreamHash();

    boolean isScored();

    /** Returns how many times the usual CPU time of its stream this row is thought to need: 1 unless it was costly. */
    double getCostRatio();
}
