package io.shunt.node.sandbox;

import com.google.protobuf.UnsafeByteOperations;
import io.shunt.api.Scorer;
import io.shunt.protocol.codec.ScanParser;
import io.shunt.protocol.wire.ScoreFailure;
import io.shunt.worker.SuspendableThread;
import io.shunt.worker.ThreadThrottle;
import io.shunt.worker.scoring.ScoreException;
import java.io.Closeable;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** In a scorer process, the thread that answers the calls of one connection. */
final class CallServer {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final ThreadLocal<@Nullable CallServer> CURRENT = new ThreadLocal<>();

    final Connection connection;
    final ThreadThrottle.Lease lease;

    /** Whether no query waits for the running call. */
    volatile boolean isAbandoned;

    private final Scorer scorer;
    private final CallThrottle throttle;
    private final SuspendableThread thread = new SuspendableThread(this::serveCalls, "scorer");
    private final ScanParser parser = new ScanParser();
    private final BlockingMeter blockingMeter = new BlockingMeter();

    /** The thread's CPU time at the end of the previous call. */
    private volatile long reportedCpuNanos;

    CallServer(Connection connection, Scorer scorer, CallThrottle throttle) {
        this.connection = connection;
        this.scorer = scorer;
        this.throttle = throttle;
        lease = throttle.createLease();
    }

    void start() {
        thread.start();
    }

    /** If the calling thread is in a call, fails that call and never returns, so that the other calls can finish. */
    static void interceptExit() {
        CallServer server = CURRENT.get();
        if (server == null) {
            return;
        }
        try {
            server.writeReply(
                    0, ScoreException.createFailure(ScoreFailure.Cause.FATAL, "the scorer called System.exit"));
            server.close();
        } catch (IOException _) {
            // The worker has ended, so the exit may proceed.
            return;
        }
        new Semaphore(0).acquireUninterruptibly();
    }

    /** Returns the CPU time of the running call, or 0 if its thread is blocked. */
    long getRunnableCpuNanos() {
        return thread.getState() == Thread.State.RUNNABLE
                ? THREADS.getThreadCpuTime(thread.threadId()) - reportedCpuNanos
                : 0;
    }

    private void serveCalls() {
        CURRENT.set(this);
        lease.open(thread);
        throttle.addServer(this);
        try (Closeable _ = this::close) {
            while (true) {
                serveCall();
            }
        } catch (IOException _) {
            // The worker has closed the connection.
        }
    }

    private void serveCall() throws IOException {

        byte[] payload = connection.input.readNBytes(connection.input.readInt());
        blockingMeter.startCall();
        int score = 0;
        ScoreFailure failure = null;
        try {
            score = scorer.score(parser.decode(UnsafeByteOperations.unsafeWrap(payload)));
        } catch (OutOfMemoryError e) {
            failure = ScoreException.describeException(e).toBuilder()
                    .setCause(ScoreFailure.Cause.FATAL)
                    .build();
        } catch (Throwable e) {
            failure = ScoreException.describeException(e);
        }
        writeReply(score, failure);
    }

    private void writeReply(int score, @Nullable ScoreFailure failure) throws IOException {
        // An interrupt status that the scorer left would close the channel.
        var _ = Thread.interrupted();
        long cpuNanos = THREADS.getCurrentThreadCpuTime();
        connection.output.writeLong(cpuNanos - reportedCpuNanos);
        connection.output.writeLong(blockingMeter.finishCall(cpuNanos - reportedCpuNanos));
        reportedCpuNanos = cpuNanos;
        connection.output.writeInt(score);
        connection.output.writeBoolean(failure != null);
        if (failure != null) {
            failure.writeDelimitedTo(connection.output);
        }
        connection.output.flush();
    }

    private void close() throws IOException {
        throttle.removeServer(this);
        lease.close();
        connection.close();
    }
}
