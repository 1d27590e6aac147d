package io.shunt.query.execution.result;

import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.Failure;
import java.util.function.Consumer;

/** Records verdicts before they are sent, so that they survive the crash of this process. Only one event loop calls it. */
public interface DecisionRecorder {
    /** For a coordinator without a decision log. */
    DecisionRecorder NONE = new DecisionRecorder() {
        @Override
        public boolean tryRecordNow(Decisions decisions) {
            return true;
        }

        @Override
        public Cancellable recordInBackground(Decisions decisions, Runnable onRecorded, Consumer<Failure> onFailure) {
            throw new IllegalStateException("tryRecordNow accepts all decisions");
        }
    };

    /** Records all of {@code decisions} without blocking, or returns false and records none. */
    boolean tryRecordNow(Decisions decisions);

    /** Records what {@link #tryRecordNow} has refused. Unless it is cancelled, one callback runs in a later event. */
    Cancellable recordInBackground(Decisions decisions, Runnable onRecorded, Consumer<Failure> onFailure);

    /** Returns whether results may soon have to wait or fail, so that callers should prefer other coordinators. */
    default boolean isOverloaded() {
        return false;
    }

    /** Returns whether no space for records is left, so that results fail. */
    default boolean isExhausted() {
        return false;
    }
}
