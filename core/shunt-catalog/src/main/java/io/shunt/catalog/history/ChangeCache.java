package io.shunt.catalog.history;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.shunt.api.ShuntException;
import io.shunt.catalog.CatalogState;
import io.shunt.protocol.wire.ClusterState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the evaluations of one rule change have computed, so that no later one compiles a rule again. One thread at a time
 * uses it. See journal/bugs/slow-change-blocks-ban.md.
 */
public final class ChangeCache {
    /** The encoded bytes of rules that a change may read or compile while other writes wait for it. */
    static final int MAX_INLINE_BYTES = 64 << 10;

    private final Map<ByteString, Long> compiledBytesByUpsert = new HashMap<>();
    private final Map<ByteString, Long> compiledBytesByStoredRule = new HashMap<>();
    private final Map<ByteString, RuleTable> pastRulesByContentHash = new HashMap<>();
    private long remainingBytes = MAX_INLINE_BYTES;
    private volatile boolean isInterrupted;
    private @Nullable Base base;
    private RuleChanges.@Nullable Evaluation evaluation;
    private @Nullable ShuntException refusal;
    private @Nullable DiffChecks diffChecks;

    /** The results that depend only on a diff, and so survive the changes that overtake it without touching its rules. */
    static final class DiffChecks {
        private final List<ResolvedChange.Entry> entries;
        private final Set<String> unchangedIds;

        boolean areUpsertsValid;

        /** The rules that an edit narrows, or null until they are known. */
        @Nullable
        List<String> narrowedIds;

        private DiffChecks(List<ResolvedChange.Entry> entries, Set<String> unchangedIds) {
            this.entries = entries;
            this.unchangedIds = unchangedIds;
        }
    }

    /** The change needs more than {@link #MAX_INLINE_BYTES}, and {@link #removeLimit} was not called, or it is interrupted. */
    public static final class InlineLimitException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    /** Everything in a state that a change's command depends on. */
    private record Base(
            long version, ByteString contentHash, int matchingVersion, boolean isRestoring, ClusterState topology) {
        List<String> getScorerNames() {
            return topology.getScorerNamesList();
        }
    }

    public void removeLimit() {
        remainingBytes = Long.MAX_VALUE;
    }

    /** While it is set, an evaluation ends before the next rule that it would compile. Any thread may call it. */
    public void setInterrupted(boolean newIsInterrupted) {
        isInterrupted = newIsInterrupted;
    }

    void checkLimit(long encodedBytes) {
        if (encodedBytes > remainingBytes || isInterrupted) {
            throw new InlineLimitException();
        }
    }

    /** Returns or throws what {@code evaluateChange} does, which runs only if the base differs from that of the last call. */
    RuleChanges.Evaluation getEvaluation(
            CatalogState state, long baseVersion, Supplier<RuleChanges.Evaluation> evaluateChange) {
        var newBase = new Base(
                baseVersion,
                state.getContentHash(baseVersion),
                baseVersion == 0 ? 0 : state.getMatchingVersion(baseVersion),
                state.restoring(),
                state.topology());
        if (!newBase.equals(base)) {
            if (base != null && !base.getScorerNames().equals(newBase.getScorerNames())) {
                // An upsert may name a removed scorer.
                compiledBytesByUpsert.clear();
            }
            if (base != null && base.matchingVersion() != newBase.matchingVersion()) {
                compiledBytesByUpsert.clear();
                compiledBytesByStoredRule.clear();
            }
            base = null;
            evaluation = null;
            refusal = null;
            try {
                evaluation = evaluateChange.get();
            } catch (ShuntException e) {
                refusal = e;
            }
            base = newBase;
        }
        if (refusal != null) {
            throw refusal;
        }
        return requireNonNull(evaluation);
    }

    /** Returns the rules of {@code pastVersion}, which precedes that of {@code rules}. The first call may replay the history. */
    RuleTable getPastRules(CatalogState state, RuleTable rules, long pastVersion) {
        return pastRulesByContentHash.computeIfAbsent(state.getContentHash(pastVersion), _ -> {
            checkLimit(state.history().getByteCount());
            return rules.getTable(state, pastVersion).copy();
        });
    }

    /** Returns the results of the previous call if {@code change} has the same diff, and otherwise empty ones. */
    DiffChecks getDiffChecks(ResolvedChange change) {
        List<ResolvedChange.Entry> entries = List.copyOf(change.getEntries());
        if (diffChecks == null
                || !diffChecks.entries.equals(entries)
                || !diffChecks.unchangedIds.equals(change.getUnchangedIds())) {
            diffChecks = new DiffChecks(entries, change.getUnchangedIds());
        }
        return diffChecks;
    }

    boolean hasUpsert(ByteString rule) {
        return compiledBytesByUpsert.containsKey(rule);
    }

    /** Returns the compiled size of {@code rule}, which {@code compile} also validates. */
    long measureUpsert(ByteString rule, LongSupplier compile) {
        return measureRule(compiledBytesByUpsert, rule, compile);
    }

    long measureStoredRule(ByteString rule, LongSupplier compile) {
        return measureRule(compiledBytesByStoredRule, rule, compile);
    }

    private long measureRule(Map<ByteString, Long> compiledBytesByRule, ByteString rule, LongSupplier compile) {
        return compiledBytesByRule.computeIfAbsent(rule, _ -> {
            checkLimit(rule.size());
            remainingBytes -= rule.size();
            return compile.getAsLong();
        });
    }
}
