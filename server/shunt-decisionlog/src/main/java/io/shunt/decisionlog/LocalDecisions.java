package io.shunt.decisionlog;

import io.shunt.coordinator.admin.DecisionSource;
import io.shunt.protocol.codec.DecisionCodec;
import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.wire.DecisionReport;
import io.shunt.protocol.wire.DecisionsRequest;
import org.jspecify.annotations.Nullable;

/** What a search finds on one event loop of a coordinator: its unconfirmed records, and on the first loop any earlier release's log. */
public record LocalDecisions(
        String loopId, @Nullable DecisionLog log, @Nullable DecisionSource legacyLog) implements DecisionSource {
    @Override
    public DecisionReport pollSearch(DecisionsRequest request) {
        boolean isFirstLoop = LoopIds.getLoopIndex(loopId) == 0;
        DecisionReport.Builder report = legacyLog == null
                ? DecisionReport.newBuilder().setFinished(isFirstLoop)
                : legacyLog.pollSearch(request).toBuilder();
        if (log != null) {
            log.addUnconfirmedRecords(request, report);
        } else if (isFirstLoop) {
            report.addGaps(DecisionCodec.encodeGap(null, null, "the decision log is turned off"));
        }
        return report.setCoordinator(LoopIds.getNodeId(loopId)).build();
    }
}
