package io.shunt.rules;

import io.shunt.api.Limits;
import io.shunt.api.Rule;
import io.shunt.api.RuleMatcher;
import io.shunt.api.Verdict;
import io.shunt.protocol.ScoreRanges;
import io.shunt.protocol.ScorerDemand;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.StepBudget;
import io.shunt.protocol.StepCounter;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.ScanFields;
import io.shunt.protocol.wire.RuleForm;
import io.shunt.protocol.wire.VersionDelta;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The compiled forms of a {@link VersionDelta}. All other rules are alike in its versions, so a scan's match under one
 * version and the forms that match the scan give its match under any other. Thread-safe.
 */
public final class DeltaIndex {
    private static final int FORM_OVERHEAD_BYTES = 80;

    private final List<Form> forms;
    private final long heapBytes;

    /** One for the forms of each matching version. */
    private final List<RuleIndex> indexes;

    private final int[] maxScores;

    /** A rule as the versions from {@code firstVersion} to {@code lastVersion} have it. */
    public record Form(String ruleId, RuleEffect effect, long firstVersion, long lastVersion) {
        boolean blocks() {
            return effect == RuleEffect.BLOCK;
        }

        boolean isShadow() {
            return effect == RuleEffect.SHADOW;
        }

        boolean isIn(long version) {
            return firstVersion <= version && version <= lastVersion;
        }
    }

    /**
     * A match, how many of its rules block, and the {@code on_demand} scores on which it depends.
     *
     * @param scoreRanges the scores for which the match is the same, or null if those are unknown
     */
    public record CountedMatch(
            RuleMatcher.Match match,
            int blockingRuleCount,
            ScorerDemand demand,
            @Nullable ScoreRanges scoreRanges) {
        public CountedMatch(RuleMatcher.Match match, int blockingRuleCount, ScorerDemand demand) {
            this(match, blockingRuleCount, demand, null);
        }

        public CountedMatch(RuleMatcher.Match match, int blockingRuleCount) {
            this(match, blockingRuleCount, ScorerDemand.NONE);
        }

        public CountedMatch withDemand(ScorerDemand newDemand) {
            return newDemand.equals(demand) ? this : new CountedMatch(match, blockingRuleCount, newDemand, scoreRanges);
        }

        public CountedMatch withScoreRanges(@Nullable ScoreRanges newRanges) {
            return Objects.equals(newRanges, scoreRanges)
                    ? this
                    : new CountedMatch(match, blockingRuleCount, demand, newRanges);
        }
        /** Returns the match under {@code toVersion} of a scan that has this one under {@code fromVersion}. It keeps the demand, but no score ranges. */
        public CountedMatch translate(List<Form> matchingForms, long fromVersion, long toVersion) {
            Set<String> ruleIds = new TreeSet<>(match.ruleIds());
            int blockingCount = blockingRuleCount;
            for (Form form : matchingForms) {
                if (form.isIn(fromVersion) && !form.isShadow()) {
                    if (!ruleIds.remove(form.ruleId())) {
                        throw new IllegalStateException(
                                "rule_id=%s of rule_version=%d matches in the delta, but not in the join"
                                        .formatted(form.ruleId(), fromVersion));
                    }
                    blockingCount -= form.blocks() ? 1 : 0;
                }
            }
            for (Form form : matchingForms) {
                if (form.isIn(toVersion) && !form.isShadow()) {
                    ruleIds.add(form.ruleId());
                    blockingCount += form.blocks() ? 1 : 0;
                }
            }
            List<String> shadowRuleIds = translateShadowRules(matchingForms, fromVersion, toVersion);
            int listedCount = Math.min(shadowRuleIds.size(), Limits.MAX_SHADOW_RULES_PER_ROW);
            return new CountedMatch(
                    new RuleMatcher.Match(
                            getVerdict(ruleIds.size(), blockingCount),
                            List.copyOf(ruleIds),
                            List.copyOf(shadowRuleIds.subList(0, listedCount)),
                            match.isShadowTruncated() || listedCount < shadowRuleIds.size()),
                    blockingCount,
                    demand);
        }

        /** A truncated list may lack a form of {@code fromVersion}, and stays a subset of the matching rules. */
        private List<String> translateShadowRules(List<Form> matchingForms, long fromVersion, long toVersion) {
            Set<String> ruleIds = new TreeSet<>(match.shadowRuleIds());
            for (Form form : matchingForms) {
                if (form.isShadow() && form.isIn(fromVersion)) {
                    ruleIds.remove(form.ruleId());
                }
            }
            for (Form form : matchingForms) {
                if (form.isShadow() && form.isIn(toVersion) && ruleIds.size() <= Limits.MAX_SHADOW_RULES_PER_ROW) {
                    ruleIds.add(form.ruleId());
                }
            }
            return List.copyOf(ruleIds);
        }

        /**
         * Returns the mildest verdict from {@code firstVersion} to {@code lastVersion} of a scan that has this match under
         * {@code matchVersion}. It takes one pass over the sorted starts and ends of the forms.
         */
        public Verdict findMildestVerdict(
                List<Form> matchingForms, long matchVersion, long firstVersion, long lastVersion) {
            List<Form> blockingForms =
                    matchingForms.stream().filter(Form::blocks).toList();
            List<Form> enforcingForms =
                    matchingForms.stream().filter(form -> !form.isShadow()).toList();
            return getVerdict(
                    findMinCount(match.ruleIds().size(), enforcingForms, matchVersion, firstVersion, lastVersion),
                    findMinCount(blockingRuleCount, blockingForms, matchVersion, firstVersion, lastVersion));
        }

        /** Returns the lowest number of rules in a range of versions, if there are {@code ruleCount} in {@code version}. */
        private static int findMinCount(
                int ruleCount, List<Form> forms, long version, long firstVersion, long lastVersion) {
            int count = ruleCount;
            NavigableMap<Long, Integer> changeByVersion = new TreeMap<>(Map.of(firstVersion, 0));
            for (Form form : forms) {
                count -= form.isIn(version) ? 1 : 0;
                changeByVersion.merge(Math.max(firstVersion, form.firstVersion()), 1, Integer::sum);
                changeByVersion.merge(Math.max(firstVersion, form.lastVersion() + 1), -1, Integer::sum);
            }
            int minCount = Integer.MAX_VALUE;
            for (int change : changeByVersion.headMap(lastVersion, true).values()) {
                count += change;
                minCount = Math.min(minCount, count);
            }
            return minCount;
        }

        private static Verdict getVerdict(int ruleCount, int blockingCount) {
            return blockingCount > 0 ? Verdict.BLOCK : ruleCount == 0 ? Verdict.CLEAR : Verdict.INSPECT;
        }
    }

