package io.shunt.cli.cluster;

import io.shunt.cli.ConnectionOptions;
import io.shunt.cli.TextTable;
import io.shunt.cli.query.StatusCommand;
import io.shunt.client.ShuntClient;
import io.shunt.client.WireClient;
import io.shunt.protocol.wire.ActivateScorers;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.FleetStatus;
import io.shunt.protocol.wire.HeldScorers;
import io.shunt.protocol.wire.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code shunt scorers}. */
@Command(name = "scorers", description = "Shows the scorers that the workers hold, and activates new ones.")
public final class ScorersCommand {
    private static final Duration TIMEOUT = Duration.ofSeconds(15);

    @Spec
    private CommandSpec spec;

    @Command(name = "status", description = "Prints each version of the scorers, with the workers that hold it.")
    void printStatus(@Mixin ConnectionOptions connection) throws IOException {
        try (ShuntClient client = connection.createClient()) {
            FleetStatus status = StatusCommand.readStatus(client);
            List<NodeStatus> workers = listRunningWorkers(status);
            TextTable table = new TextTable("DIGEST", "STATE", "HELD BY", "CONFIGURED ON");
            Stream.concat(
                            Stream.of(status.getScorerDigest()),
                            workers.stream()
                                    .flatMap(worker -> worker.getHeldScorersList().stream())
                                    .map(HeldScorers::getDigest))
                    .distinct()
                    .forEach(digest -> table.addRow(
                            digest,
                            digest.equals(status.getScorerDigest()) ? "active" : "inactive",
                            "%d of %d running workers"
                                    .formatted(
                                            workers.size()
                                                    - listWorkersWithout(digest, workers)
                                                            .size(),
                                            workers.size()),
                            workers.stream()
                                    .filter(worker -> worker.getScorerDigest().equals(digest))
                                    .count()));
            spec.commandLine().getOut().println(table.format().stripTrailing());
        }
    }

    @Command(
            name = "activate",
            description = "Makes every later query use the scorers that the workers were restarted with.")
    void activateScorers(
            @Parameters(
                            paramLabel = "DIGEST",
                            arity = "0..1",
                            description =
                                    "From shunt scorers status. Default: the only inactive one that a worker is configured with.")
                    @Nullable
                    String requestedDigest,
            @Option(
                            names = "--allow-partial",
                            description = "Activate although some running workers lack it. They stop scoring.")
                    boolean allowsPartial,
            @Mixin ConnectionOptions connection)
            throws IOException {
        try (ShuntClient client = connection.createClient()) {
            ClusterState topology = WireClient.of(client)
                    .callCatalog(
                            CatalogRequest.newBuilder().setGetTopology(true).build(), TIMEOUT)
                    .join()
                    .getTopology();
            List<NodeStatus> workers = listRunningWorkers(StatusCommand.readStatus(client));
            String digest = requestedDigest != null
                    ? requestedDigest
                    : findNewDigest(HexFormat.of().toHexDigits(topology.getScorerDigest()), workers);
            List<String> lackingIds = listWorkersWithout(digest, workers);
            if (lackingIds.size() == workers.size()) {
                throw new IllegalArgumentException("no running worker holds digest=" + TextTable.escapeText(digest));
            }
            if (!lackingIds.isEmpty() && !allowsPartial) {
                throw new IllegalArgumentException(
                        "digest=%s is missing on %s; restart them with those scorers, or add --allow-partial"
                                .formatted(digest, String.join(", ", lackingIds)));
            }
            HeldScorers scorers = workers.stream()
                    .flatMap(worker -> worker.getHeldScorersList().stream())
                    .filter(held -> held.getDigest().equals(digest))
                    .findFirst()
                    .orElseThrow();
            WireClient.of(client)
                    .callCatalog(
                            CatalogRequest.newBuilder()
                                    .setBaseEpoch(topology.getEpoch())
                                    .setActivateScorers(ActivateScorers.newBuilder()
                                            .setDigest(HexFormat.fromHexDigitsToLong(digest))
                                            .addAllNames(scorers.getNamesList())
                                            .addAllOnDemandNames(scorers.getOnDemandNamesList()))
                                    .build(),
                            TIMEOUT)
                    .join();
            spec.commandLine().getOut().println("Scorer digest " + digest + " is active: " + describeScorers(scorers));
        }
    }

    static String findNewDigest(String activeDigest, List<NodeStatus> workers) {
        List<String> digests = workers.stream()
                .map(NodeStatus::getScorerDigest)
                .filter(digest -> !digest.equals(activeDigest))
                .distinct()
                .toList();
        if (digests.size() != 1) {
            throw new IllegalArgumentException(
                    digests.isEmpty()
                            ? "every running worker is configured with the active scorers; restart the workers with the new ones first"
                            : "the workers are configured with several inactive digests; name one of " + digests);
        }
        String digest = digests.getFirst();
        List<NodeStatus> updatedWorkers = workers.stream()
                .filter(worker -> worker.getScorerDigest().equals(activeDigest))
                .toList();
        // A worker holds other scorers than its configured ones only if they have been active.
        if (listWorkersWithout(digest, updatedWorkers).size() < updatedWorkers.size()) {
            throw new IllegalArgumentException(
                    "digest=%s was active earlier; restart the workers that are still configured with it, or name it to go back"
                            .formatted(digest));
        }
        return digest;
    }

    private static String describeScorers(HeldScorers scorers) {
        return scorers.getNamesList().stream()
                .map(name -> scorers.getOnDemandNamesList().contains(name) ? name + " (on_demand)" : name)
                .collect(Collectors.joining(", "));
    }

    private static List<NodeStatus> listRunningWorkers(FleetStatus status) {
        return status.getNodesList().stream()
                .filter(NodeStatus::hasScorerDigest)
                .toList();
    }

    private static List<String> listWorkersWithout(String digest, List<NodeStatus> workers) {
        return workers.stream()
                .filter(worker -> worker.getHeldScorersList().stream()
                        .noneMatch(held -> held.getDigest().equals(digest)))
                .map(NodeStatus::getId)
                .toList();
    }
}
