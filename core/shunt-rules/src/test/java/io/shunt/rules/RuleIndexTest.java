package io.shunt.rules;

import static io.shunt.testkit.RandomRules.SCORERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.RuleMatcher.Match;
import io.shunt.api.Scan;
import io.shunt.api.Verdict;
import io.shunt.checker.NaiveMatcher;
import io.shunt.protocol.ScoreRanges;
import io.shunt.protocol.StepCounter;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.codec.ScanFields;
import io.shunt.testkit.RandomRules;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RuleIndexTest {
    @Property(tries = 60, seed = "1")
    void equalsLinearScan(@ForAll long seed, @ForAll @IntRange(max = 1_500) int ruleCount) {
        RandomRules generator = new RandomRules(seed);
        List<Rule> rules = generator.createRules(ruleCount);
        assertEqualsLinearScan(RuleIndex.build(rules, SCORERS), rules, generator, 100);
    }

    @Test
    void matchIsTheSameForAllScoresInItsRanges() {
        RandomRules generator = new RandomRules(9);
        RuleIndex index = RuleIndex.build(generator.createRules(300), SCORERS)
                .apply(List.of(generator.createRule("added")), List.of());
        int keptCount = 0;
        int changedCount = 0;
        for (int scanIndex = 0; scanIndex < 3_000; scanIndex++) {
            ScanFields scan = ScanCodec.locateFields(ScanCodec.encode(generator.createScan()));
            int[] scores = generator.createScores();
            int[] otherScores = generator.createScores();
            List<ScoreRanges> ranges = new ArrayList<>();
            Match match = index.tryMatch(scan, scores, Integer.MAX_VALUE, ranges::add, StepCounter.UNLIMITED);
            Match otherMatch = index.match(scan, otherScores);

            assertThat(ranges.getFirst().contains(scores)).isTrue();
            if (ranges.getFirst().contains(otherScores)) {
                assertThat(otherMatch).isEqualTo(match);
                keptCount++;
            }
            changedCount += otherMatch.equals(match) ? 0 : 1;
        }
        assertThat(List.of(keptCount, changedCount)).allMatch(count -> count >= 30);
    }

    @Property(tries = 30, seed = "5")
    void agreesWithTheCheckersMatcher(@ForAll long seed) {
        RandomRules generator = new RandomRules(seed);
        List<Rule> rules = generator.createRules(1_000);
        RuleIndex index = RuleIndex.build(rules, SCORERS);
        NaiveMatcher naiveMatcher = new NaiveMatcher(rules);
        for (int scanIndex = 0; scanIndex < 100; scanIndex++) {
            Scan scan = generator.createScan();
            int[] scores = generator.createScores();
            List<Rule> expected = naiveMatcher.findMatches(scan, Map.of("fraud", scores[0], "risk", scores[1]));
            assertThat(index.match(scan, scores).ruleIds())
                    .as("%s", scan)
                    .isEqualTo(expected.stream().map(Rule::id).toList());
        }
    }

    @Property(tries = 5, seed = "2")
    void keepsEveryVersionCorrectAcrossChangesAndMerges(@ForAll long seed) {
        RandomRules generator = new RandomRules(seed);
        Random random = new Random(seed);
        Map<String, Rule> rules = new TreeMap<>();
        RuleIndex index = RuleIndex.build(List.of(), SCORERS);
        List<Map.Entry<RuleIndex, List<Rule>>> versions = new ArrayList<>();
        for (int version = 0; version < 60; version++) {
            List<String> deletedIds = drawIds(random, 8);
            List<Rule> upserts =
                    drawIds(random, 20).stream().map(generator::createRule).toList();
            deletedIds.forEach(rules::remove);
            upserts.forEach(rule -> rules.put(rule.id(), rule));
            var compiled = new CompiledRules(SCORERS, 0);
            upserts.forEach(compiled::add);
            index = version % 2 == 0
                    ? index.apply(upserts, deletedIds)
                    : index.applyCompiled(compiled.encode(), deletedIds, () -> {});
            versions.add(Map.entry(index, List.copyOf(rules.values())));
        }
        versions.forEach(version -> assertEqualsLinearScan(version.getKey(), version.getValue(), generator, 20));
    }

    @Property(tries = 300, seed = "7")
    void findsAPhraseAtAnyOffsetOfALongField(@ForAll long seed) {
        Random random = new Random(seed);
        List<String> words = Stream.generate(() -> drawWord(random)).limit(60).toList();
        String[] gaps = {" ", " ", " ", "-", ". ", " (", "\t", "@[`{/:"};
        var description = new StringBuilder();
        List<Rule> rules = new ArrayList<>();
        for (String word : words.subList(0, random.nextInt(1, words.size()))) {
            description.append(word).append(gaps[random.nextInt(gaps.length)]);
        }
        for (int start = 0; start + 4 < words.size(); start++) {
            String phrase = String.join(gaps[random.nextInt(4)], words.subList(start, start + random.nextInt(1, 5)));
            rules.add(new Rule(
                    "r" + (100 + start),
                    Action.BLOCK,
                    "",
                    Conditions.builder()
                            .keyword(phrase.toUpperCase(Locale.ROOT))
                            .build()));
        }
        Scan scan = Scan.builder("intake-0", "1", Instant.EPOCH, "P1")
                .description(description.toString())
                .build();
        assertThat(RuleIndex.build(rules, SCORERS).match(scan, new int[2]).ruleIds())
                .as("%s", scan)
                .isEqualTo(new NaiveMatcher(rules)
                        .findMatches(scan, Map.of()).stream().map(Rule::id).toList());
    }

    /** Most words are short and ASCII, some span several machine words, and a few are not ASCII. */
    private static String drawWord(Random random) {
        String alphabet = random.nextInt(60) == 0 ? "aЯé象" : "azAZ09m";
        var word = new StringBuilder();
        random.ints(random.nextInt(1, random.nextInt(20) == 0 ? 70 : 11), 0, alphabet.length())
                .forEach(index -> word.append(alphabet.charAt(index)));
        return word.toString();
    }

    @Test
    void keepsASlashBetweenSingleSupplementaryLetters() {
        Rule rule = new Rule(
                "r",
                Action.BLOCK,
                "",
                Conditions.builder().party("𝐌/𝐒 Velmatek").build());
        RuleIndex index = RuleIndex.build(List.of(rule), SCORERS);
        Scan.Builder scan = Scan.builder("intake-0", "1", Instant.EPOCH, "P1");
        assertThat(index.match(scan.shipper("M/S Velmatek").build(), new int[2]).ruleIds())
                .containsExactly("r");
        assertThat(index.match(scan.shipper("S Velmatek").build(), new int[2]).ruleIds())
                .isEmpty();
    }

    @Test
    void rejectsDuplicateId() {
        Rule rule = new RandomRules(1).createRule("a");
        assertThatThrownBy(() -> RuleIndex.build(List.of(rule, rule), SCORERS)).hasMessage("id=\"a\" is a duplicate");
        assertThatThrownBy(() -> RuleIndex.build(List.of(), SCORERS).apply(List.of(rule, rule), List.of()))
                .hasMessage("id=\"a\" is a duplicate");
    }

    static Stream<IntFunction<Conditions.Builder>> provideUnselectiveCatalogs() {
        return Stream.of(
                n -> Conditions.builder().minWeightG(10L * n).maxWeightG(10L * n + 9),
                n -> Conditions.builder().minWeightG(1_000L + n).maxValueCents(1_000L + n),
                n -> Conditions.builder().minScore(500 + n).scorer(SCORERS.get(n % 2)),
                n -> Conditions.builder().missing(n == 0 ? "scanner" : "origin"),
                n -> Conditions.builder().origin("GB").minValueCents(1_000L + n),
                n -> Conditions.builder().origin("GB").destination(n == 0 ? "NA" : "NO"),
                n -> Conditions.builder().party("Acme").keyword("part " + n),
                n -> Conditions.builder().party("Acme " + n + " Ltd"));
    }

    @ParameterizedTest
    @MethodSource("provideUnselectiveCatalogs")
    void selectsOnlyTheMatchingRuleAsCandidate(IntFunction<Conditions.Builder> conditions) {
        List<Rule> rules = IntStream.range(0, 5_000)
                .mapToObj(n ->
                        new Rule("r" + n, Action.BLOCK, "", conditions.apply(n).build()))
                .toList();
        Scan scan = Scan.builder("intake-0", "1", Instant.EPOCH, "P1")
                .shipper("Acme 7")
                .description("part 7")
                .origin("GB")
                .destination("NA")
                .weightG(1_000L)
                .valueCents(1_000L)
                .build();
        assertThat(RuleIndex.build(rules, SCORERS).countBaseCandidates(locateFields(scan), new int[] {500, 500}))
                .isOne();
    }

    @Test
    void selectsASeparatedKeywordOnlyForItsWholeDescription() {
        RuleIndex index = buildIndex(Conditions.builder().keyword("spare parts, rotor blades"));

        assertThat(countCandidates(index, "Acme", "Spare Parts")).isOne();
        assertThat(countCandidates(index, "Acme", "spare parts for looms")).isZero();
    }

    @Test
    void selectsALongNameFromALaterTokenOnlyAfterAnAffix() {
        RuleIndex index = buildIndex(Conditions.builder().party("General Trading Dovrex Holdings"));

        assertThat(countCandidates(index, "General Trading Dovre", "toys")).isOne();
        assertThat(countCandidates(index, "O.O.O. General Trading Do", "toys")).isOne();
        assertThat(countCandidates(index, "Messrs General Trading Do", "toys")).isOne();
        assertThat(countCandidates(index, " ".repeat(54) + "Messrs General Trading Do", "toys"))
                .isOne();
        assertThat(countCandidates(index, "Sefemin General Trading d.o.o.", "toys"))
                .isZero();
    }

    /** The other rules make the index too large for a delta segment. */
    private static RuleIndex buildIndex(Conditions.Builder conditions) {
        Conditions unmatched = Conditions.builder().origin("GB").build();
        List<Rule> rules = IntStream.range(0, 100)
                .mapToObj(n -> new Rule("r" + n, Action.BLOCK, "", n == 0 ? conditions.build() : unmatched))
                .toList();
        return RuleIndex.build(rules, SCORERS);
    }

    private static int countCandidates(RuleIndex index, String shipper, String description) {
        Scan scan = Scan.builder("intake-0", "1", Instant.EPOCH, "P1")
                .shipper(shipper)
                .description(description)
                .build();
        return index.countBaseCandidates(locateFields(scan), new int[] {500, 500});
    }

    private static List<String> drawIds(Random random, int maxCount) {
        return random.ints(random.nextInt(maxCount + 1), 0, 400)
                .distinct()
                .mapToObj(number -> "r" + number)
                .toList();
    }

    private static void assertEqualsLinearScan(
            RuleIndex index, Collection<Rule> rules, RandomRules generator, int scanCount) {
        assertThat(index.getRuleCount()).isEqualTo(rules.size());
        List<Rule> sortedRules =
                rules.stream().sorted(Comparator.comparing(Rule::id)).toList();
        var store = new RuleStore(0);
        sortedRules.forEach(rule -> store.add(
                rule.id(),
                RuleEffect.INSPECT,
                RuleValidator.compile(rule, SCORERS),
                MatchingVersion.LATEST,
                Long.MAX_VALUE));
        KeyFilter filter = KeyFilter.create(store, () -> {});
        for (int scanIndex = 0; scanIndex < scanCount; scanIndex++) {
            Scan scan = generator.createScan();
            int[] scores = generator.createScores();
            ScanFeatures features = ScanFeatures.load(locateFields(scan), scores, filter, MatchingVersion.LATEST);
            List<Rule> matches = IntStream.range(0, store.size())
                    .filter(ordinal -> store.matches(ordinal, features))
                    .mapToObj(sortedRules::get)
                    .toList();
            Verdict verdict = matches.stream().anyMatch(rule -> rule.action() == Action.BLOCK)
                    ? Verdict.BLOCK
                    : matches.isEmpty() ? Verdict.CLEAR : Verdict.INSPECT;
            assertThat(index.match(scan, scores))
                    .as("%s", scan)
                    .isEqualTo(new Match(verdict, matches.stream().map(Rule::id).toList()));
        }
    }

    private static ScanFields locateFields(Scan scan) {
        return ScanCodec.locateFields(ScanCodec.encode(scan));
    }
}
