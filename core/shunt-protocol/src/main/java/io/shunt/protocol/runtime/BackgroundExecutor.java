package io.shunt.protocol.runtime;

import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** Runs blocking or long work off the event loop, one item at a time, in order of submission. */
public interface BackgroundExecutor {
    /** Runs {@code work}, then exactly one of the callbacks on the event loop. A shutdown can drop both. */
    <T> void submit(Callable<T> work, Consumer<T> onSuccess, Consumer<Exception> onFailure);

    /**
     * Long work calls this between short steps. An executor that limits its share of the CPU pauses in it.
     *
     * @param queryUtilization the share of the node's CPU that queries used when the work was submitted
     */
    default void pace(double queryUtilization) {}
}
