package io.shunt.rules;

import io.shunt.protocol.ProtocolVersions;
import java.util.stream.Stream;

/**
 * One semantics of matching, as docs/matching-specification.md defines it. A released version never changes: add a
 * constant when a rule and a scan can get another verdict than before.
 */
public enum MatchingVersion {
    /** That of release 0.3.0, and of every rule version that it or an earlier release stored. */
    V3(3, ProtocolVersions.V0_5),
    /** Adds decoded text, short and truncated names, and later HS headings. A hazard class is no UN number. */
    V4(4, ProtocolVersions.V0_5),
    /** Adds abbreviated words and transliterated umlauts of names. */
    V5(5, ProtocolVersions.V0_5),
    /** Adds lost zeros, further encodings and lost letters, titles, initials, forms of address and fuzzy orders of names. */
    V6(6, ProtocolVersions.V0_6);

    public static final MatchingVersion LATEST = V6;

    private final int number;

    /** From this cluster version on, every node implements the matcher. */
    private final int minClusterVersion;

    MatchingVersion(int number, int minClusterVersion) {
        this.number = number;
        this.minClusterVersion = minClusterVersion;
    }

    /** Returns the newest version that a cluster at {@code clusterVersion} may use. */
    public static MatchingVersion getNewestAllowed(int clusterVersion) {
        return Stream.of(values())
                .filter(version -> version.minClusterVersion <= clusterVersion)
                .toList()
                .getLast();
    }

    /** Returns the version that a message names, or {@link #LATEST} for 0. Throws if this release does not implement it. */
    public static MatchingVersion fromNumber(int number) {
        for (MatchingVersion version : values()) {
            if (version.number == (number == 0 ? LATEST.number : number)) {
                return version;
            }
        }
        throw new IllegalArgumentException(
                "matching_version=%d, expected %d to %d".formatted(number, V3.number, LATEST.number));
    }

    public int getNumber() {
        return number;
    }

    boolean isAtLeast(MatchingVersion other) {
        return number >= other.number;
    }
}
