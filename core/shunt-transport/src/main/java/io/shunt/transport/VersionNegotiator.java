package io.shunt.transport;

import io.shunt.api.ShuntException;
import io.shunt.protocol.ProtocolVersions;
import io.shunt.protocol.wire.HandshakeMessage;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Chooses the wire version of each connection of one network, and keeps out nodes that do not support the cluster version. */
final class VersionNegotiator {
    private final Set<Connection> nodeConnections = new HashSet<>();
    private ProtocolVersions versions = ProtocolVersions.RELEASE;
    private int clusterVersion;
    private @Nullable String joinRefusal;

    /** Lets a test stand in for another release. */
    void setVersions(ProtocolVersions newVersions) {
        versions = newVersions;
    }

    HandshakeMessage.Builder createMessage() {
        return HandshakeMessage.newBuilder()
                .setMinProtocolVersion(versions.minVersion())
                .setMaxProtocolVersion(versions.maxVersion())
                .setClusterVersion(clusterVersion);
    }

    /** Returns the wire version for the sender of {@code message}, or throws {@code INVALID_ARGUMENT}. */
    int negotiateVersion(HandshakeMessage message) {
        int maxVersion = message.getMaxProtocolVersion();
        int minVersion = message.getMinProtocolVersion() == 0 ? maxVersion : message.getMinProtocolVersion();
        return versions.negotiateVersion(new ProtocolVersions(minVersion, maxVersion))
                .orElseThrow(() -> ShuntException.invalidArgument(
                        "the two ends support the protocol versions %d to %d and %d to %d; upgrade the older one"
                                .formatted(minVersion, maxVersion, versions.minVersion(), versions.maxVersion())));
    }

    /** Like {@link #negotiateVersion}, for the authenticated {@code message} of a node. Each end must support the other's cluster version. */
    int admitNode(Connection connection, HandshakeMessage message) {
        String refusal = versions.findJoinRefusal(message.getClusterVersion());
        if (refusal != null) {
            joinRefusal = refusal;
            throw ShuntException.invalidArgument(refusal);
        }
        int wireVersion = negotiateVersion(message);
        if (wireVersion < clusterVersion) {
            throw ShuntException.invalidArgument(
                    "peer=%s supports at most protocol version %d, expected cluster_version=%d"
                            .formatted(connection.getId(), wireVersion, clusterVersion));
        }
        nodeConnections.add(connection);
        return wireVersion;
    }

    void removeConnection(Connection connection) {
        nodeConnections.remove(connection);
    }

    void raiseClusterVersion(int version) {
        if (version > clusterVersion) {
            clusterVersion = version;
            List.copyOf(nodeConnections).stream()
                    .filter(connection -> connection.getWireVersion() < version)
                    .forEach(connection ->
                            connection.close(new IOException("the peer does not support cluster_version=" + version)));
        }
    }

    /** Returns the lowest wire version that a handshake can yield. */
    int getMinWireVersion() {
        return Math.max(versions.minVersion(), clusterVersion);
    }

    @Nullable
    String getJoinRefusal() {
        return joinRefusal;
    }
}
