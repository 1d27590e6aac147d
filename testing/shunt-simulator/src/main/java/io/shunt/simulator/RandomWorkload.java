package io.shunt.simulator;

import static io.shunt.workload.Seeds.choose;

import io.shunt.node.config.ClusterConfig;
import io.shunt.workload.Seeds;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Draws a small cluster, its load and its faults from a seed. */
final class RandomWorkload {
    static final int FAULT_PHASE_SECONDS = 6;
    /** The report window, well after the last fault, in which every query must be answered in time. */
    static final String LIVENESS_WINDOW = "liveness";
    /** The only class that is costly enough for a few close arrivals to exceed the join capacity. */
    static final String LOOKBACK_CLASS = "lookback";

    /** Lower seeds keep their workloads, which have two clients and fewer kinds of fault, as regression tests. */
    static final long FIRST_EXTENDED_SEED = 10_001;

    /** From this seed on, a further client sends recalls while the faults last. */
    static final long FIRST_RECALL_SEED = 1_000_001;

    /** From this seed on, each coordinator has three event loops. */
    static final long FIRST_MULTI_LOOP_SEED = 5_000_001;

    /** From this seed on, the replica groups change their members and quorums during the faults. */
    static final long FIRST_PLACEMENT_SEED = 10_000_001;

    /** From this seed on, queries reuse results, while changes are reverted and scorers are activated. */
    static final long FIRST_REUSE_SEED = 20_000_001;

    /** From this seed on, the cluster has one or two {@code on_demand} scorers, and some policies force their order. */
    static final long FIRST_ON_DEMAND_SEED = 30_000_001;

    /** From this seed on, catalog replicas get old and empty disks, and seals and recoveries start generations. */
    static final long FIRST_GENERATION_SEED = 50_000_001;

    /** From this seed on, every rule change is a proposal, which is approved, scheduled or rejected. */
    static final long FIRST_PROPOSAL_SEED = 110_000_001;

    /** From this seed on, recall jobs run too. */
    static final long FIRST_RECALL_JOB_SEED = 160_000_001;

    private static final int RECOVERY_SECONDS = 6;
    private static final int LIVENESS_SECONDS = 2;
    private static final String ALL_ROLES = "[\"intake\", \"rule\", \"mixed\", \"coordinator\", \"catalog\"]";

    private final SplittableRandom random;
    private final boolean isExtended;

    private RandomWorkload(long seed) {
        random = Seeds.createRandom(seed, "random workload", 0);
        isExtended = seed >= FIRST_EXTENDED_SEED;
    }

    /** Returns the content of a workload file. */
    static String drawJson(long seed) {
        return new RandomWorkload(seed).drawWorkload(seed);
    }

    /** Returns the overrides that the workload of {@code seed} has besides. */
    static Map<String, String> drawOverrides(long seed) {
        if (seed < FIRST_REUSE_SEED) {
            return Map.of();
        }
        SplittableRandom random = Seeds.createRandom(seed, "reuse workload", 0);
        return Map.of(
                // The larger catalog makes each delta cheap enough for a rebase.
                "rules.count",
                choose(random, "60", "600"),
                "rules.extra_changes",
                "[{\"at_s\": %s, \"rules\": %s, \"revert_after_s\": %s}]"
                        .formatted(
                                random.nextDouble(FAULT_PHASE_SECONDS - 1),
                                choose(random, 1, 5),
                                random.nextDouble(0.05, 1)),
                "cost.scorer_activations_at_s",
                random.doubles(random.nextInt(4), 0, FAULT_PHASE_SECONDS)
                        .boxed()
                        .toList()
                        .toString(),
                // Overlapping sweeps with short deadlines leave rows to their subscribers.
                "queries[1].rate_per_s",
                choose(random, "4", "12"),
                "queries[1].lag_ms",
                choose(random, "0", "[0, 1000]"));
    }

