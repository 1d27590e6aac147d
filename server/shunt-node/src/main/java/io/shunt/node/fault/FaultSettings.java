package io.shunt.node.fault;

import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Everything that is injected into one node at one moment.
 *
 * @param throttleCores the {@code throttle} CPU limit of the stage executor; 0 for none
 * @param cpuSlowdown the factor of {@code slow_cpu}, at least 1; the caller steps it to make a ramp
 * @param instructionSlowdown the factor of {@code slow_instructions}, likewise
 * @param scorerThrows {@code scorer_error}
 * @param sameRackRttNanos a node adds half of the round trip to what it sends to another node
 * @param sendDelayNanos {@code delay}: added to everything that the node sends
 * @param stallShare {@code connection_stall}: the share of sent packets that hold up their connection for {@code stallNanos}
 * @param fsyncDelayNanos {@code slow_disk}
 * @param minRuleDelayNanos {@code rule_delay}: each version is withheld for a duration from this range, which is drawn
 *     from {@code seed}, the node id and the version
 * @param dropTo {@code partition}: the node ids, or {@link #CLIENTS}, to which nothing is delivered
 * @param dropFrom {@code partition}: the node ids, or {@link #CLIENTS}, from which nothing is received
 * @param clockOffsetMillis {@code clock_skew}
 */
public record FaultSettings(
        double throttleCores,
        double cpuSlowdown,
        double instructionSlowdown,
        boolean scorerThrows,
        long sameRackRttNanos,
        long crossRackRttNanos,
        long sendDelayNanos,
        double stallShare,
        long stallNanos,
        long fsyncDelayNanos,
        long minRuleDelayNanos,
        long maxRuleDelayNanos,
        long seed,
        Set<String> dropTo,
        Set<String> dropFrom,
        long clockOffsetMillis) {
    /** Stands for every client in {@code dropTo} and {@code dropFrom}. No node can have this id. */
    public static final String CLIENTS = "*clients";

    public static final FaultSettings NONE = builder().build();

    public FaultSettings {
        dropTo = Set.copyOf(dropTo);
        dropFrom = Set.copyOf(dropFrom);
    }

    /** Returns the cores that the stages may use on a node that is configured with {@code cores}. */
    public double computeCoreLimit(double cores) {
        if (throttleCores > 0) {
            return throttleCores / cpuSlowdown;
        }
        return cpuSlowdown > 1 ? cores / cpuSlowdown : Double.POSITIVE_INFINITY;
    }

    /** Returns the limit of a cgroup that holds the whole process, or 0 for none. */
    public double computeProcessCoreLimit() {
        // An unlimited process runs on one event loop, so its full speed counts as one core.
        return (throttleCores == 0 && cpuSlowdown > 1 ? 1 : throttleCores) / cpuSlowdown;
    }

    /** Returns what is left to inject into a process that runs under {@link #computeProcessCoreLimit}. */
    public FaultSettings removeCpuLimits() {
        return new FaultSettings(
                0,
                1,
                instructionSlowdown,
                scorerThrows,
                sameRackRttNanos,
                crossRackRttNanos,
                sendDelayNanos,
                stallShare,
                stallNanos,
                fsyncDelayNanos,
                minRuleDelayNanos,
                maxRuleDelayNanos,
                seed,
                dropTo,
                dropFrom,
                clockOffsetMillis);
    }

    /** Draws the delay that {@code delay} and {@code connection_stall} add to one packet. */
    public long drawSendDelayNanos(RandomGenerator random) {
        return sendDelayNanos + (stallShare > 0 && random.nextDouble() < stallShare ? stallNanos : 0);
    }

    /** Starts from no faults. */
    public static Builder builder() {
        return new Builder();
    }

    /** Sets the injected faults, which {@link FaultSettings} documents. */
    public static final class Builder {
        private double throttleCores;
        private double cpuSlowdown = 1;
        private double instructionSlowdown = 1;
        private boolean scorerThrows;
        private long sameRackRttNanos;
        private long crossRackRttNanos;
        private long sendDelayNanos;
        private double stallShare;
        private long stallNanos;
        private long fsyncDelayNanos;
        private long minRuleDelayNanos;
        private long maxRuleDelayNanos;
        private long seed;
        private Set<String> dropTo = Set.of();
        private Set<String> dropFrom = Set.of();
        private long clockOffsetMillis;

        private Builder() {}

        public Builder throttleCores(double cores) {
            throttleCores = cores;
            return this;
        }

        public Builder cpuSlowdown(double factor) {
            cpuSlowdown = factor;
            return this;
        }

        public Builder instructionSlowdown(double factor) {
            instructionSlowdown = factor;
            return this;
        }

        public Builder scorerThrows(boolean isThrowing) {
            scorerThrows = isThrowing;
            return this;
        }

        public Builder rttNanos(long sameRackNanos, long crossRackNanos) {
            sameRackRttNanos = sameRackNanos;
            crossRackRttNanos = crossRackNanos;
            return this;
        }

        public Builder sendDelayNanos(long delayNanos) {
            sendDelayNanos = delayNanos;
            return this;
        }

        public Builder connectionStall(double share, long delayNanos) {
            stallShare = share;
            stallNanos = delayNanos;
            return this;
        }

        public Builder fsyncDelayNanos(long delayNanos) {
            fsyncDelayNanos = delayNanos;
            return this;
        }

        public Builder ruleDelayNanos(long minNanos, long maxNanos, long drawSeed) {
            minRuleDelayNanos = minNanos;
            maxRuleDelayNanos = maxNanos;
            seed = drawSeed;
            return this;
        }

        public Builder dropTo(Set<String> peerIds) {
            dropTo = peerIds;
            return this;
        }

        public Builder dropFrom(Set<String> peerIds) {
            dropFrom = peerIds;
            return this;
        }

        public Builder clockOffsetMillis(long offsetMillis) {
            clockOffsetMillis = offsetMillis;
            return this;
        }

        public FaultSettings build() {
            return new FaultSettings(
                    throttleCores,
                    cpuSlowdown,
                    instructionSlowdown,
                    scorerThrows,
                    sameRackRttNanos,
                    crossRackRttNanos,
                    sendDelayNanos,
                    stallShare,
                    stallNanos,
                    fsyncDelayNanos,
                    minRuleDelayNanos,
                    maxRuleDelayNanos,
                    seed,
                    dropTo,
                    dropFrom,
                    clockOffsetMillis);
        }
    }
}
