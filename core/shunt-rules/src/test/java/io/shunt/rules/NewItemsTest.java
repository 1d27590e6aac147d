package io.shunt.rules;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.testkit.KnownIssue;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NewItemsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            PARTY | MÃ¶rvik Export | write "Mörvik Export"
            PARTY | M\uFFFDrvik Export | U+FFFD
            PARTY | ?o?tek Export | an encoding lost
            KEYWORD | caf? | an encoding lost
            PARTY | Quorvane Metals a.k.a. Velmatek | two names around "a.k.a."
            PARTY | Quorvane Metals (formerly Velmatek) | two names around "formerly"
            PARTY | Quorvane Metals d/b/a Velmatek | two names
            PARTY | Velmatek Co., Ltd., Quorvane Metals Ltd | two companies
            PARTY | Velmatek GmbH and Quorvane S.A. | two companies
            PARTY | OOO Velmatek, ZAO Quorvane | two companies
            HS_PREFIX | 9301 36 | may be several
            HS_PREFIX | 28 29 36 | may be several
            HS_PREFIX | 93.36 | may be several
            HS_PREFIX | 36.01 36.02 | may be several
            HS_PREFIX | 2844..2845 | may be several
            """)
    void refusesAnItemUnlessTheStoredRuleHasIt(RuleField field, String item, String expectedCause) {
        Rule rule = createRule(field, item, "01");

        assertThatThrownBy(() -> RuleValidator.validateNewItems(rule, null))
                .hasMessageContainingAll("rule \"a\": " + field + "=\"" + item + "\"", expectedCause);
        assertThatThrownBy(() -> RuleValidator.validateNewItems(rule, createRule(field, "01")))
                .hasMessageContaining(expectedCause);
        assertThatCode(() -> RuleValidator.validateNewItems(rule, createRule(field, item)))
                .doesNotThrowAnyException();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            PARTY | Velmatek GmbH & Co. KG
            PARTY | Velmatek Inc, S. de R.L. de C.V.
            PARTY | Banco de Quorvane SA, Banco Universal
            PARTY | OOO Brindle and Sons Ltd
            PARTY | Velmatek Co., Ltd. Quorvane Group
            PARTY | AKA Trading
            PARTY | Hotel-Aka Resorts
            PARTY | „Groß“ SÃO TOMÉ
            PARTY | https://quorvane.example/?id=1
            HS_PREFIX | 9306 30
            HS_PREFIX | 93 06 30
            HS_PREFIX | 8517.12
            HS_PREFIX | 9903 88 15
            HS_PREFIX | 930136
            """)
    void acceptsAnOrdinaryItem(RuleField field, String item) {
        assertThatCode(() -> RuleValidator.validateNewItems(createRule(field, item), null))
                .doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(strings = {"N/A", "n.a.", "NULL", "nan", "None", "<NA>", "(blank)", "0", "0.0", "0,00"})
    void refusesAPlaceholderThatWouldDisableAnotherCondition(String placeholder) {
        for (Conditions.Builder conditions : List.of(
                Conditions.builder().party(placeholder).keyword("ivory"),
                Conditions.builder().keyword(placeholder).origin("IR"))) {
            var rule = new Rule("a", Action.BLOCK, "", conditions.build());

            assertThatThrownBy(() -> RuleValidator.validateNewItems(rule, null)).hasMessageContaining("placeholder");
            assertThatCode(() -> RuleValidator.validateNewItems(rule, rule)).doesNotThrowAnyException();
        }
        var meant = new Rule(
                "a",
                Action.BLOCK,
                "",
                Conditions.builder().party(placeholder + ".").origin("IR").build());
        assertThatCode(() -> RuleValidator.validateNewItems(meant, null)).doesNotThrowAnyException();
    }

    @Test
    void refusesTheUnNumberZeroBesideAnotherCondition() {
        Conditions.Builder conditions = Conditions.builder().party("Velmatek");
        var rule = new Rule("a", Action.BLOCK, "", conditions.unNumber("0").build());
        var meant =
                new Rule("a", Action.BLOCK, "", conditions.unNumber("UN0000").build());

        assertThatThrownBy(() -> RuleValidator.validateNewItems(rule, null)).hasMessageContaining("placeholder");
        assertThatCode(() -> RuleValidator.validateNewItems(rule, rule)).doesNotThrowAnyException();
        assertThatCode(() -> RuleValidator.validateNewItems(meant, null)).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            KEYWORD | ivory, rhino horn
            HS_PREFIX | 8471.41
            """)
    void acceptsTwoItemsThatEqualAnOrdinaryOne(RuleField field, String item) {
        KnownIssue.expectFailure(
                "to raise a throwable",
                () -> assertThatThrownBy(() -> RuleValidator.validateNewItems(createRule(field, item), null)));
    }

    private static Rule createRule(RuleField field, String... items) {
        Conditions.Builder conditions = switch (field) {
            case PARTY -> Conditions.builder().party(items);
            case KEYWORD -> Conditions.builder().keyword(items);
            default -> Conditions.builder().hsPrefix(items);
        };
        return new Rule("a", Action.BLOCK, "", conditions.build());
    }
}
