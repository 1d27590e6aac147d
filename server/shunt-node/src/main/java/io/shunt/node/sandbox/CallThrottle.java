package io.shunt.node.sandbox;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.worker.ThreadThrottle;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * In a scorer process, keeps calls that spin from taking the CPU time of the others. Of the long calls that a query waits
 * for, those with the least CPU time run, one for each processor. A call that only blocks is never suspended.
 */
final class CallThrottle {
    private static final long INTERVAL_MILLIS = 20;
    private static final long LONG_CALL_CPU_NANOS = MILLISECONDS.toNanos(10);

    private final ThreadThrottle throttle = new ThreadThrottle();
    private final Map<Integer, CallServer> serverByIndex = new ConcurrentHashMap<>();

    private record Sample(CallServer server, long cpuNanos) {}

    ThreadThrottle.Lease createLease() {
        return throttle.new Lease();
    }

    void addServer(CallServer server) {
        serverByIndex.put(server.connection.index, server);
    }

    void removeServer(CallServer server) {
        serverByIndex.remove(server.connection.index);
    }

    void setAbandoned(int connectionIndex, boolean isAbandoned) {
        CallServer server = serverByIndex.get(connectionIndex);
        if (server != null) {
            server.isAbandoned = isAbandoned;
        }
    }

    /** Never returns. */
    void throttleCalls() throws InterruptedException {
        int processorCount = Runtime.getRuntime().availableProcessors();
        while (true) {
            Thread.sleep(INTERVAL_MILLIS);
            List<Sample> samples = serverByIndex.values().stream()
                    .map(server -> new Sample(server, server.getRunnableCpuNanos()))
                    .sorted(Comparator.comparingLong(Sample::cpuNanos))
                    .toList();
            int awaitedCallCount = 0;
            for (Sample sample : samples) {
                sample.server()
                        .lease
                        .setThrottled(sample.cpuNanos() >= LONG_CALL_CPU_NANOS
                                && (sample.server().isAbandoned || ++awaitedCallCount > processorCount));
            }
        }
    }
}
