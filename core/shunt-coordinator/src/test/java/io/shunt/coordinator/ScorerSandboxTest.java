package io.shunt.coordinator;

import static io.shunt.coordinator.TestCluster.assertExactResult;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Scan;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.wire.FailedRowRecord;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.ScreenQuery;
import io.shunt.testkit.KnownIssue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScorerSandboxTest {
    private static final List<EncodedScan> HEALTHY_SCANS = TestCluster.createScans(8);

    private final TestCluster cluster = TestCluster.createWarm("adaptive", Map.of());
    private final Map<String, SimulatedSandbox> sandboxById = new TreeMap<>();

    @BeforeEach
    void createSandboxes() {
        cluster.workers.forEach((id, worker) -> sandboxById.put(id, new SimulatedSandbox(worker)));
    }

    @ParameterizedTest
    @ValueSource(strings = {SimulatedSandbox.CRASHES, SimulatedSandbox.HOLDS_LOCK})
    void harmfulRowReachesOneSharedProcessEvenAfterItsQuarantine(String description) {
        List<EncodedScan> scans = createScans(description, 1);
        cluster.storeEverywhere(scans);

        Response response = awaitBesideHealthyScreens(cluster.screen(scans, 1_000));
        cluster.scheduler.runFor(Duration.ofMinutes(2));
        Response laterResponse = awaitBesideHealthyScreens(cluster.sweep(1_000));

        assertThat(List.of(response.getFailure(), laterResponse.getFailure())).allSatisfy(failure -> {
            assertThat(failure.getMessage()).contains("scorer=risk", "parcel=" + description);
            assertThat(failure.getCode()).isEqualTo("SCORER_FAILED");
        });
        assertThat(countHarmfulSharedCalls()).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {SimulatedSandbox.CRASHES, SimulatedSandbox.HANGS})
    void listsExactlyTheHundredsOfBadRowsAndAnswersOtherQueries(String description) {
        List<EncodedScan> scans = Stream.concat(createScans(description, 300).stream(), HEALTHY_SCANS.stream())
                .toList();
        cluster.storeEverywhere(scans);

        Response screened = awaitBesideHealthyScreens(screenListingFailures(scans, 20_000));
        int harmfulCallCount = countHarmfulSharedCalls();
        cluster.scheduler.runFor(Duration.ofMinutes(2));
        Response swept = awaitBesideHealthyScreens(cluster.submit(
                Request.newBuilder().setSweep(TestCluster.createSweep().setListFailedRows(true)), 20_000));

        for (Response response : List.of(screened, swept)) {
            assertThat(response.getFailure().getMessage()).isEmpty();
            assertThat(response.getResult().getFailedRowsList())
                    .hasSize(300)
                    .extracting(FailedRowRecord::getParcel)
                    .containsOnly(description);
        }
        assertThat(countHarmfulSharedCalls()).isEqualTo(harmfulCallCount).isLessThanOrEqualTo(sandboxById.size());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void avoidsAClassOfWorkersThatHangOnEveryRow(boolean isIntake) {
        List<String> hangingIds = isIntake ? TestCluster.INTAKE_IDS : TestCluster.JOIN_IDS;
        hangingIds.forEach(id -> sandboxById.get(id).shared.lockedUntilNanos = SECONDS.toNanos(1_000));
        List<EncodedScan> scans = TestCluster.createScans(1_000);
        cluster.storeEverywhere(scans);

        long startNanos = cluster.scheduler.nanoTime();
        assertExactResult(cluster.await(cluster.sweep(12_000)), scans, 1);
        assertThat(cluster.scheduler.nanoTime() - startNanos).isLessThan(SECONDS.toNanos(1));
        for (int count = 0; count < 30; count++) {
            assertExactResult(cluster.await(cluster.screen(HEALTHY_SCANS, 500)), HEALTHY_SCANS, 1);
        }
    }

    @Test
    void crashingRowReachesOneSharedProcessAlthoughManyQueriesAlreadyHoldIt() {
        sandboxById.values().forEach(sandbox -> sandbox.startDurationNanos = SECONDS.toNanos(2));
        List<EncodedScan> badScans = createScans(SimulatedSandbox.CRASHES, 1);
        List<EncodedScan> scans = Stream.concat(TestCluster.createScans(2_000).stream(), badScans.stream())
                .toList();
        List<Long> requestIds = Stream.generate(() -> screenListingFailures(scans, 30_000))
                .limit(4)
                .toList();
        cluster.scheduler.runFor(Duration.ofMillis(10));
        cluster.screen(badScans, 150);

        assertThat(requestIds)
                .allSatisfy(id -> assertThat(cluster.await(id).getResult().getFailedRowsCount())
                        .isOne());
        assertThat(countHarmfulSharedCalls()).isOne();
    }

    @Test
    void replacesAStalledProcessAndBlamesNoRowMeanwhile() {
        sandboxById
                .values()
                .forEach(
                        sandbox -> sandbox.shared.lockedUntilNanos = cluster.scheduler.nanoTime() + SECONDS.toNanos(4));
        List<EncodedScan> scans = TestCluster.createScans(200);

        assertExactResult(cluster.await(cluster.screen(scans, 6_000)), scans, 1);
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        assertThat(sandboxById.values()).anyMatch(sandbox -> sandbox.replacementCount > 0);
    }

    @Test
    void scoresARowThatWaitsForTheLockOfAHungRowOnEveryWorker() {
        cluster.workers.forEach((id, worker) -> {
            if (!id.startsWith("rule")) {
                worker.scorerByDigest.clear();
                worker.sandbox = null;
            }
        });
        cluster.await(cluster.screen(createScans(SimulatedSandbox.HOLDS_CACHE_LOCK, 1), 1_000));

        Response response = cluster.await(cluster.screen(createScans(SimulatedSandbox.NEEDS_CACHE_LOCK, 1), 1_000));

        assertThat(response.getFailure().getMessage()).isEmpty();
        assertThat(response.getResult().getRowsCount()).isOne();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void neverBlamesAHealthyRowAmongRandomBadOnes(int seed) {
        if (seed >= 10) {
            enableStandbys(MILLISECONDS.toNanos(50));
        }
        var random = new Random(seed);
        List<String> descriptions = List.of(
                SimulatedSandbox.CRASHES,
                SimulatedSandbox.HOLDS_LOCK,
                SimulatedSandbox.HOLDS_CACHE_LOCK,
                SimulatedSandbox.NEEDS_CACHE_LOCK);
        List<Long> requestIds = new ArrayList<>();
        for (int count = 0; count < 40; count++) {
            int firstIndex = random.nextInt(50);
            List<EncodedScan> scans =
                    new ArrayList<>(createScans(descriptions.get(random.nextInt(descriptions.size())), 54)
                            .subList(firstIndex, firstIndex + random.nextInt(4)));
            scans.addAll(HEALTHY_SCANS);
            Collections.shuffle(scans, random);
            requestIds.add(screenListingFailures(scans, random.nextInt(150, 3_000)));
            cluster.scheduler.runFor(Duration.ofMillis(random.nextInt(500)));
        }
        cluster.scheduler.runFor(Duration.ofSeconds(20));

        assertThat(requestIds)
                .flatMap(requestId -> cluster.await(requestId).getResult().getFailedRowsList())
                .allMatch(row -> row.getId().startsWith("bad-"));
        assertThat(countHarmfulSharedCalls()).isPositive();
        assertThat(countBrokenWorkers()).isZero();
        assertExactResult(cluster.await(cluster.screen(HEALTHY_SCANS, 150)), HEALTHY_SCANS, 1);
    }

    static IntStream listSeeds() {
        return IntStream.range(0, 100);
    }

    @Test
    void runsAnIsolatedRowAlthoughTheScorerRejectsTheMadeUpRow() {
        var coldCluster = new TestCluster(1, "adaptive", Map.of());
        coldCluster.workers.values().forEach(worker -> new SimulatedSandbox(worker).rejectsMadeUpRow = true);

        Response response = coldCluster.await(coldCluster.screen(createScans(SimulatedSandbox.CRASHES, 1), 5_000));

        assertThat(response.getFailure().getMessage()).endsWith("crashed");
    }

    @Test
    void idleWorkerNoticesThatItsScorerHasRecovered() {
        cluster.workers
                .values()
                .forEach(worker -> worker.scorerByDigest.put(0L, _ -> {
                    throw new IllegalStateException("injected");
                }));
        cluster.await(cluster.screen(HEALTHY_SCANS, 150));
        assertThat(countBrokenWorkers()).isPositive();

        createSandboxes();
        cluster.scheduler.runFor(Duration.ofSeconds(2));

        assertThat(countBrokenWorkers()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"crashes, false", "crashes, true", "holds lock, false", "holds lock, true"})
    void answersOtherQueriesWhileOneQueryHarmsEverySharedProcess(String description, boolean isSweep) {
        enableStandbys(SECONDS.toNanos(2));
        List<EncodedScan> scans = createScans(description, 2_000);
        cluster.storeEverywhere(scans);
        if (isSweep) {
            cluster.submit(
                    Request.newBuilder().setSweep(TestCluster.createSweep().setListFailedRows(true)), 3_000);
        } else {
            screenListingFailures(scans, 1_000);
        }

        List<Long> requestIds = new ArrayList<>();
        for (int count = 0; count < 400; count++) {
            requestIds.add(cluster.screen(HEALTHY_SCANS, 150));
            cluster.scheduler.runFor(Duration.ofMillis(10));
        }

        requestIds.forEach(requestId -> assertExactResult(cluster.await(requestId), HEALTHY_SCANS, 1));
        assertThat(countHarmfulSharedCalls()).isGreaterThan(1);
    }

    /** Known issue. See journal/bugs/standby-scorer-process.md. */
    @ParameterizedTest
    @ValueSource(strings = {SimulatedSandbox.CRASHES, SimulatedSandbox.HOLDS_LOCK})
    void answersOtherQueriesWhileTwoQueriesHarmEverySharedProcess(String description) {
        enableStandbys(SECONDS.toNanos(2));
        List<EncodedScan> scans = createScans(description, 4_000);
        for (List<EncodedScan> half : List.of(scans.subList(0, 2_000), scans.subList(2_000, 4_000))) {
            screenListingFailures(half, 3_000);
            cluster.scheduler.runFor(Duration.ofMillis(200));
        }

        expectTimeout(cluster.await(cluster.screen(HEALTHY_SCANS, 150)));
    }

    @Test
    void answersAQueryWhoseRowWasRunningAtTheCrashOfAnother() {
        enableStandbys(SECONDS.toNanos(2));
        sandboxById.values().forEach(SimulatedSandbox::killIsolatedProcess);

        Response response = cluster.await(cluster.screen(createScans(SimulatedSandbox.RUNS_AT_CRASH, 1), 500));

        assertThat(response.getFailure().getCode()).isEmpty();
        assertThat(response.getResult().getRowsCount()).isOne();
    }

    @Test
    void namesACrashingRowWithinADeadlineThatIsShorterThanAStart() {
        enableStandbys(SECONDS.toNanos(2));
        sandboxById.values().forEach(SimulatedSandbox::killIsolatedProcess);

        Response response = cluster.await(cluster.screen(createScans(SimulatedSandbox.CRASHES, 1), 150));

        assertThat(response.getFailure().getCode()).isEqualTo("SCORER_FAILED");
    }

    @ParameterizedTest
    @ValueSource(strings = {SimulatedSandbox.CRASHES, SimulatedSandbox.HOLDS_LOCK})
    void answersOtherQueriesWhileStandbysServeTheRowsOfAHarmfulQuery(String description) {
        enableStandbys(SECONDS.toNanos(2));
        sandboxById.values().forEach(SimulatedSandbox::killIsolatedProcess);
        screenListingFailures(createScans(description, 2_000), 1_000);

        List<Long> requestIds = new ArrayList<>();
        for (int count = 0; count < 300; count++) {
            requestIds.add(cluster.screen(HEALTHY_SCANS, 150));
            cluster.scheduler.runFor(Duration.ofMillis(10));
        }

        requestIds.forEach(requestId -> assertExactResult(cluster.await(requestId), HEALTHY_SCANS, 1));
    }

    private void enableStandbys(long startDurationNanos) {
        for (SimulatedSandbox sandbox : sandboxById.values()) {
            sandbox.startsStandby = true;
            sandbox.startDurationNanos = startDurationNanos;
        }
    }

    @ParameterizedTest
    @CsvSource({"crashes, 300", "holds lock, 300", "spins, 1000", "hangs, 1000"})
    void listsMoreHarmfulRowsThanProcessesCanStartByTheDeadline(String description, int rowCount) {
        sandboxById.values().forEach(sandbox -> sandbox.startDurationNanos = SECONDS.toNanos(1));

        expectTimeout(cluster.await(screenListingFailures(createScans(description, rowCount), 10_000)));
    }

    /** The row needs 45% of the query's time. It gets over a quarter, which fails an isolated row that has a whole core. */
    @Test
    void listsNoSoundIsolatedRowThatACpuLimitDelays() {
        enableStandbys(MILLISECONDS.toNanos(50));
        cluster.workers.values().forEach(worker -> worker.node.getLoop().setCpuLimit(0.4));

        Response response =
                cluster.await(screenListingFailures(createScans(SimulatedSandbox.COSTLY_AT_CRASH, 1), 3_000));

        assertThat(response.getFailure().getCode()).isEqualTo("DEADLINE_EXCEEDED");
    }

    private static void expectTimeout(Response response) {
        KnownIssue.expectFailure(
                "DEADLINE_EXCEEDED",
                () -> assertThat(response.getFailure().getCode()).isEmpty());
    }

    private Response awaitBesideHealthyScreens(long requestId) {
        do {
            assertExactResult(cluster.await(cluster.screen(HEALTHY_SCANS, 500)), HEALTHY_SCANS, 1);
            cluster.scheduler.runFor(Duration.ofMillis(100));
        } while (cluster.findResponse(requestId).isEmpty());
        return cluster.await(requestId);
    }

    private long screenListingFailures(List<EncodedScan> scans, long deadlineMs) {
        return cluster.submit(
                Request.newBuilder()
                        .setScreen(ScreenQuery.newBuilder()
                                .setListFailedRows(true)
                                .addAllScans(
                                        scans.stream().map(EncodedScan::payload).toList())),
                deadlineMs);
    }

    private int countHarmfulSharedCalls() {
        return sandboxById.values().stream()
                .mapToInt(sandbox -> sandbox.shared.harmfulCallCount)
                .sum();
    }

    private double countBrokenWorkers() {
        return cluster.workers.values().stream()
                .mapToDouble(worker ->
                        worker.node.getContext().metrics().takeSnapshot().get("scorer_broken"))
                .sum();
    }

    private static List<EncodedScan> createScans(String description, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> EncodedScan.of(Scan.builder("intake-0", "bad-" + index, TestCluster.NOW, description)
                        .description(description)
                        .build()))
                .toList();
    }
}
