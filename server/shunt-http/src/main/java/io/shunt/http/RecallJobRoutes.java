package io.shunt.http;

import static io.shunt.http.RequestJson.DEFAULT_DEADLINE;
import static java.util.Objects.requireNonNull;

import io.netty.handler.codec.http.HttpMethod;
import io.shunt.api.RecallJob;
import io.shunt.api.RecallJobPage;
import io.shunt.api.RecallJobRequest;
import io.shunt.json.RecallJobJson;
import io.shunt.json.ResultJson;
import io.shunt.protocol.wire.TokenRole;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Starting, reading and cancelling recall jobs. */
final class RecallJobRoutes {
    private static final String JOBS_PATH = "/v1/recalls";
    private static final String JOB_PATH = "/v1/recalls/{recall_id}";

    private RecallJobRoutes() {}

    static List<Route> createRoutes() {
        return List.of(
                Route.createPost(JOBS_PATH, TokenRole.CONTROLLER, RecallJobRoutes::startJob),
                Route.createGet(JOBS_PATH, RecallJobRoutes::listJobs),
                Route.createGet(JOB_PATH, RecallJobRoutes::getJob, "cursor"),
                new Route(HttpMethod.DELETE, JOB_PATH, true, null, List.of(), RecallJobRoutes::cancelJob));
    }

    private static CompletableFuture<Reply> startJob(Exchange exchange) {
        RecallJobRequest request = exchange.readBody(RequestJson::readRecallJob);
        String key = exchange.findIdempotencyKey();
        return exchange.call(client -> key == null
                        ? client.getRecallJobs().startJob(request, DEFAULT_DEADLINE)
                        : client.getRecallJobs().startJob(request, key, DEFAULT_DEADLINE))
                .thenApply(job -> Reply.ofObject(json -> json.writeStringProperty("recall_id", job.recallId())));
    }

    private static CompletableFuture<Reply> listJobs(Exchange exchange) {
        return exchange.call(client -> client.getRecallJobs().listJobs(DEFAULT_DEADLINE))
                .thenApply(jobs -> Reply.ofList(_ -> {}, "recalls", jobs, RecallJobJson::writeJob));
    }

    private static CompletableFuture<Reply> getJob(Exchange exchange) {
        return exchange.call(client -> client.getRecallJobs()
                        .getJob(getRecallId(exchange), exchange.findParameter("cursor"), DEFAULT_DEADLINE))
                .thenApplyAsync(RecallJobRoutes::createPageReply, exchange.getBulkExecutor());
    }

    private static CompletableFuture<Reply> cancelJob(Exchange exchange) {
        return exchange.call(client -> client.getRecallJobs().cancelJob(getRecallId(exchange), DEFAULT_DEADLINE))
                .thenApply(RecallJobRoutes::createJobReply);
    }

    private static String getRecallId(Exchange exchange) {
        return requireNonNull(exchange.findParameter("recall_id"));
    }

    private static Reply createJobReply(RecallJob job) {
        return Reply.ofObject(json -> RecallJobJson.writeJobFields(json, job));
    }

    private static Reply createPageReply(RecallJobPage page) {
        return page.job().state() == RecallJob.State.SUCCEEDED
                ? Reply.ofList(
                                json -> RecallJobJson.writePageFields(json, page),
                                "rows",
                                List.copyOf(page.rows()),
                                ResultJson::writeRow)
                        .withHeldItems(page.failedRows())
                : createJobReply(page.job());
    }
}
