package io.shunt.protocol.auth;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.runtime.RateLimiter;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Limits the request rate of each token. Thread-safe. */
public final class RequestRates {
    /** Above the number of valid tokens, so only the entries of revoked ones can fill the map. */
    private static final int MAX_TOKEN_COUNT = 4_096;

    private final Map<ByteString, RateLimiter> limiterByTokenHash = new ConcurrentHashMap<>();
    private final int requestsPerSecond;

    /** A token may also send {@code requestsPerSecond} requests at once. */
    public RequestRates(int requestsPerSecond) {
        this.requestsPerSecond = requestsPerSecond;
    }

    /** Counts one request of an authenticated token, or throws {@code OVERLOADED}. */
    public void admitRequest(ByteString tokenHash, long nowNanos) {
        if (limiterByTokenHash.size() > MAX_TOKEN_COUNT) {
            limiterByTokenHash.clear();
        }
        RateLimiter limiter = limiterByTokenHash.computeIfAbsent(
                tokenHash, _ -> new RateLimiter(SECONDS.toNanos(1) / requestsPerSecond, requestsPerSecond));
        if (!limiter.tryAcquire(nowNanos)) {
            throw new ShuntException(
                    ErrorCode.OVERLOADED,
                    "cause=rate_limit: the token is past the limit of " + requestsPerSecond + " requests per second");
        }
    }
}
