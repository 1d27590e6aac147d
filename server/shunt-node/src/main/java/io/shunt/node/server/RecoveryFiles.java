package io.shunt.node.server;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.catalog.recovery.CatalogRecovery;
import io.shunt.protocol.file.DurableFiles;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.RecoveryRequest;
import io.shunt.protocol.wire.RecoveryResult;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes one request of {@code shunt catalog recover} to the running replica of a data directory. No token can be verified while the
 * catalog is down, so the permission to write that directory authorizes the request.
 */
public final class RecoveryFiles {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveryFiles.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** A replica of 0.5.0 does not delete an earlier result, so the command must do that within {@link #POLL_INTERVAL}. */
    private static final Duration RESULT_POLL_INTERVAL = Duration.ofMillis(20);

    private final Path requestFile;
    private final Path resultFile;

    public RecoveryFiles(Path dataDirectory) {
        requestFile = dataDirectory.resolve("catalog/recover.request");
        resultFile = dataDirectory.resolve("catalog/recover.result");
    }

    /**
     * Blocks until the replica has answered.
     *
     * @param acceptTimeout how long the replica may take to read the request, which is then withdrawn
     */
    public RecoveryResult sendRequest(RecoveryRequest request, Duration acceptTimeout, Duration resultTimeout)
            throws IOException, InterruptedException {
        Path directory = requestFile.resolveSibling("");
        if (!Files.isDirectory(directory)) {
            throw ShuntException.invalidArgument(
                    directory + " does not exist; pass the data directory of a running catalog replica");
        }
        Path lockFile = directory.resolve("recover.lock");
        try (FileChannel channel = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            if (!tryLock(channel)) {
                throw ShuntException.invalidArgument(
                        "another shunt catalog recover is running on " + directory + "; wait until it ends");
            }
            Files.setOwner(lockFile, Files.getOwner(directory));
            var withdrawalHook = new Thread(() -> {
                var _ = requestFile.toFile().delete();
            });
            Runtime.getRuntime().addShutdownHook(withdrawalHook);
            try {
                return exchangeFiles(directory, request, acceptTimeout, resultTimeout);
            } finally {
                Runtime.getRuntime().removeShutdownHook(withdrawalHook);
            }
        }
    }

    private static boolean tryLock(FileChannel channel) throws IOException {
        try {
            return channel.tryLock() != null;
        } catch (OverlappingFileLockException _) {
            return false;
        }
    }

    private RecoveryResult exchangeFiles(
            Path directory, RecoveryRequest request, Duration acceptTimeout, Duration resultTimeout)
            throws IOException, InterruptedException {
        Files.deleteIfExists(resultFile);
        long expiryMillis = System.currentTimeMillis() + acceptTimeout.toMillis();
        DurableFiles.replace(requestFile, temporaryFile -> {
            Files.write(
                    temporaryFile,
                    request.toBuilder().setExpiresAtMillis(expiryMillis).build().toByteArray());
            Files.setOwner(temporaryFile, Files.getOwner(directory));
        });
        long deadlineNanos =
                System.nanoTime() + acceptTimeout.plus(resultTimeout).toNanos();
        while (!hasOwnResult()) {
            if (System.currentTimeMillis() > expiryMillis && Files.deleteIfExists(requestFile)) {
                return createExpiryRefusal();
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new ShuntException(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "the replica has read the request, but has not answered; see its log");
            }
            Thread.sleep(RESULT_POLL_INTERVAL);
        }
        RecoveryResult result = RecoveryResult.parseFrom(Files.readAllBytes(resultFile));
        Files.delete(resultFile);
        return result;
    }

    /** The replica answers one request before it takes the next, so a result beside the request is that of an interrupted command. */
    private boolean hasOwnResult() throws IOException {
        if (Files.notExists(resultFile)) {
            return false;
        }
        if (Files.exists(requestFile)) {
            Files.deleteIfExists(resultFile);
            return false;
        }
        // The replica may have deleted an earlier result and taken the request since the first check.
        return Files.exists(resultFile);
    }

    /** Polls for requests until the process ends. */
    void serveRequests(
            EventLoop loop,
            BackgroundExecutor background,
            BiConsumer<RecoveryRequest, Consumer<RecoveryResult>> recoverCatalog) {
        Runnable pollAgain =
                () -> loop.schedule(POLL_INTERVAL.toNanos(), () -> serveRequests(loop, background, recoverCatalog));
        background.submit(
                this::takeRequest,
                request -> request.ifPresentOrElse(
                        taken -> recoverCatalog.accept(
                                taken,
                                result -> background.submit(
                                        () -> writeResult(result), _ -> pollAgain.run(), exception -> {
                                            LOG.error("cannot write {}", resultFile, exception);
                                            pollAgain.run();
                                        })),
                        pollAgain),
                exception -> {
                    LOG.error("cannot read {}", requestFile, exception);
                    pollAgain.run();
                });
    }

    /** Deletes the request before it runs, so that it runs at most once. A killed command's request expires. */
    private Optional<RecoveryRequest> takeRequest() throws IOException {
        if (!Files.exists(requestFile)) {
            return Optional.empty();
        }
        Files.deleteIfExists(resultFile);
        byte[] content = Files.readAllBytes(requestFile);
        Files.delete(requestFile);
        RecoveryRequest request = RecoveryRequest.parseFrom(content);
        if (System.currentTimeMillis() > request.getExpiresAtMillis()) {
            var _ = writeResult(createExpiryRefusal());
            return Optional.empty();
        }
        return Optional.of(request);
    }

    private Path writeResult(RecoveryResult result) throws IOException {
        DurableFiles.replace(resultFile, result.toByteArray());
        return resultFile;
    }

    private RecoveryResult createExpiryRefusal() {
        return CatalogRecovery.createRefusal(
                ErrorCode.CATALOG_UNAVAILABLE,
                "no running replica has read " + requestFile + " in time; start it first");
    }
}
