package io.shunt.decisionlog;

import static io.shunt.decisionlog.TestCluster.listParcels;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.RuleMatcher.Match;
import io.shunt.api.RuleStatistics;
import io.shunt.api.Scan;
import io.shunt.api.Verdict;
import io.shunt.protocol.ProtocolVersions;
import io.shunt.query.execution.result.Decisions.QueryType;
import io.shunt.testkit.KnownIssue;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Wrong wall clocks hide no record from a lookup or from statistics with a time span. */
class RecordTimeTest {
    private static final Match BANNED = new Match(Verdict.BLOCK, List.of("ban"));

    private final TestCluster cluster = new TestCluster(1);

    @BeforeEach
    void extendRetention() {
        cluster.publishTopology(cluster.topology.getState().toBuilder()
                .setEpoch(cluster.topology.getEpoch() + 1)
                .setRetentionMillis(Duration.ofHours(1).toMillis()));
        cluster.finalizeUpgrade();
    }

    @ParameterizedTest
    @CsvSource({"-500,true", "-10000,false", "-1200000,true", "-1200000,false", "90000,true", "1200000,false"})
    void oneWrongCoordinatorClockChangesNoAnswer(long offsetMillis, boolean isWrongAtStart) {
        cluster.clockOffsetMillis = isWrongAtStart ? offsetMillis : 0;
        cluster.startCoordinator();
        cluster.coordinator.getLoop().stepWallClock(isWrongAtStart ? 0 : offsetMillis);
        Instant time = recordBan();

        for (Duration delay : List.of(Duration.ZERO, Duration.ofSeconds(2))) {
            cluster.runFor(delay);
            assertThat(cluster.findParcel("P", time).decisions())
                    .singleElement()
                    .satisfies(decision -> assertThat(decision.at()).isBetween(time, time.plusMillis(50)));
            assertThat(cluster.getStatistics(time, time.plusSeconds(1)))
                    .isEqualTo(new RuleStatistics(Map.of("ban", 1L), Map.of(), false, List.of()));
        }
    }

    @Test
    void aMinorityOfWrongWitnessesChangesNoRecord() {
        cluster.stepWitnessClock("catalog-0", -600_000);
        cluster.stepWitnessClock("catalog-1", -600_000);
        cluster.stepIntakeClock(0, 120_000);
        cluster.startCoordinator();
        Instant time = recordBan();

        assertThat(cluster.findParcel("P").decisions().getFirst().at()).isEqualTo(time);
        assertThat(cluster.getStatistics(time.plusSeconds(60), null).gaps()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {-120_000, 120_000})
    void mostWitnessesOverruleARightClockButHideNoRecord(long offsetMillis) {
        TestCluster.WITNESS_IDS.forEach(id -> cluster.stepWitnessClock(id, offsetMillis));
        IntStream.range(0, 3).forEach(index -> cluster.stepIntakeClock(index, offsetMillis));
        cluster.startCoordinator();
        Instant time = recordBan();

        for (Duration delay : List.of(Duration.ZERO, Duration.ofSeconds(2))) {
            cluster.runFor(delay);
            assertThat(listParcels(cluster.findParcel("P", time).decisions())).containsExactly("P");
            assertThat(cluster.getStatistics(time, time.plusSeconds(1)).gaps())
                    .anyMatch(gap -> !gap.from().isAfter(time) && !gap.to().isBefore(time));
            assertThat(cluster.getStatistics(null, null))
                    .isEqualTo(new RuleStatistics(Map.of("ban", 1L), Map.of(), false, List.of()));
        }
    }

    @Test
    void noWitnessOverrulesAClockBeforeTheFinalization() {
        cluster.publishTopology(cluster.topology.getState().toBuilder()
                .setEpoch(cluster.topology.getEpoch() + 1)
                .setClusterVersion(ProtocolVersions.RELEASE.minVersion()));
        TestCluster.WITNESS_IDS.forEach(id -> cluster.stepWitnessClock(id, -90_000));
        IntStream.range(0, 3).forEach(index -> cluster.stepIntakeClock(index, -90_000));
        cluster.startCoordinator();
        Instant time = recordBan();

        assertThat(cluster.findParcel("P").decisions().getFirst().at()).isEqualTo(time);
    }

    @ParameterizedTest
    @ValueSource(longs = {10, 14 * 60})
    void statisticsCountAScanWhoseScannerAndGroupAreBehind(long lagMinutes) {
        assertThat(getStatisticsOfLaggingScan(Duration.ofMinutes(lagMinutes)))
                .isEqualTo(new RuleStatistics(Map.of("ban", 1L), Map.of(), false, List.of()));
    }

    /** See journal/bugs/lookup-from-uses-coordinator-clock.md. */
    @Test
    void statisticsCoverAScanWhoseScannerAndGroupAreDaysBehind() {
        RuleStatistics statistics = getStatisticsOfLaggingScan(Duration.ofDays(2));

        KnownIssue.expectFailure(
                "count",
                () -> assertThat(statistics)
                        .as("a count or a gap")
                        .isNotEqualTo(new RuleStatistics(Map.of(), Map.of(), false, List.of())));
    }

    @Test
    void gapOfACoordinatorWhoseClockIsAheadStartsBeforeItsUnconfirmedRecords() {
        cluster.clockOffsetMillis = 120_000;
        cluster.startCoordinator();
        cluster.network.drop((_, _, envelope) -> envelope.getStorage().hasWriteRequest());
        Instant time = cluster.getTime();
        // A lookup reports over 1 MiB of unconfirmed matches as a gap.
        for (int index = 0; index < 30; index++) {
            List<Scan> scans = Collections.nCopies(100, cluster.createScan(0, "P".repeat(400) + index));
            assertThat(cluster.tryRecord(cluster.createDecisions(QueryType.SCREEN, scans, BANNED)))
                    .isTrue();
        }

        assertThat(cluster.getStatistics(time, time.plusSeconds(1)).gaps())
                .anyMatch(gap -> gap.reason().contains("spool"));
    }

    private RuleStatistics getStatisticsOfLaggingScan(Duration lag) {
        // Only the scanner and the intake nodes keep the test's time.
        TestCluster.WITNESS_IDS.forEach(id -> cluster.stepWitnessClock(id, lag.toMillis()));
        cluster.clockOffsetMillis = lag.toMillis();
        cluster.startCoordinator();
        cluster.runFor(Duration.ofSeconds(12));
        Instant time = recordBan().plus(lag);
        cluster.runFor(Duration.ofSeconds(2));
        return cluster.getStatistics(time, null);
    }

    /** Returns the true time of the record. */
    private Instant recordBan() {
        Instant time = cluster.getTime().truncatedTo(ChronoUnit.MILLIS);
        assertThat(cluster.tryRecord(
                        cluster.createDecisions(QueryType.SCREEN, List.of(cluster.createScan(0, "P")), BANNED)))
                .isTrue();
        return time;
    }
}
