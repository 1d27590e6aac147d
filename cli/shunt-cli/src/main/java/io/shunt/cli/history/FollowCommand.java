package io.shunt.cli.history;

import io.shunt.api.DecisionFeedRequest;
import io.shunt.api.DecisionPage;
import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.api.Verdict;
import io.shunt.cli.ConnectionOptions;
import io.shunt.cli.TextTable;
import io.shunt.client.ShuntClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code shunt decisions follow}. */
@Command(
        name = "follow",
        description = "Writes every verdict as JSON Lines, at least once, to standard output or to compressed files.")
public final class FollowCommand implements Callable<Integer> {
    private static final Duration MAX_WAIT = Duration.ofSeconds(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration SAVE_INTERVAL = Duration.ofMillis(250);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final Duration STALL_WARNING_INTERVAL = Duration.ofSeconds(30);
    /** A record is in the feed within this long after its verdict, while its replicas can be reached. */
    private static final Duration FEED_LAG = Duration.ofSeconds(1);

    private static final Set<ErrorCode> TRANSIENT_CODES = EnumSet.of(
            ErrorCode.CATALOG_UNAVAILABLE,
            ErrorCode.INPUT_UNAVAILABLE,
            ErrorCode.DEADLINE_EXCEEDED,
            ErrorCode.OVERLOADED);

    @Spec
    private CommandSpec spec;

    @Mixin
    private ConnectionOptions connection;

    @Option(
            names = "--output-directory",
            paramLabel = "DIRECTORY",
            description = "Writes rotating gzip files there, and continues from the cursor that it saves beside them.")
    private @Nullable Path outputDirectory;

    @Option(
            names = "--cursor-file",
            paramLabel = "FILE",
            description = "For standard output: saves the cursor after each page, and continues from it.")
    private @Nullable Path cursorFile;

    @Option(
            names = "--rotate-mib",
            paramLabel = "N",
            description = "Starts the next file at this size. Default: ${DEFAULT-VALUE}.")
    private int rotateMib = 256;

    @Option(
            names = "--rotate-s",
            paramLabel = "N",
            description = "Starts the next file at this age. Default: ${DEFAULT-VALUE}.")
    private int rotateSeconds = 3_600;

    @Option(
            names = "--verdict",
            paramLabel = "VERDICT",
            split = ",",
            description = "Selects clear, inspect or block. Default: all.")
    private List<Verdict> verdicts = new ArrayList<>();

    @Option(
            names = "--partition",
            paramLabel = "INDEX/COUNT",
            description = "Reads one of COUNT disjoint parts of the feed, from 0. Default: ${DEFAULT-VALUE}.")
    private String partition = "0/1";

    @Option(
            names = "--consumer",
            paramLabel = "NAME",
            description =
                    "The name under which the cluster reports this consumer's backlog. Default: archive with --output-directory, else none.")
    private @Nullable String consumer;

    @Option(
            names = "--until-now",
            description = "Ends after the verdicts that precede the command's start, and fails instead of retrying.")
    private boolean endsAtStartTime;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        if (outputDirectory != null && cursorFile != null) {
            throw new IllegalArgumentException(
                    "--cursor-file is only for standard output; --output-directory saves its own cursor");
        }
        if (rotateMib < 1 || rotateSeconds < 1) {
            throw new IllegalArgumentException(
                    "--rotate-mib=%d and --rotate-s=%d, expected at least 1".formatted(rotateMib, rotateSeconds));
        }
        DecisionFeedRequest request = DecisionFeedRequest.fromStart()
                .withMaxWait(endsAtStartTime ? Duration.ZERO : MAX_WAIT)
                .withVerdicts(Set.copyOf(verdicts))
                .withPartition(partition)
                .withConsumer(consumer == null && outputDirectory != null ? "archive" : consumer);
        try (ShuntClient client = connection.createClient();
                FeedSink sink = outputDirectory == null
                        ? new StreamSink(spec.commandLine().getOut(), StreamSink::syncStandardOutput, cursorFile)
                        : new ArchiveSink(
                                outputDirectory,
                                (long) rotateMib << 20,
                                Duration.ofSeconds(rotateSeconds),
                                SAVE_INTERVAL);
                ExecutorService writeExecutor = Executors.newSingleThreadExecutor()) {
            copyFeed(client, request.withCursor(sink.findCursor()), sink, writeExecutor);
            sink.finish();
        }
        return 0;
    }

    /** Reads the next page and writes the previous one while it encodes the current one. */
    private void copyFeed(
            ShuntClient client, DecisionFeedRequest firstRequest, FeedSink sink, ExecutorService writeExecutor)
            throws IOException, InterruptedException, ExecutionException {
        if (endsAtStartTime) {
            Thread.sleep(FEED_LAG);
        }
        Instant position = Instant.MIN;
        long progressNanos = System.nanoTime();
        DecisionFeedRequest request = firstRequest;
        CompletableFuture<DecisionPage> nextPage = client.readDecisionFeed(request, TIMEOUT);
        Future<?> previousWrite = CompletableFuture.completedFuture(null);
        while (true) {
            DecisionPage page = awaitPage(nextPage);
            request = page == null ? request : request.withCursor(page.cursor());
            nextPage = client.readDecisionFeed(request, TIMEOUT);
            if (page == null) {
                continue;
            }
            FeedSink.PageWrite write = sink.encodePage(page);
            previousWrite.get();
            previousWrite = writeExecutor.submit(() -> {
                write.run();
                return null;
            });
            if (page.isCaughtUp()) {
                previousWrite.get();
            }
            page.gaps()
                    .forEach(gap ->
                            printWarning("the feed has a gap of %s: %s".formatted(gap.coordinator(), gap.reason())));
            if (endsAtStartTime && page.isCaughtUp()) {
                return;
            }
            if (!page.position().equals(position)) {
                position = page.position();
                progressNanos = System.nanoTime();
            } else if (System.nanoTime() - progressNanos >= STALL_WARNING_INTERVAL.toNanos()) {
                reportStall(position);
                progressNanos = System.nanoTime();
            }
        }
    }

    private void reportStall(Instant position) throws IOException {
        String message = "the feed stays at position=" + position + ", because a replica group does not answer";
        if (endsAtStartTime) {
            throw new IOException(message);
        }
        printWarning(message);
    }

    /** Returns null, after a delay, if the request should be repeated. */
    private @Nullable DecisionPage awaitPage(CompletableFuture<DecisionPage> page) throws InterruptedException {
        try {
            return page.join();
        } catch (CompletionException e) {
            if (endsAtStartTime
                    || !(e.getCause() instanceof ShuntException failure)
                    || !TRANSIENT_CODES.contains(failure.getCode())) {
                throw e;
            }
            printWarning(failure.getCode() + ": " + failure.getMessage() + "; retrying");
            Thread.sleep(RETRY_DELAY);
            return null;
        }
    }

    private void printWarning(String message) {
        spec.commandLine().getErr().println("shunt: warning: " + TextTable.escapeText(message));
    }
}
