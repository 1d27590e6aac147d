package io.shunt.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.protocol.EventLoop;
import io.shunt.protocol.Failures;
import io.shunt.protocol.Metrics;
import io.shunt.protocol.RateLimiter;
import io.shunt.protocol.wire.Failure;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What the calls of one client share: the table of attempts, the retry budgets and the coordinators. */
final class CallContext {
    static final Failure CLOSED = Failures.create(ErrorCode.DEADLINE_EXCEEDED, "the client was closed");

    private static final int MAX_RESEND_CALL_COUNT = 50_000;
    private static final long MAX_RESEND_BYTES = 128 << 20;

    private final EventLoop loop;
    private final @Nullable VersionSequencer sequencer;
    private final Coordinators coordinators;
    private final Map<Long, Attempt> attemptById = new HashMap<>();
    private final Set<Call<?>> activeCalls = new LinkedHashSet<>();
    private final Set<RoutedCall<?>> waitingCalls = new LinkedHashSet<>();
    private final Map<AttemptReason, LongAdder> attemptCounts = new EnumMap<>(AttemptReason.class);
    private final LongAdder deniedRetryCount;

    /** For retries with evidence against one coordinator. The balance covers all that one has in flight. */
    private final RetryBudget failoverBudget = new RetryBudget(0.1, 2_000);

    /** For retries that an overload would also cause. They have their own budget, so they cannot starve failovers. */
    private final RetryBudget hedgeBudget = new RetryBudget(0.01, 100);

    /** Resends continue when no new calls come, so time refills their budget. */
    private final RateLimiter resendLimiter = new RateLimiter(MICROSECONDS.toNanos(500), 500);

    private final RoundTripEstimator sweepLatency = new RoundTripEstimator();

    private volatile int activeCallCount;
    private long lastRequestId;
    private int resendCallCount;
    private long resendBytes;
    private boolean closed;

    CallContext(
            EventLoop loop,
            Metrics metrics,
            @Nullable VersionSequencer sequencer,
            Function<CallContext, Coordinators> coordinatorsFactory) {
        this.loop = loop;
        this.sequencer = sequencer;
        for (AttemptReason reason : AttemptReason.values()) {
            String label = reason.name().toLowerCase(Locale.ROOT);
            attemptCounts.put(reason, metrics.getCounter("client_attempts_total{reason=\"" + label + "\"}"));
        }
        deniedRetryCount = metrics.getCounter("client_retries_denied_total");
        coordinators = coordinatorsFactory.apply(this);
    }

    RoundTripEstimator getSweepLatency() {
        return sweepLatency;
    }

    EventLoop getLoop() {
        return loop;
    }

    Coordinators getCoordinators() {
        return coordinators;
    }

    /** Returns null if results are not ordered by version. */
    @Nullable
    VersionSequencer getSequencer() {
        return sequencer;
    }

    boolean isClosed() {
        return closed;
    }

    /** Any thread may call it. */
    int getActiveCallCount() {
        return activeCallCount;
    }

    void addCall(Call<?> call) {
        activeCalls.add(call);
        activeCallCount = activeCalls.size();
    }

    void removeCall(Call<?> call) {
        activeCalls.remove(call);
        waitingCalls.remove(call);
        activeCallCount = activeCalls.size();
    }

    /** Keeps {@code call} until {@link #resumeWaitingCalls}. */
    void addWaitingCall(RoutedCall<?> call) {
        waitingCalls.add(call);
    }

    void resumeWaitingCalls() {
        List<RoutedCall<?>> calls = List.copyOf(waitingCalls);
        waitingCalls.clear();
        calls.forEach(RoutedCall::resume);
    }

    Attempt addAttempt(RoutedCall<?> call, CoordinatorLink link, AttemptReason reason) {
        if (reason == AttemptReason.FIRST) {
            failoverBudget.deposit();
            hedgeBudget.deposit();
        }
        requireNonNull(attemptCounts.get(reason)).increment();
        Attempt attempt = new Attempt(++lastRequestId, call, link);
        attemptById.put(attempt.getId(), attempt);
        link.addAttempt(attempt);
        coordinators.onAttemptStarted();
        return attempt;
    }

    @Nullable
    Attempt findAttempt(long requestId) {
        return attemptById.get(requestId);
    }

    /** Ignores any later reply to {@code attempt}. */
    void removeAttempt(Attempt attempt) {
        attemptById.remove(attempt.getId());
        attempt.stop();
    }

    /** Counts a denied failover without the search for its target, which every overdue call would repeat on each check. */
    boolean lacksRetryBudget(AttemptReason reason) {
        boolean lacksBudget = reason == AttemptReason.FAILOVER && failoverBudget.isEmpty();
        if (lacksBudget) {
            deniedRetryCount.increment();
        }
        return lacksBudget;
    }

    /** Takes one retry from the budget that covers {@code reason}. */
    boolean tryAcquireRetry(AttemptReason reason) {
        boolean acquired = switch (reason) {
            case FAILOVER, UNAVAILABLE -> failoverBudget.tryWithdraw();
            case HEDGE, OVERLOADED -> hedgeBudget.tryWithdraw();
            case STRAGGLER -> hedgeBudget.tryWithdraw() || failoverBudget.tryWithdraw();
            case RESEND -> resendLimiter.tryAcquire(loop.nanoTime());
            // Load does not cause these, and each call has a limit on its attempts.
            case FIRST, DISCONNECT, VERSION -> true;
        };
        if (!acquired) {
            deniedRetryCount.increment();
        }
        return acquired;
    }

    /** Reserves room to keep a screen's scans after its deadline. */
    boolean tryReserveResend(int byteCount) {
        if (resendCallCount >= MAX_RESEND_CALL_COUNT || resendBytes + byteCount > MAX_RESEND_BYTES) {
            return false;
        }
        resendCallCount++;
        resendBytes += byteCount;
        return true;
    }

    void releaseResend(int byteCount) {
        resendCallCount--;
        resendBytes -= byteCount;
    }

    void close() {
        closed = true;
        coordinators.close();
        List.copyOf(activeCalls).forEach(call -> call.failWithUnknownOutcome(CLOSED));
    }
}
