package io.shunt.decisionlog.history;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.coordinator.AdminHandler;
import io.shunt.decisionlog.FeedClock;
import io.shunt.protocol.Topology;
import io.shunt.protocol.TopologyPinner;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.AdminRequest;
import io.shunt.protocol.wire.AdminResponse;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.DecisionReports;
import io.shunt.protocol.wire.DecisionsRequest;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.FeedRequest;
import io.shunt.protocol.wire.RecallJobsRequest;
import io.shunt.protocol.wire.RecallJobsResponse;
import io.shunt.protocol.wire.StatisticsQuery;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.storage.write.QuorumWriter;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Answers parcel lookups, rule statistics, the feed and reads of recall jobs on one event loop of a coordinator, and passes other requests on. */
public final class HistoryService implements Component, AdminHandler {
    private static final int MAX_RUNNING_COUNT = 64;
    private static final int MAX_CONSUMER_COUNT = 256;
    private static final int MAX_PAGE_BYTES = 4 << 20;

    /** The running reads of the feed get smaller pages beyond this, down to a share of {@link #MAX_RUNNING_COUNT}. */
    private static final int SHARED_PAGE_BYTES = 32 << 20;

    private static final long MAX_RESERVED_NANOS = SECONDS.toNanos(5);

    private final NodeContext context;
    private final EventLoop loop;
    private final AdminHandler admin;
    private final BackgroundExecutor background;
    private final TopologyPinner pinner;
    private final GroupReader reader;
    private final FeedPoll.Services feedServices;
    private final StatisticsLookup.Memory statisticsMemory = new StatisticsLookup.Memory();
    private final Set<String> consumerGaugeNames = new HashSet<>();
    private Topology topology = new Topology(ClusterState.getDefaultInstance());
    private final LongAdder feedFailureCounter;
    private int lookupCount;
    private int pollCount;
    private int jobLookupCount;

    /** {@code admin} collects the coordinators' own records. The writer must get each topology before this component. */
    public HistoryService(
            NodeContext context,
            AdminHandler admin,
            BackgroundExecutor background,
            QuorumWriter writer,
            FeedClock clock,
            TopologyPinner pinner) {
        this.context = context;
        this.loop = context.loop();
        this.admin = admin;
        this.background = background;
        this.pinner = pinner;
        reader = new GroupReader(context);
        feedFailureCounter = context.metrics().getCounter("decision_feed_failures_total");
        feedServices = new FeedPoll.Services(
                loop, new FeedFences(loop, writer, clock), new FeedReads(loop, reader), () -> topology);
        if (LoopIds.getLoopIndex(context.nodeId()) == 0) {
            context.metrics()
                    .registerGauge(
                            "retention_seconds", () -> topology.getState().getRetentionMillis() / 1e3);
        }
    }

    @Override
    public void onTopology(Topology newTopology) {
        if (newTopology.getEpoch() > 0) {
            topology = newTopology;
        }
    }

    @Override
    public boolean receivesKind(Envelope.KindCase kind) {
        return kind == Envelope.KindCase.STORAGE;
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        if (envelope.getStorage().hasHistoryReply()) {
            reader.onReply(sender.getId(), envelope.getStorage().getHistoryReply());
        }
    }

    @Override
    public void onDisconnect(Peer peer) {
        reader.onDisconnect(peer);
    }

    @Override
    public void handle(
            AdminRequest request,
            TokenGrant grant,
            long timeoutNanos,
            Consumer<AdminResponse> onResponse,
            Consumer<Failure> onFailure) {
        long deadlineNanos = loop.nanoTime() + timeoutNanos - Math.min(timeoutNanos / 8, MILLISECONDS.toNanos(500));
        // A coordinator that has just started has no topology.
        if (request.hasFeed() && topology.getEpoch() == 0) {
            pinTopology(
                    deadlineNanos,
                    () -> startRequest(request, grant, timeoutNanos, deadlineNanos, onResponse, onFailure),
                    onFailure);
        } else {
            startRequest(request, grant, timeoutNanos, deadlineNanos, onResponse, onFailure);
        }
    }

    private void startRequest(
            AdminRequest request,
            TokenGrant grant,
            long timeoutNanos,
            long deadlineNanos,
            Consumer<AdminResponse> onResponse,
            Consumer<Failure> onFailure) {
        try {
            switch (request.getKindCase()) {
                case DECISIONS ->
                    startLookup(
                            request.getDecisions(),
                            grant,
                            timeoutNanos,
                            deadlineNanos,
                            onFailure,
                            reports -> new ParcelLookup(
                                            request.getDecisions(),
                                            reports,
                                            findings -> finishLookup(
                                                    AdminResponse.newBuilder().setDecisions(findings), onResponse),
                                            failure -> failLookup(failure, onFailure))
                                    .start(topology, reader, deadlineNanos));
                case STATISTICS ->
                    startLookup(
                            createMatchSearch(),
                            grant,
                            timeoutNanos,
                            deadlineNanos,
                            onFailure,
                            reports -> countMatches(
                                    request.getStatistics(), reports, deadlineNanos, onResponse, onFailure));
                case FEED -> readFeed(request.getFeed(), deadlineNanos, onResponse, onFailure);
                case RECALL_JOBS -> lookUpRecallJobs(request.getRecallJobs(), deadlineNanos, onResponse, onFailure);
                default -> admin.handle(request, grant, timeoutNanos, onResponse, onFailure);
            }
        } catch (ShuntException e) {
            onFailure.accept(Failures.fromException(e));
        }
    }

    private DecisionsRequest createMatchSearch() {
        return DecisionsRequest.newBuilder()
                .setSearchId(loop.random().nextLong())
                .setIsParcelLookup(true)
                .setSelectsMatches(true)
                .build();
    }

