package io.shunt.flink;

import static java.util.Objects.requireNonNull;

import io.shunt.bench.RunPlan;
import io.shunt.bench.Stack;
import io.shunt.bench.peer.PeerPlans;
import io.shunt.cli.ShuntCommand;
import io.shunt.cli.bench.BenchCommand;
import io.shunt.launcher.ClusterDirectory;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.transport.NettyEventLoop;
import io.shunt.workload.Workload;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** Runs {@code shunt bench} on Flink, on one host. */
public final class FlinkStack implements Stack {
    private static final List<String> SUPPORTED_FAULT_KINDS =
            List.of("pause", "kill", "slow_cpu", "slow_instructions", "scorer_error", "connection_stall", "delay");

    private @Nullable Workload workload;

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    static CommandLine createCommandLine() {
        return ShuntCommand.configure(new CommandLine(new BenchCommand(new FlinkStack())));
    }

    @Override
    public RunPlan adaptPlan(RunPlan plan) {
        workload = plan.parseWorkload();
        if (workload.queries().stream().anyMatch(Workload.SweepClass.class::isInstance)) {
            throw new IllegalArgumentException(
                    "queries has type=sweep, expected only screens, because the Flink job stores no scans");
        }
        return PeerPlans.adaptPlan(
                plan,
                "flink-" + JobLayout.fromEnvironment().name().toLowerCase(Locale.ROOT),
                SUPPORTED_FAULT_KINDS,
                FlinkTuning.PARAMETERS.describeOverrides(),
                /* auditRowCount= */ 0);
    }

    @Override
    public Class<?> getNodeMainClass() {
        return FlinkNode.class;
    }

    @Override
    public Connection connect(NettyEventLoop loop, Metrics metrics, ClusterDirectory directory) {
        var client = new FlinkClient(loop, metrics, directory, requireNonNull(workload));
        return new Connection(client.getEngine(), client::close);
    }
}
