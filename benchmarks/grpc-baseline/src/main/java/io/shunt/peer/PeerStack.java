package io.shunt.peer;

import static java.util.Objects.requireNonNull;

import io.shunt.bench.RunPlan;
import io.shunt.bench.Stack;
import io.shunt.cli.ShuntCommand;
import io.shunt.cli.bench.BenchCommand;
import io.shunt.launcher.ClusterDirectory;
import io.shunt.protocol.Metrics;
import io.shunt.transport.NettyEventLoop;
import io.shunt.workload.Fault;
import io.shunt.workload.Workload;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** Runs {@code shunt bench} on the peer stack, on one host. */
public final class PeerStack implements Stack {
    private static final Set<String> SUPPORTED_FAULT_KINDS = Set.of("pause", "slow_cpu", "delay");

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
        for (Fault fault : workload.faults()) {
            if (!SUPPORTED_FAULT_KINDS.contains(fault.effect().getKind())) {
                throw new IllegalArgumentException("fault kind=%s, expected pause, slow_cpu or delay on the peer stack"
                        .formatted(fault.effect().getKind()));
            }
        }
        Map<String, String> settings = new TreeMap<>(plan.settings());
        settings.putAll(PeerTuning.describeOverrides());
        return new RunPlan(
                plan.formatVersion(),
                plan.workloadJson(),
                "peer",
                settings,
                plan.cpuLimits(),
                plan.hosts(),
                plan.auditRowCount(),
                plan.clockUncertaintyMs());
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
