package io.shunt.simulator;

import static io.shunt.workload.Seeds.choose;

import io.shunt.storage.store.FileThresholds;
import io.shunt.workload.Seeds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;

/** Draws the cluster, the background load, the faults and the file thresholds of an {@link AgingRun}. */
final class AgingWorkload {
    static final int FAULT_PHASE_SECONDS = 45;
    static final int MAX_DEAD_COUNT = 2;

    private static final String INTAKE_NODE = "{\"role\": \"intake\", \"count\": 1}";

    private AgingWorkload() {}

    /** Returns the content of a workload file. */
    static String drawJson(long seed) {
        SplittableRandom random = Seeds.createRandom(seed, "aging workload", 0);
        int deadCount = random.nextInt(MAX_DEAD_COUNT + 1);
        // A restarted node cannot rule out that its disk is old, so it waits forever if two of its peers are dead.
        List<String> faults = new ArrayList<>();
        for (int count = random.nextInt(1, 14); count > 0; count--) {
            faults.add(drawEpisodes(
                    random,
                    drawEffect(random, /* allowsRestarts= */ deadCount < MAX_DEAD_COUNT),
                    drawSelector(random)));
        }
        // The promises hold beside one wrong clock.
        if (random.nextInt(3) == 0) {
            faults.add(String.format(
                    Locale.ROOT,
                    """
                    {"kind": "clock_skew", "offset_ms": %s, "target": {"role": "%s", "count": 1}, "at_s": %.3f, "for_s": [1, 20]}""",
                    choose(random, "[-60000, 60000]", "[-2e7, 2e7]"),
                    choose(random, "intake", "coordinator", "catalog"),
                    random.nextDouble(FAULT_PHASE_SECONDS)));
        }
        // Slow disks prolong the copies, so that nodes die during them.
        double repairStartS = drawRepairStartS(seed);
        if (random.nextBoolean()) {
            faults.add(String.format(Locale.ROOT, """
                    {"kind": "slow_disk", "delay_ms": 400, "target": {"role": "intake"}, "at_s": %.3f, "for_s": 10}""", repairStartS));
        }
        for (int index = 0; index < deadCount; index++) {
            faults.add(String.format(
                    Locale.ROOT,
                    "{\"kind\": \"kill\", \"target\": %s, \"at_s\": %.3f}",
                    INTAKE_NODE,
                    repairStartS + random.nextDouble(choose(random, 3, 10))));
        }
        return String.format(
                Locale.ROOT,
                """
                {"name": "aging", "seed": %s, "warmup_s": 0.5, "duration_s": %s,
                 "cluster": {"intake": %s, "rule": 2, "mixed": 0, "coordinators": %s, "catalog": 3, "racks": %s,
                             "repair_after_s": %s},
                 "scans": {"rate_per_s": 10, "streams": 12},
                 "rules": {"count": 60, "hit_rate": 0.3, "change_every_s": [1, 10], "rules_per_change": [1, 8]},
                 "cost": {"score_us": 0, "join_us": 0},
                 "clients": {"count": 1},
                 "queries": [{"class": "belt", "type": "screen", "scans_per_query": [1, 3], "deadline_ms": [200, 500]}],
                 "faults": [%s]}
                """,
                seed,
                FAULT_PHASE_SECONDS + 10,
                random.nextInt(6, 10),
                random.nextInt(2, 4),
                random.nextInt(1, 5),
                choose(random, 3, 6),
                String.join(",\n  ", faults));
    }

    /** Returns the time of the decommissions, which the deaths follow closely. */
    static double drawRepairStartS(long seed) {
        return Seeds.createRandom(seed, "repair start", 0).nextDouble(FAULT_PHASE_SECONDS - 10);
    }

    static FileThresholds drawThresholds(long seed) {
        SplittableRandom random = Seeds.createRandom(seed, "file thresholds", 0);
        int segmentBytes = choose(random, 1 << 10, 8 << 10);
        return new FileThresholds(
                segmentBytes,
                segmentBytes,
                segmentBytes * choose(random, 2, 16),
                Duration.ofSeconds(choose(random, 1, 5)),
                Duration.ofSeconds(choose(random, 0, 20)),
                Duration.ofMillis(choose(random, 100, 2_000)));
    }

    private static String drawEffect(SplittableRandom random, boolean allowsRestarts) {
        return switch (random.nextInt(allowsRestarts ? 8 : 4)) {
            case 0, 1 -> "\"kind\": \"pause\"";
            case 2 -> "\"kind\": \"partition\", \"one_way\": " + random.nextBoolean();
            case 3 -> "\"kind\": \"slow_disk\", \"delay_ms\": [0, 2000]";
            case 7 ->
                "\"kind\": \"kill\", \"disk\": " + choose(random, "\"empty\"", "\"old\", \"disk_age_s\": [0, 20]");
            default -> "\"kind\": \"kill\", \"disk\": \"keep\"";
        };
    }

    private static String drawSelector(SplittableRandom random) {
        return switch (random.nextInt(8)) {
            case 0 -> "{\"rack\": 0}";
            case 1 -> "{\"role\": \"catalog\", \"pick\": \"leader\", \"count\": [1, 2]}";
            case 2 -> "{\"role\": \"coordinator\", \"count\": 1}";
            case 3 -> "{\"role\": \"intake\", \"count\": [2, 6]}";
            default -> INTAKE_NODE;
        };
    }

    private static String drawEpisodes(SplittableRandom random, String effect, String selector) {
        return String.format(
                Locale.ROOT,
                """
                {%s, "target": %s, "at_s": %.3f, "for_s": [0.005, %s], "repeat": {"count": %s, "every_s": [1, 8]}}""",
                effect,
                selector,
                random.nextDouble(FAULT_PHASE_SECONDS),
                choose(random, 1, 3, 12),
                choose(random, 1, 1, 4));
    }
}
