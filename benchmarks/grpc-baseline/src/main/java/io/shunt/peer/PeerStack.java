package io.shunt.peer;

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
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** Runs {@code shunt bench} on the peer stack, on one host. */
public final class PeerStack implements Stack {
    private static final List<String> SUPPORTED_FAULT_KINDS =
            List.of("pause", "slow_cpu", "slow_instructions", "scorer_error", "connection_stall", "delay");

    private @Nullable Workload workload;

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    static CommandLine createCommandLine() {
        return ShuntCommand.configure(new CommandLine(new BenchCommand(new PeerStack())));
    }

    @Override
    public RunPlan adaptPlan(RunPlan plan) {
        workload = plan.parseWorkload();
        return PeerPlans.adaptPlan(
                plan, "peer", SUPPORTED_FAULT_KINDS, PeerTuning.PARAMETERS.describeOverrides(), plan.auditRowCount());
    }

    @Override
    public Class<?> getNodeMainClass() {
        return PeerNode.class;
    }

    @Override
    public Connection connect(NettyEventLoop loop, Metrics metrics, ClusterDirectory directory) {
        var client = new PeerClient(loop, metrics, directory.getConfig(), requireNonNull(workload));
        return new Connection(client.getEngine(), client::close);
    }
}
