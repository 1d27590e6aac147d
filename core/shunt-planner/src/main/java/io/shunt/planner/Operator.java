package io.shunt.planner;

import java.util.Locale;

/** The stages that a fragment runs on one node. */
public enum Operator {
    READ,
    READ_SCORE,
    SCORE,
    JOIN,
    SCORE_JOIN;

    public boolean joins() {
        return this == JOIN || this == SCORE_JOIN;
    }

    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
