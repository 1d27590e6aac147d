package io.shunt.protocol;

import com.google.protobuf.ByteString;

/**
 * The rule version of a query, and a topology that has every change acknowledged before the query started.
 *
 * @param ruleVersion 0 if the catalog has no version yet
 * @param matchingVersion that of {@code ruleVersion}
 */
public record Pin(long ruleVersion, ByteString contentHash, int matchingVersion, Topology topology) {

    /** Returns the digest of the scorers that must compute every score of the query. */
    public long getScorerDigest() {
        return topology.getState().getScorerDigest();
    }
}
