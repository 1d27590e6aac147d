package io.shunt.decisionlog;

import com.google.protobuf.ByteString;
import io.shunt.api.RuleMatcher.Match;
import io.shunt.api.Scan;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.query.execution.result.Decisions;
import io.shunt.query.plan.Snapshot;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A query with {@code rowCount} equal verdicts. */
record TestQuery(boolean isSweep, Scan scan, Match match, int rowCount) {
    /** It differs from the release's, which a file's header has. */
    static final int MATCHING_VERSION = 77;

    private static final long ROW_BYTES = 300;

    /** Records the verdicts as a coordinator does. The result is true once they may be sent, and false if they may not. */
    Supplier<Boolean> recordIn(DecisionLog log) {
        var outcome = new CompletableFuture<Boolean>();
        if (log.tryRecordNow(createDecisions())) {
            outcome.complete(true);
        } else {
            log.recordInBackground(createDecisions(), () -> outcome.complete(true), _ -> outcome.complete(false));
        }
        return () -> outcome.getNow(null);
    }

    ByteBuffer encodeLines(RecordEncoder encoder, long atMillis) {
        encoder.startFrame(new DecisionId(1, 0), atMillis);
        createDecisions().items().forEach(decision -> encoder.addDecision(createDecisions(), decision));
        return encoder.getFrame().lines();
    }

    Decisions createDecisions() {
        var decision = new Decisions.Decision(EncodedScan.of(scan).payload(), List.of(412), match);
        return new Decisions(
                255,
                isSweep ? Decisions.QueryType.SWEEP : Decisions.QueryType.SCREEN,
                new Snapshot(8, ByteString.EMPTY, MATCHING_VERSION, 0xab, List.of("risk"), ScorerSet.NONE),
                rowCount,
                rowCount * ROW_BYTES,
                Collections.nCopies(rowCount, decision));
    }
}
