package io.shunt.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.NodeContext;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.WitnessMessage;
import io.shunt.protocol.wire.WitnessRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Collects the highest version and the newest topology that the nodes outside the catalog have recorded. */
final class WitnessSurvey {
    private static final long RETRY_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

    /** Once a majority has answered, the survey ends after this long without a further answer. */
    private static final long STRAGGLER_TIMEOUT_NANOS = SECONDS.toNanos(10);

    private final NodeContext context;
    private final long catalogId;
    private final Runnable onFinished;
    private final Set<String> nodeIds = new HashSet<>();
    private final Set<String> unansweredIds = new TreeSet<>();
    private final WitnessRecord.Builder summary = WitnessRecord.newBuilder();
    private long lastAnswerNanos;
    private boolean isFinished;

    /** Starts the survey. Unless {@code topology} is a cluster file's, the topologies of other catalogs are ignored. */
    WitnessSurvey(NodeContext context, ClusterState topology, Runnable onFinished) {
        this.context = context;
        this.onFinished = onFinished;
        catalogId = topology.getCatalogId();
        addNodes(topology);
        context.loop().execute(this::sendRequests);
    }

    /** Returns null while the survey runs. */
    @Nullable
    WitnessRecord findSummary() {
        return isFinished ? summary.build() : null;
    }

    String describeProgress() {
        return "asking the other nodes what they know of an earlier catalog; %d of %d have not answered"
                .formatted(unansweredIds.size(), nodeIds.size());
    }

    void cancel() {
        isFinished = true;
    }

    void onReply(String nodeId, WitnessRecord record) {
        if (isFinished || !unansweredIds.remove(nodeId)) {
            return;
        }
        lastAnswerNanos = context.loop().nanoTime();
        summary.setHighestVersion(Math.max(summary.getHighestVersion(), record.getHighestVersion()));
        ClusterState topology = record.getTopology();
        if (topology.getEpoch() > summary.getTopology().getEpoch()
                && (catalogId == 0 || catalogId == topology.getCatalogId())) {
            summary.setTopology(topology);
            addNodes(topology).forEach(member -> context.network().setAddress(member.getId(), member.getAddress()));
        }
        if (unansweredIds.isEmpty()) {
            finish();
        }
    }

    /** Returns the members that are new to the survey. */
    private List<Member> addNodes(ClusterState topology) {
        List<Member> addedMembers = new ArrayList<>();
        for (Member member : topology.getMembersList()) {
            if (member.getRole() != NodeRole.CATALOG && nodeIds.add(member.getId())) {
                unansweredIds.add(member.getId());
                addedMembers.add(member);
            }
        }
        return addedMembers;
    }

    private void sendRequests() {
        if (isFinished) {
            return;
        }
        boolean hasMajority = 2 * unansweredIds.size() < nodeIds.size();
        if (unansweredIds.isEmpty()
                || (hasMajority && context.loop().nanoTime() - lastAnswerNanos >= STRAGGLER_TIMEOUT_NANOS)) {
            finish();
            return;
        }
        Envelope request = Envelope.newBuilder()
                .setWitness(WitnessMessage.newBuilder().setSurveyRequest(true))
                .build();
        unansweredIds.forEach(nodeId -> context.network().getPeer(nodeId).send(request));
        context.loop().schedule(RETRY_INTERVAL_NANOS, this::sendRequests);
    }

    private void finish() {
        isFinished = true;
        onFinished.run();
    }
}
