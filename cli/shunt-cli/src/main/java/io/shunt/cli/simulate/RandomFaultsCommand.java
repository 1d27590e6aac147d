package io.shunt.cli.simulate;

import io.shunt.simulator.RandomFaultRun;
import io.shunt.simulator.Scenario;
import java.io.PrintWriter;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Runs a range of seeds of the random-fault mode. */
@Command(
        name = "random-faults",
        description = "Runs small clusters under random faults, and checks the promises, invariants and recovery.")
final class RandomFaultsCommand implements Callable<Integer> {
    private static final int PROGRESS_INTERVAL = 500;

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Mixin
    private SeedRange seeds = new SeedRange();

    private final Map<String, Long> totals = new TreeMap<>();
    private int finishedCount;
    private int failedCount;
    private int excusedCount;

    @Override
    public Integer call() {
        seeds.runAll(RandomFaultRun::run, this::recordRun);
        totals.forEach((name, total) -> spec.commandLine().getOut().printf("%,15d %s%n", total, name));
        return failedCount == 0 ? 0 : 1;
    }

    private void recordRun(RandomFaultRun run) {
        PrintWriter out = spec.commandLine().getOut();
        if (seeds.getCount() == 1) {
            Scenario scenario = run.scenario();
            out.printf(
                    "policy=%s tuning=%s%n%s%n",
                    scenario.policy(), scenario.tuning(), scenario.workload().json());
        }
        if (!run.failures().isEmpty()) {
            failedCount++;
            run.failures().stream()
                    .limit(seeds.getCount() == 1 ? Long.MAX_VALUE : 1)
                    .forEach(failure -> spec.commandLine().getErr().println("seed=" + run.seed() + ": " + failure));
        }
        excusedCount += run.excusedMisses().size();
        run.excusedMisses().forEach(miss -> out.println("seed=" + run.seed() + ": excused " + miss));
        run.totals().forEach((name, count) -> totals.merge(name, count, Long::sum));
        if (++finishedCount % PROGRESS_INTERVAL == 0 || finishedCount == seeds.getCount()) {
            out.printf(
                    "%d of %d seeds ran, %d failed, %d misses excused%n",
                    finishedCount, seeds.getCount(), failedCount, excusedCount);
            out.flush();
        }
    }
}
