package io.shunt.client;

/**
 * Runs the application's code in order of submission: the dependent actions of futures, progress listeners and the tasks of
 * {@link ShuntClient#getExecutor}. Thread-safe.
 */
interface ActionExecutor {
    /** Runs {@code completion}, which completes one future and must be safe to run again. */
    default void executeCompletion(Runnable completion) {
        execute(completion);
    }

    void execute(Runnable action);

    /** Returns whether the calling thread is running an action of this executor. */
    boolean isInAction();

    /** Returns the number of actions that have not started. */
    default int getQueuedCount() {
        return 0;
    }

    /** Waits until every submitted action has ended or blocks. Later ones run on their caller's thread. */
    default void close() {}

    /** Runs each action on its caller's thread, under one lock. No action may block. */
    final class Inline implements ActionExecutor {
        @Override
        public synchronized void execute(Runnable action) {
            action.run();
        }

        @Override
        public boolean isInAction() {
            return Thread.holdsLock(this);
        }
    }
}
