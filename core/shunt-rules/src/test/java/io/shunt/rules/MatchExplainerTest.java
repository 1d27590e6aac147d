package io.shunt.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.MatchDetail;
import io.shunt.api.Rule;
import io.shunt.api.Scan;
import io.shunt.checker.NaiveDetails;
import io.shunt.protocol.StepCounter;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.testkit.RandomRules;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MatchExplainerTest {
    @Test
    void namesEachFieldAndItemAsWritten() {
        Conditions conditions = Conditions.builder()
                .party("Velmatek", "SIS d.o.o.", "Norte")
                .exceptParty("Sis Norte")
                .hsPrefix("9306.30", "05")
                .minWeightG(500L)
                .build();
        Scan scan = ConditionsTest.createScan()
                .shipper("SIS DOO")
                .consignee("Sis Norte")
                .hsCode("93063010")
                .weightG(501L)
                .build();
        var explainer =
                new MatchExplainer(List.of(new Rule("sis", Action.BLOCK, "", conditions)), MatchingVersion.LATEST);

        assertThat(explainer.explainMatch(
                        ScanCodec.locateFields(ScanCodec.encode(scan)), Set.of("sis"), StepCounter.UNLIMITED))
                .containsExactly(
                        new MatchDetail("sis", "shipper", "SIS d.o.o."),
                        new MatchDetail("sis", "hs_code", "9306.30"),
                        new MatchDetail("sis", "weight_g", "min_weight_g=500"));
    }

    @Test
    void agreesWithTheCheckerAndExplainsEveryMatchingRule() {
        var random = new RandomRules(5);
        List<Rule> rules = random.createRules(300);
        RuleIndex index = RuleIndex.build(rules, RandomRules.SCORERS);
        var explainer = new MatchExplainer(rules, MatchingVersion.LATEST);
        int detailCount = 0;
        for (int count = 0; count < 300; count++) {
            Scan scan = random.createScan();
            Set<String> ruleIds = Set.copyOf(index.match(scan, new int[] {5, 5}).ruleIds());

            List<MatchDetail> details = explainer.explainMatch(
                    ScanCodec.locateFields(ScanCodec.encode(scan)), ruleIds, StepCounter.UNLIMITED);

            assertThat(details)
                    .as("%s", scan)
                    .containsExactlyInAnyOrderElementsOf(rules.stream()
                            .filter(rule -> ruleIds.contains(rule.id()))
                            .flatMap(rule ->
                                    NaiveDetails.listDetails(rule, scan, MatchingVersion.LATEST.getNumber()).stream())
                            .toList());
            assertThat(Set.copyOf(details.stream().map(MatchDetail::ruleId).toList()))
                    .isEqualTo(ruleIds);
            detailCount += details.size();
        }
        assertThat(detailCount).isGreaterThan(1_000);
    }

    @Test
    void refusesRulesPastItsLimit() {
        String[] keywords = IntStream.range(0, 10_000)
                .mapToObj(index -> "k".repeat(500) + index)
                .toArray(String[]::new);
        var rule = new Rule(
                "long", Action.BLOCK, "", Conditions.builder().keyword(keywords).build());

        assertThatThrownBy(() -> new MatchExplainer(List.of(rule), MatchingVersion.LATEST))
                .hasMessageContaining("omit match_details");
    }
}
