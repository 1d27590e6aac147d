package io.shunt.query.plan;

import io.shunt.protocol.CoordinatorRouting;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Divides a cluster into shards, alike on every coordinator. A shard has some replica groups, the coordinators that
 * run the sweeps over them, and the workers that those coordinators use.
 *
 * <p>All sweeps over a shard meet in the queue of its first healthy coordinator, where the earliest deadline goes first.
 * Each worker serves several shards, so a shard with more than its share of rows borrows the others' capacity.
 */
public final class ShardLayout {
    private final Topology topology;
    private final List<Member> coordinators;
    private final int shardCount;
    private final int shardsPerWorker;

    public ShardLayout(Topology topology, int groupsPerShard, int joinWorkersPerShard, int shardsPerWorker) {
        this.topology = topology;
        int groupCount = topology.getState().getGroupsCount();
        // The leading coordinators get the most screens and relay the pins, so the shards start from the other end.
        coordinators = CoordinatorRouting.listCoordinators(topology.getState()).reversed();
        int joinWorkerCount = topology.getMembers(NodeRole.RULE).size()
                + topology.getMembers(NodeRole.MIXED).size();
        shardCount = Math.clamp(
                Math.max(Math.ceilDiv(groupCount, groupsPerShard), Math.ceilDiv(joinWorkerCount, joinWorkersPerShard)),
                1,
                Math.max(1, Math.min(groupCount, coordinators.size())));
        this.shardsPerWorker = shardsPerWorker;
    }

    public Topology getTopology() {
        return topology;
    }

    public int getShardCount() {
        return shardCount;
    }

    /** Returns the share of its workers that a shard gets when all shards are equally busy. */
    public double getWorkerShare() {
        return 1.0 / Math.min(shardCount, shardsPerWorker);
    }

    public int getShardOfGroup(int groupId) {
        return groupId % shardCount;
    }

    /** Returns every coordinator, in the order in which a part of this shard prefers them: the shard's own first. */
    public List<Member> listCoordinators(int shardIndex) {
        return IntStream.range(0, coordinators.size())
                .boxed()
                .sorted(Comparator.comparingInt(index -> Math.floorMod(index - shardIndex, shardCount)))
                .map(coordinators::get)
                .toList();
    }

    /** Returns those of {@code workers} that serve the shard of a coordinator. Each shard gets an even share of every rack. */
    public List<Member> selectWorkers(List<Member> workers, String coordinatorId, int minCount) {
        int linkCount = Math.max(shardsPerWorker, Math.ceilDiv(minCount * shardCount, Math.max(1, workers.size())));
        if (linkCount >= shardCount) {
            return workers;
        }
        int shardIndex =
                Math.max(0, coordinators.stream().map(Member::getId).toList().indexOf(coordinatorId)) % shardCount;
        List<Member> sortedWorkers = workers.stream()
                .sorted(Comparator.comparing(Member::getRole).thenComparingInt(Member::getRack))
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
