package io.shunt.rules;

import com.google.protobuf.ByteString;
import io.shunt.api.Limits;
import io.shunt.api.Rule;
import io.shunt.api.ShuntException;
import io.shunt.api.Verdict;
import io.shunt.protocol.RowMatcher;
import io.shunt.protocol.ScoreRanges;
import io.shunt.protocol.ScorerDemand;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.StepCounter;
import io.shunt.protocol.codec.ScanFields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The immutable index of one rule version. Thread-safe.
 *
 * <p>It has two segments. Successive versions share the base segment, and each has its own set of deleted base rules and
 * a small delta segment with the rules that changed since. When these outgrow a threshold, {@link #apply} merges them
 * into a new base.
 */
public final class RuleIndex implements RowMatcher {
    private static final int MIN_MERGE_THRESHOLD = 64;
    private static final BitSet NO_ORDINALS = new BitSet();

    private final List<String> scorerNames;
    private final MatchingVersion version;
    private final int dimensionCount;
    private final Segment base;
    private final BitSet deletedBaseOrdinals;
    private final Segment delta;
    private final KeyFilter filter;

    /** Creates an index in which {@code rules} are the base. */
    RuleIndex(List<String> scorerNames, MatchingVersion version, RuleStore rules, Runnable checkpoint) {
        this.version = version;
        this.scorerNames = scorerNames;
        dimensionCount = Bounds.getDimensionCount(scorerNames.size());
        base = new Segment(rules, dimensionCount, checkpoint);
        deletedBaseOrdinals = new BitSet();
        delta = new Segment(new RuleStore(0), dimensionCount, checkpoint);
        filter = KeyFilter.create(rules, checkpoint);
    }

    /** Creates an index that shares the base of {@code previous}, whose filter must have {@code deltaRules}. */
    private RuleIndex(RuleIndex previous, BitSet deletedBaseOrdinals, RuleStore deltaRules, Runnable checkpoint) {
        scorerNames = previous.scorerNames;
        version = previous.version;
        dimensionCount = previous.dimensionCount;
        base = previous.base;
        this.deletedBaseOrdinals = deletedBaseOrdinals;
        delta = new Segment(deltaRules, dimensionCount, checkpoint);
        filter = previous.filter;
    }

    /**
     * Indexes {@code rules} for {@link MatchingVersion#LATEST}. {@link #match} takes scores in the order of {@code scorerNames}.
     *
     * @throws ShuntException if a rule is invalid or an id is repeated
     */
    public static RuleIndex build(Collection<Rule> rules, List<String> scorerNames) {
        return build(rules, scorerNames, MatchingVersion.LATEST);
    }

    public static RuleIndex build(Collection<Rule> rules, List<String> scorerNames, MatchingVersion version) {
        return new RuleIndex(List.copyOf(scorerNames), version, new RuleStore(0), () -> {}).apply(rules, List.of());
    }

    /**
     * Returns the index after the deletions and then the upserts. This index is unchanged. An unknown id in {@code
     * deletedIds} is ignored.
     *
     * @throws ShuntException if an upsert is invalid or its id is repeated
     */
    public RuleIndex apply(Collection<Rule> upserts, Collection<String> deletedIds) {
        return apply(upserts, deletedIds, () -> {});
    }

    /**
     * Like {@link #apply(Collection, Collection)}. It reads each upsert once and retains none, so {@code upserts} can
     * decode them lazily.
     *
     * @param checkpoint runs between short steps, and may pause the thread
     */
    public RuleIndex apply(Collection<Rule> upserts, Collection<String> deletedIds, Runnable checkpoint) {
        var compiled = new CompiledRules(scorerNames, version, upserts.size() + delta.rules.size());
        for (Rule rule : upserts) {
            checkpoint.run();
            compiled.add(rule);
        }
        return apply(compiled.store, deletedIds, checkpoint);
    }

    /**
     * Like {@link #apply(Collection, Collection, Runnable)}.
     *
     * @param upserts intact bytes from {@link CompiledRules#encode}, in the format for this index's scorers
     */
    public RuleIndex applyCompiled(ByteString upserts, Collection<String> deletedIds, Runnable checkpoint) {
        return apply(new RuleStore(upserts.asReadOnlyByteBuffer()), deletedIds, checkpoint);
    }

    /** The new index takes over {@code rules}, which are the upserts. */
    private RuleIndex apply(RuleStore rules, Collection<String> deletedIds, Runnable checkpoint) {
        BitSet deletedOrdinals = (BitSet) deletedBaseOrdinals.clone();
        BitSet deletedDeltaOrdinals = new BitSet();
        ObjIntConsumer<String> deleteRule = (id, idHash) -> {
            checkpoint.run();
            base.markRule(id, idHash, deletedOrdinals);
            delta.markRule(id, idHash, deletedDeltaOrdinals);
        };
        deletedIds.forEach(id -> deleteRule.accept(id, RuleStore.hashId(id)));
        int replacingCount = getRuleCount() == 0 ? 0 : rules.size();
        for (int ordinal = 0; ordinal < replacingCount; ordinal++) {
            deleteRule.accept(rules.getId(ordinal), rules.getIdHash(ordinal));
        }

        // A threshold proportional to the square root balances the delta's rebuild against the amortized merge.
        double mergeThreshold = Math.max(MIN_MERGE_THRESHOLD, 8 * Math.sqrt(base.rules.size()));
        int deltaSize = rules.size() + delta.rules.size() - deletedDeltaOrdinals.cardinality();
        boolean sharesBase = Math.max(deltaSize, deletedOrdinals.cardinality()) <= mergeThreshold
                && filter.tryAdd(rules, checkpoint);
        delta.copyRules(deletedDeltaOrdinals, rules, checkpoint);
        if (sharesBase) {
            return new RuleIndex(this, deletedOrdinals, rules, checkpoint);
        }
        base.copyRules(deletedOrdinals, rules, checkpoint);
        return new RuleIndex(scorerNames, version, rules, checkpoint);
    }

    /**
     * Returns an index of the same rules that accepts rules on {@code newNames}, in which each scorer that a rule uses has
     * its previous index.
     */
    public RuleIndex withScorerNames(List<String> newNames, Runnable checkpoint) {
        if (newNames.equals(scorerNames)) {
            return this;
        }
        var rules = new RuleStore(getRuleCount());
        delta.copyRules(NO_ORDINALS, rules, checkpoint);
        base.copyRules(deletedBaseOrdinals, rules, checkpoint);
        return new RuleIndex(List.copyOf(newNames), version, rules, checkpoint);
    }

    public MatchingVersion getMatchingVersion() {
        return version;
    }

    public List<String> getScorerNames() {
        return scorerNames;
    }

    /** Returns at least the size of the arrays that this index retains. */
    public long getHeapBytes() {
        return getHeapBytesNotIn(this) + base.getHeapBytes() + filter.getHeapBytes();
    }

    /** Like {@link #getHeapBytes}, without what this index shares with {@code other}, which is of another version. */
    public long getHeapBytesNotIn(RuleIndex other) {
        return base.equals(other.base) ? delta.getHeapBytes() + deletedBaseOrdinals.size() / Byte.SIZE : getHeapBytes();
    }

    public int getRuleCount() {
        return base.rules.size() - deletedBaseOrdinals.cardinality() + delta.rules.size();
    }

    @Override
    public Match match(ScanFields scan, int[] scores) {
        return Objects.requireNonNull(tryMatch(scan, scores, Integer.MAX_VALUE, _ -> {}, StepCounter.UNLIMITED));
    }

    @Override
    public @Nullable Match tryMatch(
            ScanFields scan, int[] scores, int maxMatchCount, Consumer<ScoreRanges> onRanges, StepCounter steps) {
        ScanFeatures features = loadFeatures(scan, scores, steps);
        Match baseMatch = addMatches(base, deletedBaseOrdinals, features, Match.CLEAR, maxMatchCount);
        Match match = baseMatch == null ? null : addMatches(delta, NO_ORDINALS, features, baseMatch, maxMatchCount);
        onRanges.accept(features.scoreRanges);
        return match;
    }

    @Override
    public int countBlockingRules(List<String> ruleIds) {
        int count = 0;
        for (String id : ruleIds) {
            int hash = RuleStore.hashId(id);
            Segment segment = delta.findOrdinal(id, hash) >= 0 ? delta : base;
            count += segment.rules.isBlocking(segment.findOrdinal(id, hash)) ? 1 : 0;
        }
        return count;
    }

    @Override
    public ScorerDemand findDemand(ScanFields scan, ScorerSet onDemandScorers, StepCounter steps) {
        ScorerDemand demand = ScorerDemand.NONE;
        for (ScoreTest test : findScoreTests(scan, onDemandScorers, steps)) {
            demand = demand.addRules(test.scorerIndex(), 1);
        }
        return demand;
    }

    /** An enforcing rule that matches a scan if one score is high enough. */
    record ScoreTest(String ruleId, int scorerIndex) {}

    List<ScoreTest> findScoreTests(ScanFields scan, ScorerSet scorers, StepCounter steps) {
        if (scorers.isEmpty()) {
            return List.of();
        }
        int[] maxScores = new int[scorerNames.size()];
        Arrays.setAll(maxScores, index -> scorers.contains(index) ? Integer.MAX_VALUE : Integer.MIN_VALUE);
        ScanFeatures features = loadFeatures(scan, maxScores, steps);
        List<ScoreTest> tests = new ArrayList<>(0);
        addScoreTests(base, deletedBaseOrdinals, features, scorers, tests);
        addScoreTests(delta, NO_ORDINALS, features, scorers, tests);
        return tests;
    }

    private static void addScoreTests(
            Segment segment, BitSet deletedOrdinals, ScanFeatures scan, ScorerSet scorers, List<ScoreTest> tests) {
        IntList ordinals = segment.findCandidates(scan);
        for (int index = 0; index < ordinals.size(); index++) {
            int ordinal = ordinals.get(index);
            Bounds bounds = segment.rules.findBounds(ordinal);
            if (bounds != null
                    && scorers.contains(bounds.scorerIndex())
                    && !segment.rules.isShadow(ordinal)
                    && !deletedOrdinals.get(ordinal)
                    && segment.rules.matches(ordinal, scan)) {
                tests.add(new ScoreTest(segment.rules.getId(ordinal), bounds.scorerIndex()));
            }
        }
    }

    /** Returns whether an enforcing rule of the base segment matches, deleted or not. It stops at the first. */
    boolean hasBaseMatch(ScanFields scan, int[] scores, StepCounter steps) {
        ScanFeatures features = loadFeatures(scan, scores, steps);
        IntList ordinals = base.findCandidates(features);
        for (int index = 0; index < ordinals.size(); index++) {
            if (!base.rules.isShadow(ordinals.get(index)) && base.rules.matches(ordinals.get(index), features)) {
                return true;
            }
        }
        return false;
    }

    RuleMasks createBaseMasks() {
        return new RuleMasks(base.rules, filter, version);
    }

    /** Passes the id of each matching rule of the base segment, deleted or not and of either mode. Returns the scores for which those are the same. */
    ScoreRanges forEachBaseMatch(ScanFields scan, int[] scores, StepCounter steps, Consumer<String> action) {
        ScanFeatures features = loadFeatures(scan, scores, steps);
        IntList ordinals = base.findCandidates(features);
        for (int index = 0; index < ordinals.size(); index++) {
            if (base.rules.matches(ordinals.get(index), features)) {
                action.accept(base.rules.getId(ordinals.get(index)));
            }
        }
        return features.scoreRanges;
    }

    /** Returns how many rules of the base segment {@link #match} evaluates. */
    int countBaseCandidates(ScanFields scan, int[] scores) {
        return base.findCandidates(loadFeatures(scan, scores, StepCounter.UNLIMITED))
                .size();
    }

    private ScanFeatures loadFeatures(ScanFields scan, int[] scores, StepCounter steps) {
        ScanFeatures features = ScanFeatures.load(scan, scores, filter, version, steps);
        features.prepareSearch(filter, dimensionCount);
        return features;
    }

    /** Returns {@code match} with the matching rules of {@code segment} added, or null if that has over {@code maxMatchCount}. */
    private static @Nullable Match addMatches(
            Segment segment, BitSet deletedOrdinals, ScanFeatures scan, Match match, int maxMatchCount) {
        IntList ordinals = segment.findCandidates(scan);
        if (ordinals.size() == 0) {
            return match;
        }
        List<String> ruleIds = new ArrayList<>(match.ruleIds());
        List<String> shadowRuleIds = new ArrayList<>(match.shadowRuleIds());
        Verdict verdict = match.verdict();
        boolean isShadowTruncated = match.isShadowTruncated();
        for (int index = 0; index < ordinals.size(); index++) {
            int ordinal = ordinals.get(index);
            boolean isShadow = segment.rules.isShadow(ordinal);
            if ((isShadow && isShadowTruncated)
                    || deletedOrdinals.get(ordinal)
                    || !segment.rules.matches(ordinal, scan)) {
                continue;
            }
            if (isShadow) {
                isShadowTruncated = shadowRuleIds.size() == Limits.MAX_SHADOW_RULES_PER_ROW;
                if (!isShadowTruncated) {
                    shadowRuleIds.add(segment.rules.getId(ordinal));
                }
            } else if (ruleIds.size() == maxMatchCount) {
                return null;
            } else {
                ruleIds.add(segment.rules.getId(ordinal));
                verdict =
                        verdict == Verdict.BLOCK || segment.rules.isBlocking(ordinal) ? Verdict.BLOCK : Verdict.INSPECT;
            }
        }
        if (ruleIds.isEmpty() && shadowRuleIds.isEmpty()) {
            return match;
        }
        ruleIds.sort(null);
        shadowRuleIds.sort(null);
        return new Match(verdict, List.copyOf(ruleIds), List.copyOf(shadowRuleIds), isShadowTruncated);
    }
}
