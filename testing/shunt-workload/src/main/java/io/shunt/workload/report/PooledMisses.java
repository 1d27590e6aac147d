package io.shunt.workload.report;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The misses of one class, summed over several runs. */
public record PooledMisses(long queryCount, long missCount, long floorMissCount, Map<String, Long> causes) {
    public static PooledMisses pool(List<Report.ClassSummary> runs) {
        Map<String, Long> causes = new TreeMap<>();
        runs.forEach(run -> run.causes().forEach((cause, count) -> causes.merge(cause, count, Long::sum)));
        return new PooledMisses(
                runs.stream().mapToLong(Report.ClassSummary::queries).sum(),
                runs.stream().mapToLong(Report.ClassSummary::missed).sum(),
                runs.stream().mapToLong(Report.ClassSummary::floorMissed).sum(),
                causes);
    }

    public double getMissRate() {
        return ClassStatistics.computeShare(missCount, queryCount);
    }
}
