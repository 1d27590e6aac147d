package io.shunt.rules;

import static io.shunt.rules.ConditionsTest.createScan;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.NameMatch;
import io.shunt.api.Rule;
import io.shunt.api.Scan;
import io.shunt.checker.NaiveMatcher;
import io.shunt.protocol.ProtocolVersions;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MatchingVersionTest {
    private static final String[] PIECES = ("Velmatek |Velmatec |Müller |Mueller |International |Intl |Centre |Center"
                    + " |Bros. |Brothers |Ltd|OOO |The |, |/| (|) |&amp;|завод |象牙|-")
            .split("\\|", -1);

    /** The expected values are those of releases 0.4.0 and 0.5.0, whose records must reproduce. */
    @ParameterizedTest
    @CsvSource({"V3, 1526665831", "V4, -1812551486", "V5, -1240086888"})
    void releasedVersionKeepsItsVerdicts(MatchingVersion version, int expectedChecksum) {
        var random = new Random(1);
        List<Rule> rules = new ArrayList<>();
        List<String> texts = new ArrayList<>();
        for (int index = 0; index < 300; index++) {
            String name = drawText(random) + "Quorvane " + drawText(random);
            Conditions conditions = index % 4 == 3
                    ? Conditions.builder().keyword(name).build()
                    : Conditions.builder()
                            .party(name)
                            .match(List.of(NameMatch.values()).get(index % 4))
                            .build();
            rules.add(new Rule("rule-" + index, Action.BLOCK, "", conditions));
            texts.add(name.substring(0, Math.min(name.length(), 32)));
            texts.add(drawText(random) + "Quorvane " + drawText(random));
            texts.add(name.replaceAll("\\P{ASCII}", "?"));
            texts.add(new String(name.getBytes(UTF_8), ISO_8859_1).toLowerCase(Locale.ROOT));
        }
        RuleIndex index = RuleIndex.build(rules, List.of(), version);
        var checksum = new CRC32C();
        texts.forEach(text -> checksum.update(
                index.match(createScan().shipper(text).description(text).build(), new int[0])
                        .ruleIds()
                        .toString()
                        .getBytes(UTF_8)));

        assertThat((int) checksum.getValue()).isEqualTo(expectedChecksum);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Quorvane International Ltd | Quorvane Intl | false | true
            Quorvane International Ltd | QUORVANE INT'L LTD | false | true
            Quorvane Mfg. Co. | Quorvane Manufacturing | false | true
            Quorvane Ind. | Quorvane Industries | false | true
            Velma Research Centre | Velma Research Center | false | true
            Osk Brothers General Trading | Osk Bros. General Trading | false | true
            Osk Brothers General Trading | Osk Bros Gen Trdg | false | true
            Müller GmbH | Mueller | false | true
            Søn Åkvik International | Soen Aakvik Intl | false | true
            Müller GmbH | Muller | true | true
            Tech Ltd | Norte Technology | false | false
            Quorvane Interior | Quorvane Intl | false | false
            """)
    void version5AddsWordVariants(String item, String shipper, boolean matchesInV4, boolean matchesInV5) {
        List<Rule> rules = List.of(new Rule(
                "rule", Action.BLOCK, "", Conditions.builder().party(item).build()));

        assertThat(findRuleIds(rules, MatchingVersion.V4, List.of(shipper))).hasSize(matchesInV4 ? 1 : 0);
        assertThat(findRuleIds(rules, MatchingVersion.V5, List.of(shipper))).hasSize(matchesInV5 ? 1 : 0);
    }

    @Test
    void agreesWithTheCheckerUnderEachVersionThatItImplements() {
        var random = new Random(2);
        List<Rule> rules = new ArrayList<>();
        for (int index = 0; index < 150; index++) {
            Conditions conditions = Conditions.builder()
                    .party(drawText(random) + "Intl " + drawText(random))
                    .match(List.of(NameMatch.values()).get(index % 3))
                    .build();
            rules.add(new Rule("rule-" + index, Action.BLOCK, "", conditions));
        }
        List<String> shippers = Stream.generate(() -> drawText(random) + "International " + drawText(random))
                .limit(300)
                .toList();

        assertThat(findRuleIds(rules, MatchingVersion.V5, shippers))
                .hasSizeGreaterThan(
                        findRuleIds(rules, MatchingVersion.V4, shippers).size());
    }

    @Test
    void clusterUsesVersion6OnlyOnceItsUpgradeIsFinalized() {
        assertThat(MatchingVersion.getNewestAllowed(ProtocolVersions.V0_5)).isEqualTo(MatchingVersion.V5);
        assertThat(MatchingVersion.getNewestAllowed(ProtocolVersions.V0_6)).isEqualTo(MatchingVersion.V6);
    }

    /** Returns the matches of all {@code shippers}, and asserts that the checker finds the same. */
    private static List<String> findRuleIds(List<Rule> rules, MatchingVersion version, List<String> shippers) {
        RuleIndex index = RuleIndex.build(rules, List.of(), version);
        var checker = new NaiveMatcher(rules, version.getNumber());
        List<String> ruleIds = new ArrayList<>();
        for (String shipper : shippers) {
            Scan scan = createScan().shipper(shipper).build();
            List<String> expectedIds =
                    checker.findMatches(scan, Map.of()).stream().map(Rule::id).toList();
            assertThat(index.match(scan, new int[0]).ruleIds()).as(shipper).isEqualTo(expectedIds);
            ruleIds.addAll(expectedIds);
        }
        return ruleIds;
    }

    private static String drawText(Random random) {
        return random.ints(random.nextInt(4), 0, PIECES.length)
                .mapToObj(index -> PIECES[index])
                .collect(Collectors.joining());
    }
}
