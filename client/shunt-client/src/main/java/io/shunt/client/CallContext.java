package io.shunt.client;

import static java.util.Objects.requireNonNull;

import io.shunt.api.ErrorCode;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.RateLimiter;
import io.shunt.protocol.wire.Failure;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What the calls of one client share: the table of attempts, the budget of resends and the coordinators. */
final class CallContext {
    static final Failure CLOSED = Failures.create(ErrorCode.DEADLINE_EXCEEDED, "cause=client: the client was closed");

    private static final int MAX_LATENCY_SAMPLE_COUNT = 16;
    private static final long MAX_RESEND_BYTES = 256 << 20;

    private final EventLoop loop;
    private final @Nullable VersionSequencer sequencer;
    private final @Nullable DeadlineWatchdog watchdog;
    private final ActionExecutor actionExecutor;
    private final Coordinators coordinators;
    private final Map<Long, Attempt> attemptById = new HashMap<>();
    private final Set<Call<?>> activeCalls = new LinkedHashSet<>();
    private final Set<RoutedCall<?>> waitingCalls = new LinkedHashSet<>();
    private final Map<AttemptReason, LongAdder> attemptCounts = new EnumMap<>(AttemptReason.class);
    private final SequencedMap<StoreCall, Failure> refusedStores = new LinkedHashMap<>();
    private final LongAdder deniedRetryCount;

    /** Unconfirmed scans and the pages of unfinished results each get this much. */
    private final long bufferLimitBytes;

    private final RetryBudget retryBudget = new RetryBudget();
    private final StoreOutages storeOutages = new StoreOutages();
    private final DeniedResends deniedResends;
    /** Resends continue when no new calls come, so time refills their budget: one for each batch of calls. */
    private final RateLimiter resendLimiter =
            new RateLimiter(ClientEngine.BATCH_INTERVAL_NANOS, ClientEngine.MAX_BATCH_SIZE);

    private volatile int activeCallCount;
    private long lastRequestId;
    private double screenLatencyNanos;
    private int latencySampleCount;
    private boolean hasAnsweredScreen;
    private int resendCount;
    private long resendBytes;
    private long resultPageBytes;
    private boolean closed;

