package io.shunt.checker;

/** The time of an event on the clock of one host. {@link ClientClocks} orders timestamps. */
record Timestamp(int hostIndex, long nanos) {
    static final Timestamp NEVER = new Timestamp(0, Long.MAX_VALUE);
}
