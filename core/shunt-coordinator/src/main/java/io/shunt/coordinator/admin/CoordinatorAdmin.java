package io.shunt.coordinator.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.coordinator.AdminHandler;
import io.shunt.coordinator.admin.ReportCollector.Reply;
import io.shunt.protocol.KeptScorerVersions;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.DecisionCodec;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.metrics.OutcomeRecorder;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.LoopGroup;
import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.AdminRequest;
import io.shunt.protocol.wire.AdminResponse;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeProbe;
import io.shunt.protocol.wire.NodeReport;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import io.shunt.query.execution.EndedQuery;
import io.shunt.query.execution.QueryObserver;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's observability: it records the coordinator's own queries, reports on it as {@link StatusReporter} does
 * on other nodes, and answers clients' requests by probing the fleet. Equal requests share one collection, whose
 * response is reused for a moment, so the probe traffic does not grow with the number of open consoles.
 */
public final class CoordinatorAdmin implements Component, AdminHandler, QueryObserver {
    private static final long CACHE_NANOS = MILLISECONDS.toNanos(500);
    private static final int MAX_WAITING_REQUEST_COUNT = 256;

    private final NodeContext context;
    private final String nodeId;
    private final LoopGroup<CoordinatorAdmin> loopAdmins;
    private final BackgroundExecutor background;
    private final QueryRecorder recorder;
    private final StatusReporter reporter;
    private final ReportCollector collector;
    private final DecisionCollector decisionCollector;
    private final FleetStatusBuilder statusBuilder = new FleetStatusBuilder();
    private final Map<AdminRequest, CompletableFuture<AdminResponse>> responseByRequest = new HashMap<>();
    private Topology topology = new Topology(ClusterState.getDefaultInstance());
    private int waitingRequestCount;
    private DecisionSource decisionSource;

    /**
     * Joins {@code loopAdmins}, which report as one node. That is ready whenever the {@code unreadyReason} of each, which
     * runs on its event loop, returns null.
     */
    public CoordinatorAdmin(
            NodeContext context,
            Supplier<@Nullable String> unreadyReason,
            BackgroundExecutor background,
            LoopGroup<CoordinatorAdmin> loopAdmins) {
        this.nodeId = LoopIds.getNodeId(context.nodeId());
        this.loopAdmins = loopAdmins;
        this.context = context;
        this.background = background;
        this.recorder = new QueryRecorder(context, background);
        this.reporter = new StatusReporter(context, unreadyReason, this::extendReport);
        this.collector = new ReportCollector(context, this::collectOwnReport);
        this.decisionCollector = new DecisionCollector(context.loop(), collector);
        this.decisionSource = _ -> DecisionCodec.createEmptyReport(nodeId, "the decision log is turned off")
                .setFinished(true)
                .build();
        loopAdmins.add(context.loop(), this);
    }

    /** The reports of all event loops are merged, so only the first loop's source may say that a search has finished. */
    public void setDecisionSource(DecisionSource decisionSource) {
        this.decisionSource = decisionSource;
    }

    private void collectOwnReport(NodeProbe probe, Consumer<NodeReport> onReport) {
        loopAdmins.<NodeReport>collectResults(
                context.loop(),
                (admin, onLoopReport) -> onLoopReport.accept(admin.reporter.buildReport(probe)),
                reports -> onReport.accept(LoopReports.mergeReports(reports)));
    }

    private void extendReport(AdminRequest request, NodeReport.Builder report) {
        if (!request.hasDecisions()) {
            recorder.extendReport(request, report);
        } else {
            report.setDecisions(decisionSource.pollSearch(request.getDecisions()));
        }
    }

    public OutcomeRecorder getHttpOutcomes() {
        return recorder.getHttpOutcomes();
    }

    @Override
    public void start() {
        reporter.start();
    }

    @Override
    public void onTopology(Topology topology) {
        if (!KeptScorerVersions.listVersions(topology.getState())
                .equals(KeptScorerVersions.listVersions(this.topology.getState()))) {
            // The next step of a rollout reads the status, and must see this one.
            responseByRequest.keySet().removeIf(AdminRequest::hasStatus);
        }
        this.topology = topology;
        reporter.onTopology(topology);
    }

    @Override
    public boolean receivesKind(Envelope.KindCase kind) {
        return kind == Envelope.KindCase.ADMIN;
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        if (!envelope.hasAdmin() || sender.getTokenHash() != null) {
            return;
        }
        if (envelope.getAdmin().hasReport()) {
            collector.onReport(sender, envelope.getAdmin().getReport());
        } else if (envelope.getAdmin().hasProbe()) {
            collectOwnReport(envelope.getAdmin().getProbe(), report -> sender.send(StatusReporter.createReply(report)));
        }
    }

    @Override
    public void onDisconnect(Peer peer) {
        collector.onDisconnect(peer);
    }

