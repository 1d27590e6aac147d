package io.shunt.catalog.recovery;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.catalog.CatalogMessages;
import io.shunt.catalog.CatalogState;
import io.shunt.catalog.CatalogStateMachine;
import io.shunt.catalog.Generations;
import io.shunt.catalog.ReplicatedLog;
import io.shunt.catalog.witness.WitnessQuorum;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogGeneration;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.HistoryHead;
import io.shunt.protocol.wire.LostStateReport;
import io.shunt.protocol.wire.WitnessMessage;
import io.shunt.protocol.wire.WitnessReply;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Compares the replica's state with the witnesses' records by content. A starting replica serves only once it has everything that
 * most witnesses have recorded. A later reply that shows more stops every replica: most witnesses were on old disks too.
 * The record of an unrelated catalog only delays a start, until most witnesses have shown one of this catalog.
 */
public final class LostStateDetector {
    private static final long SURVEY_RETRY_DELAY_NANOS = SECONDS.toNanos(1);

    private final NodeContext context;
    private final ReplicatedLog log;
    private final CatalogStateMachine stateMachine;
    private final WitnessQuorum witnesses;
    private final Runnable onChanged;
    private final NavigableMap<String, WitnessReply> uncheckedReplyById = new TreeMap<>();
    private List<String> replicaIds = List.of();
    private Phase phase = Phase.WAITING_FOR_LOG;
    private Cancellable survey = () -> {};

    private enum Phase {
        WAITING_FOR_LOG,
        SURVEYING,
        /** Most witnesses have answered, and the state lacks a record. A follower may only be behind. */
        COMPARING,
        VERIFIED,
        /** The state lacks a later reply's record. A deposed leader is behind too, but it cannot commit. */
        CONFIRMING_LEADERSHIP
    }

    public LostStateDetector(
            NodeContext context,
            ReplicatedLog log,
            CatalogStateMachine stateMachine,
            WitnessQuorum witnesses,
            Runnable onChanged) {
        this.context = context;
        this.log = log;
        this.stateMachine = stateMachine;
        this.witnesses = witnesses;
        this.onChanged = onChanged;
    }

    public void onTopology(Topology topology) {
        replicaIds = CatalogMessages.getReplicaIds(topology);
    }

    public @Nullable String getUnreadyReason() {
        return switch (phase) {
            case WAITING_FOR_LOG, SURVEYING -> witnesses.describeWait();
            case COMPARING -> describeLoss(uncheckedReplyById.firstEntry());
            case VERIFIED, CONFIRMING_LEADERSHIP -> null;
        };
    }

    public void onMessage(Peer sender, WitnessMessage message) {
        if (message.hasLostStateReport()
                && replicaIds.contains(sender.getId())
                && message.getLostStateReport().getGenerationNumber() == getGenerationNumber()) {
            log.halt(message.getLostStateReport().getReason());
        } else if (message.hasReply()) {
            WitnessReply reply = message.getReply();
            boolean isIgnored = witnesses.hasUnrelatedRecord(reply)
                    && (phase == Phase.VERIFIED || phase == Phase.CONFIRMING_LEADERSHIP);
            uncheckedReplyById.compute(sender.getId(), (_, _) -> !isIgnored && lacksRecord(reply) ? reply : null);
            advancePhase();
        }
    }

    /** Called after each change of the state or of the leader. */
    public void compareRecords() {
        uncheckedReplyById.values().removeIf(reply -> !lacksRecord(reply));
        advancePhase();
    }

    private void advancePhase() {
        if (log.getUnreadyReason() != null || stateMachine.getCatalogId() == 0) {
            survey.cancel();
            uncheckedReplyById.clear();
            phase = Phase.WAITING_FOR_LOG;
            return;
        }
        if (phase == Phase.WAITING_FOR_LOG) {
            phase = Phase.SURVEYING;
            startSurvey();
        } else if (phase == Phase.COMPARING && uncheckedReplyById.isEmpty()) {
            survey.cancel();
            phase = Phase.VERIFIED;
            context.loop().execute(onChanged);
        } else if (phase == Phase.VERIFIED
                && !uncheckedReplyById.isEmpty()
                && context.nodeId().equals(log.getLeaderId())) {
            confirmLoss(uncheckedReplyById.firstEntry());
        }
    }

