package io.shunt.node.sandbox;

import com.google.protobuf.ByteString;
import io.shunt.node.config.DirectoryTrees;
import io.shunt.node.config.ScorerConfig;
import io.shunt.protocol.wire.ScoreFailure;
import io.shunt.worker.scoring.BatchResult;
import io.shunt.worker.scoring.BatchRunner;
import io.shunt.worker.scoring.ScoreException;
import io.shunt.worker.scoring.ScorerLimits;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker's handle of one {@link ScorerMain}. One thread sends its batches, and another receives their results in any order. Thread-safe. */
final class ScorerProcess {
    private static final Logger LOG = LoggerFactory.getLogger(ScorerProcess.class);
    private static final long CONNECT_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final ScoreFailure CRASH_FAILURE =
            ScoreException.createFailure(ScoreFailure.Cause.FATAL, "the scorer ended its process");

    /** Is called once for each batch, on any thread. It must not block. */
    @FunctionalInterface
    interface ResultListener {
        /** {@code burnedNanos} is the CPU time that the process's stand-in has burned since the previous result. */
        void onResult(BatchResult result, long burnedNanos);
    }

    private record Message(
            byte type, int slotIndex, @Nullable BatchRequest request) {}

    private final Path directory;
    private final ProgressTable progress;
    private final Process process;
    private final BlockingQueue<Message> outbox = new LinkedBlockingQueue<>();
    private final AtomicInteger fatalCallCount = new AtomicInteger();

    // The lock of this object guards these.
    private final Map<Integer, PendingBatch> batchBySlot = new HashMap<>();
    private final BitSet usedSlots = new BitSet();
    private volatile boolean hasEnded;

    /** A batch from its sending to its result. */
    final class PendingBatch {
        private final int slotIndex;
        private final ResultListener listener;
        private volatile boolean isAbandoned;
        private long abandonedSinceNanos;
        private boolean isTruncated;

        private PendingBatch(int slotIndex, ResultListener listener) {
            this.slotIndex = slotIndex;
            this.listener = listener;
        }

        /** Returns the first row of the running call. After the result, the slot may be another batch's. */
        int getRowIndex() {
            return Math.max(0, progress.getRowIndex(slotIndex));
        }

        BatchRunner.CallState getCallState() {
            return progress.getCallState(slotIndex);
        }

        long getOwnNanos() {
            return progress.getOwnNanos(slotIndex);
        }

        /** Makes the running call the last one, and returns its first row. Returns nothing if the batch has a result. */
        OptionalInt truncateBatch() {
            synchronized (ScorerProcess.this) {
                if (!equals(batchBySlot.get(slotIndex))) {
                    return OptionalInt.empty();
                }
                if (!isTruncated && !isAbandoned) {
                    // The process throttles only the batches that it is told of.
                    outbox.add(new Message(BatchRequest.RESUME, slotIndex, null));
                }
                isTruncated = true;
                return OptionalInt.of(Math.max(0, progress.truncateBatch(slotIndex)));
            }
        }

        boolean isAbandoned() {
            return isAbandoned;
        }

        /** The process throttles a call for which no query waits. */
        void setAbandoned(boolean abandoned) {
            synchronized (ScorerProcess.this) {
                if (abandoned != isAbandoned && equals(batchBySlot.get(slotIndex))) {
                    isAbandoned = abandoned;
                    abandonedSinceNanos = System.nanoTime();
                    outbox.add(new Message(abandoned ? BatchRequest.ABANDON : BatchRequest.RESUME, slotIndex, null));
                }
            }
        }
    }

    /** The process owns {@code directory}, which has the links of its class path. */
    ScorerProcess(Path directory, Path crashReportFile, boolean usesScorerSystemLoader) throws IOException {
        this.directory = directory;
        try {
            progress = ProgressTable.createTable(directory);
            process = ScorerCommandLine.createBuilder(directory, crashReportFile, usesScorerSystemLoader)
                    .start();
        } catch (IOException e) {
            deleteDirectory();
            throw e;
        }
        raiseOomScore();
    }

