package io.shunt.rules;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Rule;
import io.shunt.json.JsonInput;
import io.shunt.rules.format.RuleJson;
import java.io.ByteArrayInputStream;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BanCoverageTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "party": "Acme"                        | "party": ["ACME", "Norte"]
            "keyword": "ivory"                     | "keyword": ["horn", " Ivory"]
            "party": "Acme", "origin": "GB"        | "party": "Acme"
            "party": "Acme", "except_party": "Acme Toys" | "party": "Acme"
            "party": "Acme", "match": "whole_name" | "party": "Acme"
            "party": "Acme", "match": "tokens"     | "party": "Acme", "match": "fuzzy"
            "hs_prefix": "9306.30"                 | "hs_prefix": "93"
            "destination": "na"                    | "destination": ["NA", "ZA"]
            "un_number": "UN3480"                  | "un_number": ["un3480", "3481"]
            "missing": "hs_code"                   | "missing": ["hs_code", "shipper"]
            "min_weight_g": 10                     | "min_weight_g": 9
            "max_weight_g": 9                      | "max_weight_g": 10
            "min_value_cents": 10                  | "min_value_cents": 9
            "origin": "GB", "max_value_cents": 9   | "origin": "GB"
            "min_score": 700                       | "scorer": "risk", "min_score": 600
            "origin": "GB", "scorer": "x", "min_score": 1 | "origin": "GB"
            """)
    void acceptsOnlyTheBroaderRuleUnderAnyId(String narrowConditions, String broadConditions) {
        for (String newId : List.of("ban", "renamed")) {
            assertThat(findNarrowedIds(
                            parseRule("ban", "block", narrowConditions), parseRule(newId, "block", broadConditions)))
                    .isEmpty();
            assertThat(findNarrowedIds(
                            parseRule("ban", "block", broadConditions), parseRule(newId, "block", narrowConditions)))
                    .containsExactly("ban");
            assertThat(findNarrowedIds(
                            parseRule("ban", "inspect", narrowConditions), parseRule(newId, "block", broadConditions)))
                    .isEmpty();
            assertThat(findNarrowedIds(
                            parseRule("ban", "block", narrowConditions), parseRule(newId, "inspect", broadConditions)))
                    .containsExactly("ban");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "party": "Acme"   | "keyword": "Acme"
            "origin": "GB"    | "destination": "GB"
            "min_score": 700  | "scorer": "other", "min_score": 700
            "party": "Acme", "except_party": "Acme Strasse" | "party": "Acme", "except_party": "Acme Straße"
            """)
    void reportsARuleThatMatchesOtherScans(String before, String after) {
        assertThat(findNarrowedIds(parseRule("ban", "block", before), parseRule("ban", "block", after)))
                .containsExactly("ban");
    }

    @Test
    void acceptsASplitListOnlyIfEachPartIsAsBroad() {
        Rule list = parseRule("list", "block", "\"party\": [\"Acme\", \"Norte\"]");
        Rule first = parseRule("first", "block", "\"party\": \"Acme\"");

        assertThat(findNarrowedIds(list, first, parseRule("list", "block", "\"party\": \"Norte\"")))
                .isEmpty();
        assertThat(findNarrowedIds(list, first, parseRule("list", "block", "\"party\": \"Norte\", \"origin\": \"GB\"")))
                .containsExactly("list");
    }

    @Test
    void countsOnlyEnforcingRulesAsBans() {
        Rule ban = parseRule("ban", "block", "\"party\": \"Acme\"");
        Rule shadow = parseRule("ban", "block", "\"party\": \"Acme\", \"mode\": \"shadow\"");

        assertThat(findNarrowedIds(ban, shadow)).containsExactly("ban");
        assertThat(findNarrowedIds(shadow, ban)).isEmpty();
        assertThat(findNarrowedIds(shadow)).isEmpty();
    }

    private static List<String> findNarrowedIds(Rule before, Rule... after) {
        return BanCoverage.findNarrowedRuleIds(RuleDiff.compute(List.of(before), List.of(after)), Stream.of(after));
    }

    private static Rule parseRule(String id, String action, String conditions) {
        String json = "{\"id\": \"%s\", \"action\": \"%s\", %s}".formatted(id, action, conditions);
        return JsonInput.readDocument(new ByteArrayInputStream(json.getBytes(UTF_8)), RuleJson::readRule);
    }
}