    private DeltaIndex(List<Form> forms, long formBytes, List<RuleIndex> indexes, int scorerCount) {
        this.forms = forms;
        this.indexes = indexes;
        heapBytes =
                formBytes + indexes.stream().mapToLong(RuleIndex::getHeapBytes).sum();
        maxScores = new int[scorerCount];
        Arrays.fill(maxScores, Integer.MAX_VALUE);
    }

    /**
     * Returns null as soon as the compiled size of the forms exceeds {@code maxBytes}.
     *
     * @param checkpoint runs between short steps, and may throw
     * @throws ShuntException if a form is invalid, as when its scorer is not in {@code scorerNames}
     */
    public static @Nullable DeltaIndex compile(
            VersionDelta delta, List<String> scorerNames, long maxBytes, Runnable checkpoint) {
        Map<MatchingVersion, RuleStore> rulesByVersion = new EnumMap<>(MatchingVersion.class);
        List<Form> forms = new ArrayList<>(delta.getFormsCount());
        long formBytes = 0;
        long ruleBytes = 0;
        for (RuleForm form : delta.getFormsList()) {
            checkpoint.run();
            Rule rule = CatalogCodec.decodeRule(form.getRule());
            RuleEffect effect = RuleEffect.of(rule);
            formBytes +=
                    FORM_OVERHEAD_BYTES + (long) Character.BYTES * rule.id().length();
            MatchingVersion version = MatchingVersion.fromNumber(form.getMatchingVersion());
            RuleStore rules =
                    rulesByVersion.computeIfAbsent(version, _ -> new RuleStore(delta.getFormsCount() - forms.size()));
            // The forms of a rule share its id, so the index knows each by its position.
            ruleBytes += rules.add(
                    Integer.toString(forms.size()),
                    effect,
                    RuleValidator.compile(rule, scorerNames),
                    version,
                    maxBytes - formBytes - ruleBytes);
            if (formBytes + ruleBytes > maxBytes) {
                return null;
            }
            forms.add(new Form(rule.id(), effect, form.getFirstVersion(), form.getLastVersion()));
        }
        List<RuleIndex> indexes = new ArrayList<>();
        rulesByVersion.forEach(
                (version, rules) -> indexes.add(new RuleIndex(List.copyOf(scorerNames), version, rules, checkpoint)));
        return new DeltaIndex(forms, formBytes, indexes, scorerNames.size());
    }

    public long getHeapBytes() {
        return heapBytes;
    }

    /** Returns whether an enforcing form matches {@code scan} with some scores, so that its verdict may differ. */
    public boolean isCandidate(ScanFields scan, StepCounter steps) {
        for (RuleIndex index : indexes) {
            if (index.hasBaseMatch(scan, maxScores, steps)) {
                return true;
            }
        }
        return false;
    }

