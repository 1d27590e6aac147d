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
import java.nio.file.Files;
import java.nio.file.Path;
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
        while (Files.notExists(resultFile)) {
            if (System.currentTimeMillis() > expiryMillis && Files.deleteIfExists(requestFile)) {
                return createExpiryRefusal();
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new ShuntException(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "the replica has read the request, but has not answered; see its log");
            }
            Thread.sleep(POLL_INTERVAL);
        }
        RecoveryResult result = RecoveryResult.parseFrom(Files.readAllBytes(resultFile));
        Files.delete(resultFile);
        return result;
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

    /** Deletes the request before it runs, so that it runs at most once. An interrupted command's request expires. */
    private Optional<RecoveryRequest> takeRequest() throws IOException {
        if (!Files.exists(requestFile)) {
            return Optional.empty();
        }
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