    /**
     * Collects the coordinators' unconfirmed records, pins the topology, and then runs {@code readGroups}, which must end with {@link
     * #finishLookup} or {@link #failLookup}. A record that its coordinator no longer has at the first step is confirmed, and so is found by the last.
     */
    private void startLookup(
            DecisionsRequest search,
            TokenGrant grant,
            long timeoutNanos,
            long deadlineNanos,
            Consumer<Failure> onFailure,
            Consumer<DecisionReports> readGroups) {
        checkCapacity(lookupCount, "parcel lookups and reads of rule statistics");
        admin.handle(
                AdminRequest.newBuilder().setDecisions(search).build(),
                grant,
                timeoutNanos - Math.min(timeoutNanos / 3, MAX_RESERVED_NANOS),
                reports -> {
                    lookupCount++;
                    pinTopology(
                            deadlineNanos,
                            () -> readGroups.accept(reports.getDecisions()),
                            failure -> failLookup(failure, onFailure));
                },
                onFailure);
    }

    private void countMatches(
            StatisticsQuery query,
            DecisionReports coordinatorReports,
            long deadlineNanos,
            Consumer<AdminResponse> onResponse,
            Consumer<Failure> onFailure) {
        var _ = new StatisticsLookup(query, background, statisticsMemory)
                .start(coordinatorReports, topology, reader, deadlineNanos)
                .whenComplete((counts, error) -> {
                    if (error == null) {
                        finishLookup(AdminResponse.newBuilder().setStatistics(counts), onResponse);
                    } else {
                        failLookup(
                                error.getCause() instanceof ShuntException refusal
                                        ? Failures.fromException(refusal)
                                        : Failures.create(ErrorCode.INTERNAL, String.valueOf(error)),
                                onFailure);
                    }
                });
    }

    private void finishLookup(AdminResponse.Builder response, Consumer<AdminResponse> onResponse) {
        lookupCount--;
        onResponse.accept(response.build());
    }

    private void failLookup(Failure failure, Consumer<Failure> onFailure) {
        lookupCount--;
        onFailure.accept(failure);
    }

    private void pinTopology(long deadlineNanos, Runnable onPinned, Consumer<Failure> onFailure) {
        var hasEnded = new AtomicBoolean();
        Cancellable timer = loop.schedule(deadlineNanos - loop.nanoTime(), () -> {
            hasEnded.set(true);
            onFailure.accept(Failures.create(
                    ErrorCode.CATALOG_UNAVAILABLE, "cause=pin: no majority of the catalog replicas answered in time"));
        });
        pinner.pinTopology(() -> {
            if (!hasEnded.getAndSet(true)) {
                timer.cancel();
                onPinned.run();
            }
        });
    }

    private void lookUpRecallJobs(
            RecallJobsRequest request,
            long deadlineNanos,
            Consumer<AdminResponse> onResponse,
            Consumer<Failure> onFailure) {
        checkCapacity(jobLookupCount, "reads of recall jobs");
        jobLookupCount++;
        Consumer<Failure> onLookupFailure = failure -> {
            jobLookupCount--;
            onFailure.accept(failure);
        };
        Consumer<RecallJobsResponse.Builder> onLookupResponse = response -> {
            jobLookupCount--;
            onResponse.accept(AdminResponse.newBuilder().setRecallJobs(response).build());
        };
        Runnable onPinned = () -> {
            try {
                new RecallJobLookup(topology, reader, deadlineNanos, onLookupResponse, onLookupFailure).start(request);
            } catch (ShuntException e) {
                onLookupFailure.accept(Failures.fromException(e));
            }
        };
        pinTopology(deadlineNanos, onPinned, onLookupFailure);
    }

    private void readFeed(
            FeedRequest request, long deadlineNanos, Consumer<AdminResponse> onResponse, Consumer<Failure> onFailure) {
        checkCapacity(pollCount, "reads of the feed");
        if (!request.getConsumer().isEmpty()
                && !Topology.NAME_PATTERN.matcher(request.getConsumer()).matches()) {
            throw ShuntException.invalidArgument("consumer does not match the pattern " + Topology.NAME_PATTERN);
        }
        var poll = new FeedPoll(
                feedServices,
                request,
                Math.min(MAX_PAGE_BYTES, SHARED_PAGE_BYTES / (pollCount + 1)),
                deadlineNanos,
                response -> {
                    pollCount--;
                    onResponse.accept(
                            AdminResponse.newBuilder().setFeed(response).build());
                },
                failure -> {
                    pollCount--;
                    feedFailureCounter.increment();
                    onFailure.accept(failure);
                });
        reportPosition(request, poll.getPositionNanos());
        pollCount++;
        poll.start();
    }

    /** A consumer that has stopped keeps its last position, so that an alert sees its backlog grow. */
    private void reportPosition(FeedRequest request, long positionNanos) {
        if (request.getConsumer().isEmpty() || positionNanos == 0) {
            return;
        }
        String name = "decision_feed_position_seconds{consumer=\"%s\",partition=\"%d/%d\",loop=\"%d\"}"
                .formatted(
                        request.getConsumer(),
                        request.getFilter().getPartitionIndex(),
                        request.getFilter().getPartitionCount(),
                        LoopIds.getLoopIndex(context.nodeId()));
        if (consumerGaugeNames.size() < MAX_CONSUMER_COUNT) {
            consumerGaugeNames.add(name);
        }
        if (consumerGaugeNames.contains(name)) {
            context.metrics().registerGauge(name, () -> positionNanos / 1e9);
        }
    }

    private static void checkCapacity(int runningCount, String description) {
        if (runningCount >= MAX_RUNNING_COUNT) {
            throw new ShuntException(ErrorCode.OVERLOADED, runningCount + " " + description + " are running");
        }
    }
}
