package io.shunt.node.sandbox;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.shunt.api.BatchScorer;
import io.shunt.node.fault.ScorerFaults;
import io.shunt.protocol.wire.ScoreFailure;
import io.shunt.worker.SuspendableThread;
import io.shunt.worker.scoring.BatchResult;
import io.shunt.worker.scoring.ScoreException;
import io.shunt.worker.scoring.ScoreRun;
import io.shunt.worker.scoring.ScorerLimits;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** In a scorer process, runs each batch that the worker sends on a thread of its own, and answers when it ends. */
final class BatchServer {
    private static final ThreadLocal<@Nullable Batch> CURRENT_BATCH = new ThreadLocal<>();
    private static final long FULL_SOCKET_POLL_NANOS = MICROSECONDS.toNanos(200);

    private final BatchScorer scorer;
    private final ScorerLimits limits;
    private final StandInMeter meter;
    private final ProgressTable progress;
    private final CallThrottle throttle;
    private final SocketChannel results;
    private final ClassLoader contextClassLoader = Thread.currentThread().getContextClassLoader();
    private final Executor pool = Executors.newCachedThreadPool(task -> new SuspendableThread(task, "scorer"));

    BatchServer(
            BatchScorer scorer,
            ScorerLimits limits,
            StandInMeter meter,
            ProgressTable progress,
            CallThrottle throttle,
            SocketChannel results)
            throws IOException {
        this.scorer = scorer;
        this.limits = limits;
        this.meter = meter;
        this.progress = progress;
        this.throttle = throttle;
        this.results = results;
        // A scorer may interrupt its thread at any time, which would close a blocking channel.
        results.configureBlocking(false);
        // The first thread links native functions, for which no row should wait.
        pool.execute(() -> {});
    }

    /** Runs until the worker closes the connection. */
    void serveMessages(DataInputStream input) throws IOException {
        while (true) {
            byte type = input.readByte();
            int slotIndex = input.readInt();
            if (type == BatchRequest.START) {
                BatchRequest request = BatchRequest.readFrom(input);
                meter.setFaults(request.faults());
                pool.execute(new Batch(slotIndex, request));
            } else {
                throttle.setAbandoned(slotIndex, type == BatchRequest.ABANDON);
            }
        }
    }

    /** If the calling thread is in a call, fails that call and never returns, so that the other calls can finish. */
    static void interceptExit() {
        Batch batch = CURRENT_BATCH.get();
        if (batch == null) {
            return;
        }
        try {
            batch.sendResult(BatchResult.createFailed(
                    batch.run.getResult().getEndIndex(),
                    ScoreException.createFailure(ScoreFailure.Cause.FATAL, "the scorer called System.exit")));
        } catch (IOException _) {
            // The worker has ended, so the exit may proceed.
            return;
        }
        new Semaphore(0).acquireUninterruptibly();
    }

    private final class Batch implements Runnable {
        private final int slotIndex;
        private final ScoreRun run;
        private final CallThrottle.Entry throttleEntry;

        Batch(int slotIndex, BatchRequest request) {
            this.slotIndex = slotIndex;
            ScorerFaults faults = request.faults();
            run = new ScoreRun(
                    meter,
                    scans -> {
                        if (faults != null) {
                            scans.forEach(scan -> faults.injectFault(scan, meter));
                        }
                        return scorer.scoreBatch(scans);
                    },
                    limits,
                    request.payloads(),
                    request.maxCpuNanos());
            throttleEntry = throttle.addEntry(slotIndex);
        }

        @Override
        public void run() {
            try {
                CURRENT_BATCH.set(this);
                throttleEntry.open(meter.getCpuTimeNanos());
                while (run.advancePosition(System.nanoTime())
                        && progress.tryStartCall(slotIndex, run.getResult().getEndIndex())) {
                    // An earlier call may have left another loader.
                    Thread.currentThread().setContextClassLoader(contextClassLoader);
                    run.callScorer();
                }
                sendResult(run.getResult());
            } catch (Throwable _) {
                // The heap is full or the worker has ended, so this batch would never get a result.
                Runtime.getRuntime().halt(1);
            }
        }

        void sendResult(BatchResult result) throws IOException {
            // A suspended thread must not hold the lock below.
            throttle.removeEntry(slotIndex);
            var bytes = new ByteArrayOutputStream();
            var output = new DataOutputStream(bytes);
            output.writeInt(slotIndex);
            output.writeLong(meter.takeBurnedNanos());
            result.writeTo(output);
            ByteBuffer message = ByteBuffer.wrap(bytes.toByteArray());
            synchronized (BatchServer.this) {
                while (message.hasRemaining()) {
                    if (results.write(message) == 0) {
                        LockSupport.parkNanos(FULL_SOCKET_POLL_NANOS);
                    }
                }
            }
        }
    }
}
