package io.shunt.query.execution.result;

import com.google.protobuf.ByteString;
import io.shunt.api.Limits;
import io.shunt.rules.MatchExplainer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The rules of one version that an event loop has compiled for match details. */
public final class ExplainerCache {
    private final Map<String, MatchExplainer> explainerByRuleId = new HashMap<>();
    private ByteString contentHash = ByteString.EMPTY;
    private long heapBytes;

    @Nullable
    MatchExplainer findExplainer(ByteString versionHash, String ruleId) {
        return versionHash.equals(contentHash) ? explainerByRuleId.get(ruleId) : null;
    }

    /** Drops all other rules if they are of another version, or if the cache is full. */
    void addExplainer(ByteString versionHash, MatchExplainer explainer) {
        if (!versionHash.equals(contentHash) || heapBytes + explainer.getHeapBytes() > Limits.MAX_DETAIL_BYTES) {
            explainerByRuleId.clear();
            contentHash = versionHash;
            heapBytes = 0;
        }
        explainer.getRuleIds().forEach(id -> explainerByRuleId.put(id, explainer));
        heapBytes += explainer.getHeapBytes();
    }
}
