package io.shunt.flink;

import java.io.Serializable;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.connector.source.ReaderOutput;
import org.apache.flink.api.connector.source.Source;
import org.apache.flink.api.connector.source.SourceReader;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.api.connector.source.SourceSplit;
import org.apache.flink.api.connector.source.SplitEnumerator;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.apache.flink.connector.base.source.reader.synchronization.FutureCompletingBlockingQueue;
import org.apache.flink.core.io.InputStatus;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.jspecify.annotations.Nullable;

/** An unbounded source in which each subtask drains a queue of its own process. It has no splits and no state. */
final class QueueSource<T> implements Source<T, SourceSplit, Boolean> {
    private static final long serialVersionUID = 1;

    /** A queue, and the action that stops filling it. */
    record Subscription<T>(FutureCompletingBlockingQueue<T> queue, Runnable cancel) {}

    /** Runs in the task manager, when a subtask starts. */
    interface Subscriber<T> extends Supplier<Subscription<T>>, Serializable {}

    private final Subscriber<T> subscriber;

    QueueSource(Subscriber<T> subscriber) {
        this.subscriber = subscriber;
    }

    @Override
    public Boundedness getBoundedness() {
        return Boundedness.CONTINUOUS_UNBOUNDED;
    }

    @Override
    public SourceReader<T, SourceSplit> createReader(SourceReaderContext context) {
        return new Reader<>(subscriber.get());
    }

    @Override
    public SplitEnumerator<SourceSplit, Boolean> createEnumerator(SplitEnumeratorContext<SourceSplit> context) {
        return new EmptyEnumerator();
    }

    @Override
    public SplitEnumerator<SourceSplit, Boolean> restoreEnumerator(
            SplitEnumeratorContext<SourceSplit> context, Boolean state) {
        return new EmptyEnumerator();
    }

    @Override
    public SimpleVersionedSerializer<SourceSplit> getSplitSerializer() {
        return new UnusedSerializer<>();
    }

    @Override
    public SimpleVersionedSerializer<Boolean> getEnumeratorCheckpointSerializer() {
        return new UnusedSerializer<>();
    }

    private record Reader<T>(Subscription<T> subscription) implements SourceReader<T, SourceSplit> {
        @Override
        public InputStatus pollNext(ReaderOutput<T> output) {
            T element = subscription.queue().poll();
            if (element == null) {
                return InputStatus.NOTHING_AVAILABLE;
            }
            output.collect(element);
            return InputStatus.MORE_AVAILABLE;
        }

        @Override
        public CompletableFuture<Void> isAvailable() {
            return subscription.queue().getAvailabilityFuture();
        }

        @Override
        public void close() {
            subscription.cancel().run();
        }

        @Override
        public List<SourceSplit> snapshotState(long checkpointId) {
            return List.of();
        }

        @Override
        public void start() {}

        @Override
        public void addSplits(List<SourceSplit> splits) {}

        @Override
        public void notifyNoMoreSplits() {}
    }

    private static final class EmptyEnumerator implements SplitEnumerator<SourceSplit, Boolean> {
        @Override
        public Boolean snapshotState(long checkpointId) {
            return true;
        }

        @Override
        public void start() {}

        @Override
        public void handleSplitRequest(int subtaskId, @Nullable String hostname) {}

        @Override
        public void addSplitsBack(List<SourceSplit> splits, int subtaskId) {}

        @Override
        public void addReader(int subtaskId) {}

        @Override
        public void close() {}
    }

    private static final class UnusedSerializer<E> implements SimpleVersionedSerializer<E> {
        @Override
        public int getVersion() {
            return 1;
        }

        @Override
        public byte[] serialize(E value) {
            throw new UnsupportedOperationException("the job has no splits or checkpoints");
        }

        @Override
        public E deserialize(int version, byte[] bytes) {
            throw new UnsupportedOperationException("the job has no splits or checkpoints");
        }
    }
}
