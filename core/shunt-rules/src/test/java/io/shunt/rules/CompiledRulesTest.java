package io.shunt.rules;

import static io.shunt.testkit.RandomRules.SCORERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.NameMatch;
import io.shunt.api.Rule;
import io.shunt.testkit.RandomRules;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompiledRulesTest {
    @ParameterizedTest
    @CsvSource({"V3, 121286942", "V4, -1517820728", "V5, -1985042120", "V6, 1996309695"})
    void encodingChangesOnlyTogetherWithFormatVersion(MatchingVersion version, int expectedChecksum) {
        var compiled = new CompiledRules(SCORERS, version, 0);
        new RandomRules(1).createRules(1_000).forEach(compiled::add);
        LegalForms.FORMS.stream().sorted().forEach(form -> compiled.add(createPartyRule("Acme " + form)));
        IntStream.range(0, 0x500).forEach(codePoint -> compiled.add(createPartyRule("ab" + (char) codePoint + "cd")));

        assertChecksum(compiled, expectedChecksum);
    }

    /** The verdicts of a released matching version depend on these phrases, so its checksum changes only with the encoding. */
    @ParameterizedTest
    @CsvSource({"V3, 684428693", "V4, -1089989560", "V5, 85875703", "V6, -939368279"})
    void spellingsChangeOnlyTogetherWithMatchingVersion(MatchingVersion version, int expectedChecksum) {
        String[] items = {
            "Vitamin C Labs",
            "Dr. Ra'd O'Brien",
            "Sa'id Tarvelli",
            "TARVELLI MORENZA, Sheikh Osvin P.",
            "Velmatek Trading, Quorvane",
            "The Osk Bros Int'l Industries Co., Ltd. (OBI)",
            "A. B. C. D. E. F. G. H. I. Mörvik",
            "ООО Ромашка",
            "华为技术",
            "ivory/rhino horn"
        };
        var compiled = new CompiledRules(SCORERS, version, 0);
        for (NameMatch match : NameMatch.values()) {
            Conditions conditions = Conditions.builder()
                    .party(items)
                    .match(match)
                    .keyword(items)
                    .build();
            compiled.add(new Rule(match.name(), Action.BLOCK, "", conditions));
        }

        assertChecksum(compiled, expectedChecksum);
    }

    private static void assertChecksum(CompiledRules compiled, int expectedChecksum) {
        var checksum = new CRC32C();
        checksum.update(compiled.encode().toByteArray());

        assertThat(List.of(CompiledRules.FORMAT_VERSION, (int) checksum.getValue()))
                .as("raise FORMAT_VERSION if the checksum changes")
                .containsExactly(7, expectedChecksum);
    }

    @Test
    void formatDependsOnOrderOfScorers() {
        assertThat(CompiledRules.getFormat(SCORERS)).isNotEqualTo(CompiledRules.getFormat(SCORERS.reversed()));
    }

    private static Rule createPartyRule(String party) {
        return new Rule(
                "party", Action.BLOCK, "", Conditions.builder().party(party).build());
    }
}
