package io.shunt.transport;

import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.EventLoop;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;

/** A {@link BackgroundExecutor} on one daemon thread, which starts on first use. */
public final class BackgroundThread implements BackgroundExecutor, AutoCloseable {
    private final EventLoop loop;
    private final ExecutorService executor;

    public BackgroundThread(String threadName, EventLoop loop) {
        this(
                Executors.newSingleThreadExecutor(
                        Thread.ofPlatform().name(threadName).daemon().factory()),
                loop);
    }

    private BackgroundThread(ExecutorService executor, EventLoop loop) {
        this.executor = executor;
        this.loop = loop;
    }

    /** Returns an executor on the same thread, whose callbacks run on {@code otherLoop}. */
    public BackgroundExecutor shareWith(EventLoop otherLoop) {
        return new BackgroundThread(executor, otherLoop);
    }

    @Override
    public <T> void submit(Callable<T> work, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
        try {
            executor.execute(() -> runWork(work, onSuccess, onFailure));
        } catch (RejectedExecutionException _) {
            // The loop outlives this thread during a shutdown. The work has not failed, so onFailure must not run.
        }
    }

    /** Waits for the submitted work. Later work is dropped without a callback, like the timers of a closed loop. */
    @Override
    public void close() {
        executor.close();
    }

    private <T> void runWork(Callable<T> work, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
        try {
            T result = work.call();
            loop.execute(() -> onSuccess.accept(result));
        } catch (Exception e) {
            loop.execute(() -> onFailure.accept(e));
        } catch (Error e) {
            loop.execute(() -> onFailure.accept(new ExecutionException(e)));
            throw e;
        }
    }
}
