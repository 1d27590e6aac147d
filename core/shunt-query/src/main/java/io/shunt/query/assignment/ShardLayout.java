package io.shunt.query.assignment;

import io.shunt.protocol.Assignment;
import io.shunt.protocol.wire.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Divides the workers among the default homes, alike on every coordinator. A <i>shard</i> is one home and the workers
 * that it uses before it borrows others. Each worker serves several shards, so a shard with more than its share of rows gets
 * more of their time. A spare loop uses the workers of one of the shards.
 */
public final class ShardLayout {
    private final int shardCount;
    private final int shardIndex;
    private final int minWorkerCount;
    private final int shardsPerWorker;

    /** Describes the shard of {@code loopId}, which has at least {@code minWorkerCount} workers of each kind. */
    public ShardLayout(Assignment assignment, String loopId, int minWorkerCount, int shardsPerWorker) {
        shardCount = Math.max(1, assignment.getDefaultHomeCount());
        List<String> loopIds = assignment.getLoops().stream().map(Member::getId).toList();
        shardIndex = Math.max(0, loopIds.indexOf(loopId)) % shardCount;
        this.minWorkerCount = minWorkerCount;
        this.shardsPerWorker = shardsPerWorker;
    }

    /** Returns the share of a worker's window that a shard may fill. */
    public double getWorkerShare() {
        return 1.0 / Math.min(shardCount, shardsPerWorker);
    }

    /** Returns the share of its workers that a shard gets when all shards are equally busy, in a fleet of {@code workerCount}. */
    public double getFairShare(int workerCount) {
        return 1.0 / Math.min(shardCount, countLinks(workerCount));
    }

    /** Returns how many shards each worker serves, unless there are fewer. */
    private int countLinks(int workerCount) {
        return Math.max(shardsPerWorker, Math.ceilDiv(minWorkerCount * shardCount, Math.max(1, workerCount)));
    }

    /** Returns those of {@code workers} that serve the shard. Each shard gets an even share of every zone and rack. */
    public List<Member> selectWorkers(List<Member> workers) {
        int linkCount = countLinks(workers.size());
        if (linkCount >= shardCount) {
            return workers;
        }
        List<Member> sortedWorkers = workers.stream()
                .sorted(Comparator.comparing(Member::getRole)
                        .thenComparingInt(Member::getZone)
                        .thenComparingInt(Member::getRack))
                .toList();
        List<Member> selectedWorkers = new ArrayList<>();
        List<Integer> shardOrder =
                new ArrayList<>(IntStream.range(0, shardCount).boxed().toList());
        var random = new SplittableRandom(shardCount);
        for (int index = 0; index < sortedWorkers.size(); index++) {
            if (index % shardCount == 0) {
                // With a new order for each run of workers, a shard shares some workers with every other shard.
                Collections.shuffle(shardOrder, random);
            }
            if (Math.floorMod(shardOrder.get(shardIndex) - index, shardCount) < linkCount) {
                selectedWorkers.add(sortedWorkers.get(index));
            }
        }
        return selectedWorkers;
    }
}
