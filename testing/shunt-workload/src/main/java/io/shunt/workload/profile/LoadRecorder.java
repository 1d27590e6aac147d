package io.shunt.workload.profile;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.shunt.api.Explanation;
import io.shunt.workload.Workload;
import io.shunt.workload.generator.Query;
import io.shunt.workload.history.Event;
import io.shunt.workload.profile.HostSamples.LoadSample;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Collects the outcomes and traces of several clients from their events. Not thread-safe. */
public final class LoadRecorder {
    private static final class Accumulator {
        final Histogram latencyMicros = Histograms.createEmpty();
        final Histogram sendLagMicros = Histograms.createEmpty();
        long missCount;
    }

    private final List<Span> spans;
    private final int classCount;
    /** In order of span, and then of class. */
    private final List<Accumulator> accumulators;

    private final List<TracedQuery> traces = new ArrayList<>();

    public LoadRecorder(Workload workload) {
        spans = Span.listSpans(workload);
        classCount = workload.getClassNames().size();
        accumulators = IntStream.range(0, spans.size() * classCount)
                .mapToObj(_ -> new Accumulator())
                .toList();
    }

    /** Returns the receiver of one client's events. */
    public Consumer<Event> createObserver() {
        Map<Long, Event.QuerySent> pendingQueries = new HashMap<>();
        return event -> {
            switch (event) {
                case Event.QuerySent sent
                when sent.query().classIndex() != Query.NO_CLASS -> pendingQueries.put(sent.queryId(), sent);
                case Event.QueryAnswered answer ->
                    addOutcome(
                            pendingQueries.remove(answer.queryId()),
                            answer,
                            answer.result().explanation());
                case Event.QueryFailed failure -> addOutcome(pendingQueries.remove(failure.queryId()), failure, null);
                default -> {}
            }
        };
    }

    public List<LoadSample> createSamples() {
        return IntStream.range(0, accumulators.size())
                .mapToObj(index -> new LoadSample(
                        index / classCount,
                        index % classCount,
                        accumulators.get(index).missCount,
                        Histograms.encode(accumulators.get(index).latencyMicros),
                        Histograms.encode(accumulators.get(index).sendLagMicros)))
                .toList();
    }

    public List<TracedQuery> getTraces() {
        return traces;
    }

    private void addOutcome(Event.@Nullable QuerySent sent, Event outcome, @Nullable Explanation explanation) {
        if (sent == null || !spans.getFirst().contains(sent.query().scheduledNanos())) {
            return;
        }
        Query query = sent.query();
        long latencyNanos = outcome.timeNanos() - query.scheduledNanos();
        boolean isMiss = outcome instanceof Event.QueryFailed || latencyNanos > query.deadlineNanos();
        for (int spanIndex = 0; spanIndex < spans.size(); spanIndex++) {
            if (spans.get(spanIndex).contains(query.scheduledNanos())) {
                Accumulator accumulator = accumulators.get(spanIndex * classCount + query.classIndex());
                accumulator.missCount += isMiss ? 1 : 0;
                // As in the report's classes, a quick refusal counts at its deadline.
                accumulator.latencyMicros.recordValue(
                        NANOSECONDS.toMicros(Math.max(latencyNanos, isMiss ? query.deadlineNanos() : 0)));
                accumulator.sendLagMicros.recordValue(
                        NANOSECONDS.toMicros(Math.max(0, sent.timeNanos() - query.scheduledNanos())));
            }
        }
        if (explanation != null) {
            traces.add(TracedQuery.fromExplanation(sent, outcome.timeNanos(), explanation));
        }
    }
}