    CallContext(
            EventLoop loop,
            Metrics metrics,
            @Nullable VersionSequencer sequencer,
            @Nullable DeadlineWatchdog watchdog,
            ActionExecutor actionExecutor,
            long maxHeapBytes,
            Function<CallContext, Coordinators> coordinatorsFactory) {
        this.loop = loop;
        deniedResends = new DeniedResends(loop);
        this.sequencer = sequencer;
        this.watchdog = watchdog;
        this.actionExecutor = actionExecutor;
        bufferLimitBytes = maxHeapBytes / 4;
        for (AttemptReason reason : AttemptReason.values()) {
            String label = reason.name().toLowerCase(Locale.ROOT);
            attemptCounts.put(reason, metrics.getCounter("client_attempts_total{reason=\"" + label + "\"}"));
        }
        deniedRetryCount = metrics.getCounter("client_retries_denied_total");
        coordinators = coordinatorsFactory.apply(this);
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

    /** Returns 0 if results are not ordered by version. Any thread may call it. */
    long getDeliveredVersion() {
        return sequencer == null ? 0 : sequencer.getDeliveredVersion();
    }

    boolean isClosed() {
        return closed;
    }

    /** Any thread may call it. */
    int getActiveCallCount() {
        return activeCallCount;
    }

    ActionExecutor getActionExecutor() {
        return actionExecutor;
    }

    /** Any thread may call it. */
    void watchCall(QueryCall<?> call) {
        if (watchdog != null) {
            watchdog.addCall(call);
        }
    }

    void unwatchCall(Call<?> call) {
        if (watchdog != null) {
            watchdog.removeCall(call);
        }
    }

    void addCall(Call<?> call) {
        activeCalls.add(call);
        activeCallCount = activeCalls.size();
    }

    void removeCall(Call<?> call) {
        unwatchCall(call);
        activeCalls.remove(call);
        waitingCalls.remove(call);
        refusedStores.remove(call);
        activeCallCount = activeCalls.size();
    }

    /** Keeps {@code call} until {@link #resumeWaitingCalls}. */
    void addWaitingCall(RoutedCall<?> call) {
        waitingCalls.add(call);
    }

    boolean isWaiting(RoutedCall<?> call) {
        return waitingCalls.contains(call);
    }

    void resumeWaitingCalls() {
        List<RoutedCall<?>> calls = List.copyOf(waitingCalls);
        waitingCalls.clear();
        calls.forEach(RoutedCall::resume);
    }

    Attempt addAttempt(RoutedCall<?> call, CoordinatorLink link, AttemptReason reason) {

        requireNonNull(attemptCounts.get(reason)).increment();
        Attempt attempt = new Attempt(++lastRequestId, call, link);
        attemptById.put(attempt.getId(), attempt);
        link.addAttempt(attempt);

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
        discardResult(attempt);
    }

    /** Reserves memory for a page of the result of {@code attempt}, or returns why it cannot. */
    @Nullable
    Failure reserveResultPage(Attempt attempt, int byteCount) {
        attempt.addPageBytes(byteCount);
        resultPageBytes += byteCount;
        if (resultPageBytes > bufferLimitBytes) {
            // Another attempt's coordinator may have paused halfway through the same result.
            for (Attempt other : attempt.getCall().getAttempts()) {
                if (!other.equals(attempt) && other.getPageBytes() > 0) {
                    other.cancel();
                    removeAttempt(other);
                }
            }
        }
        // Inside a coordinator, pages are off the heap.
        if (resultPageBytes <= bufferLimitBytes || coordinators instanceof LocalCoordinator) {
            return null;
        }
        return attempt.getPageBytes() > bufferLimitBytes
                ? Failures.create(
                        ErrorCode.LIMIT_EXCEEDED,
                        "the result has over %d MiB, a quarter of the client's heap; select fewer rows"
                                .formatted(bufferLimitBytes >> 20))
                : Failures.create(
                        ErrorCode.OVERLOADED,
                        "cause=memory: unfinished results hold %d MiB of the client's heap"
                                .formatted(resultPageBytes >> 20));
    }

    void discardResult(Attempt attempt) {
        resultPageBytes -= attempt.getPageBytes();
        attempt.discardResult();
    }

    /** Returns the mean time in which the winning attempt of a small screen was answered, or 0 before the first. */
    double getScreenLatencyNanos() {
        return screenLatencyNanos;
    }

    void recordScreenLatency(long latencyNanos) {
        double maxNanos =
                latencySampleCount == 0 ? Timing.MAX_SILENCE_NANOS : screenLatencyNanos + Timing.MIN_SILENCE_NANOS;
        latencySampleCount = Math.min(latencySampleCount + 1, MAX_LATENCY_SAMPLE_COUNT);
        screenLatencyNanos += (Math.min((double) latencyNanos, maxNanos) - screenLatencyNanos) / latencySampleCount;
    }

    /** {@code usefulRetryCount} retries led to the answer of a screen of any size. */
    void recordScreenAnswer(int usefulRetryCount) {
        hasAnsweredScreen = true;
        retryBudget.recordSuccess(usefulRetryCount);
    }

    StoreOutages getStoreOutages() {
        return storeOutages;
    }

    DeniedResends getDeniedResends() {
        return deniedResends;
    }

    boolean tryAcquireRetry(boolean isSilent) {
        // Until a screen is answered, nothing shows that the cluster could answer the late ones sooner.
        int callCount = hasAnsweredScreen ? activeCallCount : 0;
        return countIfDenied(retryBudget.tryWithdraw(callCount, isSilent, loop.nanoTime()));
    }

    boolean tryAcquireResend() {
        return countIfDenied(resendLimiter.tryAcquire(loop.nanoTime()));
    }

    private boolean countIfDenied(boolean acquired) {
        if (!acquired) {
            deniedRetryCount.increment();
        }
        return acquired;
    }

    /** Reserves memory to keep a screen's scans after its deadline. Half of the pending calls are left to new queries. */
    boolean tryReserveResend(int byteCount) {
        while (resendCount >= ClientEngine.MAX_PENDING_CALL_COUNT / 2
                || resendBytes + byteCount > Math.min(MAX_RESEND_BYTES, bufferLimitBytes)) {
            if (refusedStores.isEmpty()) {
                return false;
            }
            Map.Entry<StoreCall, Failure> oldest = refusedStores.pollFirstEntry();
            oldest.getKey().failWithRefusal(oldest.getValue());
        }
        resendCount++;
        resendBytes += byteCount;
        return true;
    }

    /** Lets {@code call} end with {@code refusal} if scans that no coordinator has refused need its memory. */
    void addRefusedStore(StoreCall call, Failure refusal) {
        refusedStores.put(call, refusal);
    }

    void releaseResend(int byteCount) {
        resendCount--;
        resendBytes -= byteCount;
    }

    void close() {
        closed = true;
        coordinators.close();
        List.copyOf(activeCalls).forEach(call -> call.failWithUnknownOutcome(CLOSED));
    }
}
