package io.shunt.api;

/** The outcome for one scan, in increasing severity. */
public enum Verdict {
    CLEAR,
    INSPECT,
    BLOCK
}