    /** Returns 0 for a seed without reuse. The small cache holds about 200 rows. */
    static double drawReuseCacheMib(long seed) {
        return seed < FIRST_REUSE_SEED
                ? 0
                : choose(
                        Seeds.createRandom(seed, "reuse cache", 0),
                        ClusterConfig.DEFAULT_REUSE_CACHE_MIB,
                        ClusterConfig.DEFAULT_REUSE_CACHE_MIB,
                        0.01);
    }

    private String drawWorkload(long seed) {
        // The mean load stays below capacity, but a burst of lookback sweeps can exceed it.
        // Only the runs with many rows have results of several pages.
        boolean hasManyRows = random.nextInt(20) == 0;
        int livenessStart = FAULT_PHASE_SECONDS + RECOVERY_SECONDS;
        return String.format(
                Locale.ROOT,
                """
                {"name": "random-faults", "seed": %s, "warmup_s": 0.5, "duration_s": %s,
                 "cluster": {"intake": %s, "rule": %s, "mixed": %s, "coordinators": %s, "catalog": %s, "racks": %s,
                             "cpu_limit": {"intake": 0.5, "rule": 1, "mixed": %s%s},
                             "rtt_ms": {"same_rack": 0.2, "cross_rack": %s}},
                 "scans": {"rate_per_s": %s, "streams": 12, "stream_zipf": 0.7, "key_zipf": 1.1,
                           "bursts": [{"at_s": %s, "for_s": %s, "factor": 0.15}],
                           "resend_share": 0.05, "resend_after_ms": [0, 800]},
                 "rules": {"count": 60, "hit_rate": 0.3, "change_every_s": [0.2, 2], "rules_per_change": [1, 8]},
                 "cost": {"score_us": %s, "join_us": %s, "heavy_row_share": 0.02, "heavy_row_factor": 15%s},
                 "clients": {"count": %s},
                 "queries": [
                  {"class": "belt", "type": "screen", "scans_per_query": [1, %s], "deadline_ms": [200, 500]},
                  {"class": "sweep", "type": "sweep", "rate_per_s": 4, "intake_nodes": [1, 8], "window_ms": [50, 500],
                   "per_rule_change": 2, "deadline_ms": [300, 500]},
                  {"class": "filtered", "type": "sweep", "rate_per_s": 1, "window_ms": 1000, "lag_ms": [0, 3000],
                   "selectivity": [0, 1], "deadline_ms": [500, 1000]},
                  {"class": "lookback", "type": "sweep", "rate_per_s": 1, "intake_nodes": [1, 2], "window_ms": 15000,
                   "deadline_ms": 2000}],
                 "faults": [%s],
                 "report_windows": [{"name": "%s", "at_s": %s, "for_s": %s}]}
                """,
                seed,
                livenessStart + LIVENESS_SECONDS,
                random.nextInt(1, 8),
                random.nextInt(1, 4),
                random.nextInt(0, 3),
                random.nextInt(1, 4),
                choose(random, 1, 3, 3, 5),
                random.nextInt(1, 5),
                choose(random, 1, 2),
                seed >= FIRST_MULTI_LOOP_SEED ? ", \"coordinator\": 3" : "",
                choose(random, 1, 1, 4),
                hasManyRows ? 600 : choose(random, 40, 100),
                FAULT_PHASE_SECONDS,
                RECOVERY_SECONDS - 1,
                hasManyRows ? 10 : choose(random, 0, 50, 200),
                hasManyRows ? 20 : choose(random, 0, 100, 400),
                seed >= FIRST_ON_DEMAND_SEED ? drawOnDemandScorers() : "",
                isExtended ? choose(random, 1, 4, 12) : 2,
                choose(random, 1, 3, 10),
                IntStream.range(0, random.nextInt(1, 12))
                        .mapToObj(_ -> drawFault())
                        .collect(Collectors.joining(
                                ",\n  ", seed >= FIRST_GENERATION_SEED ? drawCatalogDiskFault() + ",\n  " : "", "")),
                LIVENESS_WINDOW,
                livenessStart,
                LIVENESS_SECONDS);
    }

