package io.shunt.cli.cluster;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code shunt cluster restart}. */
@Command(
        name = "restart",
        description = {
            "Restarts the nodes of a running cluster in batches that keep every quorum, one rack at a time.",
            "It drains each batch, restarts it, and waits until it is ready. It stops at the first failure, or if the miss rate rises."
        })
final class RestartCommand implements Callable<Integer> {
    @Option(names = "--skip-build", paramLabel = "BUILD", description = "Skips the nodes that run this build.")
    private @Nullable String skippedBuild;

    @Mixin
    private RollingRestart restart;

    @Override
    public Integer call() throws IOException, InterruptedException {
        restart.run(node -> node.getBuild().equals(skippedBuild));
        return 0;
    }
}
