package io.shunt.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Decision;
import io.shunt.api.DecisionFeedRequest;
import io.shunt.api.DecisionPage;
import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.OnScoreError;
import io.shunt.api.RecallJob;
import io.shunt.api.RecallJob.State;
import io.shunt.api.RecallJobPage;
import io.shunt.api.RecallJobRequest;
import io.shunt.api.ResultRow;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.Scan;
import io.shunt.api.ShuntException;
import io.shunt.api.SweepRequest;
import io.shunt.api.Verdict;
import io.shunt.client.RecallJobs;
import io.shunt.client.WireClient;
import io.shunt.node.fault.FaultSettings;
import io.shunt.protocol.codec.DecisionCodec;
import io.shunt.protocol.wire.ActivateScorers;
import io.shunt.protocol.wire.AdminRequest;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ChangeSettings;
import io.shunt.protocol.wire.RecallCheckpoint;
import io.shunt.protocol.wire.RecallJobChange;
import io.shunt.protocol.wire.SettingValue;
import io.shunt.testkit.VirtualScheduler;
import io.shunt.workload.Fault;
import io.shunt.workload.Node;
import io.shunt.workload.Role;
import io.shunt.workload.Workload;
import io.shunt.workload.WorkloadParser;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs over two replica groups, whose joins take 30 s. */
class RecallJobTest {
    /** Its own load is negligible, and after the jobs' window. */
    private static final String WORKLOAD = """
            {"name": "recall-job", "seed": 1, "warmup_s": 0, "duration_s": 1,
             "cluster": {"intake": 8, "rule": 2, "mixed": 0, "coordinators": 3, "catalog": 3, "racks": 4,
                         "cpu_limit": {"intake": 1, "rule": 1, "coordinator": 1}},
             "scans": {"rate_per_s": 0.001, "streams": 8},
             "rules": {"count": 10, "hit_rate": 0.3, "change_every_s": 1000, "rules_per_change": 1},
             "cost": {"score_us": 10, "join_us": 10000, "scorer_activations_at_s": [1000]},
             "clients": {"count": 1},
             "queries": [{"class": "belt", "type": "screen", "scans_per_query": 1, "deadline_ms": 150}]}
            """;

    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Instant TO = Instant.ofEpochMilli(VirtualScheduler.START_EPOCH_MILLIS);
    private static final Instant FROM = TO.minusSeconds(240);
    private static final int SCAN_COUNT = 12_000;

    private Workload workload;
    private Simulation simulation;
    private SimulatedCluster cluster;
    private SimulatedCluster.Client client;
    private RecallJobs jobs;
    private List<Scan> scans;
    private long banVersion;

    @BeforeEach
    void storeScansAndBanIvory() {
        startCluster(10_000, 20);
    }

    private void startCluster(int joinMicros, long intervalMillis) {
        workload = WorkloadParser.parse(WORKLOAD, Map.of("cost.join_us", Integer.toString(joinMicros)));
        simulation = new Simulation(new Scenario(workload, "adaptive", Map.of(), false));
        cluster = simulation.getCluster();
        client = cluster.startClient();
        jobs = client.api().getRecallJobs();
        scans = IntStream.range(0, SCAN_COUNT)
                .mapToObj(index -> Scan.builder(
                                "intake-" + index % 8, "1", FROM.plusMillis(intervalMillis * index), "P" + index)
                        .description(index / 8 % 2 == 0 ? "carved ivory " + "x".repeat(200) : "socks")
                        .build())
                .toList();
        for (int index = 0; index < SCAN_COUNT; index += 4_000) {
            simulation.await(client.api().store(scans.subList(index, index + 4_000), TIMEOUT));
        }
        simulation.await(client.api()
                .changeRules(new RuleChange(List.of(createBan("jade")), List.of(), true, "", 1L, null, true), TIMEOUT));
        banVersion = publishBan("ivory");
    }

    @Test
    void listsEachChangedScanOnceUnderItsFirstVersionAndRecordsItInTheFeed() {
        String recallId = startJob();
        List<Double> progresses = new ArrayList<>();
        RecallJobPage page = readPage(recallId, null);
        for (; page.job().state() == State.RUNNING; page = readPage(recallId, null)) {
            assertThat(page.rows()).isEmpty();
            progresses.add(page.job().progress());
            publishBan(progresses.size() % 2 == 0 ? "carved" : "socks");
            runFor(Duration.ofMillis(200));
        }

        assertThat(progresses)
                .hasSizeGreaterThan(100)
                .isSorted()
                .anyMatch(progress -> progress > 0.3 && progress < 0.7);
        assertComplete(recallId);
        assertHitsInFeed(recallId);
    }

