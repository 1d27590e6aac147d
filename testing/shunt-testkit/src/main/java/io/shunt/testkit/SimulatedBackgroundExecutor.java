package io.shunt.testkit;

import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Runs one item at a time on a simulated loop. An item has its effect at the end of its duration. */
public final class SimulatedBackgroundExecutor implements BackgroundExecutor {
    private final EventLoop loop;
    private final LongSupplier durationNanos;
    private final ArrayDeque<Item<?>> items = new ArrayDeque<>();

    /** Creates an executor that calls {@code durationNanos} as each item starts. */
    public SimulatedBackgroundExecutor(EventLoop loop, LongSupplier durationNanos) {
        this.loop = loop;
        this.durationNanos = durationNanos;
    }

    @Override
    public <T> void submit(Callable<T> work, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
        items.add(new Item<>(work, onSuccess, onFailure));
        if (items.size() == 1) {
            startItem();
        }
    }

    /** Runs the work in progress without its callback, as if the process had died just after it. */
    public void abort() {
        if (!items.isEmpty()) {
            items.element().execute();
        }
    }

    private void startItem() {
        loop.schedule(durationNanos.getAsLong(), () -> {
            items.element().execute().run();
            items.remove();
            if (!items.isEmpty()) {
                startItem();
            }
        });
    }

    private record Item<T>(Callable<T> work, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
        /** Runs the work, and returns the callback that reports its outcome. */
        Runnable execute() {
            try {
                T value = work.call();
                return () -> onSuccess.accept(value);
            } catch (Exception e) {
                return () -> onFailure.accept(e);
            }
        }
    }
}
