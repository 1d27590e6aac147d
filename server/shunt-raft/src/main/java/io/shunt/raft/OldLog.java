package io.shunt.raft;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.protocol.file.DurableFiles;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.OldLogReport;
import io.shunt.protocol.wire.RaftMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a log closed that is known to lack a committed change, because its newer term would win an election against a
 * current disk. It is set aside when a peer has a log without such a marker. Only the event loop calls it. See
 * journal/bugs/current-disk-put-back.md.
 */
final class OldLog {
    private static final Logger LOG = LoggerFactory.getLogger(OldLog.class);
    private static final String MARKER_NAME = "log-is-old";

    /** The marker of an old log that has accepted changes, which only the override may discard. */
    private static final String DIVERGED_MARKER_NAME = "log-has-diverged";

    private static final long REQUEST_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

    /** Under the override, how long a peer with a current disk may take to answer. It exceeds a replica's warm-up. */
    private static final long PEER_TIMEOUT_NANOS = SECONDS.toNanos(30);

    private final NodeContext context;
    private final RaftChannel channel;
    private final Path root;
    private final boolean isTrusted;
    private final Runnable openLog;
    private final SessionIds sessionIds;
    private final Set<String> joinedPeerIds = new HashSet<>();
    private final Set<String> answeredIds = new HashSet<>();

    /** Whether the log may have entries that this process received from a leader. */
    private boolean hasJoinedLog;

    private boolean isWaiting;
    private boolean hasDiverged;

    /** The marker's or a peer's, until this replica has caught up. */
    private OldLogReport report = OldLogReport.getDefaultInstance();

    private boolean hasPeerWithoutState;
    private long startNanos;
    private @Nullable String failure;

    /** @param isTrusted the operator's override, with which the old log opens unless a peer has a current one */
    OldLog(NodeContext context, RaftChannel channel, Path root, boolean isTrusted, Runnable openLog) {
        this.context = context;
        this.channel = channel;
        this.root = root;
        this.isTrusted = isTrusted;
        this.openLog = openLog;
        sessionIds = new SessionIds(root);
    }

    /** Runs {@code openLog} at once unless the log has a marker. */
    void start() {
        hasDiverged = Files.exists(root.resolve(DIVERGED_MARKER_NAME));
        if (hasDiverged || Files.exists(root.resolve(MARKER_NAME))) {
            isWaiting = true;
            report = readMarker();
            startNanos = context.loop().nanoTime();
            channel.setHasOldLog(true);
            requestLogEnds();
        } else {
            openLog.run();
        }
    }

    /** No peer's state contains an empty summary, so an unreadable marker needs the override. */
    private OldLogReport readMarker() {
        try {
            return OldLogReport.parseFrom(
                    Files.readAllBytes(root.resolve(hasDiverged ? DIVERGED_MARKER_NAME : MARKER_NAME)));
        } catch (IOException e) {
            LOG.error("cannot read the marker of the old log in {}", root, e);
            return OldLogReport.getDefaultInstance();
        }
    }

    String describeWait() {
        if (failure != null) {
            return failure;
        }
        return (hasDiverged || hasPeerWithoutState) && !isTrusted
                ? "this disk is old, and has accepted changes since, so no disk is current (override on every replica: --trust-catalog-disk)"
                : "the catalog's disks are old; waiting for a replica with a current disk (override: --trust-catalog-disk)";
    }

    OldLogReport.Builder createReport() {
        return OldLogReport.newBuilder()
                .addAllSessionIds(sessionIds.listJoinedIds())
                .addAllAbsentReplicaIds(channel.getPeerIds().stream()
                        .filter(id -> !joinedPeerIds.contains(id))
                        .toList());
    }

    /** Returns whether {@code received} shows that this log, which has no marker, is old. {@code diskState} is empty if it is unknown. */
    boolean onReport(OldLogReport received, ByteString diskState) {
        if (channel.hasOldLog()) {
            return false;
        }
        report = received;
        return sessionIds.containsLastSession(received.getSessionIdsList())
                || (!hasJoinedLog
                        && received.getAbsentReplicaIdsList().contains(context.nodeId())
                        && diskState.equals(received.getState()));
    }

    /** Called before the request is answered, so that a peer with an old log stops before it can win an election. */
    void onRejoin(Peer peer, long sessionId) {
        sessionIds.onJoined(sessionId);
        joinedPeerIds.add(peer.getId());
        sendReport(peer);
    }

    private void sendReport(Peer peer) {
        if (report.getSessionIdsCount() > 0) {
            channel.send(peer, RaftMessage.newBuilder().setOldLogReport(report));
        }
    }

    void writeMarker(OldLogReport content) {
        try {
            DurableFiles.replace(
                    root.resolve(content.getHasOwnChanges() ? DIVERGED_MARKER_NAME : MARKER_NAME),
                    content.toByteArray());
        } catch (IOException e) {
            LOG.error("cannot mark the log in {} as old; move it away before you put a current disk back", root, e);
        }
    }

    /** Called when the replica has caught up with a leader. */
    void onCaughtUp(long sessionId) {
        sessionIds.onCaughtUp(sessionId);
        hasJoinedLog = true;
        report = OldLogReport.getDefaultInstance();
        try {
            if (channel.hasOldLog()) {
                deleteMarker();
            }
        } catch (IOException e) {
            LOG.error("cannot delete the marker of the old log in {}", root, e);
        }
    }

    void onMessage(String peerId, RaftMessage message) {
        if (!isWaiting || (hasDiverged && !isTrusted) || !(message.hasLogEnd() || message.getHasOldLog())) {
            return;
        }
        if (message.getHasOldLog() || message.getLogEnd().getEntryIndex() < 0) {
            answeredIds.add(peerId);
            return;
        }
        if (message.getLacksOldState() && !isTrusted) {
            hasPeerWithoutState = true;
            return;
        }
        try {
            setAside();
        } catch (IOException e) {
            failure = "cannot set the old log in %s aside: %s".formatted(root, e);
            return;
        }
        endWait();
    }

    private void requestLogEnds() {
        if (!isWaiting) {
            return;
        }
        if (isTrusted
                && failure == null
                && (answeredIds.containsAll(channel.getPeerIds())
                        || context.loop().nanoTime() - startNanos >= PEER_TIMEOUT_NANOS)) {
            endWait();
            return;
        }
        for (String peerId : channel.getPeerIds()) {
            Peer peer = context.network().getPeer(peerId);
            sendReport(peer);
            channel.send(peer, RaftMessage.newBuilder().setRejoin(false).setOldState(report.getState()));
        }
        context.loop().schedule(REQUEST_INTERVAL_NANOS, this::requestLogEnds);
    }

    private void endWait() {
        isWaiting = false;
        openLog.run();
    }

    /** The log may hold the only copy of changes that its replicas accepted before they stopped. */
    private void setAside() throws IOException {
        Path source = root.resolve(RatisDirectory.GROUP_ID.getUuid().toString());
        if (Files.exists(source)) {
            Path target = root.resolve("old-log-" + context.loop().wallTimeMillis());
            Files.move(source, target, ATOMIC_MOVE);
            DurableFiles.sync(root);
            LOG.warn("a peer has another log, so the old one has moved to {}; delete it after the recovery", target);
        }
        sessionIds.deleteLastSession();
        hasJoinedLog = true;
        deleteMarker();
    }

    private void deleteMarker() throws IOException {
        Files.deleteIfExists(root.resolve(MARKER_NAME));
        Files.deleteIfExists(root.resolve(DIVERGED_MARKER_NAME));
        DurableFiles.sync(root);
        channel.setHasOldLog(false);
    }
}
