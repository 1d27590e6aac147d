package io.shunt.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.codec.PackageChunks;
import io.shunt.protocol.wire.AdminRequest;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.PackageChunk;
import io.shunt.protocol.wire.PackageStatus;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Sends a range of a scorer package in chunks, from the offset that the worker asks for, and publishes the version once it is whole. */
final class ScorerUpload {
    private static final long POLL_MILLIS = 50;

    /** A coordinator tries several workers within it. */
    private static final long MAX_CHUNK_TIMEOUT_NANOS = SECONDS.toNanos(30);

    private final WireClient wire;
    private final ByteString sha256;
    private final long byteCount;
    private final long startOffset;
    private final long endOffset;
    private final Source source;
    private final CompletableFuture<PackageStatus> outcome = new CompletableFuture<>();

    /** Reads bytes of the package, off the event loop. */
    @FunctionalInterface
    interface Source {
        ByteString readBytes(long offset, int length) throws IOException;
    }

    /** {@code source} has the bytes from {@code startOffset} to {@code endOffset}. */
    ScorerUpload(WireClient wire, ByteString sha256, long byteCount, long startOffset, long endOffset, Source source) {
        this.wire = wire;
        this.sha256 = sha256;
        this.byteCount = byteCount;
        this.startOffset = startOffset;
        this.endOffset = endOffset;
        this.source = source;
    }

    static Source readFrom(Path file) {
        return (offset, length) -> {
            try (InputStream input = Files.newInputStream(file)) {
                input.skipNBytes(offset);
                return ByteString.copyFrom(input.readNBytes(length));
            }
        };
    }

    /** The status has the published version, or else the offset of the next bytes, which are outside this range. */
    CompletableFuture<PackageStatus> start(Duration timeout) {
        sendChunk(startOffset, Deadline.after(wire.nanoTime(), timeout), 0);
        return outcome;
    }

    private void sendChunk(long offset, Deadline deadline, long delayMillis) {
        CompletableFuture.delayedExecutor(delayMillis, MILLISECONDS).execute(() -> {
            if (outcome.isDone()) {
                return;
            }
            try {
                AdminRequest request = AdminRequest.newBuilder()
                        .setScorerUpload(readChunk(offset))
                        .build();
                CallFutures.runStep(
                        outcome,
                        wire.callAdmin(request, computeTimeout(deadline, offset)),
                        response -> onStatus(response.getScorerUpload(), deadline));
            } catch (IOException | RuntimeException e) {
                outcome.completeExceptionally(e);
            }
        });
    }

    private PackageChunk readChunk(long offset) throws IOException {
        int length = Math.clamp(endOffset - offset, 0, PackageChunks.MAX_DATA_BYTES);
        PackageChunk chunk = PackageChunk.newBuilder()
                .setSha256(sha256)
                .setByteCount(byteCount)
                .setOffset(offset)
                .setData(length == 0 ? ByteString.EMPTY : source.readBytes(offset, length))
                .build();
        if (chunk.getData().size() < length) {
            throw new IOException("the scorer package has become shorter than byte_count=" + byteCount);
        }
        PackageChunks.validateChunk(chunk);
        return chunk;
    }

    private Duration computeTimeout(Deadline deadline, long offset) {
        long remainingNanos = deadline.endNanos() - wire.nanoTime();
        if (remainingNanos <= 0) {
            throw new ShuntException(
                    ErrorCode.DEADLINE_EXCEEDED,
                    deadline.describeTimeout("a worker has %d of the package's %d bytes; repeat the call to continue"
                            .formatted(offset, byteCount)));
        }
        return Duration.ofNanos(Math.min(remainingNanos, MAX_CHUNK_TIMEOUT_NANOS));
    }

    private void onStatus(PackageStatus status, Deadline deadline) {
        long offset = status.getStoredByteCount();
        if (status.hasVersion()) {
            CatalogRequest request = CatalogRequest.newBuilder()
                    .setPublishScorers(status.getVersion())
                    .build();
            Duration timeout =
                    Duration.ofNanos(Math.min(deadline.endNanos() - wire.nanoTime(), MAX_CHUNK_TIMEOUT_NANOS));
            CallFutures.runStep(outcome, wire.callCatalog(request, timeout), _ -> outcome.complete(status));
        } else if (offset == byteCount) {
            sendChunk(offset, deadline, POLL_MILLIS);
        } else if (startOffset <= offset && offset < endOffset) {
            sendChunk(offset, deadline, 0);
        } else {
            outcome.complete(status);
        }
    }
}
