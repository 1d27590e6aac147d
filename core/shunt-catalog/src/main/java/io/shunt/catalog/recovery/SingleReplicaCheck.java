package io.shunt.catalog.recovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.WitnessRecord;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Compares the disk of a catalog's only replica, which has no peer to check it, with what the other nodes have recorded.
 * It needs a majority of them, as each acknowledged change did. Only the event loop calls it.
 */
public final class SingleReplicaCheck {
    private static final long RETRY_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

    /** How long silent nodes may take while they and the empty ones are a majority, which may have recorded a lost change. */
    private static final long STRAGGLER_TIMEOUT_NANOS = SECONDS.toNanos(10);

    private final NodeContext context;
    private final ClusterState topology;
    private final long highestVersion;
    private final Runnable onPassed;
    private final Consumer<String> onOldDisk;
    private final Set<String> unansweredIds = new HashSet<>();
    private int answerCount;
    private int emptyCount;
    private boolean isFinished;

    public SingleReplicaCheck(
            NodeContext context,
            ClusterState topology,
            long headVersion,
            Runnable onPassed,
            Consumer<String> onOldDisk) {
        this.context = context;
        this.topology = topology;
        this.onPassed = onPassed;
        this.onOldDisk = onOldDisk;
        highestVersion = Math.max(headVersion, topology.getLineage().getHighestVersion());
        topology.getMembersList().stream()
                .filter(member -> member.getRole() != NodeRole.CATALOG)
                .forEach(member -> unansweredIds.add(member.getId()));
        // An empty catalog has a survey of its own.
        isFinished = topology.getEpoch() == 0 || unansweredIds.isEmpty();
        context.loop().execute(this::sendRequests);
    }

    public boolean isFinished() {
        return isFinished;
    }

    public void onRecord(String nodeId, WitnessRecord record) {
        if (isFinished || !unansweredIds.remove(nodeId)) {
            return;
        }
        ClusterState recorded = record.getTopology();
        if (recorded.getCatalogId() == topology.getCatalogId()
                && !record.getHasConflict()
                && (record.getHighestVersion() > highestVersion || recorded.getEpoch() > topology.getEpoch())) {
            onOldDisk.accept(
                    ("the catalog's only disk is old or corrupt: it ends at version=%d and epoch=%d, but %s has"
                                    + " seen version=%d and epoch=%d (override: --trust-catalog-disk)")
                            .formatted(
                                    highestVersion,
                                    topology.getEpoch(),
                                    nodeId,
                                    record.getHighestVersion(),
                                    recorded.getEpoch()));
            isFinished = true;
            return;
        }
        if (!record.hasTopology() && !record.getHasUnrecordedHistory()) {
            emptyCount++;
        }
        int silentCount = unansweredIds.size();
        if (++answerCount <= silentCount) {
            return;
        }
        if (silentCount == 0 || answerCount - emptyCount >= silentCount + emptyCount) {
            passCheck();
        } else {
            context.loop().schedule(STRAGGLER_TIMEOUT_NANOS, this::passCheck);
        }
    }

    private void passCheck() {
        if (!isFinished) {
            isFinished = true;
            onPassed.run();
        }
    }

    private void sendRequests() {
        if (!isFinished) {
            WitnessSurvey.requestRecords(context, unansweredIds);
            context.loop().schedule(RETRY_INTERVAL_NANOS, this::sendRequests);
        }
    }
}
