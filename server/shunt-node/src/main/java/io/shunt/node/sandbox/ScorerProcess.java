package io.shunt.node.sandbox;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.shunt.node.config.DirectoryTrees;
import io.shunt.node.config.ScorerConfig;
import io.shunt.protocol.wire.ScoreFailure;
import io.shunt.worker.scoring.ScoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker's handle of one {@link ScorerMain}. Thread-safe. */
final class ScorerProcess {
    private static final Logger LOG = LoggerFactory.getLogger(ScorerProcess.class);

    private static final long CONNECT_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final Path linkDirectory;
    private final Path socketPath;
    private final Process process;
    private final Deque<Connection> idleConnections = new ConcurrentLinkedDeque<>();
    private final Set<Call> calls = ConcurrentHashMap.newKeySet();
    private volatile @Nullable Connection control;
    private volatile boolean isKilled;
    private volatile boolean hasFailed;
    private final AtomicInteger fatalCallCount = new AtomicInteger();
    private int connectionCount;

    private static final class Call {
        final Connection connection;
        final SandboxProcessor.Caller caller;

        // Only the supervisor's thread uses these.
        boolean isAbandoned;
        long abandonedSinceNanos;

        Call(Connection connection, SandboxProcessor.Caller caller) {
            this.connection = connection;
            this.caller = caller;
        }
    }

    /** The process owns {@code linkDirectory}, which has its class path. */
    ScorerProcess(Path linkDirectory, Path crashReportFile, boolean usesScorerSystemLoader) throws IOException {
        this.linkDirectory = linkDirectory;
        socketPath = linkDirectory.resolve("socket");
        process = ScorerCommandLine.createBuilder(socketPath, crashReportFile, usesScorerSystemLoader)
                .start();
    }

    /** Blocks until the process has created {@code scorer}, or has ended. */
    void loadScorer(ScorerConfig scorer, boolean isParentFirst) throws IOException {
        Connection connection = awaitFirstConnection();
        control = connection;
        connection.writeMap(System.getProperties().stringPropertyNames().stream()
                .filter(name -> name.startsWith("shunt."))
                .collect(Collectors.toMap(name -> name, System::getProperty)));
        connection.output.writeBoolean(isParentFirst);

        connection.writeStrings(List.of(scorer.name(), requireNonNull(scorer.className())));
        connection.writeStrings(scorer.classPath());
        connection.writeMap(scorer.settings());
        connection.output.flush();
        List<String> errors;
        try {
            errors = connection.readStrings();
        } catch (IOException e) {
            throw new IOException("the scorer process ended while it created the scorers", e);
        }
        if (!errors.isEmpty()) {
            throw new IOException(errors.getFirst());
        }
        idleConnections.push(openConnection());
    }

