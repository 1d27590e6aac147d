package io.shunt.query.plan;

import com.google.protobuf.ByteString;
import io.shunt.protocol.Pin;
import io.shunt.protocol.wire.PartQuery;
import java.util.List;

/** The rules, matcher and scorers against which every row of one result is computed. */
public record Snapshot(
        long ruleVersion, ByteString contentHash, int matchingVersion, long scorerDigest, List<String> scorerNames) {
    public static Snapshot of(Pin pin) {
        return new Snapshot(
                pin.ruleVersion(),
                pin.contentHash(),
                pin.matchingVersion(),
                pin.getScorerDigest(),
                pin.topology().getState().getScorerNamesList());
    }

    public static Snapshot of(PartQuery part) {
        return new Snapshot(
                part.getRuleVersion(),
                part.getContentHash(),
                part.getMatchingVersion(),
                part.getScorerDigest(),
                part.getScorerNamesList());
    }
}
