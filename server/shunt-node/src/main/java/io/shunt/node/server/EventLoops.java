package io.shunt.node.server;

import io.shunt.protocol.runtime.EventLoop;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** Calls from other threads into an event loop. */
public final class EventLoops {
    private EventLoops() {}

    /** Runs {@code task} on the loop and waits for its result. */
    public static <T> T call(EventLoop loop, Callable<T> task) throws IOException {
        var result = new FutureTask<>(task);
        loop.execute(result);
        try {
            return result.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause
                    ? cause
                    : new IOException(String.valueOf(e.getCause()), e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted while waiting for the event loop", e);
        }
    }
}