    /** The rules on the first scorer change during the run, so rebases and recalls need scores that rows lack. */
    private String drawOnDemandScorers() {
        return String.format(
                Locale.ROOT,
                ", \"score_on_demand\": %b, \"second_scorer\": {\"score_us\": %s, \"needed_share\": %s}",
                random.nextInt(4) > 0,
                choose(random, 0, 20, 100),
                choose(random, "0.01", "0.5", "1"));
    }

    private String drawCatalogDiskFault() {
        return String.format(
                Locale.ROOT,
                """
                {"kind": "kill", "disk": %s, "target": {"role": "catalog", "count": 1}, "at_s": %.3f, "for_s": [0.005, 1],
                 "repeat": {"count": 2, "every_s": [1, 3]}}""",
                choose(random, "\"empty\"", "\"old\", \"disk_age_s\": [0, 3]"),
                random.nextDouble(FAULT_PHASE_SECONDS - 1));
    }

    private String drawFault() {
        String effect = switch (random.nextInt(isExtended ? 14 : 11)) {
            case 0, 1 -> "\"kind\": \"pause\"";
            case 2 -> "\"kind\": \"slow_cpu\", \"factor\": [2, 100]";
            case 3 -> "\"kind\": \"delay\", \"delay_ms\": [5, 500]";
            case 4 ->
                choose(random, "\"kind\": \"slow_disk\"", "\"kind\": \"rule_delay\"") + ", \"delay_ms\": [0, 1000]";
            case 5 -> "\"kind\": \"clock_skew\", \"offset_ms\": " + choose(random, "[-60000, 60000]", "[-2e7, 2e7]");
            case 6 -> "\"kind\": \"partition\", \"one_way\": " + random.nextBoolean();
            case 7 ->
                String.format(
                        Locale.ROOT,
                        "\"kind\": \"partition\", \"one_way\": %b, \"peers\": %s",
                        random.nextBoolean(),
                        drawSelector());
            case 11 -> "\"kind\": \"slow_instructions\", \"factor\": [2, 30]";
            case 12 -> "\"kind\": \"scorer_error\"";
            case 13 -> "\"kind\": \"connection_stall\", \"share\": [0, 0.2], \"delay_ms\": [5, 1000]";
            default ->
                "\"kind\": \"kill\", \"disk\": "
                        + choose(random, "\"keep\"", "\"empty\"", "\"old\", \"disk_age_s\": [0, 3]");
        };
        String schedule = random.nextInt(4) == 0
                ? String.format(Locale.ROOT, "\"time_share\": %.3f, \"episode_ms\": [10, 800]", random.nextDouble(0.2))
                : String.format(
                        Locale.ROOT,
                        "\"at_s\": %.3f, \"for_s\": [0.005, %s], \"repeat\": {\"count\": %s, \"every_s\": [0.3, 2]}",
                        random.nextDouble(FAULT_PHASE_SECONDS - 1),
                        choose(random, 1, 1, 3),
                        choose(random, 1, 1, 3));
        return String.format(Locale.ROOT, "{%s, \"target\": %s, %s}", effect, drawSelector(), schedule);
    }

    private String drawSelector() {
        return switch (random.nextInt(8)) {
            case 0 -> "{\"role\": " + ALL_ROLES + "}";
            case 1 -> "{\"role\": " + ALL_ROLES + ", \"count\": [1, 4]}";
            case 2 -> "{\"rack\": 0}";
            case 3 -> "{\"role\": \"catalog\", \"pick\": \"leader\", \"count\": [1, 3]}";
            case 4 -> "{\"role\": \"coordinator\", \"count\": 1}";
            case 5 -> "{\"role\": [\"rule\", \"mixed\"], \"count\": [1, 2]}";
            default -> "{\"role\": \"intake\", \"count\": [1, 3]}";
        };
    }
}
