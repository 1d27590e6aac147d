package io.shunt.cli.cluster;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.FleetStatus;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.NodeStatus;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * The addition or removal of a catalog replica. Its confirmation needs the next generation's log, which most replicas must first
 * fill with the whole history, and that can outlast the timeout of a request.
 *
 * @param request has a {@code base_epoch}, so a repetition gets {@code VERSION_CONFLICT} once the change is confirmed, and undoes nothing
 * @param callCatalog returns the epoch of a request's change, or throws {@link CompletionException}
 */
record ReplicaChange(
        CatalogRequest request,
        ToLongFunction<CatalogRequest> callCatalog,
        Supplier<FleetStatus> readStatus,
        Duration retryDelay) {
    private static final Duration TIMEOUT = Duration.ofMinutes(30);
    private static final Set<ErrorCode> PENDING_CODES =
            Set.of(ErrorCode.OUTCOME_UNKNOWN, ErrorCode.CATALOG_UNAVAILABLE, ErrorCode.DEADLINE_EXCEEDED);

    /** Returns an epoch that has the change. It waits as long as the change is in effect and most replicas run. */
    long execute(PrintWriter output) throws InterruptedException {
        long startNanos = System.nanoTime();
        try {
            return callCatalog.applyAsLong(request);
        } catch (CompletionException unconfirmed) {
            if (!hasCode(unconfirmed, Set.of(ErrorCode.OUTCOME_UNKNOWN)) || !canComplete(readStatus.get())) {
                throw unconfirmed;
            }
            output.println("Waiting until the catalog replicas have copied the history");
            while (System.nanoTime() - startNanos < TIMEOUT.toNanos()) {
                Thread.sleep(retryDelay);
                try {
                    return callCatalog.applyAsLong(request);
                } catch (CompletionException failure) {
                    FleetStatus status = readStatus.get();
                    if (hasCode(failure, Set.of(ErrorCode.VERSION_CONFLICT)) && isInEffect(status)) {
                        return status.getTopologyEpoch();
                    }
                    if (!hasCode(failure, PENDING_CODES) || !canComplete(status)) {
                        break;
                    }
                }
            }
            throw unconfirmed;
        }
    }

    private boolean isInEffect(FleetStatus status) {
        String nodeId = request.hasAddMember() ? request.getAddMember().getId() : request.getRemoveMember();
        return status.getNodesList().stream().anyMatch(node -> node.getId().equals(nodeId)) == request.hasAddMember();
    }

    private boolean canComplete(FleetStatus status) {
        List<NodeStatus> replicas = status.getNodesList().stream()
                .filter(node -> node.getRole() == NodeRole.CATALOG)
                .toList();
        long runningCount = replicas.stream()
                .filter(node -> node.getHealth() != NodeStatus.Health.UNREACHABLE)
                .count();
        return isInEffect(status) && 2 * runningCount > replicas.size();
    }

    private static boolean hasCode(CompletionException exception, Set<ErrorCode> codes) {
        return exception.getCause() instanceof ShuntException cause && codes.contains(cause.getCode());
    }
}
