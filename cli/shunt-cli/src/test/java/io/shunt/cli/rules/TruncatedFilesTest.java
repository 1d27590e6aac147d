package io.shunt.cli.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.rules.RuleDiff;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TruncatedFilesTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            a b c,          a b,           true
            a c d,          a b c,         true
            a b c d,        a c,           true
            9998 9999 10000, 9998 9999,    true
            9 10 11 100,    9 10 11,       true
            c b a,          c b,           true
            b d a c,        b d a,         true
            a b c,          a c,           false
            b c d,          b d a,         false
            8 9 10,         9 10,          false
            b a,            b a c,         false
            """)
    void suspectsEachDeletedRuleThatMayHaveFollowedTheLastRow(String catalogIds, String fileIds, boolean expected) {
        List<Rule> file = createRules(fileIds);

        assertThat(TruncatedFiles.appearsTruncated(file, RuleDiff.compute(createRules(catalogIds), file)))
                .isEqualTo(expected);
    }

    private static List<Rule> createRules(String ids) {
        return Stream.of(ids.split(" "))
                .map(id -> new Rule(
                        id, Action.BLOCK, "", Conditions.builder().keyword(id).build()))
                .toList();
    }
}
