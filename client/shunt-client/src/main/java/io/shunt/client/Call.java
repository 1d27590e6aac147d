package io.shunt.client;

import io.shunt.api.ErrorCode;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.Failure;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One request of the application, from submission until its future completes. It owns the future and enforces the
 * deadline. After construction only the event loop calls it, and the {@link DeadlineWatchdog}.
 */
abstract class Call<T> {
    final CallContext context;
    final Deadline deadline;

    private final CompletableFuture<T> future = new CompletableFuture<>() {
        @Override
        public boolean cancel(boolean mayInterruptIfRunning) {
            context.getLoop().execute(Call.this::finish);
            return super.cancel(mayInterruptIfRunning);
        }
    };
    private Cancellable timer = () -> {};
    private boolean finished;

    Call(CallContext context, Deadline deadline) {
        this.context = context;
        this.deadline = deadline;
    }

    /** Starts the work. It must complete the call or set its timer. */
    abstract void onStarted();

    /** Called once, before the future completes. */
    abstract void onFinished();

    /** Returns whether the call has sent a request that changes something. */
    boolean hasSentWrite() {
        return false;
    }

    /** Returns whether {@code failure} would hide that a request of this call may have taken effect. */
    boolean hidesWrite(Failure failure) {
        return hasSentWrite();
    }

    String describeUnknownOutcome(Failure failure) {
        return failure.getMessage();
    }

    /** Returns a failure that says more than a timeout does, if there is one. */
    @Nullable
    Failure findTimeoutCause() {
        return context.getCoordinators().findConnectionFailure();
    }

    /** Returns {@code cause=NAME: TEXT}, for what the call was waiting for at its deadline. */
    String describeDelay() {
        return Deadline.CLIENT_DELAY;
    }

    final CompletableFuture<T> getFuture() {
        return future;
    }

    final boolean isFinished() {
        return finished;
    }

    /** Returns whether the call has no outcome yet. The future of a finished call can still await its completion. */
    final boolean isPending() {
        return !finished && !future.isDone();
    }

    final long nanoTime() {
        return context.getLoop().nanoTime();
    }

    final void start() {
        if (finished) {
            return;
        }
        context.addCall(this);
        if (context.isClosed()) {
            fail(CallContext.CLOSED);
        } else {
            onStarted();
        }
    }

    /** Enforces the deadline of a call that has to wait for its {@link #start}. */
    final void deferStart() {
        if (!finished) {
            context.addCall(this);
            scheduleExpiry();
        }
    }

    /** Replaces the call's timer. If {@code atNanos} is not before the deadline, the call expires instead. */
    final void setTimer(long atNanos, Runnable task) {
        timer.cancel();
        timer = context.getLoop().schedule(Math.min(atNanos, deadline.endNanos()) - nanoTime(), () -> {
            if (nanoTime() >= deadline.endNanos()) {
                expire();
            } else {
                task.run();
            }
        });
    }

    /** Expires the call at its deadline, or now if that has passed. It replaces the call's timer. */
    final void scheduleExpiry() {
        if (nanoTime() >= deadline.endNanos()) {
            expire();
        } else {
            setTimer(deadline.endNanos(), this::expire);
        }
    }

    /**
     * Completes the future with {@code result}, or with a timeout if the deadline has passed. The confirmation of a write is
     * never withheld, because {@code OUTCOME_UNKNOWN} would be as late and make the caller repeat the write.
     */
    final void succeed(T result) {
        finish();
        boolean isWrite = hasSentWrite();
        if (!isWrite && nanoTime() > deadline.endNanos()) {
            expire();
            return;
        }
        context.getActionExecutor().executeCompletion(() -> {
            // No work may come between this reading of the clock and the completion.
            if (isWrite || nanoTime() <= deadline.endNanos()) {
                future.complete(result);
            } else {
                future.completeExceptionally(Failures.toException(createBusyThreadTimeout()));
            }
        });
    }

    final void fail(Failure failure) {
        finish();
        failFuture(failure);
    }

    /** Times out a query from another thread than the event loop's. */
    final void expireConcurrently() {
        context.getLoop().execute(this::finish);
        failFuture(createBusyThreadTimeout());
    }

    private Failure createBusyThreadTimeout() {
        return Failures.create(ErrorCode.DEADLINE_EXCEEDED, deadline.describeTimeout(Deadline.BUSY_THREAD));
    }

    /** Any thread may call it. */
    final void failFuture(Failure failure) {
        context.getActionExecutor()
                .executeCompletion(() -> future.completeExceptionally(Failures.toException(failure)));
    }

    /** Fails a call whose request may still take effect. */
    final void failWithUnknownOutcome(Failure failure) {
        fail(
                hidesWrite(failure)
                        ? Failures.create(ErrorCode.OUTCOME_UNKNOWN, describeUnknownOutcome(failure))
                        : failure);
    }

    final void expire() {
        context.unwatchCall(this);
        Failure cause = findTimeoutCause();
        failWithUnknownOutcome(
                cause != null
                        ? cause
                        : Failures.create(ErrorCode.DEADLINE_EXCEEDED, deadline.describeTimeout(describeDelay())));
    }

    private void finish() {
        if (!finished) {
            finished = true;
            timer.cancel();
            context.removeCall(this);
            onFinished();
        }
    }
}
