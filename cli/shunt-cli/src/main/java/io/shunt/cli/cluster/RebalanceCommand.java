package io.shunt.cli.cluster;

import io.shunt.cli.ConnectionOptions;
import io.shunt.cli.query.StatusCommand;
import io.shunt.client.ShuntClient;
import io.shunt.protocol.wire.FleetStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code shunt cluster rebalance}. */
@Command(
        name = "rebalance",
        description = {
            "Spreads each replica group over zones and racks, and evens out the intake nodes' replicas.",
            "The cluster continues if this command is interrupted; repeat it to wait again."
        })
final class RebalanceCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ConnectionOptions connection;

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter out = spec.commandLine().getOut();
        try (ShuntClient client = connection.createClient()) {
            long epoch = client.getAdmin()
                    .startRebalance(PlacementProgress.REQUEST_TIMEOUT)
                    .join();
            FleetStatus finalStatus =
                    PlacementProgress.awaitCompletion(client, epoch, status -> !status.getRebalancing(), out);
            out.println("The rebalance has ended. Groups: " + StatusCommand.formatGroupCounts(finalStatus));
        }
        return 0;
    }
}
