package io.shunt.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The background resends that are due, but wait for the budget, the link or their station's recovery. One timer tries the oldest
 * of each station in turn, so a backlog of any size costs the event loop almost nothing.
 */
final class DeniedResends {
    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(25);

    private final EventLoop loop;

    /** The station that has resent least recently is first. */
    private final SequencedMap<@Nullable String, SequencedSet<StoreCall>> callsByStation = new LinkedHashMap<>();

    private boolean isScheduled;

    DeniedResends(EventLoop loop) {
        this.loop = loop;
    }

    void addCall(StoreCall call) {
        callsByStation
                .computeIfAbsent(call.getStation(), _ -> new LinkedHashSet<>())
                .add(call);
        schedulePoll();
    }

    void removeCall(StoreCall call) {
        callsByStation.computeIfPresent(
                call.getStation(), (_, calls) -> calls.remove(call) && calls.isEmpty() ? null : calls);
    }

    private void schedulePoll() {
        if (!isScheduled && !callsByStation.isEmpty()) {
            isScheduled = true;
            loop.schedule(POLL_INTERVAL_NANOS, this::resendCalls);
        }
    }

    private void resendCalls() {
        isScheduled = false;
        Deque<SequencedSet<StoreCall>> turns = new ArrayDeque<>(callsByStation.values());
        while (!turns.isEmpty()) {
            SequencedSet<StoreCall> calls = turns.remove();
            StoreCall call = calls.isEmpty() ? null : calls.getFirst();
            if (call != null && call.tryResendAfterDenial()) {
                removeCall(call);
                if (!calls.isEmpty()) {
                    callsByStation.putLast(call.getStation(), calls);
                    turns.add(calls);
                }
            }
        }
        schedulePoll();
    }
}
