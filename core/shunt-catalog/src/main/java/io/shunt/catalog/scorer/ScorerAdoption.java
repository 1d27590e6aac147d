package io.shunt.catalog.scorer;

import io.shunt.catalog.CatalogMessages;
import io.shunt.catalog.CatalogState;
import io.shunt.catalog.ReplicatedLog;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.ScorerReport;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * On the leader, replaces the digest of the scorers' settings by the digest with their code that most workers have. It waits
 * until the workers that have not reported cannot change the outcome, so the start order has no effect. A tie is left to
 * the operator.
 */
public final class ScorerAdoption implements Component {

    private final EventLoop clock;
    private final ReplicatedLog log;
    private final BooleanSupplier canPropose;
    private final Map<String, Long> digestByWorkerId = new TreeMap<>();
    private ClusterState topology = ClusterState.getDefaultInstance();

    private boolean isAppending;

    public ScorerAdoption(EventLoop clock, ReplicatedLog log, BooleanSupplier canPropose) {
        this.clock = clock;
        this.canPropose = canPropose;

        this.log = log;
    }

    @Override
    public void onTopology(Topology newTopology) {
        topology = newTopology.getState();
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        CatalogMessage message = CatalogMessages.unwrap(sender, envelope);
        if (message.hasScorerReport()) {
            onReport(sender.getId(), message.getScorerReport());
        }
    }

    private void onReport(String workerId, ScorerReport report) {
        if (!canPropose.getAsBoolean()
                || topology.getEpoch() == 0
                || isAppending
                || !ScorerRegistration.isPending(report, topology)) {
            return;
        }
        digestByWorkerId.put(workerId, report.getConfiguredDigest());
        Long digest = findCommonestDigest();
        if (digest != null) {
            isAppending = true;
            // The command has no effect if another has taken its epoch. The workers then report again.
            log.append(
                    CatalogState.createTopologyCommand(
                            topology,
                            topology.toBuilder()
                                    .setEpoch(topology.getEpoch() + 1)
                                    .setScorerDigest(digest)
                                    .build(),
                            clock.wallTimeMillis()),
                    _ -> isAppending = false);
        }
    }

    /** Returns null while another digest may be on as many workers. */
    private @Nullable Long findCommonestDigest() {
        Map<Long, Integer> workerCountByDigest = new TreeMap<>();
        int silentWorkerCount = 0;
        for (Member worker : new Topology(topology).getWorkers()) {
            Long digest = digestByWorkerId.get(worker.getId());
            if (digest == null) {
                silentWorkerCount++;
            } else {
                workerCountByDigest.merge(digest, 1, Integer::sum);
            }
        }
        List<Map.Entry<Long, Integer>> ranking = workerCountByDigest.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Collections.reverseOrder()))
                .toList();
        int secondCount = ranking.size() > 1 ? ranking.get(1).getValue() : 0;
        return !ranking.isEmpty() && ranking.getFirst().getValue() > secondCount + silentWorkerCount
                ? ranking.getFirst().getKey()
                : null;
    }
}
