package io.shunt.simulator;

import io.shunt.workload.Seeds;
import io.shunt.workload.Workload;
import io.shunt.workload.WorkloadParser;
import java.util.Locale;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Draws a cluster of five racks, its clients and costs, and two faults of a rack. The stand-ins need 75 to 100% of the
 * join CPU of the four other racks, so misses depend on the scheduler and not only on capacity.
 */
public final class NearCapacityWorkload {
    private static final int RACK_COUNT = 5;
    private static final int HEAVY_ROW_FACTOR = 15;

    private NearCapacityWorkload() {}

    public static Workload draw(long seed) {
        RandomGenerator random = Seeds.createRandom(seed, "near-capacity workload", 0);
        int ruleCount = RACK_COUNT * random.nextInt(2, 5);
        int mixedCount = RACK_COUNT * random.nextInt(2);
        int intakeCount = RACK_COUNT * random.nextInt(4, 9);
        double joinCores = Seeds.choose(random, 0.5, 0.5, 1.0);
        double joinMicros = random.nextDouble(600, 1_200) * joinCores;
        double scoreMicros = joinMicros * random.nextDouble(0.1, 0.35);
        double heavyRowShare = Seeds.choose(random, 0.0, 0.003, 0.01);
        double sweepsPerSecond = random.nextDouble(25, 70);
        double sweptRowsPerScan = random.nextDouble(1, 3.5);
        double microsPerScan =
                ((1 + sweptRowsPerScan) * joinMicros + scoreMicros) * (1 + heavyRowShare * (HEAVY_ROW_FACTOR - 1));
        double healthyCores = (ruleCount + mixedCount) * joinCores * (RACK_COUNT - 1) / RACK_COUNT;
        String json = String.format(
                Locale.ROOT,
                """
                {"name": "near-capacity", "seed": %s, "warmup_s": 4, "duration_s": 14,
                 "cluster": {"intake": %s, "rule": %s, "mixed": %s, "coordinators": %s, "catalog": 5, "racks": %s,
                             "cpu_limit": {"intake": %f, "rule": %f, "mixed": %<f, "coordinator": 1, "catalog": 0.5},
                             "rtt_ms": {"same_rack": 0.2, "cross_rack": [0.5, 3]}},
                 "scans": {"rate_per_s": %.0f, "streams": 640, "stream_zipf": [0.5, 0.9], "key_zipf": 1.1},
                 "rules": {"count": 1000, "hit_rate": 0.01, "change_every_s": [2, 8], "rules_per_change": 20},
                 "cost": {"score_us": %.0f, "join_us": %.0f, "score_wait_us": %s, %s
                          "heavy_row_share": %f, "heavy_row_factor": %s, "heavy_rows_by": "%s"},
                 "clients": {"count": %s},
                 "queries": [
                  {"class": "belt", "type": "screen", "scans_per_query": [1, %s], "deadline_ms": [150, 300]},
                  {"class": "sweep", "type": "sweep", "rate_per_s": %.1f, "window_ms": %.1f, "lag_ms": %s,
                   "deadline_ms": [300, 500]}],
                 "faults": [
                  {"kind": "pause", "target": {}, "time_share": [0, 0.008], "episode_ms": [50, 600]},
                  {%s, "at_s": 1, "for_s": 5},
                  {%s, "at_s": 8, "for_s": 4}]}
                """,
                seed,
                intakeCount,
                ruleCount,
                mixedCount,
                random.nextInt(5, 21),
                RACK_COUNT,
                joinCores / 2,
                joinCores,
                random.nextDouble(0.75, 1) * healthyCores * 1e6 / microsPerScan,
                scoreMicros,
                joinMicros,
                random.nextInt(5) == 0 ? random.nextInt(100, 800) : 0,
                random.nextInt(5) == 0 ? "\"poison_rows\": {\"every_s\": [4, 10], \"block_s\": [1, 10]}," : "",
                heavyRowShare,
                HEAVY_ROW_FACTOR,
                Seeds.choose(random, "row", "stream"),
                Seeds.choose(random, 2, intakeCount, intakeCount, 8 * intakeCount),
                Seeds.choose(random, 3, 3, 8),
                sweepsPerSecond,
                1_000 * sweptRowsPerScan / sweepsPerSecond,
                Seeds.choose(random, 0, 400),
                drawRackFault(random),
                drawRackFault(random));
        return WorkloadParser.parse(json, Map.of());
    }

    private static String drawRackFault(RandomGenerator random) {
        String effect = Seeds.choose(
                random,
                "\"slow_cpu\", \"factor\": [2, 10], \"ramp_s\": [0, 2]",
                "\"slow_instructions\", \"factor\": [2, 10], \"ramp_s\": [0, 2]",
                "\"scorer_error\"",
                "\"connection_stall\", \"share\": [0.005, 0.05], \"delay_ms\": 200",
                "\"delay\", \"delay_ms\": [20, 300]",
                "\"slow_disk\", \"delay_ms\": [20, 400]",
                "\"rule_delay\", \"delay_ms\": [0, 3000]",
                "\"pause\"",
                "\"partition\"",
                "\"kill\"");
        return "\"kind\": " + effect + ", \"target\": {\"rack\": " + random.nextInt(RACK_COUNT) + "}";
    }
}
