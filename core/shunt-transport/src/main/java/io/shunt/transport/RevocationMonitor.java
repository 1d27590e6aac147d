package io.shunt.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.runtime.EventLoop;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * Closes the open connections of one network whose peer's certificate is revoked. They share one timer and one check of the file,
 * because a coordinator has hundreds of connections, and each wake-up costs about as much as a message.
 */
final class RevocationMonitor {
    private static final long CHECK_INTERVAL_NANOS = SECONDS.toNanos(2);

    private final EventLoop loop;
    private final Map<RevokedCertificates, ConnectionGroup> groupByList = new HashMap<>();

    private static final class ConnectionGroup {
        final Map<Connection, SSLSession> sessionByConnection = new HashMap<>();
        int checkedKeyCount;
    }

    RevocationMonitor(EventLoop loop) {
        this.loop = loop;
    }

    /** {@code revoked} must have just accepted {@code session}. */
    void addConnection(Connection connection, RevokedCertificates revoked, SSLSession session) {
        if (groupByList.isEmpty()) {
            loop.schedule(CHECK_INTERVAL_NANOS, this::checkConnections);
        }
        groupByList
                .computeIfAbsent(revoked, _ -> new ConnectionGroup())
                .sessionByConnection
                .put(connection, session);
    }

    void removeConnection(Connection connection) {
        groupByList.values().forEach(group -> group.sessionByConnection.remove(connection));
    }

    private void checkConnections() {
        loop.schedule(CHECK_INTERVAL_NANOS, this::checkConnections);
        try {
            groupByList.forEach(RevocationMonitor::closeRevokedConnections);
        } catch (UncheckedIOException _) {
            // The file may be halfway through its copy. Each new connection reports the error.
        }
    }

    private static void closeRevokedConnections(RevokedCertificates revoked, ConnectionGroup group) {
        int keyCount = revoked.countKeys();
        if (keyCount == group.checkedKeyCount) {
            return;
        }
        Map.copyOf(group.sessionByConnection).forEach((connection, session) -> {
            try {
                revoked.verifyPeer(session);
            } catch (SSLPeerUnverifiedException e) {
                connection.close(e);
            }
        });
        group.checkedKeyCount = keyCount;
    }
}
