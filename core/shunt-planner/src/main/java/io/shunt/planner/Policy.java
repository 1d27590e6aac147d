package io.shunt.planner;

/**
 * The scheduling mechanisms that are enabled. The product is {@code adaptive}; the other policies, and the tuning keys
 * that disable one mechanism, exist to measure it against.
 *
 * @param reshapes whether a move may change the machine class, fusion and parallelism, and not only the node
 * @param receiverAdmission whether workers reject fragments that they would finish outside the validity range
 * @param shedsQueries whether queries that cannot finish are refused at admission
 * @param sharesHealth whether new fragments avoid a node that another query found silent
 * @param streamCosts whether row costs are learned for each stream
 * @param routesByVersion whether joins avoid nodes that reported lacking the pinned version
 * @param spareUtilization below this utilization of the join workers, packets are spent on latency; above it, they are saved
 * @param hedgePercentile the latency percentile after which {@link Recovery#HEDGE} duplicates a fragment
 * @param hedgeBudget duplicates for each first attempt
 */
public record Policy(
        Selection selection,
        Recovery recovery,
        boolean reshapes,
        boolean receiverAdmission,
        boolean shedsQueries,
        boolean sharesHealth,
        boolean streamCosts,

        boolean routesByVersion,
        double spareUtilization,
        double hedgePercentile,
        double hedgeBudget) {

    /** How a node is chosen for a fragment. */
    public enum Selection {
        /** The earliest predicted finish in a random sample. */
        SAMPLED_COST,
        /** The earliest predicted finish of all nodes. */
        GLOBAL_MINIMUM,
        /** The better of two random nodes by observed latency and outstanding requests. */
        LATENCY
    }

    /** What happens to a fragment that is late. */
    public enum Recovery {
        NONE,
        HEDGE,
        REPLAN
    }

    /** Returns the named policy, with the overrides that it removes from {@code tuning}. */
    public static Policy parse(String name, Tuning tuning) {
        boolean adaptive = name.equals("adaptive") || name.equals("reroute-only");
        Recovery recovery = switch (name) {
            case "adaptive", "reroute-only", "greedy" -> Recovery.REPLAN;
            case "hedge" -> Recovery.HEDGE;
            case "static" -> Recovery.NONE;
            default ->
                throw new IllegalArgumentException(
                        "policy=\"" + name + "\", expected adaptive, static, hedge, greedy or reroute-only");
        };
        boolean replans = recovery == Recovery.REPLAN;
        Selection selection = recovery == Recovery.HEDGE
                ? Selection.LATENCY
                : tuning.takeBoolean("random_sampling", !name.equals("greedy"))
                        ? Selection.SAMPLED_COST
                        : Selection.GLOBAL_MINIMUM;
        return new Policy(
                selection,
                recovery,
                replans && !name.equals("reroute-only"),
                tuning.takeBoolean("receiver_admission", adaptive),
                tuning.takeBoolean("shedding", true),
                tuning.takeBoolean("shared_health", replans),
                tuning.takeBoolean("stream_costs", recovery != Recovery.HEDGE),
                tuning.takeBoolean("version_routing", true),
                tuning.takeNumber("spare_utilization", 0.75),
                tuning.takeNumber("hedge_percentile", 75),
                tuning.takeNumber("hedge_budget", 0.4));
    }
}
