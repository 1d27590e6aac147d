package io.shunt.node.server;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.DecisionFeedRequest;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.api.SweepRequest;
import io.shunt.api.Verdict;
import io.shunt.client.ShuntClient;
import io.shunt.client.WireClient;
import io.shunt.node.config.ClusterConfig;
import io.shunt.node.fault.FaultDecorators;
import io.shunt.protocol.wire.ActivateScorers;
import io.shunt.protocol.wire.AdminRequest;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.GroupConfiguration;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReconfigureGroup;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.StatusRequest;
import io.shunt.rules.ScanFilter;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs synthetic traffic through a {@link WarmUpCluster}, so that this JVM has loaded and compiled the code of queries,
 * writes, replans and rule changes before the real node takes work. See journal/decisions/jvm-warm-up.md.
 */
final class WarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Duration REPLAN_DEADLINE = Duration.ofMillis(60);
    private static final Duration OVERLOAD_DELAY = Duration.ofMillis(150);
    private static final Duration OVERLOAD_ROUND_INTERVAL = Duration.ofMillis(10);
    private static final int OVERLOAD_ROUND_COUNT = 30;
    private static final int RULE_COUNT = 1_000;
    private static final int RULES_PER_CHANGE = 20;
    private static final int SCREENS_PER_ROUND = 6;
    private static final int SWEEPS_PER_ROUND = 3;
    private static final int ROUNDS_PER_RULE_CHANGE = 50;
    private static final int ROUNDS_PER_COLD_CACHE = 10;
    private static final int ROUNDS_PER_FEED_READ = 20;
    private static final int MAX_FAILURE_COUNT = 8;
    private static final List<String> JOIN_WORKER_IDS = List.of("rule-0", "mixed-0");
    private static final List<String> COUNTRIES = List.of("GB", "DE", "NA", "US", "CN", "BR", "FR");

    private final RandomGenerator random = new SplittableRandom(1);
    private final WarmUpCluster cluster;
    private final ShuntClient client;
    private final List<String> stations;
    private final NodeRole role;
    private final Instant start = Instant.now();
    private Instant now = start;
    private int failureCount;

    WarmUp(NodeRole role, WarmUpCluster cluster, ShuntClient client) {
        this.role = role;
        this.cluster = cluster;
        this.client = client;
        stations = cluster.getStations();
    }

    /** Returns the number of regular queries that were answered. Repeated failures shorten the warm-up. */
    static int run(
            ClusterConfig config, NodeRole role, boolean enablesFaults, int roundCount, BooleanSupplier isCancelled)
            throws IOException, InterruptedException {
        loadTransforms();
        try (var cluster = new WarmUpCluster(role, enablesFaults);
                ShuntClient client = connectClient(cluster.start(config))) {
            var warmUp = new WarmUp(role, cluster, client);
            return warmUp.runRounds(roundCount, isCancelled);
        }
    }

    /** Otherwise the first scan with a Han letter would wait about 300 ms for ICU's transforms to load. */
    static void loadTransforms() {
        ScanFilter.validate(Conditions.builder().party("華").build());
    }

    static ShuntClient connectClient(WarmUpCluster.Endpoint endpoint) {
        return WireClient.connectWithInlineActions(
                endpoint.seedAddresses(), endpoint.token(), endpoint.caCertificate());
    }

    /** Returns the number of regular queries that were answered. */
    int runRounds(int roundCount, BooleanSupplier isCancelled) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!cluster.isReady() && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(10);
        }
        runStep(() -> changeRules(RULE_COUNT));
        runStep(() -> callAdmin(AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance())));
        int answeredCount = 0;
        for (int round = 0;
                round < roundCount && failureCount < MAX_FAILURE_COUNT && !isCancelled.getAsBoolean();
                round++) {
            answeredCount += runRound(TIMEOUT);
            if (round % ROUNDS_PER_RULE_CHANGE == 0) {
                runStep(() -> changeRules(RULES_PER_CHANGE));
                forceReplans();
                if (role == NodeRole.COORDINATOR) {
                    forceOverload();
                }
            }
            if (round == 0) {
                runStep(this::changeGroup);
            }
            if (round % ROUNDS_PER_COLD_CACHE == 0) {
                int changeIndex = round / ROUNDS_PER_COLD_CACHE;
                runStep(() -> invalidateResults(changeIndex));
            }
            if ((round + 1) % ROUNDS_PER_FEED_READ == 0 && (role == NodeRole.COORDINATOR || role == NodeRole.INTAKE)) {
                runStep(this::readFeed);
            }
        }
        return answeredCount;
    }

    /** On a busy machine, the wait for a compilation can outlast the catalog's own timeouts. The later rounds must still run. */
    private void runStep(Runnable step) {
        try {
            step.run();
        } catch (CompletionException e) {
            if (++failureCount == MAX_FAILURE_COUNT) {
                LOG.error("The warm-up ends early, after failure_count={}", failureCount, e);
            }
        }
    }

    int getFailureCount() {
        return failureCount;
    }

    /** A filter makes the replicas parse each record. */
    private void readFeed() {
        var request = DecisionFeedRequest.fromStart().withVerdicts(Set.of(Verdict.CLEAR, Verdict.BLOCK));
        client.readDecisionFeed(request, TIMEOUT).join();
    }

    private void callAdmin(AdminRequest.Builder request) {
        WireClient.of(client).callAdmin(request.build(), TIMEOUT).join();
    }

    /**
     * Activates scorers or changes a rule while queries run, so that they restart, rebase and share their rows. On a real
     * cluster, that code first runs when the load has just doubled.
     */
    private void invalidateResults(int changeIndex) {
        CatalogRequest activation = CatalogRequest.newBuilder()
                .setActivateScorers(ActivateScorers.newBuilder()
                        .setDigest(changeIndex % FaultDecorators.MAX_INJECTED_SCORER_DIGEST + 1)
                        .addNames(Conditions.DEFAULT_SCORER))
                .build();
        CompletableFuture<?> change = changeIndex % 2 == 0
                ? WireClient.of(client).callCatalog(activation, TIMEOUT)
                : client.changeRules(RuleChange.of(List.of(createRule(changeIndex)), List.of()), TIMEOUT);
        runRound(TIMEOUT);
        var _ = change.join();
        if (role == NodeRole.COORDINATOR) {
            // A round has too few rows to get the code that updates a cached verdict compiled.
            var sweep = new SweepRequest(start, now, stations, null, false, TIMEOUT, false);
            var _ = client.sweep(sweep).join();
        }
    }

    /** The first change of a group would otherwise initialize classes, and so discard the compiled code of writes and reads. */
    private void changeGroup() {
        ReplicaGroup group = cluster.getFirstGroup();
        CatalogRequest request = CatalogRequest.newBuilder()
                .setReconfigureGroup(ReconfigureGroup.newBuilder()
                        .setGroupId(group.getId())
                        .setConfiguration(GroupConfiguration.newBuilder()
                                .addAllReplicas(group.getReplicasList())
                                .setWriteQuorum(group.getWriteQuorum())
                                .setReadQuorum(group.getReadQuorum())))
                .build();
        CompletableFuture<?> change = WireClient.of(client).callCatalog(request, TIMEOUT);
        runRound(TIMEOUT);
        var _ = change.join();
        runRound(TIMEOUT);
    }

    private void forceReplans() {
        for (String nodeId : List.of("intake-0", "rule-0")) {
            cluster.delayWorkers(List.of(nodeId), REPLAN_DEADLINE);
            runRound(REPLAN_DEADLINE);
            cluster.delayWorkers(List.of(nodeId), Duration.ZERO);
        }
    }

    /** The code that sheds, refuses and logs queries would otherwise be compiled in the first stall, and prolong it. */
    private void forceOverload() throws InterruptedException {
        cluster.delayWorkers(JOIN_WORKER_IDS, OVERLOAD_DELAY);
        List<CompletableFuture<?>> queries = new ArrayList<>();
        for (int round = 0; round < OVERLOAD_ROUND_COUNT; round++) {
            queries.addAll(sendRound(REPLAN_DEADLINE.multipliedBy(1 + round % 4)));
            Thread.sleep(OVERLOAD_ROUND_INTERVAL);
        }
        countAnswers(queries);
        cluster.delayWorkers(JOIN_WORKER_IDS, Duration.ZERO);
    }

    /** Returns the number of queries that were answered. */
    private int runRound(Duration deadline) {
        return countAnswers(sendRound(deadline));
    }

    private List<CompletableFuture<?>> sendRound(Duration deadline) {
        now = now.plusMillis(1);
        List<CompletableFuture<?>> queries = new ArrayList<>();
        for (int index = 0; index < SCREENS_PER_ROUND; index++) {
            String station = pick(stations);
            List<Scan> scans = Stream.generate(() -> createScan(station, now))
                    .limit(random.nextInt(1, 4))
                    .toList();
            queries.add(client.screen(new ScreenRequest(scans, deadline)));
        }
        for (int index = 0; index < SWEEPS_PER_ROUND; index++) {
            queries.add(client.sweep(createSweep(deadline)));
        }
        return queries;
    }

    private static int countAnswers(List<CompletableFuture<?>> queries) {
        return queries.stream()
                .mapToInt(query ->
                        query.handle((_, failure) -> failure == null ? 1 : 0).join())
                .sum();
    }

    /** Selects the scans of the last two rounds, however long a round takes. */
    private SweepRequest createSweep(Duration deadline) {
        Conditions where =
                random.nextInt(4) == 0 ? Conditions.builder().maxWeightG(5_000L).build() : null;
        List<String> selectedStations = stations.stream()
                .filter(station -> station.equals(stations.getFirst()) || random.nextBoolean())
                .toList();
        return new SweepRequest(
                now.minusMillis(2), now, selectedStations, where, random.nextBoolean(), deadline, false);
    }

    private void changeRules(int count) {
        List<Rule> rules = IntStream.range(0, count).mapToObj(this::createRule).toList();
        client.changeRules(RuleChange.of(rules, List.of()), TIMEOUT).join();
    }

    private Rule createRule(int index) {
        Conditions.Builder conditions = switch (index % 8) {
            case 0 -> Conditions.builder().hsPrefix(createDigits(6));
            case 1 ->
                Conditions.builder()
                        .hsPrefix(createDigits(4))
                        .origin(pick(COUNTRIES))
                        .minValueCents(50_000L);
            case 2 ->
                Conditions.builder()
                        .keyword(createWord(), createWord() + " " + createWord())
                        .destination(pick(COUNTRIES));
            case 3 ->
                Conditions.builder()
                        .unNumber("UN" + random.nextInt(1_000, 3_500))
                        .minWeightG(1_000L);
            case 4 -> Conditions.builder().keyword(createWord()).minScore(900).missing("hs_code");
            default -> Conditions.builder().party(createParty());
        };
        return new Rule("rule-" + index, index % 3 == 0 ? Action.BLOCK : Action.INSPECT, "", conditions.build());
    }

    private Scan createScan(String station, Instant time) {
        return Scan.builder(station, createDigits(5), time, "LF" + createDigits(9))
                .scanner("tunnel-" + random.nextInt(4))
                .shipper(createParty())
                .consignee(random.nextInt(8) == 0 ? "Société " + createWord() + " S.A." : createParty())
                .origin(pick(COUNTRIES))
                .destination(pick(COUNTRIES))
                .hsCode(random.nextInt(8) == 0 ? null : createHsCode())
                .unNumber(random.nextInt(8) == 0 ? "UN" + random.nextInt(1_000, 3_500) : null)
                .description(createWord() + " " + createWord() + ", " + createWord())
                .weightG(random.nextLong(10_000))
                .valueCents(random.nextLong(100_000))
                .costFactor(random.nextInt(16) == 0 ? 2.0 : null)
                .build();
    }

    /** A full-width digit takes the matcher's slow path. */
    private String createHsCode() {
        String heading = (random.nextInt(8) == 0 ? "８" : "8") + createDigits(3);
        return pick(List.of("%s%s", "%s%s", "%s.%s", "%s.%s.00")).formatted(heading, createDigits(2));
    }

    /** The name is long enough to be searched as a truncated one. */
    private String createParty() {
        return "Acme " + createWord() + " Marine Trading Ltd";
    }

    private String createWord() {
        return "w" + Integer.toString(random.nextInt(20 * RULE_COUNT), Character.MAX_RADIX);
    }

    private String createDigits(int count) {
        return Long.toString(random.nextLong(1_000_000_000_000L, 2_000_000_000_000L))
                .substring(1, count + 1);
    }

    private String pick(List<String> items) {
        return items.get(random.nextInt(items.size()));
    }
}