    /** Without this, a kernel that is out of memory kills the worker, which is the larger process. */
    private void raiseOomScore() {
        try {
            Files.writeString(Path.of("/proc/%d/oom_score_adj".formatted(process.pid())), "1000");
        } catch (IOException e) {
            LOG.warn("Cannot set oom_score_adj of the scorer process with pid={}: {}", process.pid(), e.toString());
        }
    }

    /** Blocks until the process has created {@code scorer} or has ended, and returns the limits that the scorer declares. */
    ScorerLimits loadScorer(ScorerConfig scorer, boolean isParentFirst) throws IOException {
        var limits = new CompletableFuture<ScorerLimits>();
        Thread.ofPlatform().name("scorer-receiver").daemon().start(() -> {
            try (Connection requests = awaitConnection();
                    Connection results = awaitConnection()) {
                limits.complete(configureProcess(requests, scorer, isParentFirst));
                exchangeMessages(requests, results);
            } catch (IOException | RuntimeException e) {
                limits.completeExceptionally(e);
            } finally {
                endBatches(CRASH_FAILURE);
            }
        });
        try {
            return limits.join();
        } catch (CompletionException e) {
            throw new IOException(limits.exceptionNow().getMessage(), e);
        }
    }

    private Connection awaitConnection() throws IOException {
        Path socketPath = ScorerMain.getSocketPath(directory);
        while (true) {
            try {
                return new Connection(SocketChannel.open(UnixDomainSocketAddress.of(socketPath)));
            } catch (IOException e) {
                if (!process.isAlive()) {
                    throw new IOException(
                            "the scorer process ended with exit_status=%d before it listened on %s"
                                    .formatted(process.exitValue(), socketPath),
                            e);
                }
                LockSupport.parkNanos(CONNECT_POLL_NANOS);
            }
        }
    }

    private static ScorerLimits configureProcess(Connection connection, ScorerConfig scorer, boolean isParentFirst)
            throws IOException {
        connection.writeMap(System.getProperties().stringPropertyNames().stream()
                .filter(name -> name.startsWith("shunt."))
                .collect(Collectors.toMap(name -> name, System::getProperty)));
        connection.output.writeBoolean(isParentFirst);
        connection.writeConfig(scorer);
        connection.output.flush();
        List<String> errors;
        try {
            errors = connection.readStrings();
        } catch (IOException e) {
            throw new IOException("the scorer process ended while it created the scorer", e);
        }
        if (!errors.isEmpty()) {
            throw new IOException(errors.getFirst());
        }
        return new ScorerLimits(connection.input.readInt(), connection.input.readInt());
    }

    /** Runs until the process ends. */
    private void exchangeMessages(Connection requests, Connection results) throws IOException {
        Thread sender = Thread.ofPlatform().name("scorer-sender").daemon().start(() -> sendMessages(requests.output));
        try {
            while (true) {
                finishBatch(results.input.readInt(), results.input.readLong(), BatchResult.readFrom(results.input));
            }
        } finally {
            sender.interrupt();
        }
    }

    private void sendMessages(DataOutputStream output) {
        try {
            while (true) {
                for (Message message = outbox.take(); message != null; message = outbox.poll()) {
                    output.writeByte(message.type());
                    output.writeInt(message.slotIndex());
                    if (message.request() != null) {
                        message.request().writeTo(output);
                    }
                }
                output.flush();
            }
        } catch (IOException | InterruptedException _) {
            // The receiver then ends the batches.
            process.destroyForcibly();
        }
    }

