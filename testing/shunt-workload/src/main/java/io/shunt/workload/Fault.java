package io.shunt.workload;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One entry of a workload's {@code faults}. */
public record Fault(Effect effect, Selector target, Schedule schedule) {
    /** What happens to a target during an episode. */
    public sealed interface Effect {
        /** Returns the {@code kind} of the workload file. */
        default String getKind() {
            return switch (this) {
                case Pause _ -> "pause";
                case SlowCpu _ -> "slow_cpu";
                case SlowInstructions _ -> "slow_instructions";
                case ScorerError _ -> "scorer_error";
                case ConnectionStall _ -> "connection_stall";
                case Delay _ -> "delay";
                case SlowDisk _ -> "slow_disk";
                case RuleDelay _ -> "rule_delay";
                case Kill _ -> "kill";
                case Partition _ -> "partition";
                case ClockSkew _ -> "clock_skew";
                case Drain _ -> "drain";
            };
        }
    }

    public record Pause() implements Effect {}

    /** An effect that reaches {@code factor} linearly over {@code rampNanos}. */
    public sealed interface Slowdown extends Effect {
        Range factor();

        Range rampNanos();
    }

    /** Divides the CPU limit. */
    public record SlowCpu(Range factor, Range rampNanos) implements Slowdown {}

    /** Multiplies the CPU time of each row, under an unchanged CPU limit. */
    public record SlowInstructions(Range factor, Range rampNanos) implements Slowdown {}

    /** An operator drains the target, which changes the topology. */
    public record Drain() implements Effect {}

    /** The scorer throws at once for every row. */
    public record ScorerError() implements Effect {}

    /** That {@code share} of the packets that the target sends holds up its connection for {@code delayNanos}. */
    public record ConnectionStall(Range share, Range delayNanos) implements Effect {}

    public record Delay(Range delayNanos) implements Effect {}

    public record SlowDisk(Range delayNanos) implements Effect {}

    public record RuleDelay(Range delayNanos) implements Effect {}

    /** The process is down for the episode, and restarts at its end. */
    public record Kill(Disk disk, Range diskAgeNanos, boolean limitsStart) implements Effect {}

    /** Null {@code peers} stand for everything except the targets, clients included. */
    public record Partition(@Nullable Selector peers, boolean oneWay) implements Effect {}

    public record ClockSkew(Range offsetNanos) implements Effect {}

    /** The disk on which a killed process restarts. */
    public enum Disk {
        KEEP,
        EMPTY,
        OLD
    }

    /** Chooses {@code count} of the {@code candidates}. */
    public record Selector(List<Node> candidates, Range count, Pick pick) {}

    public enum Pick {
        RANDOM,
        BUSIEST,
        LEADER
    }

    /** When episodes happen. */
    public sealed interface Schedule {}

    /** Independent episodes on each target, which cover {@code timeShare} of its time. */
    public record Independent(double timeShare, Range episodeNanos) implements Schedule {}

    /** Episodes on all targets together. */
    public record Timed(long atNanos, Range forNanos, int repeatCount, Range everyNanos) implements Schedule {}
}
