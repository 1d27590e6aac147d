package io.shunt.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RuleSearchTest {
    private static final List<Rule> RULES = List.of(
            new Rule(
                    "r1",
                    Action.BLOCK,
                    "",
                    Conditions.builder().party("SIS d.o.o.").origin("RS").build()),
            new Rule(
                    "r2",
                    Action.BLOCK,
                    "",
                    Conditions.builder().party("Müller Trading GmbH").build()),
            new Rule(
                    "r3",
                    Action.BLOCK,
                    "Défenses " + "😀".repeat(2_000),
                    Conditions.builder().hsPrefix("0507").build()),
            new Rule(
                    "r4",
                    Action.BLOCK,
                    "",
                    Conditions.builder().keyword("rhino horn").unNumber("12").build()));

    @ParameterizedTest
    @CsvSource(textBlock = """
            SIS DOO,            r1
            Sis GmbH,           r1
            Muller,             r2
            TRADI,              r2
            0507.10,            r3
            defenses,           r3
            carved Rhino-Horn,  r4
            UN0012,             r4
            .,                  r1
            Sisal,              ''
            '',                 r1 r2 r3 r4
            """)
    void findsRulesThatMentionOrMatchTheText(String text, String expectedIds) {
        assertThat(RULES.stream().filter(new RuleSearch(text)).map(Rule::id).collect(Collectors.joining(" ")))
                .isEqualTo(expectedIds);
    }
}
