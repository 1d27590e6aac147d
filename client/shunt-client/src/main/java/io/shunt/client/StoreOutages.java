package io.shunt.client;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stations whose resends have failed since their last confirmed write. One resend at a time shows when such a station
 * has recovered, and all of them together would fill a slow link.
 */
final class StoreOutages {
    private final Map<@Nullable String, Long> nextResendNanosByStation = new HashMap<>();

    void recordFailedResend(@Nullable String station, long nowNanos) {
        nextResendNanosByStation.putIfAbsent(station, nowNanos);
    }

    void recordConfirmation(@Nullable String station) {
        nextResendNanosByStation.remove(station);
    }

    boolean tryAcquireResend(@Nullable String station, long nowNanos) {
        Long nextNanos = nextResendNanosByStation.get(station);
        if (nextNanos != null && nowNanos < nextNanos) {
            return false;
        }
        nextResendNanosByStation.replace(station, nowNanos + Timing.MIN_BACKOFF_NANOS);
        return true;
    }
}
