package io.shunt.decisionlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.DecisionHistory;
import io.shunt.api.RuleMatcher.Match;
import io.shunt.api.RuleStatistics;
import io.shunt.api.Scan;
import io.shunt.api.Verdict;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.query.execution.result.Decisions.QueryType;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatisticsTest {
    private static final Match BANNED = new Match(Verdict.BLOCK, List.of("ban"), List.of("trial"), false);

    private final TestCluster cluster = new TestCluster(2).startCoordinator();

    @Test
    void countsAScanOnceAcrossResendsGroupsAndTheSpool() {
        Scan resent = cluster.createScan(0, "resent");
        recordScans(QueryType.SCREEN, BANNED, resent);
        cluster.runFor(Duration.ofMinutes(2));
        recordScans(QueryType.SCREEN, BANNED, cluster.createScan(1, "other group"), resent);
        recordScans(QueryType.SWEEP, BANNED, cluster.createScan(0, "swept"));
        recordScans(QueryType.SCREEN, Match.CLEAR, cluster.createScan(0, "clear"));
        cluster.runFor(Duration.ofSeconds(1));
        recordScans(QueryType.SCREEN, BANNED, resent, cluster.createScan(0, "unconfirmed"));

        assertThat(cluster.getStatistics(null, null))
                .isEqualTo(new RuleStatistics(Map.of("ban", 3L), Map.of("trial", 3L), false, List.of()));
    }

    @Test
    void widensTheSpanToWholeMinutes() {
        cluster.runFor(Duration.ofSeconds(60 - cluster.getTime().getEpochSecond() % 60));
        Instant start = cluster.getTime();
        for (int index = 0; index < 9; index++) {
            recordScans(QueryType.SCREEN, BANNED, cluster.createScan(0, "P" + index));
            cluster.runFor(Duration.ofSeconds(20));
        }

        assertThat(cluster.getStatistics(start.plusSeconds(85), start.plusSeconds(86))
                        .ruleCounts())
                .isEqualTo(Map.of("ban", 3L));
        assertThat(cluster.getStatistics(start.plusSeconds(85), null).ruleCounts())
                .isEqualTo(Map.of("ban", 6L));
        assertThat(cluster.getStatistics(null, start.minusSeconds(60)).ruleCounts())
                .isEmpty();
    }

    /** With a match in every screen, the hits are too many for a table's summary. */
    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void countsTheSameInSegmentsAndInTables(int matchInterval) {
        cluster.publishTopology(cluster.topology.getState().toBuilder()
                .setEpoch(cluster.topology.getEpoch() + 1)
                .setRetentionMillis(Duration.ofHours(1).toMillis()));
        for (int screen = 0; screen < 500; screen++) {
            String prefix = "P".repeat(400) + screen + "-";
            Scan[] scans = IntStream.range(0, 100)
                    .mapToObj(index -> cluster.createScan(0, prefix + index))
                    .toArray(Scan[]::new);
            recordScans(QueryType.SCREEN, screen % matchInterval == 0 ? BANNED : Match.CLEAR, scans);
            cluster.runFor(Duration.ofMillis(50));
        }
        cluster.runFor(Duration.ofSeconds(1));
        Map<String, Long> expected = Map.of("ban", 50_000L / matchInterval);
        assertThat(cluster.getStatistics(null, null).ruleCounts()).isEqualTo(expected);
        assertThat(cluster.getStatistics(null, null).ruleCounts()).isEqualTo(expected);

        for (int minute = 0; minute < 20; minute++) {
            cluster.runFor(Duration.ofMinutes(1));
            cluster.recordScreen("later-" + minute);
        }

        assertThat(cluster.getDisk(0).listFiles()).anyMatch(name -> name.endsWith(".table"));
        assertThat(cluster.getStatistics(null, null).ruleCounts()).isEqualTo(expected);
    }

    @Test
    void countsARecordThatAnyOneReplicaMissed() {
        for (int index = 0; index < 4; index++) {
            Cancellable partition =
                    cluster.network.partition(List.of(TestCluster.COORDINATOR_ID), TestCluster.listIds(index));
            recordScans(QueryType.SCREEN, BANNED, cluster.createScan(0, "P" + index));
            cluster.runFor(Duration.ofMillis(600));
            partition.cancel();
        }

        for (int readCount = 0; readCount < 10; readCount++) {
            assertThat(cluster.getStatistics(null, null).ruleCounts()).isEqualTo(Map.of("ban", 4L));
        }
    }

    @Test
    void reportsAGroupWithoutAReadQuorumAsAGap() {
        recordScans(QueryType.SCREEN, BANNED, cluster.createScan(0, "lost"));
        recordScans(QueryType.SCREEN, BANNED, cluster.createScan(1, "counted"));
        cluster.runFor(Duration.ofSeconds(1));
        cluster.crashIntakes(0, 1, 2);

        RuleStatistics statistics = cluster.getStatistics(null, null);

        assertThat(statistics.ruleCounts()).isEqualTo(Map.of("ban", 1L));
        assertThat(statistics.gaps()).map(DecisionHistory.Gap::coordinator).containsExactly("group-0");
    }

    @Test
    void reportsACrashAndATruncatedRecordOnlyInTheirSpan() {
        var truncated = new Match(Verdict.CLEAR, List.of(), List.of("trial"), /* isShadowTruncated= */ true);
        recordScans(QueryType.SCREEN, truncated, cluster.createScan(0, "P"));
        cluster.startCoordinator().runFor(Duration.ofMinutes(3));

        assertThat(cluster.getStatistics(null, null).gaps())
                .map(DecisionHistory.Gap::reason)
                .anyMatch(reason -> reason.contains("crashed"))
                .anyMatch(reason -> reason.contains("only some of the rules"));
        assertThat(cluster.getStatistics(cluster.getTime(), null).gaps()).isEmpty();
    }

    @Test
    void reportsExpiredRecordsAsAGap() {
        Instant start = cluster.getTime();
        recordScans(QueryType.SCREEN, BANNED, cluster.createScan(0, "P"));
        cluster.runFor(TestCluster.RETENTION.multipliedBy(3));

        RuleStatistics statistics = cluster.getStatistics(start, null);

        assertThat(statistics.ruleCounts()).isEmpty();
        assertThat(statistics.gaps())
                .map(DecisionHistory.Gap::reason)
                .contains("the retention of these records has ended");
    }

    @Test
    void isAnsweredByACoordinatorWithoutAPinnedTopology() {
        recordScans(QueryType.SCREEN, BANNED, cluster.createScan(0, "P"));
        cluster.runFor(Duration.ofSeconds(1));
        cluster.startCoordinator(/* hasPinned= */ false);

        assertThat(cluster.getStatistics(null, null).ruleCounts()).isEqualTo(Map.of("ban", 1L));
    }

    private void recordScans(QueryType type, Match match, Scan... scans) {
        assertThat(cluster.tryRecord(cluster.createDecisions(type, List.of(scans), match)))
                .isTrue();
    }
}
