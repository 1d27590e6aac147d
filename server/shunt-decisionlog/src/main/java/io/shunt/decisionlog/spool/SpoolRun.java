package io.shunt.decisionlog.spool;

/** The run of a coordinator's process, which its event loops share. Only the first loop changes it. Thread-safe. */
public final class SpoolRun {
    private final RecordClock clock = new RecordClock();
    private volatile long number;
    private volatile boolean isRegistered;

    /** {@code number} is that of the last run that stopped cleanly on this disk, or 0. */
    SpoolRun(long number) {
        this.number = number;
    }

    public RecordClock getClock() {
        return clock;
    }

    /** Returns the number that a clean stop saves, which is the previous run's until {@link #setNumber}. */
    public long getNumber() {
        return number;
    }

    public void setNumber(long newNumber) {
        number = newNumber;
    }

    /** Returns whether a majority of the catalog replicas has the number. No verdict may be sent before. */
    public boolean isRegistered() {
        return isRegistered;
    }

    public void markRegistered() {
        isRegistered = true;
    }
}
