package io.shunt.protocol;

import java.util.function.BooleanSupplier;

/**
 * Receives the work that a matcher spends on one scan. A step is about one character or one hash probe. The count is
 * deterministic, and omits the work on plain text without a candidate rule, which is a few microseconds at most.
 */
@FunctionalInterface
public interface StepCounter {
    StepCounter UNLIMITED = _ -> {};

    /** Returns a counter that aborts its match once {@code isCancelled} holds, which it tests on the matcher's thread. */
    static StepCounter abortWhen(BooleanSupplier isCancelled) {
        return _ -> {
            if (isCancelled.getAsBoolean()) {
                throw new AbortException();
            }
        };
    }

    /** May throw {@link AbortException}, which the matcher passes on instead of a result. */
    void addSteps(int stepCount);

    /** Ends a match that has exceeded its caller's limit, or is cancelled. It has no stack trace. */
    final class AbortException extends RuntimeException {
        private static final long serialVersionUID = 1;

        public AbortException() {
            super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
        }
    }
}
