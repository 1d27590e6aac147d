package io.shunt.baselines;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.query.SchedulingPolicy;
import io.shunt.query.cost.NodeModel;
import io.shunt.query.cost.NodeRanking;
import io.shunt.query.cost.SchedulerConfig;
import io.shunt.query.cost.ScorerOrder;
import io.shunt.query.cost.Tuning;
import io.shunt.query.replan.HealthRule;
import io.shunt.query.replan.ReplanRule;
import io.shunt.query.replan.TaskStatus;
import io.shunt.query.replan.Trigger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The policies against which the product is measured. All shed load as it does, and none binds rows late. */
public final class BaselinePolicies implements SchedulingPolicy.Provider {
    private static final long UNLIMITED = 1_000_000;

    /** Most queries end sooner and cancel their tasks, so probes do not become a baseline's failure detector. */
    static final long MIN_PROBED_TASK_AGE_NANOS = SECONDS.toNanos(1);

    /** Sends work again that its node has refused or lost, as any RPC client would. */
    private static final ReplanRule RETRY = (task, _) -> task.getState() == TaskStatus.State.RUNNING
            ? null
            : new ReplanRule.Decision.Replace(Trigger.REJECTION, task.getNode() + " did not run the task");

    /** Only a probe shows that the network has lost a task or its reply. A task that its node lists is never replaced. */
    private static final ReplanRule DETECT_LOSS = (task, nowNanos) -> task.getState() == TaskStatus.State.RUNNING
                    && task.getElapsedNanos(nowNanos) >= MIN_PROBED_TASK_AGE_NANOS
                    && task.isQuiet(nowNanos)
            ? new ReplanRule.Decision.Probe()
            : null;

    @Override
    public Map<String, Function<Tuning, SchedulingPolicy>> getFactoriesByName() {
        Map<String, Function<Tuning, SchedulingPolicy>> factoryByName = new HashMap<>(Map.of(
                "static",
                BaselinePolicies::createStatic,
                "hedge",
                BaselinePolicies::createHedge,
                "greedy",
                BaselinePolicies::createGreedy,
                "reroute-only",
                BaselinePolicies::createRerouteOnly,
                "score-first",
                tuning -> createOrdered((onDemandScorers, _) -> onDemandScorers, tuning),
                "join-first",
                tuning -> createOrdered((_, _) -> ScorerSet.NONE, tuning),
                // It reverses the order at every checkpoint.
                "switch-order",
                tuning -> createOrdered(ScorerSet::minus, tuning)));
        for (ForcedReplanRule.Checkpoint checkpoint : ForcedReplanRule.Checkpoint.values()) {
            factoryByName.put("replan-at-" + checkpoint.getLabel(), tuning -> createForced(checkpoint, tuning));
        }
        return factoryByName;
    }

    private static SchedulerConfig createEarlyBindingConfig(Tuning tuning) {
        tuning.setDefault("window_batches", UNLIMITED);
        tuning.setDefault("batch_overrun_ms", UNLIMITED);
        tuning.setDefault("read_hedge_ratio", UNLIMITED);
        return new SchedulerConfig(tuning);
    }

    private static SchedulingPolicy createStatic(Tuning tuning) {
        return new SchedulingPolicy(
                createEarlyBindingConfig(tuning), NodeRanking.EARLIEST_FINISH, List.of(RETRY, DETECT_LOSS));
    }

    private static SchedulingPolicy createHedge(Tuning tuning) {
        tuning.setDefault("sample_size", 2);
        SchedulerConfig config = createEarlyBindingConfig(tuning);
        var hedging = new Hedging(
                tuning.takeNumber("hedge_percentile", 75, 1) / 100,
                tuning.takeNumber("hedge_budget", 0.4, 0),
                new HealthRule(config));
        return new SchedulingPolicy(config, hedging, List.of(RETRY, hedging));
    }

    private static SchedulingPolicy createGreedy(Tuning tuning) {
        tuning.setDefault("window_batches", UNLIMITED);
        tuning.setDefault("sample_size", UNLIMITED);
        tuning.setDefault("duplicate_budget", UNLIMITED);
        return SchedulingPolicy.createDefault(tuning);
    }

    private static SchedulingPolicy createRerouteOnly(Tuning tuning) {
        SchedulingPolicy product = SchedulingPolicy.createDefault(tuning);
        NodeRanking sameClass =
                (node, finishNanos, previousNode) -> previousNode != null && isIntake(previousNode) != isIntake(node)
                        ? Double.POSITIVE_INFINITY
                        : product.ranking().computeRank(node, finishNanos, previousNode);
        return new SchedulingPolicy(product.config(), sameClass, product.rules());
    }

    private static boolean isIntake(NodeModel node) {
        return node.getMember().getRole() == NodeRole.INTAKE;
    }

    private static SchedulingPolicy createOrdered(ScorerOrder order, Tuning tuning) {
        SchedulingPolicy product = SchedulingPolicy.createDefault(tuning);
        return new SchedulingPolicy(product.config(), product.ranking(), product.rules(), order);
    }

    private static SchedulingPolicy createForced(ForcedReplanRule.Checkpoint checkpoint, Tuning tuning) {
        SchedulingPolicy product = SchedulingPolicy.createDefault(tuning);
        List<ReplanRule> rules = new ArrayList<>(product.rules());
        rules.add(new ForcedReplanRule(checkpoint));
        return new SchedulingPolicy(product.config(), product.ranking(), rules);
    }
}
