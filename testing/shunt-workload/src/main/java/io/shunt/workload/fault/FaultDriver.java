package io.shunt.workload.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.shunt.node.fault.FaultSettings;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.workload.Fault;
import io.shunt.workload.Node;
import io.shunt.workload.Range;
import io.shunt.workload.Workload;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Applies a workload's fault schedule to a cluster. Where episodes of one kind overlap on a node, the strongest one
 * holds; partitions and clock offsets add up. Only the event loop calls it.
 */
public final class FaultDriver {
    private static final long RAMP_STEP_NANOS = MILLISECONDS.toNanos(200);

    /** An episode in progress on one node. */
    private record Injection(Episode episode, long drawSeed, Set<String> peerIds) {}

    private static final class NodeState {
        final Node node;
        final List<Injection> injections = new ArrayList<>();
        FaultSettings settings;
        boolean isPaused;
        /** The episode that determines the disk of a node that is down. */
        @Nullable
        Episode killEpisode;

        NodeState(Node node, FaultSettings settings) {
            this.node = node;
            this.settings = settings;
        }
    }

    private final Workload workload;
    private final EventLoop loop;
    private final FaultTarget target;
    private final Map<Node, NodeState> states = new LinkedHashMap<>();
    private final List<FaultMark> marks = new ArrayList<>();
    private final List<Episode> episodes;
    private long originNanos;
    private boolean isStopped;

    /** The driver acts on {@code nodes} only, which are one host's share or the whole cluster. */
    public FaultDriver(Workload workload, List<Node> nodes, EventLoop loop, FaultTarget target) {
        this.workload = workload;
        this.loop = loop;
        this.target = target;
        episodes = FaultSchedule.createEpisodes(workload);
        nodes.forEach(node ->
                states.put(node, new NodeState(node, createBaseSettings(node).build())));
    }

    /**
     * Applies the CPU limits and round trips at once, and schedules the episodes that have not ended yet.
     *
     * @param originNanos the loop's time at the end of warm-up
     */
    public void start(long originNanos) {
        this.originNanos = originNanos;
        states.values().forEach(state -> target.applySettings(state.node, state.settings));
        for (Episode episode : episodes) {
            List<Node> candidates = episode.targets().ranking().stream()
                    .filter(states::containsKey)
                    .toList();
            if (candidates.isEmpty() || episode.endNanos() < getTimeNanos()) {
                continue;
            }
            if (episode.fault().effect() instanceof Fault.Kill kill && kill.disk() == Fault.Disk.OLD) {
                long ageNanos = kill.diskAgeNanos().drawLong(workload.createRandom("disk age", episode.id()));
                scheduleAt(
                        episode.startNanos() - Math.max(1, ageNanos),
                        () -> candidates.forEach(node -> target.snapshotDisk(node, episode.id())));
            }
            scheduleAt(episode.startNanos(), () -> beginEpisode(episode));
        }
    }

    /** Call it at {@link Workload#getEndNanos}. It ends every episode but a kill without a restart. The CPU limits and round trips stay. */
    public void stop() {
        isStopped = true;
        for (NodeState state : states.values()) {
            state.injections.removeIf(injection -> !injection.episode().isPermanentKill());
            updateNode(state);
        }
    }

    /** Returns the nodes that were killed, and not restarted. */
    public List<Node> listDeadNodes() {
        return states.values().stream()
                .filter(state -> state.killEpisode != null)
                .map(state -> state.node)
                .toList();
    }

    public List<Episode> getEpisodes() {
        return episodes;
    }

    /** Returns the episodes that have started on this driver's nodes. */
    public List<FaultMark> getMarks() {
        return List.copyOf(marks);
    }

    private void beginEpisode(Episode episode) {
        Episode.Selection peers = episode.peers();
        String leaderId = episode.needsLeader() ? target.findCatalogLeader() : null;
        List<Node> targets = episode.targets().resolve(leaderId);
        Set<String> peerIds = new TreeSet<>();
        if (peers != null) {
            peers.resolve(leaderId).forEach(node -> peerIds.add(node.id()));
        } else if (episode.fault().effect() instanceof Fault.Partition) {
            workload.cluster().getNodes().forEach(node -> peerIds.add(node.id()));
            targets.forEach(node -> peerIds.remove(node.id()));
            peerIds.add(FaultSettings.CLIENTS);
        }
        for (Node node : targets) {
            NodeState state = states.get(node);
            if (state != null) {
                long drawSeed = workload.createRandom(node.id(), episode.startNanos() + episode.faultIndex())
                        .nextLong();
                var injection = new Injection(episode, drawSeed, peerIds);
                state.injections.add(injection);
                advanceRamp(state, injection);
                scheduleAt(episode.endNanos(), () -> {
                    state.injections.remove(injection);
                    updateNode(state);
                });
            }
        }
        marks.add(episode.createMark(
                workload,
                getTimeNanos(),
                targets.stream().filter(states::containsKey).toList()));
    }

    /** Updates the node now, and again after each step while the injection's ramp rises. */
    private void advanceRamp(NodeState state, Injection injection) {
        updateNode(state);
        if (injection.episode().fault().effect() instanceof Fault.Slowdown slowdown
                && state.injections.contains(injection)
                && (double) (getTimeNanos() - injection.episode().startNanos())
                        < slowdown.rampNanos().high()) {
            long stepNanos = Math.clamp((long) slowdown.rampNanos().low() / 20, 10_000_000, RAMP_STEP_NANOS);
            scheduleAt(getTimeNanos() + stepNanos, () -> advanceRamp(state, injection));
        }
    }

