package io.shunt.protocol;

/**
 * Receives the work that a matcher spends on one scan. A step is about one character or one hash probe. The count is
 * deterministic, and omits the work on plain text without a candidate rule, which is a few microseconds at most.
 */
@FunctionalInterface
public interface StepCounter {
    StepCounter UNLIMITED = _ -> {};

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
