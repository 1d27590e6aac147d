package io.shunt.http;

import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.metrics.OutcomeRecorder;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/** What the connections of one server share. */
record ServerContext(
        HttpLimits limits,
        Router router,
        LoadShedder shedder,
        OutcomeRecorder outcomes,
        ByteBudget replyBudget,
        ByteBudget screenReplyBudget,
        Function<Reply, Executor> encodeExecutorSelector,
        LongAdder activeRequestCount,
        Metrics metrics) {
    void countResponse(int status) {
        metrics.getCounter("http_responses_total{status=\"" + status + "\"}").increment();
    }
}
