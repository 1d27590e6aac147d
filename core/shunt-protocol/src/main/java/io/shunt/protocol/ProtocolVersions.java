package io.shunt.protocol;

import io.shunt.api.ShuntException;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * The protocol versions that a release supports: its own and the previous release's. A connection's <em>wire version</em> is the
 * highest that both ends support. The <em>cluster version</em> is one that every member supports. See docs/compatibility.md.
 */
public record ProtocolVersions(int minVersion, int maxVersion) {
    public static final int V0_5 = 6;

    public static final int V0_6 = 7;

    public static final ProtocolVersions RELEASE = new ProtocolVersions(V0_5, V0_6);

    /** Returns the highest version that {@code peer} supports too. */
    public OptionalInt negotiateVersion(ProtocolVersions peer) {
        int version = Math.min(maxVersion, peer.maxVersion);
        return version >= Math.max(minVersion, peer.minVersion) ? OptionalInt.of(version) : OptionalInt.empty();
    }

    /** Returns why a node with these versions cannot be part of a cluster at {@code clusterVersion}, or null if it can. */
    public @Nullable String findJoinRefusal(int clusterVersion) {
        return clusterVersion <= maxVersion
                ? null
                : "the upgrade to cluster_version=%d is finalized, and this release supports at most %d; install the newer release"
                        .formatted(clusterVersion, maxVersion);
    }

    /** Throws {@code INVALID_ARGUMENT} if data of {@code clusterVersion} may have fields that these versions would ignore. */
    public void checkClusterVersion(int clusterVersion) {
        String refusal = findJoinRefusal(clusterVersion);
        if (refusal != null) {
            throw ShuntException.invalidArgument(refusal);
        }
    }
}
