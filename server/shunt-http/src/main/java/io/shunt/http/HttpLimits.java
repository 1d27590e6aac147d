package io.shunt.http;

import io.shunt.api.Limits;
import java.time.Duration;

/**
 * The limits of one server.
 *
 * @param maxBufferedBytes the total of the large request bodies in progress, and separately of the large responses
 * @param requestsPerSecond for each token, which may also send this many at once
 * @param idleTimeout from a connection's start or its last response to the end of the next request's headers
 * @param transferTimeout for a whole request body, and for each part of a response
 */
record HttpLimits(
        long maxBodyBytes,
        long maxBufferedBytes,
        int requestsPerSecond,
        int maxConnectionCount,
        Duration idleTimeout,
        Duration transferTimeout) {
    /** A parsed body takes several times its size, so a heap below 448 MiB lowers the body limit. */
    static HttpLimits createForHeap(long maxHeapBytes) {
        return new HttpLimits(
                Math.min(Limits.MAX_REQUEST_BYTES, maxHeapBytes / 7),
                maxHeapBytes / 6,
                Limits.MAX_REQUESTS_PER_SECOND,
                10_000,
                Duration.ofSeconds(120),
                Duration.ofSeconds(30));
    }
}