    private void updateNode(NodeState state) {
        FaultSettings settings = computeSettings(state);
        if (!settings.equals(state.settings)) {
            state.settings = settings;
            target.applySettings(state.node, settings);
        }
        Episode previousKill = state.killEpisode;
        state.killEpisode = findLastEpisode(state, Fault.Kill.class);
        if (previousKill == null && state.killEpisode != null) {
            state.isPaused = false;
            target.kill(state.node);
        } else if (previousKill != null && state.killEpisode == null) {
            target.restart(state.node, ((Fault.Kill) previousKill.fault().effect()).disk(), previousKill.id());
        }
        boolean isPaused = state.killEpisode == null && findLastEpisode(state, Fault.Pause.class) != null;
        if (isPaused != state.isPaused) {
            state.isPaused = isPaused;
            target.setPaused(state.node, isPaused);
        }
    }

    private static @Nullable Episode findLastEpisode(NodeState state, Class<? extends Fault.Effect> effectType) {
        return state.injections.reversed().stream()
                .map(Injection::episode)
                .filter(episode -> effectType.isInstance(episode.fault().effect()))
                .findFirst()
                .orElse(null);
    }

    private FaultSettings computeSettings(NodeState state) {
        double slowdown = 1;
        double instructionSlowdown = 1;
        boolean scorerThrows = false;
        long sendDelayNanos = 0;
        double stallShare = 0;
        long stallNanos = 0;
        long fsyncDelayNanos = 0;
        long clockOffsetNanos = 0;
        Range ruleDelayNanos = Range.ZERO;
        Set<String> dropTo = new TreeSet<>();
        Set<String> dropFrom = new TreeSet<>();
        for (Injection injection : state.injections) {
            var random = new SplittableRandom(injection.drawSeed());
            switch (injection.episode().fault().effect()) {
                case Fault.SlowCpu effect -> slowdown = Math.max(slowdown, drawFactor(effect, injection, random));
                case Fault.SlowInstructions effect ->
                    instructionSlowdown = Math.max(instructionSlowdown, drawFactor(effect, injection, random));
                case Fault.Delay(Range delay) -> sendDelayNanos = Math.max(sendDelayNanos, delay.drawLong(random));
                case Fault.ConnectionStall(Range share, Range delay) -> {
                    stallShare = Math.max(stallShare, share.draw(random));
                    stallNanos = Math.max(stallNanos, delay.drawLong(random));
                }
                case Fault.SlowDisk(Range delay) -> fsyncDelayNanos = Math.max(fsyncDelayNanos, delay.drawLong(random));
                case Fault.RuleDelay(Range delay) ->
                    ruleDelayNanos = delay.getMean() > ruleDelayNanos.getMean() ? delay : ruleDelayNanos;
                case Fault.ClockSkew(Range offset) -> clockOffsetNanos += offset.drawLong(random);
                case Fault.Partition partition -> {
                    dropTo.addAll(injection.peerIds());
                    dropFrom.addAll(partition.oneWay() ? Set.of() : injection.peerIds());
                }
                case Fault.ScorerError _ -> scorerThrows = true;
                case Fault.Pause _, Fault.Kill _, Fault.Drain _ -> {}
            }
        }
        dropTo.remove(state.node.id());
        dropFrom.remove(state.node.id());
        return createBaseSettings(state.node)
                .cpuSlowdown(slowdown)
                .instructionSlowdown(instructionSlowdown)
                .scorerThrows(scorerThrows)
                .sendDelayNanos(sendDelayNanos)
                .connectionStall(stallShare, stallNanos)
                .fsyncDelayNanos(fsyncDelayNanos)
                .ruleDelayNanos((long) ruleDelayNanos.low(), (long) ruleDelayNanos.high(), workload.seed())
                .dropTo(dropTo)
                .dropFrom(dropFrom)
                .clockOffsetMillis(NANOSECONDS.toMillis(clockOffsetNanos))
                .build();
    }

    /** Returns the factor that the effect has reached on its ramp. */
    private double drawFactor(Fault.Slowdown effect, Injection injection, SplittableRandom random) {
        double elapsedNanos = (double) (getTimeNanos() - injection.episode().startNanos());
        double progress = Math.min(1, (elapsedNanos + 1) / (effect.rampNanos().draw(random) + 1));
        return 1 + (effect.factor().draw(random) - 1) * progress;
    }

    private FaultSettings.Builder createBaseSettings(Node node) {
        Workload.Cluster cluster = workload.cluster();
        return FaultSettings.builder()
                .throttleCores(cluster.getCpuLimit(node.role()))
                .ruleDelayNanos(0, 0, workload.seed())
                .rttNanos(cluster.sameRackRttNanos(), cluster.crossRackRttNanos());
    }

    private long getTimeNanos() {
        return loop.nanoTime() - originNanos;
    }

    private void scheduleAt(long timeNanos, Runnable task) {
        loop.schedule(Math.max(0, timeNanos - getTimeNanos()), () -> {
            if (!isStopped) {
                task.run();
            }
        });
    }
}