    /** It repeats, because the operator may empty the disk of the witness that knows more. */
    private void startSurvey() {
        survey = witnesses.surveyWitnesses(replyById -> {
            survey = context.loop().schedule(SURVEY_RETRY_DELAY_NANOS, this::startSurvey);
            uncheckedReplyById.putAll(replyById);
            if (witnesses.hasMajorityOfRecords(replyById.values())) {
                uncheckedReplyById.values().removeIf(witnesses::hasUnrelatedRecord);
            }
            phase = Phase.COMPARING;
            compareRecords();
        });
    }

    private void confirmLoss(Map.Entry<String, WitnessReply> suspect) {
        phase = Phase.CONFIRMING_LEADERSHIP;
        log.append(ByteString.EMPTY, isApplied -> {
            if (phase == Phase.CONFIRMING_LEADERSHIP) {
                phase = Phase.VERIFIED;
                if (isApplied && !stateMachine.getState().isSealed() && lacksRecord(suspect.getValue())) {
                    haltReplicas(describeLoss(suspect));
                }
            }
        });
    }

    /** Witnesses record only committed changes. The start of a generation has accounted for the records of earlier ones. */
    private boolean lacksRecord(WitnessReply reply) {
        CatalogState state = stateMachine.getState();
        CatalogGeneration generation = Generations.getGeneration(state.topology());
        CatalogGeneration recorded = reply.getTopologyGeneration();
        long epoch = state.topology().getEpoch();
        if (recorded.getNumber() != generation.getNumber()) {
            return recorded.getNumber() > generation.getNumber();
        }
        // In a running catalog, another topology of the same epoch may come from a diverged follower, which stops
        // itself.
        boolean isStarting = phase == Phase.SURVEYING || phase == Phase.COMPARING;
        if (reply.getEpoch() > epoch
                || (isStarting
                        && reply.getEpoch() == epoch
                        && !reply.getTopologyHash().equals(state.topologyHash()))) {
            return true;
        }
        return recorded.equals(generation)
                && (lacksVersion(reply.getHead())
                        || lacksVersion(reply.getReplacedHead())
                        || (reply.getRevokedTokenId() != 0
                                && RevokedTokens.findLostRevocation(
                                                state.topology(), List.of(reply.getRevokedTokenId()))
                                        != 0));
    }

    private boolean lacksVersion(HistoryHead head) {
        CatalogState state = stateMachine.getState();
        return head.getGenerationNumber() == state.topology().getGeneration().getNumber()
                && !state.hasVersion(head.getId());
    }

    private long getGenerationNumber() {
        return log.getGeneration(stateMachine.getCatalogId()).getNumber();
    }

    private static String describeLoss(Map.Entry<String, WitnessReply> entry) {
        return "the catalog's disks are old: they lack a change up to version=%d and epoch=%d, which %s has seen; put a current disk back, or run: shunt catalog recover"
                .formatted(
                        entry.getValue().getHead().getId().getVersion(),
                        entry.getValue().getEpoch(),
                        entry.getKey());
    }

    private void haltReplicas(String reason) {
        Envelope envelope = Envelope.newBuilder()
                .setWitness(WitnessMessage.newBuilder()
                        .setLostStateReport(LostStateReport.newBuilder()
                                .setGenerationNumber(getGenerationNumber())
                                .setReason(reason)))
                .build();
        replicaIds.stream()
                .filter(id -> !id.equals(context.nodeId()))
                .forEach(id -> context.network().getPeer(id).send(envelope));
        log.halt(reason);
    }
}