    /** Like {@link #isCandidate}, but also true for a scan whose test exceeds {@link RuleMasks#MAX_STEP_COUNT}. */
    public boolean mayBeCandidate(ScanFields scan) {
        try {
            return isCandidate(scan, new StepBudget(RuleMasks.MAX_STEP_COUNT));
        } catch (StepCounter.AbortException _) {
            return true;
        }
    }

    public ColumnFilter createColumnFilter() {
        return new ColumnFilter(indexes.stream().map(RuleIndex::createBaseMasks).toList());
    }

    public List<Form> findForms(ScanFields scan, int[] scores, StepCounter steps) {
        List<Form> matchingForms = new ArrayList<>();
        var _ = collectForms(scan, scores, steps, matchingForms);
        return matchingForms;
    }

    /** Returns the scores for which the same forms match. */
    private ScoreRanges collectForms(ScanFields scan, int[] scores, StepCounter steps, List<Form> matchingForms) {
        ScoreRanges ranges = ScoreRanges.UNBOUNDED;
        for (RuleIndex index : indexes) {
            ranges = ranges.intersect(index.forEachBaseMatch(
                    scan, scores, steps, position -> matchingForms.add(forms.get(Integer.parseInt(position)))));
        }
        return ranges;
    }

    /**
     * Returns the match under {@code toVersion} of a scan that has {@code match} under {@code fromVersion}, which may be that
     * same object. It returns null if the scan needs other {@code on_demand} scores there, and so must be joined again.
     */
    public @Nullable CountedMatch rebaseMatch(
            CountedMatch match,
            ScanFields scan,
            int[] scores,
            ScorerSet onDemandScorers,
            long fromVersion,
            long toVersion,
            StepCounter steps) {
        ScorerDemand demand = translateDemand(match.demand(), scan, onDemandScorers, fromVersion, toVersion, steps);
        if (!demand.scorers().equals(match.demand().scorers())) {
            return null;
        }
        return translateMatch(match, scan, demand.maskScores(scores, onDemandScorers), fromVersion, toVersion, steps)
                .withDemand(demand);
    }

    /** Like {@link #rebaseMatch}, for a {@code match} of {@code maskedScores}, which the rules of both versions see whatever their demand. */
    public CountedMatch rebaseMaskedMatch(
            CountedMatch match,
            ScanFields scan,
            int[] maskedScores,
            ScorerSet onDemandScorers,
            long fromVersion,
            long toVersion,
            StepCounter steps) {
        return translateMatch(match, scan, maskedScores, fromVersion, toVersion, steps)
                .withDemand(translateDemand(match.demand(), scan, onDemandScorers, fromVersion, toVersion, steps));
    }

    private CountedMatch translateMatch(
            CountedMatch match, ScanFields scan, int[] scores, long fromVersion, long toVersion, StepCounter steps) {
        List<Form> matchingForms = new ArrayList<>();
        ScoreRanges formRanges = collectForms(scan, scores, steps, matchingForms);
        return (matchingForms.isEmpty() ? match : match.translate(matchingForms, fromVersion, toVersion))
                .withScoreRanges(
                        match.scoreRanges() == null ? null : match.scoreRanges().intersect(formRanges));
    }

    /** Returns those of {@code onDemandScorers} that {@code scan} needs for a form of any version. */
    public ScorerSet findNeededScorers(ScanFields scan, ScorerSet onDemandScorers, StepCounter steps) {
        ScorerSet scorers = ScorerSet.NONE;
        for (RuleIndex index : indexes) {
            scorers =
                    scorers.plus(index.findDemand(scan, onDemandScorers, steps).scorers());
        }
        return scorers;
    }

    /** Returns the demand under {@code toVersion} of a scan that has {@code demand} under {@code fromVersion}. */
    public ScorerDemand translateDemand(
            ScorerDemand demand,
            ScanFields scan,
            ScorerSet onDemandScorers,
            long fromVersion,
            long toVersion,
            StepCounter steps) {
        ScorerDemand newDemand = demand;
        for (RuleIndex index : indexes) {
            for (RuleIndex.ScoreTest test : index.findScoreTests(scan, onDemandScorers, steps)) {
                Form form = forms.get(Integer.parseInt(test.ruleId()));
                int change = (form.isIn(toVersion) ? 1 : 0) - (form.isIn(fromVersion) ? 1 : 0);
                newDemand = newDemand.addRules(test.scorerIndex(), change);
            }
        }
        return newDemand;
    }

    /** Returns the number of forms that exactly one of the two versions has. */
    public long countDifferences(long version, long otherVersion) {
        return forms.stream()
                .filter(form -> form.isIn(version) != form.isIn(otherVersion))
                .count();
    }
}
