package io.shunt.query.replan;

/** The reason for a change to a running query. Only the {@link Reoptimizer} creates one, and a query records no change without one. */
public final class Revision {
    private final Trigger trigger;
    private final String reason;

    Revision(Trigger trigger, String reason) {
        this.trigger = trigger;
        this.reason = reason;
    }

    public Trigger getTrigger() {
        return trigger;
    }

    public String getReason() {
        return reason;
    }
}
