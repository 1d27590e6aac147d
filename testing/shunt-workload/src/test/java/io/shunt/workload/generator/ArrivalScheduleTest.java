package io.shunt.workload.generator;

import static io.shunt.workload.TestWorkloads.MILLISECOND;
import static io.shunt.workload.TestWorkloads.SECOND;
import static io.shunt.workload.TestWorkloads.createGenerator;
import static io.shunt.workload.TestWorkloads.listQueries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArrivalScheduleTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 11})
    void dividesTheSameQueriesAmongAnyNumberOfShards(int shardCount) {
        ScanGenerator generator = createGenerator("scans.resend_share=0.1", "scans.resend_after_ms=[1, 50]");
        List<Query> merged = IntStream.range(0, shardCount)
                .mapToObj(shardIndex -> listQueries(generator, shardIndex, shardCount))
                .flatMap(List::stream)
                .sorted(Comparator.comparingLong(Query::scheduledNanos))
                .toList();
        assertThat(merged).isEqualTo(listQueries(generator, 0, 1));
    }

    @Test
    void hasPoissonArrivalsAtTheConfiguredRates() {
        ScanGenerator generator = createGenerator("duration_s=100", "warmup_s=0");
        List<Query.Screen> screens = listQueries(generator, Query.Screen.class);
        assertThat(countScans(screens, 0, 100)).isCloseTo(100_000, withinPercentage(2));
        assertThat(listQueries(generator, Query.Sweep.class).size()).isCloseTo(2_000, withinPercentage(8));
        long longGapCount = IntStream.range(1, screens.size())
                .filter(index -> screens.get(index).scheduledNanos()
                                - screens.get(index - 1).scheduledNanos()
                        > 2 * MILLISECOND)
                .count();
        assertThat((double) longGapCount / screens.size()).isCloseTo(Math.exp(-1), within(0.01));
    }

    @Test
    void sendsEachScanOnceApartFromResends() {
        ScanGenerator generator = createGenerator(
                "scans.streams=1", "scans.rate_per_s=500000", "warmup_s=0", "duration_s=0.1", "scans.resend_share=0.2");
        Map<Boolean, List<Long>> idsByIsResend = listQueries(generator, Query.Screen.class).stream()
                .collect(Collectors.partitioningBy(
                        Query.Screen::isResend,
                        Collectors.flatMapping(
                                screen -> screen.getScanIds(generator).boxed(), Collectors.toList())));
        Set<Long> sentIds = new HashSet<>(idsByIsResend.get(false));
        assertThat(sentIds).hasSameSizeAs(idsByIsResend.get(false));
        assertThat(idsByIsResend.get(true)).allMatch(sentIds::contains);
        assertThat((double) idsByIsResend.get(true).size() / sentIds.size()).isCloseTo(0.2, within(0.02));
    }

    @Test
    void multipliesTheRateOfTheHottestStreamsDuringABurst() {
        ScanGenerator generator = createGenerator(
                "scans.streams=2",
                "scans.stream_zipf=1",
                "scans.bursts=[{'at_s': 5, 'for_s': 5, 'factor': 4, 'hottest_streams': 1}, {'at_s': 12, 'for_s': 2, 'factor': 0}]");
        List<Query.Screen> screens = listQueries(generator, Query.Screen.class);
        assertThat(countScans(screens, 5, 10)).isCloseTo(15_000, withinPercentage(5));
        assertThat(countScans(screens, 12, 14)).isZero();
        assertThat(countScans(screens, 14, 20)).isCloseTo(6_000, withinPercentage(6));
    }

    @Test
    void movesTheBusiestStreamAtAReshuffle() {
        StreamRates rates = createGenerator("scans.reshuffle_at_s=[10]").getRates();
        assertThat(rates.getStationRate(0, 10 * SECOND - 1))
                .isEqualTo(rates.getStationRate(0, 0))
                .isNotEqualTo(rates.getStationRate(0, 10 * SECOND));
        assertThat(rates.getPeakRate()).isCloseTo(1_000, within(1e-6));
    }

    @Test
    void givesEachScreenClassAnEqualShareOfTheScans() {
        ScanGenerator generator = createGenerator(
                "queries[1]={'class': 'bulk', 'type': 'screen', 'scans_per_query': 9.5, 'deadline_ms': 500}");
        for (int classIndex : List.of(0, 1)) {
            List<Query.Screen> screens = listQueries(generator, Query.Screen.class).stream()
                    .filter(screen -> screen.classIndex() == classIndex)
                    .toList();
            assertThat(countScans(screens, 0, 20)).isCloseTo(10_000, withinPercentage(10));
        }
    }

    @Test
    void shapesASweepByItsLagWindowStationsAndSelectivity() {
        ScanGenerator generator =
                createGenerator("queries[1].lag_ms=700", "queries[1].selectivity=0.25", "queries[1].per_rule_change=3");
        List<Query> sweeps = new ArrivalSchedule(generator, 0, 1).createSweepsAfterChange(1, SECOND);
        assertThat(sweeps).hasSize(3);
        var sweep = (Query.Sweep) sweeps.getFirst();
        assertThat(List.of(sweep.fromNanos(), sweep.toNanos())).containsExactly(200 * MILLISECOND, 300 * MILLISECOND);
        assertThat(sweep.createRequest(generator).stations()).hasSize(4);
        long passedCount = IntStream.range(0, 10_000)
                .filter(scanId -> generator.createScan(scanId).weightG() <= sweep.maxWeightG())
                .count();
        assertThat(passedCount).isCloseTo(2_500, withinPercentage(6));
    }

    private static int countScans(List<Query.Screen> screens, int fromSecond, int toSecond) {
        return screens.stream()
                .filter(screen ->
                        screen.scheduledNanos() >= fromSecond * SECOND && screen.scheduledNanos() < toSecond * SECOND)
                .mapToInt(Query.Screen::scanCount)
                .sum();
    }
}
