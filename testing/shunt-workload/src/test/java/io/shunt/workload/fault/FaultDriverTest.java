package io.shunt.workload.fault;

import static io.shunt.workload.TestWorkloads.MILLISECOND;
import static io.shunt.workload.TestWorkloads.SECOND;
import static io.shunt.workload.TestWorkloads.createWorkload;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.shunt.node.fault.FaultSettings;
import io.shunt.testkit.SimulatedEventLoop;
import io.shunt.testkit.VirtualScheduler;
import io.shunt.workload.Fault;
import io.shunt.workload.Node;
import io.shunt.workload.Role;
import io.shunt.workload.Workload;
import io.shunt.workload.generator.StreamRates;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FaultDriverTest {
    private final VirtualScheduler scheduler = new VirtualScheduler(1);
    private final SimulatedEventLoop loop = new SimulatedEventLoop(scheduler);
    private final List<String> actions = new ArrayList<>();
    private final Map<String, FaultSettings> settingsByNode = new HashMap<>();
    private final long originNanos = loop.nanoTime() + 2 * SECOND;

    @Test
    void keepsANodePausedUntilTheLastOverlappingEpisodeEnds() {
        startDriver(
                "{'kind': 'pause', 'target': {'role': 'mixed', 'rack': 0}, 'at_s': 1, 'for_s': 3, 'repeat': {'count': 2, 'every_s': 2}}");
        runUntil(20);
        assertThat(actions).containsExactly("1000 pause mixed-0", "6000 resume mixed-0");
    }

    @Test
    void restartsTheLeaderOnASnapshotFromBeforeItsKill() {
        startDriver(
                "{'kind': 'kill', 'target': {'role': 'catalog', 'pick': 'leader'}, 'at_s': 3, 'restart_after_s': 2, 'disk': 'old', 'disk_age_s': 4}");
        runUntil(20);
        assertThat(actions.subList(0, 3))
                .containsExactlyInAnyOrder(
                        "-1000 snapshot catalog-0", "-1000 snapshot catalog-1", "-1000 snapshot catalog-2");
        assertThat(actions.subList(3, actions.size()))
                .containsExactly("3000 kill catalog-1", "5000 restart OLD catalog-1");
    }

    @Test
    void pausesARestartedNodeWhoseEpisodeContinuesAndEndsEverythingOnStop() {
        FaultDriver driver = startDriver("""
                {'kind': 'pause', 'target': {'role': 'mixed', 'rack': 0}, 'at_s': 1},
                {'kind': 'kill', 'target': {'role': 'mixed', 'rack': 0}, 'at_s': 2, 'restart_after_s': 1}
                """);
        runUntil(10);
        driver.stop();
        assertThat(actions)
                .containsExactly(
                        "1000 pause mixed-0",
                        "2000 kill mixed-0",
                        "3000 restart KEEP mixed-0",
                        "3000 pause mixed-0",
                        "10000 resume mixed-0");
    }

    @Test
    void leavesANodeDeadAfterTheRunUnlessItsKillHasARestart() {
        FaultDriver driver = startDriver("""
                {'kind': 'kill', 'target': {'role': 'mixed', 'rack': 0}, 'at_s': 1},
                {'kind': 'kill', 'target': {'role': 'mixed', 'rack': 1}, 'at_s': 2, 'restart_after_s': 100}
                """);
        runUntil(10);
        driver.stop();

        assertThat(actions).containsExactly("1000 kill mixed-0", "2000 kill mixed-1", "10000 restart KEEP mixed-1");
        assertThat(driver.listDeadNodes()).extracting(Node::id).containsExactly("mixed-0");
    }

    @Test
    void rampsASlowdownLinearly() {
        startDriver("{'kind': 'slow_cpu', 'target': {'rack': 1}, 'factor': 6, 'ramp_s': 10, 'at_s': 0, 'for_s': 15}");
        runUntil(4);
        assertThat(settingsByNode.get("rule-1").cpuSlowdown()).isCloseTo(3, within(0.11));
        assertThat(settingsByNode.get("rule-0").cpuSlowdown()).isEqualTo(1);
        runUntil(12);
        assertThat(settingsByNode.get("catalog-1").cpuSlowdown()).isEqualTo(6);
        runUntil(16);
        assertThat(settingsByNode.get("rule-1")).isEqualTo(settingsByNode.get("rule-0"));
    }

    @Test
    void combinesTheSettingsOfOverlappingFaults() {
        startDriver("""
                {'kind': 'rule_delay', 'target': {'rack': 3}, 'delay_ms': [5000, 8000], 'at_s': 0, 'for_s': 5},
                {'kind': 'rule_delay', 'target': {'role': 'rule'}, 'delay_ms': [0, 100], 'at_s': 0, 'for_s': 5},
                {'kind': 'delay', 'target': {'rack': 3}, 'delay_ms': 70, 'at_s': 0, 'for_s': 5},
                {'kind': 'slow_disk', 'target': {'rack': 3}, 'delay_ms': 400, 'at_s': 0, 'for_s': 5},
                {'kind': 'clock_skew', 'target': {'rack': 3}, 'offset_ms': -30000, 'at_s': 0, 'for_s': 5},
                {'kind': 'partition', 'target': {'rack': 3}, 'peers': {'role': 'mixed'}, 'one_way': true, 'at_s': 0, 'for_s': 5}
                """);
        runUntil(1);
        assertThat(settingsByNode.get("rule-3"))
                .isEqualTo(FaultSettings.builder()
                        .ruleDelayNanos(5 * SECOND, 8 * SECOND, 5)
                        .sendDelayNanos(70 * MILLISECOND)
                        .fsyncDelayNanos(400 * MILLISECOND)
                        .clockOffsetMillis(-30_000)
                        .dropTo(Set.of("mixed-0", "mixed-1"))
                        .build());
    }

    @Test
    void cutsOffARackFromClientsAndOtherRacksOnly() {
        startDriver("{'kind': 'partition', 'target': {'rack': 0}, 'at_s': 0, 'for_s': 5}");
        runUntil(1);
        FaultSettings settings = settingsByNode.get("coordinator-0");
        assertThat(settings.dropTo())
                .contains(FaultSettings.CLIENTS, "intake-1")
                .doesNotContain("intake-0")
                .isEqualTo(settings.dropFrom());
    }

    @Test
    void coversTheTimeShareWithIndependentEpisodes() {
        Workload workload = createWorkload(
                "duration_s=2000",
                "faults=[{'kind': 'pause', 'target': {'role': 'intake'}, 'time_share': 0.2, 'episode_ms': [100, 600]}]");
        long pausedNanos = FaultSchedule.createEpisodes(workload).stream()
                .mapToLong(episode -> episode.endNanos() - episode.startNanos())
                .sum();
        assertThat((double) pausedNanos / (8 * 2_000 * SECOND)).isCloseTo(0.2, within(0.01));
    }

    @Test
    void picksTheBusiestStationAndRedrawsOtherTargets() {
        Workload workload = createWorkload("""
                faults=[{'kind': 'pause', 'target': {'pick': 'busiest'}, 'at_s': 0, 'for_s': 1},
                        {'kind': 'pause', 'target': {'count': 2}, 'at_s': 1, 'for_s': 1, 'repeat': {'count': 5, 'every_s': 1}}]
                """);
        var rates = new StreamRates(workload);
        List<List<Node>> targets = FaultSchedule.createEpisodes(workload).stream()
                .map(episode -> episode.targets().resolve(null))
                .toList();
        assertThat(targets.getFirst())
                .containsExactly(Collections.max(
                        workload.cluster().getNodes(Role.INTAKE),
                        Comparator.comparingDouble(node -> rates.getStationRate(node.index(), 0))));
        assertThat(targets.subList(1, 6)).doesNotHaveDuplicates().allMatch(nodes -> nodes.size() == 2);
    }

    private FaultDriver startDriver(String faults) {
        Workload workload = createWorkload("faults=[" + faults + "]");
        var driver = new FaultDriver(workload, workload.cluster().getNodes(), loop, new RecordingTarget());
        driver.start(originNanos);
        return driver;
    }

    private void runUntil(int second) {
        scheduler.runFor(Duration.ofNanos(originNanos + second * SECOND - loop.nanoTime()));
    }

    private final class RecordingTarget implements FaultTarget {
        @Override
        public void applySettings(Node node, FaultSettings settings) {
            settingsByNode.put(node.id(), settings);
        }

        @Override
        public void setPaused(Node node, boolean isPaused) {
            recordAction(isPaused ? "pause" : "resume", node);
        }

        @Override
        public void kill(Node node) {
            recordAction("kill", node);
        }

        @Override
        public void snapshotDisk(Node node, int snapshotId) {
            recordAction("snapshot", node);
        }

        @Override
        public void restart(Node node, Fault.Disk disk, int snapshotId) {
            recordAction("restart " + disk, node);
        }

        @Override
        public String findCatalogLeader() {
            return "catalog-1";
        }

        private void recordAction(String action, Node node) {
            actions.add((loop.nanoTime() - originNanos) / MILLISECOND + " " + action + " " + node.id());
        }
    }
}
