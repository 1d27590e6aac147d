package io.shunt.client;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.CoordinatorRouting;
import java.util.HashMap;
import java.util.Map;

/**
 * The further coordinators that take screens of one replica group. Even a few screens cost a coordinator all of that
 * group's write packets, so busy coordinators that diverted to each other would all become overloaded.
 */
final class GroupSharing {
    /** From this load, a coordinator takes screens of a further group only from one that stalls. */
    private static final double MAX_INITIAL_LOAD = 0.2;

    private static final long EXPIRY_NANOS = SECONDS.toNanos(1);

    private final Map<CoordinatorLink, Long> expiryNanosByLink = new HashMap<>();

    boolean includes(CoordinatorLink link, long nowNanos) {
        return nowNanos < expiryNanosByLink.getOrDefault(link, 0L);
    }

    /** Returns the load that stands for the cost of diverting a screen to {@code link}. */
    double getAddedLoad(CoordinatorLink link, long nowNanos) {
        return canShare(link, nowNanos) ? 0 : CoordinatorRouting.STALLING_LOAD;
    }

    void recordDiversion(CoordinatorLink link, long nowNanos) {
        if (canShare(link, nowNanos)) {
            expiryNanosByLink.put(link, nowNanos + EXPIRY_NANOS);
        }
    }

    private boolean canShare(CoordinatorLink link, long nowNanos) {
        return link.getLoad() < MAX_INITIAL_LOAD || includes(link, nowNanos);
    }
}
