package io.shunt.rules;

/**
 * One semantics of matching, as docs/matching-specification.md defines it. A released version never changes: add a
 * constant when a rule and a scan can get another verdict than before.
 */
public enum MatchingVersion {
    /** That of release 0.3.0. */
    V3(3),
    /** Adds decoded text, short and truncated names, and later HS headings. A hazard class is no UN number. */
    V4(4);

    public static final MatchingVersion LATEST = V4;

    private final int number;

    MatchingVersion(int number) {
        this.number = number;
    }

    public int getNumber() {
        return number;
    }

    boolean isAtLeast(MatchingVersion other) {
        return number >= other.number;
    }
}