    @Override
    public void onQueryEnded(EndedQuery query) {
        recorder.onQueryEnded(query);
    }

    @Override
    public void handle(
            AdminRequest request,
            TokenGrant grant,
            long timeoutNanos,
            Consumer<AdminResponse> onResponse,
            Consumer<Failure> onFailure) {
        List<Member> members;
        try {
            checkAdmission(request, grant);
            members = selectMembers(request);
            if (request.hasDecisions()) {
                decisionCollector.collectDecisions(request, members, timeoutNanos, onResponse);
                return;
            }
        } catch (ShuntException e) {
            onFailure.accept(Failures.fromException(e));
            return;
        }
        // These futures are completed on the event loop only, so their callbacks run there too.
        CompletableFuture<AdminResponse> shared = responseByRequest.get(request);
        if (shared == null) {
            shared = startCollection(request, members);
        }
        CompletableFuture<AdminResponse> response = shared.copy();
        Cancellable timer = context.loop()
                .schedule(
                        timeoutNanos,
                        () -> response.completeExceptionally(new ShuntException(
                                ErrorCode.DEADLINE_EXCEEDED,
                                "cause=silence: the nodes' reports were not collected in time")));
        waitingRequestCount++;
        var _ = shared.whenComplete((_, _) -> waitingRequestCount--);
        var _ = response.whenComplete((value, error) -> {
            timer.cancel();
            if (error == null) {
                onResponse.accept(value);
            } else {
                Throwable cause = error instanceof CompletionException ? error.getCause() : error;
                onFailure.accept(
                        cause instanceof ShuntException refusal
                                ? Failures.fromException(refusal)
                                : Failures.create(ErrorCode.INTERNAL, String.valueOf(cause)));
            }
        });
    }

    private void checkAdmission(AdminRequest request, TokenGrant grant) {
        if ((request.hasStatus() || request.hasTraces())
                && Collections.disjoint(grant.getRolesList(), List.of(TokenRole.OPERATOR, TokenRole.MONITOR))) {
            throw new ShuntException(
                    ErrorCode.PERMISSION_DENIED,
                    "token name=" + grant.getName() + " lacks role=operator or role=monitor");
        }
        if (waitingRequestCount == MAX_WAITING_REQUEST_COUNT) {
            throw new ShuntException(
                    ErrorCode.OVERLOADED,
                    "cause=coordinator: " + waitingRequestCount + " status, metrics and trace requests are waiting");
        }
    }

    private List<Member> selectMembers(AdminRequest request) {
        List<Member> members = topology.getState().getMembersList();
        return switch (request.getKindCase()) {
            case STATUS -> members;
            case TRACES, DECISIONS -> topology.getMembers(NodeRole.COORDINATOR);
            case METRICS ->
                members.stream()
                        .filter(member -> request.getMetrics().getAllNodes()
                                || member.getId().equals(nodeId))
                        .toList();
            case READINESS, SCORER_UPLOAD, FEED, STATISTICS, RECALL_JOBS, KIND_NOT_SET ->
                throw ShuntException.invalidArgument("the admin request has no known kind");
        };
    }

    private CompletableFuture<AdminResponse> startCollection(AdminRequest request, List<Member> members) {
        CompletableFuture<AdminResponse> response = new CompletableFuture<>();
        responseByRequest.put(request, response);
        var _ = response.whenComplete((_, _) -> {
            if (members.size() == 1 || request.getTraces().hasQueryId()) {
                responseByRequest.remove(request);
            } else {
                context.loop().schedule(CACHE_NANOS, () -> responseByRequest.remove(request));
            }
        });
        Topology probedTopology = topology;
        collector.collectReports(
                request,
                members.stream().map(Member::getId).toList(),
                // The cost of building the response grows with the fleet.
                replies -> background.submit(
                        () -> buildResponse(request, probedTopology, members, replies),
                        response::complete,
                        response::completeExceptionally));
        return response;
    }

    private AdminResponse buildResponse(
            AdminRequest request, Topology probedTopology, List<Member> members, Map<String, Reply> replyByNode) {
        AdminResponse.Builder response = AdminResponse.newBuilder();
        if (request.hasStatus()) {
            response.setStatus(
                    statusBuilder.buildStatus(nodeId, context.loop().wallTimeMillis(), probedTopology, replyByNode));
        } else if (request.hasTraces()) {
            response.setTraces(QueryRecorder.mergeRecords(
                    request.getTraces(),
                    replyByNode.values().stream().map(Reply::report).toList()));
        } else {
            for (Member member : members) {
                Reply reply = replyByNode.get(member.getId());
                response.getMetricsBuilder()
                        .addNodesBuilder()
                        .setMember(Member.newBuilder()
                                .setId(member.getId())
                                .setRole(member.getRole())
                                .setRack(member.getRack()))
                        .addAllValues(reply == null ? List.of() : reply.report().getMetricsList());
            }
        }
        return response.build();
    }
}
