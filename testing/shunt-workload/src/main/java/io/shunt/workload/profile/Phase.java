package io.shunt.workload.profile;

import java.util.List;
import java.util.Locale;

/** A step of a query, as its trace shows it. */
public enum Phase {
    PIN,
    /** Until the coordinator sends its first task, which includes the wait for a batch. */
    DISPATCH,
    /** Includes scoring that is fused with a read. */
    READ,
    SCORE,
    /** Includes scoring that is fused with a join. */
    JOIN,
    /** One home's share of a sweep, from the root's request to the result. */
    PART,
    /** Until the coordinator responds. A screen waits for its write here, and a sweep merges its parts. */
    ANSWER;

    /** A screen's rows do not wait for its pin, so the pin has only the time after them. */
    static final List<Phase> SCREEN_ORDER = List.of(DISPATCH, SCORE, JOIN, PIN, ANSWER);

    static final List<Phase> SWEEP_ORDER = List.of(values());

    static Phase fromOperator(String operator) {
        return switch (operator) {
            case "exchange" -> PART;
            case "score" -> SCORE;
            default -> operator.endsWith("join") ? JOIN : READ;
        };
    }

    String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
