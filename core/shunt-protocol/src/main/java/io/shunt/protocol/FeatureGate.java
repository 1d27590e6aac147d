package io.shunt.protocol;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.ClusterState;

/**
 * Withholds what a release adds until no node of the previous release can receive or open it. The following release
 * deletes the constant, and with it each use. See docs/compatibility.md.
 */
public enum FeatureGate {
    V0_6(ProtocolVersions.V0_6);

    private final int minVersion;

    FeatureGate(int minVersion) {
        this.minVersion = minVersion;
    }

    /** Returns whether the feature may be stored, and sent to any node. */
    public boolean isOpen(ClusterState state) {
        return Topology.getClusterVersion(state) >= minVersion;
    }

    /** Returns whether {@code peer} understands the feature. A client can lack it after the finalization too. */
    public boolean isOpen(Peer peer) {
        return peer.getWireVersion() >= minVersion;
    }

    /** Throws {@code VERSION_CONFLICT} unless the gate is open. {@code feature} is singular, such as "a proposal". */
    public void requireOpen(ClusterState state, String feature) {
        if (!isOpen(state)) {
            throw new ShuntException(
                    ErrorCode.VERSION_CONFLICT,
                    "%s needs cluster_version=%d, and the cluster has %d; upgrade every node, and run: shunt cluster finalize-upgrade"
                            .formatted(feature, minVersion, Topology.getClusterVersion(state)));
        }
    }
}
