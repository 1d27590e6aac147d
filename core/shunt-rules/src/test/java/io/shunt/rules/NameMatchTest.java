package io.shunt.rules;

import static io.shunt.rules.ConditionsTest.createScan;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.NameMatch;
import io.shunt.api.Rule;
import io.shunt.api.Scan;
import io.shunt.checker.NaiveMatcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the rule field {@code match}, in the engine and in the checker. */
class NameMatchTest {
    /** The last column is the narrowest {@code match} that flags the scan. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            IAN LIMITED | Ian Ltd. | WHOLE_NAME
            IAN LIMITED | OOO "IAN" | WHOLE_NAME
            IAN LIMITED | Ian Tarvelli | TOKENS
            IAN LIMITED | Ivan Ltd |
            Osvin Tarvelli | Mr TARVELLI, Osvin | WHOLE_NAME
            TARVELLI, Osvin | Osvin Tarvelli | WHOLE_NAME
            Osvin Tarvelli | TARVELLI, Osvin, Leeds | TOKENS
            Mörvik Export | MÃ¶rvik Export AB | WHOLE_NAME
            Quorvane Precision Machinery Manufacturing | Quorvane Precision Machinery Manufa | WHOLE_NAME
            Bank Velma Nord | Bank Vema Nord | FUZZY
            Bank Velma Nord | c/o Bank Vellma Nord, Leeds | FUZZY
            Bank Velma Nord | Bank Vlema Nord | FUZZY
            Bank Velma Nord | Bank Ve1ma Nord | FUZZY
            Bank Velma Nord | Bank Velmas Nord | FUZZY
            Bank Velma Nord | Bank Vlmea Nord |
            Bank Velma Nord | Banc Velma Nord | FUZZY
            Bank Velma | Banc Velma |
            Bank Velma Nord | Bank Nord |
            Bank Velma Nord | Bank Velma |
            Quorvane Metals Ltd | Qorvane Metals GmbH | FUZZY
            Quorvane Metals Ltd | Qorvane Metal |
            Velmaa | Velma ab | FUZZY
            Melli-Iran | Melliran | FUZZY
            Велматек | ООО Велмотек | FUZZY
            Plant 12345 | Plant 12346 |
            Osvin Tarvelli | TARVELI, Osvin | FUZZY
            Osvin Tarvelli | Osvin P. Tarvelli | WHOLE_NAME
            Osvin Tarvelli | Osvin Peter Tarvelli | FUZZY
            Osvin Tarvelli | TARVELLI, Osvin Peter | TOKENS
            Osvin Tarvelli | Osvin Peter Paul Maria Tarvelli |
            Osvin Petrovich Tarvelli | Mr Osvin Tarvelli | FUZZY
            Osvin Petrovich Tarvelli | TARVELLI, Osvin | FUZZY
            Osvin Tarvelli Morenza | Osvin Tarvelli | FUZZY
            Osvin Tarvelli Morenza | Osvin Tarvelli Quorvana |
            TARVELLI MORENZA, Osvin Maximiliano | Sr. Osvin Tarvelli, Madrid | FUZZY
            TARVELLI MORENZA, Osvin Maximiliano | Osvin Maximiliano Lopez |
            DE LA QUORVANA, Osvin | Osvin de la Cruz |
            Osvin Tarvelli Morenza Ltd | Osvin Morenza |
            """)
    void matchesFromTheExpectedMatchOn(String item, String name, NameMatch narrowestMatch) {
        List<NameMatch> matches = findMatches(List.of(item), List.of(name)).getFirst().stream()
                .map(rule -> rule.conditions().match())
                .sorted()
                .toList();

        assertThat(matches)
                .isEqualTo(Stream.of(NameMatch.values())
                        .filter(match -> narrowestMatch != null && match.compareTo(narrowestMatch) >= 0)
                        .toList());
    }

    /** Few letters and all kinds of gaps make edits and near misses frequent. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void agreesWithTheCheckerAndWidensInOrder(long seed) {
        var random = new Random(seed);
        List<String> items = Stream.generate(() -> drawName(random)).limit(60).toList();
        List<String> names = new ArrayList<>();
        for (String item : items) {
            for (int count = 0; count < 25; count++) {
                int offset = random.nextInt(item.length());
                names.add(item.substring(0, offset)
                        + pick(random, "||a|b|ba|ab| |-|, | aab ")
                        + item.substring(Math.min(item.length(), offset + random.nextInt(3)))
                        + pick(random, "||| b| Ltd"));
            }
            names.add(item.replaceFirst(" \\w+", ""));
            names.add(drawName(random));
        }

        List<List<Rule>> matches = findMatches(items, names);

        int fuzzyOnlyCount = 0;
        for (List<Rule> rules : matches) {
            Map<String, List<NameMatch>> matchesByItem = rules.stream()
                    .collect(groupingBy(
                            Rule::note, mapping(rule -> rule.conditions().match(), toList())));
            for (List<NameMatch> itemMatches : matchesByItem.values()) {
                assertThat(itemMatches).containsAll(EnumSet.range(Collections.min(itemMatches), NameMatch.FUZZY));
                fuzzyOnlyCount += itemMatches.contains(NameMatch.TOKENS) ? 0 : 1;
            }
        }
        assertThat(fuzzyOnlyCount).isGreaterThan(500);
    }

    @Test
    void exemptsANameFromAFuzzyRule() {
        Conditions conditions = Conditions.builder()
                .party("Velmatek")
                .exceptParty("Velmatec Ltd")
                .match(NameMatch.FUZZY)
                .build();

        assertThat(ConditionsTest.matches(
                        conditions, createScan().shipper("Velmatec Ltd").build()))
                .isFalse();
        assertThat(ConditionsTest.matches(
                        conditions, createScan().consignee("Velmatec AB").build()))
                .isTrue();
    }

    @Test
    void refusesAMatchWithoutParty() {
        Conditions conditions =
                Conditions.builder().keyword("ivory").match(NameMatch.FUZZY).build();

        assertThatThrownBy(() -> RuleValidator.validate(new Rule("ivory", Action.BLOCK, "", conditions), List.of()))
                .hasMessageContaining("match=\"fuzzy\" requires party");
    }

    @Test
    void documentsTheWordLists() throws IOException {
        String page = Files.readString(Path.of("../../docs/matching-specification.md"));
        Map.of(
                        "Organization words",
                        PersonalNames.ORGANIZATION_WORDS,
                        "Particles",
                        PersonalNames.PARTICLES,
                        "Word groups",
                        WordVariants.GROUPS,
                        "Short forms",
                        WordVariants.ABBREVIATIONS,
                        "Further titles",
                        Addressing.FURTHER_TITLES,
                        "Positions",
                        Addressing.POSITIONS)
                .forEach((heading, entries) -> {
                    String list = page.substring(page.indexOf("### " + heading)).split("```", -1)[1];
                    assertThat(list.strip().split("\\s+")).containsExactlyInAnyOrderElementsOf(entries);
                });
    }

    /** Returns the rules that each name matches, of one rule for each item and match. The checker must agree. */
    private static List<List<Rule>> findMatches(List<String> items, List<String> names) {
        List<Rule> rules = new ArrayList<>();
        for (String item : items) {
            for (NameMatch match : NameMatch.values()) {
                Conditions conditions =
                        Conditions.builder().party(item).match(match).build();
                rules.add(new Rule(Integer.toString(rules.size()), Action.BLOCK, item, conditions));
            }
        }
        RuleIndex index = RuleIndex.build(rules, List.of());
        var checker = new NaiveMatcher(rules);
        List<List<Rule>> matches = new ArrayList<>();
        for (String name : names) {
            Scan scan = createScan().consignee(name).build();
            matches.add(index.match(scan, new int[0]).ruleIds().stream()
                    .map(id -> rules.get(Integer.parseInt(id)))
                    .toList());
            assertThat(matches.getLast()).as("%s", name).isEqualTo(checker.findMatches(scan, Map.of()));
        }
        return matches;
    }

    private static String drawName(Random random) {
        String words = "aabab|babba|abbaab|bbbbb|abaabbabbaa|abab|ba|a|de|Ltd|bank|ab1ab|жабба|Jr";
        var name = new StringBuilder(pick(random, words));
        for (int count = random.nextInt(4); count > 0; count--) {
            name.append(pick(random, " | | | |-|, |.| & ")).append(pick(random, words));
        }
        return name.toString();
    }

    private static String pick(Random random, String choices) {
        String[] texts = choices.split("\\|", -1);
        return texts[random.nextInt(texts.length)];
    }
}
