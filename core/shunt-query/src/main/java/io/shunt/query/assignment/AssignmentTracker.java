package io.shunt.query.assignment;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.protocol.Assignment;
import io.shunt.protocol.CoordinatorRouting;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.ExecutionMessage;
import io.shunt.protocol.wire.GroupMove;
import io.shunt.protocol.wire.GroupMoves;
import io.shunt.protocol.wire.LoadPoll;
import io.shunt.protocol.wire.LoadReport;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.query.admission.SweepThrottle;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * Holds one loop's copy of the {@link Assignment}, and keeps it equal to the others'. One loop, the <i>balancer</i>, polls
 * the loads of all, and sends them the moves of its {@link GroupBalancer}. A loop becomes the balancer when none of a better
 * rank has polled it lately. Two balancers at once cost only time.
 */
public final class AssignmentTracker {
    private static final long MIN_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

    /** Bounds the balancer's packets in a large fleet. */
    private static final long POLL_INTERVAL_NANOS_PER_LOOP = MILLISECONDS.toNanos(4);

    /** Each rank waits this much longer for a poll, so that usually one loop takes over. */
    private static final long RANK_DELAY_NANOS = MILLISECONDS.toNanos(20);

    /** The low bits of a version are random, so that two balancers do not give different moves one version. */
    private static final int VERSION_STEP = 1 << 16;

    private final NodeContext context;
    private final EventLoop loop;
    private final Supplier<LoadReport.Builder> measureLoad;
    private final SweepThrottle throttle;
    private final GroupBalancer balancer = new GroupBalancer();
    private final LongAdder changeCount;
    private final Map<Integer, Integer> requestCountByGroupId = new HashMap<>();
    private final Map<Integer, Float> rateByGroupId = new HashMap<>();
    private Topology topology = new Topology(ClusterState.getDefaultInstance());
    private Assignment assignment = new Assignment(topology.getState());
    private Map<String, Integer> rankByLoopId = Map.of();
    private Cancellable timer = () -> {};
    private long countedSinceNanos;
    private LoadPoll lastPoll = LoadPoll.getDefaultInstance();
    private long polledAtNanos;

    /** {@code measureLoad} returns a report with this loop's load and availability. */
    public AssignmentTracker(NodeContext context, Supplier<LoadReport.Builder> measureLoad) {
        this.context = context;
        this.measureLoad = measureLoad;
        loop = context.loop();
        throttle = new SweepThrottle(loop, context.metrics());
        changeCount = context.metrics().getCounter("assignment_changes_total");
    }

    public Topology getTopology() {
        return topology;
    }

    public Assignment getAssignment() {
        return assignment;
    }

    /** Returns the throttle that follows the screens of all loops. */
    public SweepThrottle getSweepThrottle() {
        // A lone loop is never polled.
        if (rankByLoopId.size() == 1 && loop.nanoTime() - polledAtNanos >= MIN_POLL_INTERVAL_NANOS) {
            recordPoll(LoadPoll.newBuilder()
                    .setScreenDelayShare(measureLoad.get().getScreenDelayShare())
                    .build());
        }
        return throttle;
    }

    public boolean isThrottlingSweeps() {
        return throttle.getAdmittedShare() < 1;
    }

    /** Returns whether the balancer has lately found this loop far slower than its peers. */
    public boolean isOutlier() {
        return getRecentPoll().getIsOutlier();
    }

    /** Returns the median load of the loops, or 0 if it is unknown. */
    public float getPeerLoad() {
        return getRecentPoll().getPeerLoad();
    }

    /** Returns whether most loops are known not to be busy. */
    public boolean hasCalmPeers() {
        return getPeerLoad() > 0 && getPeerLoad() < CoordinatorRouting.BUSY_LOAD;
    }

    private LoadPoll getRecentPoll() {
        return loop.nanoTime() - polledAtNanos < 4 * getPollIntervalNanos() ? lastPoll : LoadPoll.getDefaultInstance();
    }

    /** Returns whether the routes may have changed. A client may know those of a skipped epoch, or earlier ones than the cluster file's. */
    public boolean adoptTopology(Topology newTopology) {
        boolean hasSameRoutes = topology.getEpoch() > 0
                && newTopology.getEpoch() == topology.getEpoch() + 1
                && newTopology.hasSameRoutes(topology);
        topology = newTopology;
        if (hasSameRoutes) {
            return false;
        }
        assignment = new Assignment(topology.getState()).withMoves(assignment.getMoves());
        // The leading loops relay the pins, and the last ones may be spares.
        Map<String, Integer> newRankByLoopId = new HashMap<>();
        assignment.getLoops().reversed().forEach(member -> newRankByLoopId.put(member.getId(), newRankByLoopId.size()));
        if (!newRankByLoopId.equals(rankByLoopId)) {
            rankByLoopId = newRankByLoopId;
            throttle.setLoopCount(rankByLoopId.size());
            awaitPoll();
        }
        return true;
    }

