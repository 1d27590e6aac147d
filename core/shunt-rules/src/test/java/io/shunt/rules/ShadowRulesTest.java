package io.shunt.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Limits;
import io.shunt.api.Rule;
import io.shunt.api.RuleMatcher.Match;
import io.shunt.api.RuleMode;
import io.shunt.api.Verdict;
import io.shunt.protocol.ScorerDemand;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.StepCounter;
import io.shunt.protocol.codec.RuleCodec;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.codec.ScanFields;
import io.shunt.protocol.wire.RuleForm;
import io.shunt.protocol.wire.VersionDelta;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShadowRulesTest {
    private static final List<String> SCORERS = List.of("risk");
    private static final int[] SCORES = {1};
    private static final ScanFields SCAN =
            ScanCodec.locateFields(ScanCodec.encode(ConditionsTest.createScan().build()));
    private static final List<Rule> BROAD_RULES = IntStream.range(0, 100)
            .mapToObj(index -> createShadowRule("s" + index))
            .toList();

    @Test
    void listsAShadowRuleWithoutChangingTheVerdict() {
        RuleIndex index = RuleIndex.build(List.of(createShadowRule("trial")), SCORERS);
        var inspection =
                new Rule("check", Action.INSPECT, "", createShadowRule("trial").conditions());

        assertThat(index.match(SCAN, SCORES)).isEqualTo(new Match(Verdict.CLEAR, List.of(), List.of("trial"), false));
        assertThat(index.apply(List.of(inspection), List.of()).match(SCAN, SCORES))
                .isEqualTo(new Match(Verdict.INSPECT, List.of("check"), List.of("trial"), false));
    }

    @Test
    void truncatesShadowRulesButNoEnforcingOne() {
        RuleIndex index = RuleIndex.build(BROAD_RULES, SCORERS)
                .apply(List.of(createShadowRule("ban").withMode(RuleMode.ENFORCE)), List.of());

        Match match = index.tryMatch(SCAN, SCORES, 1, _ -> {}, StepCounter.UNLIMITED);

        assertThat(match.withoutShadowRules()).isEqualTo(new Match(Verdict.BLOCK, List.of("ban")));
        assertThat(match.shadowRuleIds())
                .hasSize(Limits.MAX_SHADOW_RULES_PER_ROW)
                .isSorted();
        assertThat(match.isShadowTruncated()).isTrue();
    }

    @Test
    void demandsNoScorerAndMakesNoCandidateOfARecall() {
        assertThat(RuleIndex.build(BROAD_RULES, SCORERS).findDemand(SCAN, ScorerSet.of(0)))
                .isEqualTo(ScorerDemand.NONE);
        assertThat(compileDelta(BROAD_RULES).isCandidate(SCAN, StepCounter.UNLIMITED))
                .isFalse();
    }

    @Test
    void lowestMinScoreIsFalseInARowWithoutThatScore() {
        var rule = new Rule(
                "lowest",
                Action.BLOCK,
                "",
                Conditions.builder().minScore(Integer.MIN_VALUE).build());
        Match match = RuleIndex.build(List.of(rule.withMode(RuleMode.SHADOW)), SCORERS)
                .match(SCAN, ScorerDemand.NONE.maskScores(SCORES, ScorerSet.of(0)));

        assertThat(match.shadowRuleIds()).isEmpty();
    }

    @Test
    void keepsATruncatedListASubsetThroughARebase() {
        List<DeltaIndex.Form> forms =
                compileDelta(BROAD_RULES.subList(1, 100)).findForms(SCAN, SCORES, StepCounter.UNLIMITED);
        var joined = new DeltaIndex.CountedMatch(
                RuleIndex.build(BROAD_RULES, SCORERS).match(SCAN, SCORES), 0);

        assertThat(joined.translate(forms, 1, 2).match())
                .isEqualTo(new Match(Verdict.CLEAR, List.of(), List.of("s0"), true));
        Match added = new DeltaIndex.CountedMatch(Match.CLEAR, 0)
                .translate(forms, 2, 1)
                .match();
        assertThat(added.shadowRuleIds()).hasSize(Limits.MAX_SHADOW_RULES_PER_ROW);
        assertThat(added.isShadowTruncated()).isTrue();
    }

    /** Only version 1 has {@code rules}. */
    private static DeltaIndex compileDelta(List<Rule> rules) {
        VersionDelta.Builder delta = VersionDelta.newBuilder();
        rules.forEach(rule -> delta.addForms(RuleForm.newBuilder()
                .setRule(RuleCodec.encode(rule).toByteString())
                .setFirstVersion(1)
                .setLastVersion(1)));
        return DeltaIndex.compile(delta.build(), SCORERS, Long.MAX_VALUE, () -> {});
    }

    private static Rule createShadowRule(String id) {
        return new Rule(id, Action.BLOCK, "", Conditions.builder().minScore(0).build()).withMode(RuleMode.SHADOW);
    }
}
