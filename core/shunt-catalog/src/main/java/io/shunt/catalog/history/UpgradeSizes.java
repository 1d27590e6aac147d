package io.shunt.catalog.history;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.catalog.CatalogState;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.rules.CompiledRules;
import io.shunt.rules.MatchingVersion;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Measures the stored rules under a newer matching version, which indexes more spellings of a name. It keeps the size of each rule, so
 * a repeated finalization and the {@link MatcherUpgrade} after it compile no rule again. Thread-safe.
 */
public final class UpgradeSizes {
    static final long MAX_BYTES = CompiledSizes.MAX_VERSION_BYTES + CompiledSizes.RESERVE_BYTES;

    private record Key(MatchingVersion version, ByteString rule) {}

    private final Map<Key, Long> bytesByRule = new ConcurrentHashMap<>();
    private volatile long maxBytes = MAX_BYTES;

    /** For tests. */
    public void setMaxBytes(long newMaxBytes) {
        maxBytes = newMaxBytes;
    }

    /** Throws {@link ShuntException} if the workers could not index the newest rules under the matcher of {@code clusterVersion}. */
    public void checkFinalization(CatalogState state, RuleTable table, int clusterVersion, ChangeCache cache) {
        MatchingVersion version = MatchingVersion.getNewestAllowed(clusterVersion);
        if (state.headVersion() > 0
                && state.getMatchingVersion(state.headVersion()) < version.getNumber()
                && !fitsWorker(measureRules(table.getTable(state, state.headVersion()), version, cache))) {
            throw new ShuntException(ErrorCode.LIMIT_EXCEEDED, describeExcess(version));
        }
    }

    /** Returns the compiled size of {@code rules}, or any size past the limit. */
    long measureRules(RuleTable rules, MatchingVersion version, ChangeCache cache) {
        long totalBytes = 0;
        for (String id : rules.listIds()) {
            var key = new Key(version, rules.findRule(id));
            Long ruleBytes = bytesByRule.get(key);
            if (ruleBytes == null) {
                ruleBytes = cache.measureStoredRule(
                        key.rule(),
                        () -> CompiledRules.measureRule(CatalogCodec.decodeRule(key.rule()), version, maxBytes));
                bytesByRule.put(key, ruleBytes);
            }
            totalBytes += ruleBytes;
            if (!fitsWorker(totalBytes)) {
                break;
            }
        }
        return totalBytes;
    }

    boolean fitsWorker(long compiledBytes) {
        return compiledBytes <= maxBytes;
    }

    String describeExcess(MatchingVersion version) {
        return "under matching_version=%d, the rules would take over %d bytes on a worker, with all spellings of the names and keywords; delete rules or shorten their lists, and run: shunt cluster finalize-upgrade"
                .formatted(version.getNumber(), maxBytes);
    }

    void clear() {
        // The map keeps its table, which each further call would traverse.
        if (!bytesByRule.isEmpty()) {
            bytesByRule.clear();
        }
    }
}
