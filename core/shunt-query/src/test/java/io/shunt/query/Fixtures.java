package io.shunt.query;

import com.google.protobuf.ByteString;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.WorkerLoad;
import io.shunt.query.cost.CostModel;
import io.shunt.query.cost.NodeModel;
import io.shunt.query.cost.NodePool;
import io.shunt.query.cost.SchedulerConfig;
import io.shunt.query.cost.Tuning;
import io.shunt.query.plan.Snapshot;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The default configuration, and small models for tests. */
public final class Fixtures {
    public static final SchedulerConfig CONFIG = new SchedulerConfig(new Tuning(Map.of()));
    public static final long MILLISECOND = 1_000_000;
    public static final long SCORE_NANOS = 200_000;
    public static final long JOIN_NANOS = 400_000;
    public static final Snapshot SNAPSHOT =
            new Snapshot(7, ByteString.copyFromUtf8("hash"), 4, 42, List.of("risk", "fraud"), ScorerSet.NONE);

    private Fixtures() {}

    public static NodeModel createNode(double speed, double utilization) {
        var node = new NodeModel(Member.newBuilder().setId("worker").build());
        node.recordLoad(createLoad(speed, utilization), 0, 0);
        return node;
    }

    public static WorkerLoad createLoad(double speed, double utilization) {
        return WorkerLoad.newBuilder()
                .setSpeed((float) speed)
                .setScoreSpeed((float) speed)
                .setUtilization((float) utilization)
                .setParallelism(1)
                .build();
    }

    public static void fillPool(NodePool pool, int nodeCount, double speed, double utilization) {
        List<NodeModel> nodes = Stream.generate(() -> createNode(speed, utilization))
                .limit(nodeCount)
                .toList();
        pool.setNodes(nodes, nodes);
    }

    /** Returns a model of four idle workers in each pool that has learned the costs of rows. */
    public static CostModel createCostModel() {
        var model = new CostModel(CONFIG);
        fillPool(model.getIntakePool(), 4, 1, 0);
        fillPool(model.getJoinPool(), 4, 1, 0);
        for (int sample = 0; sample < 1_000; sample++) {
            model.getScorer(0).getCosts().record(0, SCORE_NANOS);
            model.getScorer(1).getCosts().record(0, SCORE_NANOS);
            model.getJoinCosts().record(0, JOIN_NANOS);
        }
        return model;
    }

    /** Returns a topology over four racks, whose group {@code N} has the stations {@code aN} and {@code bN}. */
    public static Topology createTopology(int groupCount, int workerCount, int coordinatorCount) {
        ClusterState.Builder state = ClusterState.newBuilder();
        for (int index = 0; index < groupCount; index++) {
            state.addGroups(ReplicaGroup.newBuilder()
                    .setId(index)
                    .addStations("a" + index)
                    .addStations("b" + index));
        }
        for (int index = 0; index < workerCount + coordinatorCount; index++) {
            state.addMembers(Member.newBuilder()
                    .setId("node-" + index)
                    .setRole(index < workerCount ? NodeRole.RULE : NodeRole.COORDINATOR)
                    .setRack(index % 4));
        }
        return new Topology(state.build());
    }
}