    /** Never blocks. Returns null, and does not call {@code listener}, if the process takes no batch. */
    synchronized @Nullable PendingBatch trySendBatch(BatchRequest request, ResultListener listener) {
        int slotIndex = usedSlots.nextClearBit(0);
        if (hasEnded || slotIndex == ProgressTable.SLOT_COUNT) {
            return null;
        }
        var batch = new PendingBatch(slotIndex, listener);
        usedSlots.set(slotIndex);
        batchBySlot.put(slotIndex, batch);
        progress.resetSlot(slotIndex);
        outbox.add(new Message(BatchRequest.START, slotIndex, request));
        return batch;
    }

    /** Blocks until the scorer returns or the process ends. Throws {@link ScoreException}. */
    int computeScore(ByteString payload) {
        var future = new CompletableFuture<BatchResult>();
        PendingBatch batch = trySendBatch(
                new BatchRequest(List.of(payload), Long.MAX_VALUE, null), (received, _) -> future.complete(received));
        BatchResult result = batch == null ? BatchResult.EMPTY : future.join();
        ScoreFailure failure = result.findFirstRowFailure();
        if (failure != null) {
            throw new ScoreException(failure);
        }
        return result.getScore(0);
    }

    private synchronized void finishBatch(int slotIndex, long burnedNanos, BatchResult result) {
        if (result.isFatal()) {
            fatalCallCount.incrementAndGet();
        }
        PendingBatch batch = batchBySlot.remove(slotIndex);
        if (batch != null) {
            batch.listener.onResult(result, burnedNanos);
        }
        usedSlots.clear(slotIndex);
    }

    /** Fails the running call of each batch with {@code failure}, and takes no further batches. */
    private synchronized void endBatches(ScoreFailure failure) {
        hasEnded = true;
        List.copyOf(batchBySlot.values()).forEach(batch -> failBatch(batch, failure));
    }

    private void failBatch(PendingBatch batch, ScoreFailure failure) {
        int rowIndex = progress.getRowIndex(batch.slotIndex);
        batchBySlot.remove(batch.slotIndex);
        batch.listener.onResult(
                rowIndex == ProgressTable.NOT_STARTED ? BatchResult.EMPTY : BatchResult.createFailed(rowIndex, failure),
                0);
    }

    boolean isUsable() {
        return !hasEnded && process.isAlive();
    }

    /** Returns how many calls have exited or run out of memory, and left the process running. */
    int getFatalCallCount() {
        return fatalCallCount.get();
    }

    /** Returns whether the process runs, and no call has left it in an unknown state. */
    boolean isIntact() {
        return isUsable() && getFatalCallCount() == 0;
    }

    synchronized boolean hasCalls() {
        return !usedSlots.isEmpty();
    }

    synchronized long countAbandonedCalls() {
        return streamAbandonedBatches().count();
    }

    synchronized boolean hasAwaitedCall() {
        return countAbandonedCalls() < batchBySlot.size();
    }

    /** Returns the longest time for which a call has been abandoned. */
    synchronized long getMaxAbandonedNanos() {
        return streamAbandonedBatches()
                .mapToLong(batch -> System.nanoTime() - batch.abandonedSinceNanos)
                .max()
                .orElse(0);
    }

    /** Ends the worker's wait for each abandoned call. */
    synchronized void releaseAbandonedCalls() {
        streamAbandonedBatches().toList().forEach(batch -> failBatch(batch, ScoreException.UNAVAILABLE_FAILURE));
    }

    private Stream<PendingBatch> streamAbandonedBatches() {
        return batchBySlot.values().stream().filter(PendingBatch::isAbandoned);
    }

    void kill() {
        // After a crash, the calls that it interrupted must still be reported as its possible causes.
        endBatches(process.isAlive() ? ScoreException.UNAVAILABLE_FAILURE : CRASH_FAILURE);
        process.destroyForcibly();
        deleteDirectory();
    }

    private void deleteDirectory() {
        try {
            DirectoryTrees.delete(directory);
        } catch (IOException | UncheckedIOException e) {
            LOG.warn("Cannot delete {}", directory, e);
        }
    }
}
