package io.shunt.bench;

import static java.util.Objects.requireNonNull;

import io.shunt.api.DecisionFeedRequest;
import io.shunt.api.DecisionPage;
import io.shunt.checker.RecordCounter;
import io.shunt.checker.Violation;
import io.shunt.client.ShuntClient;
import io.shunt.launcher.ClusterDirectory;
import io.shunt.workload.Fault;
import io.shunt.workload.Node;
import io.shunt.workload.Workload;
import io.shunt.workload.generator.Query;
import io.shunt.workload.generator.ScanGenerator;
import io.shunt.workload.history.Event;
import io.shunt.workload.history.HistoryReader;
import io.shunt.workload.history.RowPredictor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compares every verdict in the load histories of a finished run with the decision feed of its running cluster (P9). */
final class FeedAudit {
    /** Covers the confirmation of the last records, and the lag of the feed. */
    private static final Duration FEED_DELAY = Duration.ofSeconds(3);

    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private FeedAudit() {}

    static List<String> findViolations(
            Workload workload, Instant startTime, ClusterDirectory directory, RunFiles files, Consumer<String> progress)
            throws IOException, InterruptedException {
        Thread.sleep(FEED_DELAY);
        RecordCounter counter;
        try (ShuntClient client = directory.connectClient()) {
            counter = new RecordCounter(streamPages(client), listNodesThatMayLoseDisks(workload));
        } catch (CompletionException e) {
            throw new IOException("cannot read the decision feed: " + e.getCause(), e);
        }
        var predictor = new RowPredictor(new ScanGenerator(workload, startTime));
        for (int clientIndex = 0; clientIndex < workload.clients().count(); clientIndex++) {
            Path file = files.getLoadHistoryFile(clientIndex);
            try (var history = new HistoryReader(Files.newInputStream(file), file.toString(), predictor)) {
                addResults(history, startTime.plusNanos(workload.warmupNanos()), counter);
            }
        }
        progress.accept("compared %d verdicts with the decision feed".formatted(counter.getVerdictCount()));
        return counter.getViolations().stream().map(Violation::toString).toList();
    }

    @SuppressWarnings("NullAway") // Null ends the stream.
    private static Stream<DecisionPage> streamPages(ShuntClient client) {
        DecisionFeedRequest request = DecisionFeedRequest.fromStart();
        return Stream.iterate(
                client.readDecisionFeed(request, TIMEOUT).join(),
                Objects::nonNull,
                page -> page.isCaughtUp()
                        ? null
                        : client.readDecisionFeed(request.withCursor(page.cursor()), TIMEOUT)
                                .join());
    }

    private static Set<String> listNodesThatMayLoseDisks(Workload workload) {
        return workload.faults().stream()
                .filter(fault -> fault.effect() instanceof Fault.Kill kill && kill.disk() != Fault.Disk.KEEP)
                .flatMap(fault -> fault.target().candidates().stream())
                .map(Node::id)
                .collect(Collectors.toSet());
    }

    private static void addResults(HistoryReader history, Instant origin, RecordCounter counter) {
        Map<Long, Event.QuerySent> sentByQueryId = new HashMap<>();
        while (history.hasNext()) {
            switch (history.next()) {
                case Event.QuerySent sent -> sentByQueryId.put(sent.queryId(), sent);
                case Event.QueryFailed failed -> sentByQueryId.remove(failed.queryId());
                case Event.QueryAnswered answered -> {
                    Event.QuerySent sent = requireNonNull(sentByQueryId.remove(answered.queryId()));
                    counter.addResult(
                            sent.query() instanceof Query.Screen ? "screen" : "sweep",
                            answered.result(),
                            origin.plusNanos(sent.timeNanos()),
                            origin.plusNanos(answered.timeNanos()));
                }
                default -> {}
            }
        }
    }
}