    @ParameterizedTest
    @ValueSource(strings = {"runner", "catalog leader", "intake-0", "intake-4", "rule-0"})
    void continuesAfterTheLossOfANode(String victim) {
        String recallId = startJob();
        double progress = awaitJob(recallId, job -> job.progress() > 0.5).progress();
        long lossNanos = simulation.getScheduler().nanoTime();

        cluster.kill(
                switch (victim) {
                    case "runner" -> findRunner();
                    case "catalog leader" ->
                        cluster.getMachine(cluster.findCatalogLeader()).getNode();
                    default -> cluster.getMachine(victim).getNode();
                });

        assertThat(awaitJob(recallId, job -> job.progress() != progress).progress())
                .isGreaterThan(progress);
        assertComplete(recallId);
        assertThat(Duration.ofNanos(simulation.getScheduler().nanoTime() - lossNanos))
                .isLessThan(Duration.ofSeconds(victim.equals("rule-0") ? 40 : 26));
        assertHitsInFeed(recallId);
    }

    @Test
    void resultAndRecordsOutlastTheDisksOfEveryNodeInTurn() {
        String recallId = startJob();
        awaitJob(recallId, job -> job.state() != State.RUNNING);

        for (Role role : List.of(Role.COORDINATOR, Role.INTAKE, Role.CATALOG)) {
            for (Node node : workload.cluster().getNodes(role)) {
                cluster.kill(node);
                cluster.restart(node, Fault.Disk.EMPTY, 0);
                cluster.awaitReady(TIMEOUT);
            }
        }

        assertComplete(recallId);
        assertHitsInFeed(recallId);
    }

    @Test
    void finishesScansOfOneInstantWhoseJoinsOutlastTheLongestDeadline() {
        startCluster(25_000, 0);

        assertComplete(startJob());
    }

    @Test
    void pausedRunnerThatReturnsAddsNoRow() {
        String recallId = startJob();
        awaitJob(recallId, job -> job.progress() > 0.2);
        Node runner = findRunner();

        cluster.setPaused(runner, true);
        runFor(Duration.ofSeconds(12));
        cluster.setPaused(runner, false);

        assertComplete(recallId);
    }

    @Test
    void finishesAlthoughTheCoordinatorsCannotReachEachOther() {
        cluster.getNetwork().partition(List.of("coordinator-0"), List.of("coordinator-1", "coordinator-2"));
        cluster.getNetwork().partition(List.of("coordinator-1"), List.of("coordinator-2"));

        assertComplete(startJob());
    }

    @Test
    void waitsForAGroupWithoutAQuorumAndSaysSo() {
        List<Node> nodes = workload.cluster().getNodes(Role.INTAKE).subList(0, 6);
        String recallId = startJob();
        awaitJob(recallId, job -> job.progress() > 0.2);
        nodes.forEach(cluster::kill);

        assertThat(awaitJob(recallId, job -> !job.message().isEmpty()).state()).isEqualTo(State.RUNNING);
        nodes.forEach(node -> cluster.restart(node, Fault.Disk.KEEP, 0));

        assertComplete(recallId);
    }