    private Connection awaitFirstConnection() throws IOException {
        while (true) {
            try {
                return openConnection();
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

    private synchronized Connection openConnection() throws IOException {
        return new Connection(SocketChannel.open(UnixDomainSocketAddress.of(socketPath)), connectionCount++);
    }

    /** Blocks until the scorer returns or the process ends. Throws {@link ScoreException}. */
    int computeScore(ByteString payload, SandboxProcessor.Caller caller) {
        var call = new Call(takeConnection(), caller);
        Connection connection = call.connection;
        boolean isReusable = false;
        calls.add(call);
        try {

            connection.output.writeInt(payload.size());
            payload.writeTo(connection.output);
            connection.output.flush();
            caller.cpuNanos += connection.input.readLong();
            caller.blockedNanos += connection.input.readLong();
            int score = connection.input.readInt();
            ScoreFailure failure =
                    connection.input.readBoolean() ? ScoreFailure.parseDelimitedFrom(connection.input) : null;
            if (failure != null && failure.getCause() == ScoreFailure.Cause.FATAL) {
                fatalCallCount.incrementAndGet();
            } else {
                // The process may still regard the connection as abandoned.
                isReusable = !caller.wasThrottled;
            }
            if (failure != null) {
                throw new ScoreException(failure);
            }
            return score;
        } catch (IOException e) {
            if (isKilled || e instanceof ClosedChannelException) {
                throw createUnavailableException();
            }
            hasFailed = true;
            throw new ScoreException(ScoreFailure.Cause.FATAL, "the scorer ended its process");
        } finally {
            calls.remove(call);
            if (isReusable) {
                idleConnections.push(connection);
            } else {
                closeConnection(connection);
            }
            if (hasFailed) {
                closeIdleConnections();
            }
        }
    }

    private Connection takeConnection() {
        Connection connection = idleConnections.poll();
        try {
            return connection != null ? connection : openConnection();
        } catch (IOException _) {
            hasFailed = true;
            throw createUnavailableException();
        }
    }

    static ScoreException createUnavailableException() {
        return new ScoreException(ScoreFailure.Cause.UNAVAILABLE, "the scorer process is restarting");
    }

    boolean isUsable() {
        return !isKilled && !hasFailed && process.isAlive();
    }

    /** Returns how many calls have exited or run out of memory, and left the process running. */
    int getFatalCallCount() {
        return fatalCallCount.get();
    }

    /** Returns whether the process runs, and no call has left it in an unknown state. */
    boolean isIntact() {
        return isUsable() && getFatalCallCount() == 0;
    }

    boolean hasCalls() {
        return !calls.isEmpty();
    }

    long countAbandonedCalls() {
        return calls.stream().filter(call -> call.isAbandoned).count();
    }

    boolean hasAwaitedCall() {
        return calls.stream().anyMatch(call -> !call.caller.isThrottled);
    }

    /** Tells the process which calls are abandoned, and returns the longest time for which one has been. */
    long updateAbandonedCalls() {
        long nowNanos = System.nanoTime();
        long maxAbandonedNanos = 0;
        List<Call> changedCalls = new ArrayList<>();
        for (Call call : calls) {
            if (call.isAbandoned != call.caller.isThrottled) {
                call.isAbandoned = !call.isAbandoned;
                call.abandonedSinceNanos = nowNanos;
                changedCalls.add(call);
            }
            maxAbandonedNanos = Math.max(maxAbandonedNanos, call.isAbandoned ? nowNanos - call.abandonedSinceNanos : 0);
        }
        if (!changedCalls.isEmpty()) {
            sendAbandonment(changedCalls);
        }
        return maxAbandonedNanos;
    }

    private void sendAbandonment(List<Call> changedCalls) {
        ByteBuffer message = ByteBuffer.allocate(changedCalls.size() * (Integer.BYTES + 1));
        changedCalls.forEach(call -> message.putInt(call.connection.index).put((byte) (call.isAbandoned ? 1 : 0)));
        try {
            requireNonNull(control).writeWithoutBlocking(message.flip());
        } catch (IOException _) {
            hasFailed = true;
        }
    }

    /** Ends the worker's wait for each abandoned call. */
    void releaseAbandonedCalls() {
        calls.stream().filter(call -> call.isAbandoned).forEach(call -> closeConnection(call.connection));
    }

    void kill() {
        // After a crash, the calls that it interrupted must still be reported as its possible causes.
        isKilled |= isUsable();
        hasFailed = true;
        process.destroyForcibly();
        closeIdleConnections();
        closeConnection(control);
        try {
            DirectoryTrees.delete(linkDirectory);
        } catch (IOException | UncheckedIOException e) {
            LOG.warn("Cannot delete {}", linkDirectory, e);
        }
    }

    private void closeIdleConnections() {
        while (!idleConnections.isEmpty()) {
            closeConnection(idleConnections.poll());
        }
    }

    private static void closeConnection(@Nullable Connection connection) {
        try {
            if (connection != null) {
                connection.close();
            }
        } catch (IOException e) {
            LOG.warn("Cannot close a connection to a scorer process", e);
        }
    }
}
