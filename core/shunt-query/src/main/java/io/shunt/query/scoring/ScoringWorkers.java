package io.shunt.query.scoring;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.EventLoop;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The workers that can score, and those among them whose scorers have lately failed for every row. */
final class ScoringWorkers {
    /** After this time, one failed exchange shows whether the worker has recovered. */
    private static final long AVOIDANCE_NANOS = SECONDS.toNanos(1);

    private record Avoidance(long scorerDigest, long expiryNanos) {}

    private final EventLoop loop;
    private final Predicate<String> isResponsive;
    private final Map<String, Avoidance> avoidanceByWorkerId = new HashMap<>();
    private List<String> workerIds = List.of();

    ScoringWorkers(EventLoop loop, Predicate<String> isResponsive) {
        this.loop = loop;
        this.isResponsive = isResponsive;
    }

    void setTopology(Topology topology) {
        workerIds = topology.getWorkers().stream()
                .filter(member -> !member.getDraining())
                .map(Member::getId)
                .toList();
        avoidanceByWorkerId.keySet().retainAll(workerIds);
    }

    void avoidWorker(String workerId, long scorerDigest) {
        avoidanceByWorkerId.put(workerId, new Avoidance(scorerDigest, loop.nanoTime() + AVOIDANCE_NANOS));
    }

    boolean isAvoided(String workerId, long scorerDigest) {
        Avoidance avoidance = avoidanceByWorkerId.get(workerId);
        return avoidance != null
                && avoidance.scorerDigest() == scorerDigest
                && loop.nanoTime() < avoidance.expiryNanos();
    }

    /** Returns a random one of the best workers outside {@code excludedIds}, or null if there is none. */
    @Nullable
    String chooseWorker(long scorerDigest, Set<String> excludedIds) {
        String bestId = null;
        int bestRank = Integer.MAX_VALUE;
        int firstIndex = loop.random().nextInt(Math.max(1, workerIds.size()));
        for (int offset = 0; offset < workerIds.size() && bestRank > 0; offset++) {
            String workerId = workerIds.get((firstIndex + offset) % workerIds.size());
            int rank = (isAvoided(workerId, scorerDigest) ? 2 : 0) + (isResponsive.test(workerId) ? 0 : 1);
            if (rank < bestRank && !excludedIds.contains(workerId)) {
                bestId = workerId;
                bestRank = rank;
            }
        }
        return bestId;
    }
}
