package io.shunt.query;

import io.shunt.query.cost.NodeRanking;
import io.shunt.query.cost.SchedulerConfig;
import io.shunt.query.cost.ScorerOrder;
import io.shunt.query.cost.Tuning;
import io.shunt.query.replan.CardinalityRule;
import io.shunt.query.replan.HealthRule;
import io.shunt.query.replan.RejectionRule;
import io.shunt.query.replan.ReplanRule;
import io.shunt.query.replan.TimeRule;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.TreeMap;
import java.util.function.Function;

/** Everything that decides where rows run and when they move. Rules hold state, so each coordinator has its own policy. */
public record SchedulingPolicy(
        SchedulerConfig config, NodeRanking ranking, List<ReplanRule> rules, ScorerOrder scorerOrder) {
    public static final String DEFAULT_NAME = "adaptive";

    public SchedulingPolicy(SchedulerConfig config, NodeRanking ranking, List<ReplanRule> rules) {
        this(config, ranking, rules, ScorerOrder.BY_COST);
    }

    /** A service through which benchmarks and tests supply other policies. */
    public interface Provider {
        /** Each factory takes its keys from the tuning. */
        Map<String, Function<Tuning, SchedulingPolicy>> getFactoriesByName();
    }

    public static SchedulingPolicy createDefault(Tuning tuning) {
        var config = new SchedulerConfig(tuning);
        return new SchedulingPolicy(
                config,
                NodeRanking.EARLIEST_FINISH,
                List.of(new RejectionRule(), new CardinalityRule(), new HealthRule(config), new TimeRule(config)));
    }

    /** Throws {@link IllegalArgumentException} for an unknown name, tuning key or value. */
    public static SchedulingPolicy create(String name, Map<String, String> tuningValues) {
        Map<String, Function<Tuning, SchedulingPolicy>> factoryByName =
                new TreeMap<>(Map.of(DEFAULT_NAME, SchedulingPolicy::createDefault));
        ServiceLoader.load(Provider.class).forEach(provider -> factoryByName.putAll(provider.getFactoriesByName()));
        Function<Tuning, SchedulingPolicy> factory = factoryByName.get(name);
        if (factory == null) {
            throw new IllegalArgumentException("policy=\"" + name + "\", expected one of " + factoryByName.keySet());
        }
        var tuning = new Tuning(tuningValues);
        SchedulingPolicy policy = factory.apply(tuning);
        tuning.requireAllTaken();
        return policy;
    }
}
