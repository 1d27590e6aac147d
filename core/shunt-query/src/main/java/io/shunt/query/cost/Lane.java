package io.shunt.query.cost;

/** The two kinds of query. Each has its own queues on a coordinator, so neither can starve the other. */
public enum Lane {
    SCREEN,
    SWEEP
}
