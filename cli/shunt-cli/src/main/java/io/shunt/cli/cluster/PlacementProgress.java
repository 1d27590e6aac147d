package io.shunt.cli.cluster;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.cli.query.StatusCommand;
import io.shunt.client.ReplacementCheck;
import io.shunt.client.ShuntClient;
import io.shunt.protocol.wire.FleetStatus;
import io.shunt.protocol.wire.NodeStatus;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;

/** Prints the progress of an operation that the catalog leader runs, and that continues if this process ends. */
final class PlacementProgress {
    static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Set<ErrorCode> TRANSIENT_CODES =
            Set.of(ErrorCode.CATALOG_UNAVAILABLE, ErrorCode.DEADLINE_EXCEEDED, ErrorCode.OVERLOADED);

    private PlacementProgress() {}

    /** Polls the status, from topology epoch {@code minEpoch} on, until it satisfies {@code isFinished}. */
    static FleetStatus awaitCompletion(
            ShuntClient client, long minEpoch, Predicate<FleetStatus> isFinished, PrintWriter out)
            throws InterruptedException {
        String previousLine = "";
        while (true) {
            String line = previousLine;
            try {
                FleetStatus status = StatusCommand.readStatus(client);
                if (status.getTopologyEpoch() >= minEpoch) {
                    if (isFinished.test(status)) {
                        return status;
                    }
                    line = formatProgress(status);
                }
            } catch (CompletionException e) {
                if (!(e.getCause() instanceof ShuntException failure && TRANSIENT_CODES.contains(failure.getCode()))) {
                    throw e;
                }
                line = "Waiting for the status: " + failure.getCode();
            }
            if (!line.equals(previousLine)) {
                out.println(line);
                out.flush();
                previousLine = line;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private static String formatProgress(FleetStatus status) {
        List<String> parts = new ArrayList<>(List.of("Groups: " + StatusCommand.formatGroupCounts(status)));
        for (NodeStatus node : status.getNodesList()) {
            if (node.getDecommissioning()) {
                parts.add("replicas left on %s: %d".formatted(node.getId(), node.getReplicaCount()));
            } else if (node.getReplicaCount() > 0 && !ReplacementCheck.isReady(node)) {
                parts.add(node.getId() + " is not ready");
            }
        }
        return String.join("; ", parts);
    }
}
