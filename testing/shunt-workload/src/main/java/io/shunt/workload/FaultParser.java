package io.shunt.workload;

import io.shunt.workload.Fault.Disk;
import io.shunt.workload.Fault.Effect;
import io.shunt.workload.Fault.Pick;
import io.shunt.workload.Fault.Schedule;
import io.shunt.workload.Fault.Selector;
import io.shunt.workload.Workload.Cluster;
import java.util.List;
import java.util.function.BiFunction;

/** Reads the entries of a workload's {@code faults}. */
final class FaultParser {
    private static final String COMMON_FIELDS = "kind target time_share episode_ms at_s for_s repeat ";

    private final Cluster cluster;

    FaultParser(Cluster cluster) {
        this.cluster = cluster;
    }

    Fault readFault(Fields fields) {
        return new Fault(readEffect(fields), readSelector(fields, "target"), readSchedule(fields));
    }

    private Effect readEffect(Fields fields) {
        String kind = fields.getChoice(
                "kind",
                "pause",
                "slow_cpu",
                "delay",
                "slow_disk",
                "rule_delay",
                "kill",
                "partition",
                "clock_skew",
                "slow_instructions",
                "scorer_error",
                "connection_stall",
                "drain");
        return switch (kind) {
            case "slow_cpu" -> readSlowdown(fields, Fault.SlowCpu::new);
            case "slow_instructions" -> readSlowdown(fields, Fault.SlowInstructions::new);
            case "scorer_error" -> {
                fields.allow(COMMON_FIELDS);
                yield new Fault.ScorerError();
            }
            case "drain" -> {
                fields.allow(COMMON_FIELDS);
                yield new Fault.Drain();
            }
            case "connection_stall" -> {
                fields.allow(COMMON_FIELDS + "share delay_ms");
                yield new Fault.ConnectionStall(fields.getRange("share", 0, 1), fields.getNanosRange("delay_ms"));
            }
            case "delay" -> new Fault.Delay(readDelay(fields));
            case "slow_disk" -> new Fault.SlowDisk(readDelay(fields));
            case "rule_delay" -> new Fault.RuleDelay(readDelay(fields));
            case "kill" -> {
                fields.allow(COMMON_FIELDS + "restart_after_s disk disk_age_s limit_start");
                Disk disk = fields.has("disk") ? fields.getEnum("disk", Disk.class) : Disk.KEEP;
                yield new Fault.Kill(
                        disk,
                        disk == Disk.OLD ? fields.getNanosRange("disk_age_s") : Range.ZERO,
                        fields.getBoolean("limit_start"));
            }
            case "partition" -> {
                fields.allow(COMMON_FIELDS + "peers one_way");
                yield new Fault.Partition(
                        fields.has("peers") ? readSelector(fields, "peers") : null, fields.getBoolean("one_way"));
            }
            case "clock_skew" ->
                new Fault.ClockSkew(fields.allow(COMMON_FIELDS + "offset_ms").getSignedNanosRange("offset_ms"));
            default -> {
                fields.allow(COMMON_FIELDS);
                yield new Fault.Pause();
            }
        };
    }

    private static Effect readSlowdown(Fields fields, BiFunction<Range, Range, Effect> constructor) {
        fields.allow(COMMON_FIELDS + "factor ramp_s");
        return constructor.apply(fields.getRange("factor", 1, 10_000), fields.getNanosRange("ramp_s", 0));
    }

    private static Range readDelay(Fields fields) {
        return fields.allow(COMMON_FIELDS + "delay_ms").getNanosRange("delay_ms");
    }

    private Selector readSelector(Fields parent, String name) {
        parent.require(parent.has(name), name, "an object with role, rack, zone, count or pick");
        Fields fields = parent.getObject(name).allow("role rack zone count pick");
        List<Role> roles = fields.getList("role", (item, itemName) -> item.getEnum(itemName, Role.class));
        List<Integer> racks =
                fields.getList("rack", (item, itemName) -> item.getCount(itemName, 0, cluster.rackCount() - 1));
        List<Integer> zones =
                fields.getList("zone", (item, itemName) -> item.getCount(itemName, 0, cluster.zoneCount() - 1));
        List<Node> candidates = cluster.getNodes().stream()
                .filter(node -> !fields.has("role") || roles.contains(node.role()))
                .filter(node -> !fields.has("rack") || racks.contains(node.rack()))
                .filter(node -> !fields.has("zone") || zones.contains(cluster.getZone(node)))
                .toList();
        parent.require(!candidates.isEmpty(), name, "a role, rack and zone that select at least 1 process");
        Pick pick = fields.has("pick") ? fields.getEnum("pick", Pick.class) : Pick.RANDOM;
        fields.require(
                pick != Pick.LEADER || candidates.stream().anyMatch(node -> node.role() == Role.CATALOG),
                "pick",
                "a role, rack and zone that include a catalog replica");
        int defaultCount = fields.has("pick") ? 1 : candidates.size();
        return new Selector(candidates, fields.getRange("count", 0, 1_000_000, defaultCount), pick);
    }

    private static Schedule readSchedule(Fields fields) {
        Range restartAfterNanos = fields.has("restart_after_s") ? fields.getNanosRange("restart_after_s") : null;
        if (fields.has("time_share")) {
            for (String name : List.of("at_s", "for_s", "repeat")) {
                fields.require(!fields.has(name), name, "no such field together with time_share");
            }
            return new Fault.Independent(
                    fields.getNumber("time_share", 0, 1),
                    fields.getPeriodNanosRange(restartAfterNanos == null ? "episode_ms" : "restart_after_s"));
        }
        fields.require(!fields.has("episode_ms"), "time_share", "a share from 0 to 1 together with episode_ms");
        fields.require(fields.has("at_s"), "at_s", "either at_s or time_share");
        Fields repeat = fields.getObject("repeat").allow("count every_s");
        int repeatCount = fields.has("repeat") ? repeat.getCount("count", 0, 100_000) : 1;
        return new Fault.Timed(
                fields.getNanos("at_s"),
                restartAfterNanos != null ? restartAfterNanos : fields.getNanosRange("for_s", Workload.FOREVER_NANOS),
                repeatCount,
                repeatCount > 1 ? repeat.getPeriodNanosRange("every_s") : Range.ZERO);
    }
}
