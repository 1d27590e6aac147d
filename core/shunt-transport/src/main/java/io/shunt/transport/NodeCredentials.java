package io.shunt.transport;

import org.jspecify.annotations.Nullable;

/**
 * What a node proves its identity with.
 *
 * @param clusterSecret shared by all nodes of the cluster; it is never sent
 * @param tls null restricts the node to loopback addresses
 */
public record NodeCredentials(
        String nodeId, String clusterSecret, @Nullable TlsFiles tls) {
    private static final int MIN_SECRET_LENGTH = 16;

    public NodeCredentials {
        if (clusterSecret.length() < MIN_SECRET_LENGTH) {
            throw new IllegalArgumentException("clusterSecret has length=%d, expected at least %d"
                    .formatted(clusterSecret.length(), MIN_SECRET_LENGTH));
        }
    }

    @Override
    public String toString() {
        return "NodeCredentials[nodeId=" + nodeId + ", tls=" + tls + "]";
    }
}
