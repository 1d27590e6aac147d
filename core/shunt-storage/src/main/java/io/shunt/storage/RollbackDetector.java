package io.shunt.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.NodeContext;
import io.shunt.protocol.RateLimiter;
import io.shunt.protocol.wire.DiskProgress;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.StorageMessage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Tells the catalog replicas how far this node's log has come, and asks them at a start. No peer can reveal that a disk was
 * rolled back if all that confirmed a write were. P8 does not rely on this. See journal/rolled-back-disks.md.
 */
final class RollbackDetector {
    private static final long REPORT_INTERVAL_NANOS = SECONDS.toNanos(1);
    /** Lets each of a few commits be reported before it is acknowledged. */
    private static final int REPORT_BURST_SIZE = 10;
    /** An unchanged report is repeated after this many intervals, for a witness that has restarted. */
    private static final int MAX_IDLE_INTERVAL_COUNT = 5;

    private static final long REPLY_TIMEOUT_NANOS = MILLISECONDS.toNanos(250);

    private final NodeContext context;
    private final ScanStore store;
    private final Collection<GroupReplica> replicas;
    private final RateLimiter reportLimiter = new RateLimiter(REPORT_INTERVAL_NANOS, REPORT_BURST_SIZE);
    private final Set<String> silentWitnessIds = new LinkedHashSet<>();
    /** Only these get reports, which replace what they know of the previous process. */
    private final List<String> answeredWitnessIds = new ArrayList<>();

    private final List<DiskProgress> uncheckedReplies = new ArrayList<>();
    private final List<Runnable> waiters = new ArrayList<>();
    private boolean isStarted;
    private boolean hasTimedOut;
    private boolean isChecked;
    private DiskProgress reportedProgress = DiskProgress.getDefaultInstance();
    private int idleIntervalCount;

    /** {@code replicas} is a view of the node's present replicas. */
    RollbackDetector(NodeContext context, ScanStore store, Collection<GroupReplica> replicas) {
        this.context = context;
        this.store = store;
        this.replicas = replicas;
    }

    /** Called once, when the replicas of the catalog's groups exist. */
    void start(List<String> witnessIds) {
        isStarted = true;
        silentWitnessIds.addAll(witnessIds);
        context.loop().schedule(REPLY_TIMEOUT_NANOS, () -> {
            hasTimedOut = true;
            checkReplies();
        });
        onTimer();
        checkReplies();
    }

    /** Called when the segments are loaded. Runs {@code action} once a rollback that the witnesses know of is recorded. */
    void runAfterCheck(Runnable action) {
        waiters.add(action);
        checkReplies();
    }

    void onReply(String witnessId, DiskProgress progress) {
        if (silentWitnessIds.remove(witnessId)) {
            answeredWitnessIds.add(witnessId);
            uncheckedReplies.add(progress);
            checkReplies();
        }
    }

    void reportProgress() {
        if (isChecked && reportLimiter.tryAcquire(context.loop().nanoTime())) {
            reportedProgress = createProgress();
            idleIntervalCount = 0;
            send(answeredWitnessIds, StorageMessage.newBuilder().setProgressReport(reportedProgress));
        }
    }

    private void checkReplies() {
        isChecked |= isStarted && !waiters.isEmpty() && (hasTimedOut || silentWitnessIds.isEmpty());
        if (!isChecked || !store.isOpen()) {
            return;
        }
        for (DiskProgress progress : uncheckedReplies) {
            boolean lacksCommits = progress.getLogPosition() > store.getStartPosition();
            replicas.forEach(replica -> replica.learnWitnessedIncarnation(
                    progress.getIncarnationByGroupIdOrDefault(replica.group.getId(), 0), lacksCommits));
        }
        uncheckedReplies.clear();
        while (!waiters.isEmpty()) {
            waiters.removeFirst().run();
        }
    }

    private void onTimer() {
        context.loop().schedule(REPORT_INTERVAL_NANOS, this::onTimer);
        send(silentWitnessIds, StorageMessage.newBuilder().setProgressQuery(true));
        if (++idleIntervalCount >= MAX_IDLE_INTERVAL_COUNT || !createProgress().equals(reportedProgress)) {
            reportProgress();
        }
    }

    /** Omits an incarnation that may not be durable, because the next start would take it for a forgotten one. */
    private DiskProgress createProgress() {
        DiskProgress.Builder progress = DiskProgress.newBuilder().setLogPosition(store.getCommittedPosition());
        replicas.stream()
                .filter(GroupReplica::canAcknowledge)
                .forEach(replica -> progress.putIncarnationByGroupId(replica.group.getId(), replica.getIncarnation()));
        return progress.build();
    }

    private void send(Collection<String> witnessIds, StorageMessage.Builder message) {
        Envelope envelope = Envelope.newBuilder().setStorage(message).build();
        witnessIds.forEach(witnessId -> context.network().getPeer(witnessId).send(envelope));
    }
}
