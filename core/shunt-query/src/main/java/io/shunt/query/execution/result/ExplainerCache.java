package io.shunt.query.execution.result;

import com.google.protobuf.ByteString;
import io.shunt.api.Limits;
import io.shunt.rules.MatchExplainer;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The rules of one version that an event loop has compiled, or is loading, for match details. Queries share a load, because
 * after a change many would compile the same long list at once.
 */
public final class ExplainerCache {
    /** A failed load has an empty result, and leaves the cache before it completes. */
    private final Map<String, CompletableFuture<Optional<MatchExplainer>>> loadByRuleId = new HashMap<>();

    private ByteString contentHash = ByteString.EMPTY;
    private long heapBytes;

    @Nullable
    CompletableFuture<Optional<MatchExplainer>> findLoad(ByteString versionHash, String ruleId) {
        return versionHash.equals(contentHash) ? loadByRuleId.get(ruleId) : null;
    }

    /** Drops all other rules if they are of another version, or if the cache is full. */
    CompletableFuture<Optional<MatchExplainer>> startLoad(ByteString versionHash, Collection<String> ruleIds) {
        if (!versionHash.equals(contentHash) || heapBytes > Limits.MAX_DETAIL_BYTES) {
            loadByRuleId.clear();
            contentHash = versionHash;
            heapBytes = 0;
        }
        var load = new CompletableFuture<Optional<MatchExplainer>>();
        ruleIds.forEach(id -> loadByRuleId.put(id, load));
        return load;
    }

    void finishLoad(CompletableFuture<Optional<MatchExplainer>> load, MatchExplainer explainer) {
        heapBytes += explainer.getHeapBytes();
        load.complete(Optional.of(explainer));
    }

    void failLoad(CompletableFuture<Optional<MatchExplainer>> load) {
        loadByRuleId.values().removeIf(load::equals);
        load.complete(Optional.empty());
    }
}
