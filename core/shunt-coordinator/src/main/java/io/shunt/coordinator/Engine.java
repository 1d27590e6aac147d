package io.shunt.coordinator;

import io.shunt.coordinator.scoring.ScoreRecovery;
import io.shunt.planner.CostModel;
import io.shunt.planner.HedgeTimer;
import io.shunt.planner.Planner;
import io.shunt.planner.Policy;
import io.shunt.protocol.EventLoop;
import io.shunt.protocol.NodeContext;
import io.shunt.protocol.RowVerdictCodec;
import io.shunt.protocol.ScanParser;
import io.shunt.protocol.ScanWriter;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.NodeRole;

/** The state that all queries of a coordinator share. */
final class Engine {
    final String nodeId;
    final EventLoop loop;
    final SchedulerSettings settings;
    final Policy policy;
    final CostModel model;
    final Planner planner;
    final HedgeTimer hedgeTimer;
    final HealthMonitor health;
    final Dispatcher dispatcher;
    final ScoreRecovery scoreRecovery;
    final SchedulerMetrics metrics;
    final MemoryBudget memory;
    final ScanWriter scanWriter;
    final Admission admission;
    final LoopLoad load;
    final ScanParser scanParser = new ScanParser();
    final RowVerdictCodec rowCodec = new RowVerdictCodec();
    final HandoverEstimator handover = new HandoverEstimator();

    Topology topology = new Topology(ClusterState.getDefaultInstance());
    /** The version of the newest pin; 0 until the catalog has one. */
    long newestRuleVersion;

    int coordinatorCount;

    Engine(NodeContext context, SchedulerSettings settings, long maxHeapBytes, ScanWriter scanWriter) {
        this.memory = new MemoryBudget(maxHeapBytes / 2);
        this.nodeId = context.nodeId();
        this.loop = context.loop();
        this.settings = settings;
        this.load = new LoopLoad(loop);
        this.policy = settings.policy();
        this.scanWriter = scanWriter;
        this.model = new CostModel(policy);
        this.planner = new Planner(policy, model, loop.random());
        this.admission = new Admission(policy, model);
        this.hedgeTimer = new HedgeTimer(policy);
        this.metrics = new SchedulerMetrics(context.metrics());
        this.health = new HealthMonitor(context, settings, model);
        this.dispatcher = new Dispatcher(loop, health);
        this.scoreRecovery = new ScoreRecovery(context, workerId -> {
            WorkerLink link = health.findLink(workerId);
            return link != null && !link.suspect;
        });
        context.metrics().registerGauge("buffered_row_bytes", memory::getUsedBytes);
    }

    void setTopology(Topology newTopology) {
        if (newTopology.getEpoch() >= topology.getEpoch() && !newTopology.equals(topology)) {
            topology = newTopology;
            coordinatorCount = newTopology.getMembers(NodeRole.COORDINATOR).size();
            health.setTopology(newTopology);
            scoreRecovery.onTopology(newTopology);
            admission.setFleetSize(coordinatorCount, newTopology.getState().getGroupsCount());
        }
    }
}
