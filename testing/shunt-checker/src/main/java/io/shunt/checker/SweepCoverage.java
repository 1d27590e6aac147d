package io.shunt.checker;

/**
 * How far the checker could test the completeness of answered sweeps.
 *
 * @param selectedRowCount sent rows that the sweeps select
 * @param requiredRowCount those of them that were certainly confirmed before their sweep started
 */
public record SweepCoverage(long selectedRowCount, long requiredRowCount) {
    static final SweepCoverage NONE = new SweepCoverage(0, 0);

    SweepCoverage add(SweepCoverage other) {
        return new SweepCoverage(selectedRowCount + other.selectedRowCount, requiredRowCount + other.requiredRowCount);
    }
}