    /** Attributes one screen, store or read to the group of {@code station}. It ignores an unknown station. */
    public void recordRequest(String station) {
        ReplicaGroup group = topology.findGroup(station);
        if (group != null) {
            requestCountByGroupId.merge(group.getId(), 1, Integer::sum);
        }
    }

    /** Handles a node's message. Returns false unless it is a poll or a report. */
    public boolean tryHandle(Peer sender, ExecutionMessage message) {
        if (message.hasLoadPoll()) {
            answerPoll(sender, message.getLoadPoll());
        } else if (message.hasLoadReport()) {
            recordReport(message.getLoadReport());
        }
        return message.hasLoadPoll() || message.hasLoadReport();
    }

    private void answerPoll(Peer sender, LoadPoll poll) {
        recordPoll(poll);
        if (poll.getRank() < rankByLoopId.getOrDefault(context.nodeId(), 0)) {
            awaitPoll();
        }
        LoadReport.Builder report = createReport();
        if (assignment.getMoves().getVersion() > poll.getMoves().getVersion()) {
            report.setMoves(assignment.getMoves());
        }
        sendMessage(sender, ExecutionMessage.newBuilder().setLoadReport(report));
    }

    private void recordPoll(LoadPoll poll) {
        adoptMoves(poll.getMoves());
        throttle.recordDelayShare(poll.getScreenDelayShare());
        lastPoll = poll;
        polledAtNanos = loop.nanoTime();
    }

    private void adoptMoves(GroupMoves moves) {
        if (moves.getVersion() > assignment.getMoves().getVersion()) {
            assignment = assignment.withMoves(moves);
        }
    }

    private LoadReport.Builder createReport() {
        long elapsedNanos = loop.nanoTime() - countedSinceNanos;
        // Polls that follow each other closely would measure noise.
        if (elapsedNanos >= MIN_POLL_INTERVAL_NANOS / 2) {
            countedSinceNanos = loop.nanoTime();
            rateByGroupId.clear();
            requestCountByGroupId.forEach((groupId, count) -> rateByGroupId.put(groupId, count * 1e9f / elapsedNanos));
            requestCountByGroupId.clear();
        }
        return measureLoad.get().setLoopId(context.nodeId()).putAllRequestRateByGroup(rateByGroupId);
    }

    private void recordReport(LoadReport report) {
        adoptMoves(report.getMoves());
        Member member = topology.findMember(report.getLoopId());
        if (member != null) {
            balancer.recordReport(member, report, loop.nanoTime());
        }
    }

    private long getPollIntervalNanos() {
        return Math.max(MIN_POLL_INTERVAL_NANOS, POLL_INTERVAL_NANOS_PER_LOOP * rankByLoopId.size());
    }

    private void awaitPoll() {
        timer.cancel();
        Integer rank = rankByLoopId.get(context.nodeId());
        if (rank != null && rankByLoopId.size() > 1) {
            timer = loop.schedule(3 * getPollIntervalNanos() / 2 + rank * RANK_DELAY_NANOS, this::pollLoops);
        }
    }

    private void pollLoops() {
        long nowNanos = loop.nanoTime();
        for (Member member : assignment.getLoops()) {
            LoadPoll poll = LoadPoll.newBuilder()
                    .setRank(rankByLoopId.getOrDefault(context.nodeId(), 0))
                    .setMoves(assignment.getMoves())
                    .setIsOutlier(balancer.isOutlier(member.getId(), nowNanos))
                    .setPeerLoad((float) balancer.getMedianLoad())
                    .setScreenDelayShare((float) balancer.getScreenDelayShare())
                    .build();
            if (member.getId().equals(context.nodeId())) {
                recordPoll(poll);
                recordReport(createReport().build());
            } else {
                sendMessage(
                        context.network().getPeer(member.getId()),
                        ExecutionMessage.newBuilder().setLoadPoll(poll));
            }
        }
        timer = loop.schedule(getPollIntervalNanos() / 2, this::balanceGroups);
    }

    private void balanceGroups() {
        long nowNanos = loop.nanoTime();
        List<GroupMove> moves = balancer.planMoves(assignment, nowNanos - 2 * getPollIntervalNanos(), nowNanos);
        if (moves.equals(assignment.getMoves().getMovesList())) {
            timer = loop.schedule(getPollIntervalNanos() / 2, this::pollLoops);
            return;
        }
        changeCount.increment();
        long version = (assignment.getMoves().getVersion() / VERSION_STEP + 1) * VERSION_STEP
                + loop.random().nextInt(VERSION_STEP);
        adoptMoves(
                GroupMoves.newBuilder().setVersion(version).addAllMoves(moves).build());
        pollLoops();
    }

    private static void sendMessage(Peer peer, ExecutionMessage.Builder message) {
        if (peer.isWritable()) {
            peer.send(Envelope.newBuilder().setExecution(message).build());
        }
    }
}
