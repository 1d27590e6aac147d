package io.shunt.workload;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A validated workload file, whose fields workloads/README.md describes. Every time is in nanoseconds since the end of
 * warm-up, so it is negative during warm-up.
 *
 * @param json the file with its overrides applied, which parses to an equal workload
 */
public record Workload(
        String name,
        long seed,
        long warmupNanos,
        long durationNanos,
        Cluster cluster,
        Scans scans,
        Rules rules,
        Cost cost,
        Clients clients,
        List<QueryClass> queries,
        List<Fault> faults,
        List<Window> reportWindows,
        String json) {
    /** The end of a fault that has no duration. It is later than any run, and adding a time to it cannot overflow. */
    public static final long FOREVER_NANOS = Long.MAX_VALUE / 4;

    public SplittableRandom createRandom(String purpose, long index) {
        return Seeds.createRandom(seed, purpose, index);
    }

    /** Returns a time by which every query has passed its deadline. */
    public long getEndNanos() {
        return durationNanos + getMaxDeadlineNanos();
    }

    /** Returns the classes of the report: those of {@code queries}, and one for the queries that hold a poison row. */
    public List<String> getClassNames() {
        return Stream.concat(
                        queries.stream().map(QueryClass::name),
                        Stream.ofNullable(cost.poisonRows() == null ? null : "poison_rows"))
                .toList();
    }

    public int getPoisonClassIndex() {
        return queries.size();
    }

    public long getMaxDeadlineNanos() {
        return queries.stream()
                .mapToLong(query -> (long) Math.ceil(query.deadlineNanos().high()))
                .max()
                .orElse(0);
    }

    /**
     * The processes and their environment.
     *
     * @param repairAfter null for the product's default
     * @param cpuLimits cores for each process; a role without an entry is unlimited
     */
    public record Cluster(
            Map<Role, Integer> counts,
            int rackCount,
            int zoneCount,
            @Nullable Duration repairAfter,
            Map<Role, Double> cpuLimits,
            long sameRackRttNanos,
            long crossRackRttNanos) {
        public int getCount(Role role) {
            return counts.getOrDefault(role, 0);
        }

        /** Returns the cores of each process of {@code role}, or 0 if it is unlimited. */
        public double getCpuLimit(Role role) {
            return cpuLimits.getOrDefault(role, 0.0);
        }

        public int getZone(Node node) {
            return node.rack() % zoneCount;
        }

        public List<Node> getNodes(Role role) {
            return IntStream.range(0, getCount(role))
                    .mapToObj(index -> new Node(role.getLabel() + "-" + index, role, index, index % rackCount))
                    .toList();
        }

        public List<Node> getNodes() {
            return Stream.of(Role.values())
                    .flatMap(role -> getNodes(role).stream())
                    .toList();
        }
    }

    /** The scan traffic, with {@code reshuffleAtNanos} in ascending order. */
    public record Scans(
            double ratePerSecond,
            int streamCount,
            double streamZipf,
            double keyZipf,
            List<Burst> bursts,
            List<Long> reshuffleAtNanos,
            double resendShare,
            Range resendAfterNanos) {
        /** Returns how many reshuffles have happened at {@code timeNanos}. */
        public int getEpoch(long timeNanos) {
            int epoch = 0;
            while (epoch < reshuffleAtNanos.size() && reshuffleAtNanos.get(epoch) <= timeNanos) {
                epoch++;
            }
            return epoch;
        }
    }

    /** Multiplies the rate of the {@code hottestStreamCount} busiest streams. */
    public record Burst(long startNanos, long endNanos, double factor, int hottestStreamCount) {}

    /** The catalog and its changes. {@code changeEveryNanos} is null if there are no periodic changes. */
    public record Rules(
            int count,
            double hitRate,
            @Nullable Range changeEveryNanos,
            Range rulesPerChange,
            double hotKeyShare,
            double shadowShare,
            List<ExtraChange> extraChanges) {}

    public record ExtraChange(long atNanos, int ruleCount, long revertAfterNanos) {}

    /**
     * The stand-ins' cost for each row.
     *
     * @param scoreWaitNanos the time in which the scorer blocks without using CPU
     * @param usesScorerProcess whether the scorers run in child processes of the workers
     * @param scorerActivationNanos the ascending times at which the same stand-ins are activated under a new digest
     * @param scoresOnDemand whether the first stand-in is {@code on_demand} too
     */
    public record Cost(
            long scoreNanos,
            long scoreWaitNanos,
            long joinNanos,
            double heavyRowShare,
            Range heavyRowFactor,
            boolean heavyByStream,
            @Nullable PoisonRows poisonRows,
            @Nullable SecondScorer secondScorer,
            boolean usesScorerProcess,
            boolean scoresOnDemand,
            List<Long> scorerActivationNanos) {}

    /** A further stand-in, on whose score the verdicts of only some scans depend. */
    public record SecondScorer(long scoreNanos, long waitNanos, List<Double> neededShares) {
        public static final String NAME = "second";

        /** Returns the share of the scans that need the score after {@code epoch} reshuffles. */
        public double getNeededShare(int epoch) {
            return neededShares.get(epoch % neededShares.size());
        }
    }

    /** One scan in each interval of {@code everyNanos}, on which every worker's scorer takes {@code blockNanos}. */
    public record PoisonRows(Range everyNanos, Range blockNanos) {}

    /** The callers of the whole run. */
    public record Clients(int count, ClientInterface clientInterface) {}

    /** The public interface through which the callers send their queries. */
    public enum ClientInterface {
        JAVA,
        GATEWAY,
        HTTP
    }

    /** Queries that are reported together. */
    public sealed interface QueryClass {
        String name();

        Range deadlineNanos();
    }

    public record ScreenClass(String name, Range deadlineNanos, Range scansPerQuery) implements QueryClass {}

    public record SweepClass(
            String name,
            Range deadlineNanos,
            double ratePerSecond,
            Range stationCount,
            Range windowNanos,
            Range lagNanos,
            Range perRuleChange,
            @Nullable Range selectivity)
            implements QueryClass {}

    public record Window(String name, long startNanos, long endNanos) {}
}
