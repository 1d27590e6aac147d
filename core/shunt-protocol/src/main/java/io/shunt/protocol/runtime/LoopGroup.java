package io.shunt.protocol.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The instances of one state machine on the event loops of a process. Thread-safe. */
public final class LoopGroup<T> {
    private record Entry<T>(EventLoop loop, T instance) {}

    private final List<Entry<T>> entries = new CopyOnWriteArrayList<>();

    public void add(EventLoop loop, T instance) {
        entries.add(new Entry<>(loop, instance));
    }

    public int getLoopCount() {
        return entries.size();
    }

    /** Like {@link #collectResults}, for actions that have no result. */
    public void awaitActions(EventLoop callerLoop, BiConsumer<T, Runnable> action, Runnable onEnded) {
        this.<Boolean>collectResults(
                callerLoop,
                (instance, onResult) -> action.accept(instance, () -> onResult.accept(true)),
                _ -> onEnded.run());
    }

    /**
     * Runs {@code request} on each instance's loop. Once each has passed one result to its consumer, {@code onResults} gets
     * them on {@code callerLoop}, in any order. No task is submitted for the caller's own instance.
     */
    public <R> void collectResults(
            EventLoop callerLoop, BiConsumer<T, Consumer<R>> request, Consumer<List<R>> onResults) {
        List<Entry<T>> targets = List.copyOf(entries);
        List<R> results = new ArrayList<>();
        Consumer<R> collector = result -> {
            results.add(result);
            if (results.size() == targets.size()) {
                onResults.accept(results);
            }
        };
        for (Entry<T> entry : targets) {
            if (entry.loop().equals(callerLoop)) {
                request.accept(entry.instance(), collector);
            } else {
                Consumer<R> forwarder = result -> callerLoop.execute(() -> collector.accept(result));
                entry.loop().execute(() -> request.accept(entry.instance(), forwarder));
            }
        }
    }
}