    @Test
    void endsAlthoughNewScansArriveFasterThanItReads() {
        String recallId = simulation
                .await(jobs.startJob(RecallJobRequest.sinceVersion(banVersion - 1), TIMEOUT))
                .recallId();

        for (int second = 0; second < 60 && readPage(recallId, null).job().state() == State.RUNNING; second++) {
            Instant now = TO.plusNanos(simulation.getScheduler().nanoTime());
            List<Scan> newScans = IntStream.range(0, 400)
                    .mapToObj(index -> Scan.builder("intake-" + index % 8, "1", now, "new" + index)
                            .description("ivory")
                            .build())
                    .toList();
            simulation.await(client.api().store(newScans, TIMEOUT));
            runFor(Duration.ofSeconds(1));
        }

        assertThat(readPage(recallId, null).job().state()).isEqualTo(State.SUCCEEDED);
        assertThat(readRows(recallId).stream()
                        .map(ResultRow::parcel)
                        .filter(parcel -> parcel.startsWith("P"))
                        .sorted()
                        .toList())
                .isEqualTo(listBannedParcels());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void failsIfScansExpireBeforeItHasReadThem(int leaderLeadHours) {
        cluster.applySettings(
                cluster.getMachine(cluster.findCatalogLeader()).getNode(),
                FaultSettings.builder()
                        .clockOffsetMillis(Duration.ofHours(leaderLeadHours).toMillis())
                        .build());
        String recallId = startJob();
        awaitJob(recallId, job -> job.progress() > 0);

        callCatalog(CatalogRequest.newBuilder()
                .setChangeSettings(ChangeSettings.newBuilder()
                        .setAllowDataLoss(true)
                        .addValues(
                                SettingValue.newBuilder().setKey("retention_s").setValue("5"))));

        assertFailed(recallId, ErrorCode.OUTSIDE_RETENTION);
    }

    @Test
    void succeedsAlthoughTheCoordinatorsClocksPrecedeAPurge() {
        callCatalog(CatalogRequest.newBuilder()
                .setChangeSettings(ChangeSettings.newBuilder()
                        .setAllowDataLoss(true)
                        .addValues(
                                SettingValue.newBuilder().setKey("retention_s").setValue("5"))));
        runFor(Duration.ofSeconds(30));
        FaultSettings slowClock =
                FaultSettings.builder().clockOffsetMillis(-600_000).build();
        workload.cluster().getNodes(Role.COORDINATOR).forEach(node -> cluster.applySettings(node, slowClock));

        assertThat(awaitJob(startJob(), job -> job.state() != State.RUNNING).state())
                .isEqualTo(State.SUCCEEDED);
    }

    @Test
    void failsIfOtherScorersAreActivated() {
        String recallId = startJob();
        awaitJob(recallId, job -> job.progress() > 0);

        callCatalog(CatalogRequest.newBuilder()
                .setActivateScorers(ActivateScorers.newBuilder().setDigest(1).addNames("risk")));

        assertFailed(recallId, ErrorCode.VERSION_CONFLICT);
    }

    /** The stand-ins score alike under every digest, so only the ban changes a verdict. */
    @Test
    void comparesScorersWhileRulesChangeAndAWorkerIsLost() {
        var sweep = new SweepRequest(FROM, FROM.plusMillis(1), null, null, true, TIMEOUT, false);
        String previousDigest = simulation.await(client.api().sweep(sweep)).scorerDigest();
        callCatalog(CatalogRequest.newBuilder()
                .setActivateScorers(ActivateScorers.newBuilder().setDigest(1).addNames("risk")));
        var request = new RecallJobRequest(
                banVersion - 1, previousDigest, null, TO, null, false, OnScoreError.FAIL, false, false);
        String recallId = simulation.await(jobs.startJob(request, TIMEOUT)).recallId();

        for (int index = 0; index < 100; index++) {
            publishBan(index % 2 == 0 ? "carved" : "socks");
            runFor(Duration.ofMillis(200));
        }
        cluster.kill(cluster.getMachine("rule-0").getNode());

        assertComplete(recallId);
    }

    @Test
    void sweepsKeepTheirDeadlinesBesideTheMostJobsAndCancellingEndsTheirWork() {
        List<String> recallIds = IntStream.range(0, Limits.MAX_RUNNING_RECALL_JOBS)
                .mapToObj(_ -> startJob())
                .toList();
        assertRefused(jobs.startJob(createRequest(), TIMEOUT), ErrorCode.LIMIT_EXCEEDED);
        long version = simulation.await(client.api()
                .changeRules(
                        RuleChange.of(List.of(createBan("horn")), List.of()).withRecall(true), TIMEOUT));
        assertFailed(RecallJob.formatIdOfChange(version), ErrorCode.LIMIT_EXCEEDED);

        for (int index = 1; index <= 20; index++) {
            runFor(Duration.ofMillis(700));
            Instant from = TO.minusSeconds(50L + index);
            var sweep = new SweepRequest(from, from.plusMillis(200), null, null, true, Duration.ofMillis(400), false);
            assertThat(simulation.await(client.api().sweep(sweep)).rowCount()).isEqualTo(10);
        }
        recallIds.forEach(
                id -> assertThat(simulation.await(jobs.cancelJob(id, TIMEOUT)).state())
                        .isEqualTo(State.CANCELLED));

        runFor(Duration.ofSeconds(2));
        assertThat(cluster.getMachines())
                .allMatch(machine -> machine.readGauge("running_queries") + machine.readGauge("worker_tasks") == 0);
        assertThat(simulation.await(jobs.listJobs(TIMEOUT)))
                .filteredOn(job -> job.state() == State.CANCELLED)
                .hasSameSizeAs(recallIds);
    }

    @Test
    void readsOnlyItsWindowAndStationsAndStartsOnceForAKey() {
        RecallJobRequest request = createRequest()
                .withWindow(FROM.plusSeconds(8), FROM.plusSeconds(40))
                .withStations(List.of("intake-1", "intake-2"));
        String recallId =
                simulation.await(jobs.startJob(request, "key", TIMEOUT)).recallId();

        RecallJob job = awaitJob(recallId, polled -> polled.state() != State.RUNNING);

        assertThat(job.rowCount()).isEqualTo(400);
        assertThat(readRows(recallId))
                .hasSize(200)
                .allMatch(row -> request.stations().contains(row.station()));
        assertThat(simulation.await(jobs.startJob(request, "key", TIMEOUT))).isEqualTo(job);
        assertThat(simulation.await(jobs.cancelJob(recallId, TIMEOUT))).isEqualTo(job);
        assertRefused(jobs.startJob(createRequest(), "key", TIMEOUT), ErrorCode.INVALID_ARGUMENT);
        assertRefused(jobs.getJob(recallId, recallId + "-7", TIMEOUT), ErrorCode.INVALID_ARGUMENT);
    }

    @Test
    void ruleChangeStartsOneJobForItsOwnEffect() {
        simulation.await(client.api().changeRules(RuleChange.of(List.of(), List.of("ivory")), TIMEOUT));
        RuleChange change = RuleChange.of(List.of(createBan("ivory")), List.of())
                .withRecall(true)
                .withIdempotencyKey("key");

        banVersion = simulation.await(client.api().changeRules(change, TIMEOUT));
        publishBan("socks");

        assertThat(simulation.await(client.api().changeRules(change, TIMEOUT))).isEqualTo(banVersion);
        String recallId = RecallJob.formatIdOfChange(banVersion);
        assertComplete(recallId);
        assertHitsInFeed(recallId);
        assertThat(simulation.await(jobs.listJobs(TIMEOUT))).hasSize(1);
    }

    @Test
    void refusesInvalidRequests() {
        for (RecallJobRequest request : List.of(
                RecallJobRequest.sinceVersion(0),
                RecallJobRequest.sinceVersion(banVersion + 1),
                RecallJobRequest.sinceScorerDigest("risk"),
                createRequest().withWindow(TO, FROM),
                createRequest().withStations(List.of()),
                createRequest().withStations(List.of("rule-0")))) {
            assertRefused(jobs.startJob(request, TIMEOUT), ErrorCode.INVALID_ARGUMENT);
        }
        assertRefused(
                jobs.startJob(createRequest().withWindow(Instant.EPOCH, null), TIMEOUT), ErrorCode.OUTSIDE_RETENTION);
        for (String recallId : List.of("0123456789abcdef", "x")) {
            assertRefused(jobs.getJob(recallId, null, TIMEOUT), ErrorCode.NOT_FOUND);
            assertRefused(jobs.cancelJob(recallId, TIMEOUT), ErrorCode.NOT_FOUND);
        }
        CatalogRequest forgedResult = CatalogRequest.newBuilder()
                .setChangeRecallJob(RecallJobChange.newBuilder().setCheckpoint(RecallCheckpoint.getDefaultInstance()))
                .build();
        assertRefused(WireClient.of(client.api()).callCatalog(forgedResult, TIMEOUT), ErrorCode.PERMISSION_DENIED);
        assertThat(simulation.await(jobs.listJobs(TIMEOUT))).isEmpty();
    }

    private static Rule createBan(String keyword) {
        return new Rule(
                keyword, Action.BLOCK, "", Conditions.builder().keyword(keyword).build());
    }

    private long publishBan(String keyword) {
        return simulation.await(
                client.api().changeRules(RuleChange.of(List.of(createBan(keyword)), List.of()), TIMEOUT));
    }

    private void callCatalog(CatalogRequest.Builder request) {
        simulation.await(WireClient.of(client.api()).callCatalog(request.build(), TIMEOUT));
    }

    private RecallJobRequest createRequest() {
        return RecallJobRequest.sinceVersion(banVersion - 1).withWindow(null, TO);
    }

    private String startJob() {
        return simulation.await(jobs.startJob(createRequest(), TIMEOUT)).recallId();
    }

    private Node findRunner() {
        return cluster.getMachines().stream()
                .filter(machine -> machine.readGauge("recall_jobs_running") > 0)
                .findFirst()
                .orElseThrow()
                .getNode();
    }

    private void runFor(Duration duration) {
        simulation.getScheduler().runFor(duration);
    }

    private RecallJobPage readPage(String recallId, String cursor) {
        return simulation.await(jobs.getJob(recallId, cursor, TIMEOUT));
    }

    private RecallJob awaitJob(String recallId, Predicate<RecallJob> condition) {
        for (int pollCount = 0; ; pollCount++) {
            RecallJob job = readPage(recallId, null).job();
            if (condition.test(job)) {
                return job;
            }
            assertThat(job.state() == State.RUNNING && pollCount < 2_000)
                    .as("%s", job)
                    .isTrue();
            runFor(Duration.ofMillis(100));
        }
    }

    private List<ResultRow> readRows(String recallId) {
        RecallJobPage page = readPage(recallId, null);
        List<ResultRow> rows = new ArrayList<>(page.rows());
        while (page.cursor() != null) {
            page = readPage(recallId, page.cursor());
            rows.addAll(page.rows());
        }
        return rows;
    }

    private List<String> listBannedParcels() {
        return scans.stream()
                .filter(scan -> scan.description().contains("ivory"))
                .map(Scan::parcel)
                .sorted()
                .toList();
    }

    private void assertComplete(String recallId) {
        RecallJob job = awaitJob(recallId, polled -> polled.state() == State.SUCCEEDED);
        List<ResultRow> rows = readRows(recallId);
        assertThat(job.ruleVersion()).isEqualTo(banVersion);
        assertThat(job.rowCount()).isEqualTo(SCAN_COUNT);
        assertThat(job.listedRowCount()).isEqualTo(rows.size());
        assertThat(rows.stream().map(ResultRow::parcel).sorted().toList().equals(listBannedParcels()))
                .isTrue();
        assertThat(rows)
                .allMatch(row -> row.ruleIds().equals(List.of("ivory")) && row.previousVerdict() == Verdict.CLEAR);
    }

    private void assertFailed(String recallId, ErrorCode code) {
        assertThat(awaitJob(recallId, job -> job.state() == State.FAILED).errorCode())
                .isEqualTo(code);
        assertThat(readPage(recallId, null).rows()).isEmpty();
    }

    private void assertRefused(CompletableFuture<?> call, ErrorCode code) {
        Throwable failure = simulation.await(call.handle((_, exception) -> exception));
        assertThat(failure instanceof ShuntException ? failure : failure.getCause())
                .hasFieldOrPropertyWithValue("code", code);
    }

    private void assertHitsInFeed(String recallId) {
        runFor(Duration.ofSeconds(6));
        List<Decision> hits = new ArrayList<>();
        DecisionPage page = null;
        while (page == null || !page.isCaughtUp()) {
            DecisionFeedRequest request =
                    DecisionFeedRequest.fromStart().withCursor(page == null ? null : page.cursor());
            AdminRequest message = AdminRequest.newBuilder()
                    .setFeed(DecisionCodec.encodeFeedRequest(request))
                    .build();
            page = DecisionCodec.decodePage(simulation
                    .await(WireClient.of(client.api()).callAdmin(message, TIMEOUT))
                    .getFeed());
            page.decisions().stream()
                    .filter(decision -> decision.queryId().equals(recallId))
                    .forEach(hits::add);
        }
        assertThat(hits).allMatch(hit -> hit.type().equals("recall") && hit.ruleVersion() == banVersion);
        assertThat(hits.stream().map(Decision::decisionId).distinct().count()).isEqualTo(SCAN_COUNT / 2);
        assertThat(hits.stream()
                        .map(hit -> hit.scan().parcel())
                        .distinct()
                        .sorted()
                        .toList()
                        .equals(listBannedParcels()))
                .isTrue();
    }
}
