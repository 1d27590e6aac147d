package io.shunt.workload.generator;

import static io.shunt.workload.TestWorkloads.SECOND;
import static io.shunt.workload.TestWorkloads.createGenerator;
import static io.shunt.workload.TestWorkloads.listQueries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.Scan;
import io.shunt.api.Verdict;
import io.shunt.checker.NaiveMatcher;
import io.shunt.rules.RuleIndex;
import io.shunt.rules.RuleValidator;
import io.shunt.workload.generator.RuleChangePlan.ScheduledChange;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScanGeneratorTest {
    private static final List<String> SCORER_NAMES = List.of(Conditions.DEFAULT_SCORER);

    @ParameterizedTest
    @CsvSource({
        "20000, 0.01, 1.1, 0",
        "20000, 0.01, 1.1, 2",
        "20000, 0.02, 0, 2",
        "1, 0.3, 2, 0",
        "5000, 1, 0.5, 0",
        "20000, 0, 1.1, 0"
    })
    void matchesTheHitRateUnderKeySkewAndRuleChanges(
            int ruleCount, double hitRate, double keyZipf, int changeEverySeconds) {
        ScanGenerator generator = createGenerator(
                "rules.count=" + ruleCount,
                "rules.hit_rate=" + hitRate,
                "rules.change_every_s=" + changeEverySeconds,
                "rules.rules_per_change=20",
                "scans.key_zipf=" + keyZipf,
                "scans.reshuffle_at_s=[9]");
        List<ScheduledChange> changes = generator.getChangePlan().getChanges();
        RuleIndex index = RuleIndex.build(List.of(), SCORER_NAMES);
        int appliedCount = 0;
        int scanCount = 60_000;
        int hitCount = 0;
        for (int ordinal = 0; ordinal < scanCount; ordinal++) {
            long timeNanos = 20 * SECOND / scanCount * ordinal;
            while (appliedCount < changes.size() && changes.get(appliedCount).atNanos() <= timeNanos) {
                RuleChange change = changes.get(appliedCount++).change();
                index = index.apply(change.upsert(), change.delete());
            }
            hitCount += findVerdict(index, generator.createScan(generator.getScanId(3, timeNanos))) == Verdict.CLEAR
                    ? 0
                    : 1;
        }
        assertThat((double) hitCount / scanCount).isCloseTo(hitRate, withinPercentage(12));
    }

    @ParameterizedTest
    @CsvSource({"1, 0.1", "6, 1", "11, 0.1"})
    void makesTheVerdictOfTheNeededShareDependOnTheSecondScore(long second, double expectedShare) {
        ScanGenerator scans =
                createGenerator("cost.second_scorer={'needed_share': [0.1, 1]}", "scans.reshuffle_at_s=[5, 10]");
        var matcher = new NaiveMatcher(
                scans.getChangePlan().getChanges().getFirst().change().upsert());
        int neededCount = 0;
        for (int offset = 0; offset < 2_000; offset++) {
            long scanId = scans.getScanId(0, second * SECOND) + offset;
            Scan scan = scans.createScan(scanId);
            boolean dependsOnScore = !matcher.findMatches(scan, Map.of("second", 0))
                    .equals(matcher.findMatches(scan, Map.of("second", 999)));

            assertThat(scans.needsSecondScorer(scanId)).isEqualTo(dependsOnScore);
            neededCount += dependsOnScore ? 1 : 0;
        }
        assertThat(neededCount / 2_000.0).isCloseTo(expectedShare, within(0.02));
    }

    @Test
    void generatesValidRulesWithEveryKindOfConditionAndScansThatMatchEach() {
        ScanGenerator generator = createGenerator("rules.count=12", "rules.hit_rate=1", "scans.key_zipf=0");
        List<Rule> rules =
                generator.getChangePlan().getChanges().getFirst().change().upsert();
        assertThat(Conditions.class.getRecordComponents())
                .filteredOn(component -> !List.of("scorer", "parcel").contains(component.getName()))
                .allSatisfy(component -> assertThat(rules)
                        .anySatisfy(rule -> assertThat(component.getAccessor().invoke(rule.conditions()))
                                .isNotNull()
                                .isNotEqualTo(List.of())));
        RuleIndex index = RuleIndex.build(rules, SCORER_NAMES);
        assertThat(IntStream.range(0, 1_000)
                        .mapToObj(generator::createScan)
                        .flatMap(scan ->
                                index.match(scan, new int[] {ScanGenerator.SCORER.score(scan)}).ruleIds().stream()))
                .containsAll(rules.stream().map(Rule::id).toList());
        assertThat(new RuleGenerator(1).createRules(20_000))
                .allSatisfy(rule -> RuleValidator.validate(rule, SCORER_NAMES));
    }

    @Test
    void spellsEveryHitSoThatTheIndexAndTheCheckerFindIt() {
        ScanGenerator generator = createGenerator("rules.count=2000", "rules.hit_rate=1", "scans.key_zipf=0");
        List<Rule> rules =
                generator.getChangePlan().getChanges().getFirst().change().upsert();
        RuleIndex index = RuleIndex.build(rules, SCORER_NAMES);
        var matcher = new NaiveMatcher(rules);
        List<Scan> scans =
                IntStream.range(0, 10_000).mapToObj(generator::createScan).toList();

        for (Scan scan : scans) {
            int score = ScanGenerator.SCORER.score(scan);
            assertThat(matcher.findMatches(scan, Map.of(Conditions.DEFAULT_SCORER, score)))
                    .as(scan::toString)
                    .isNotEmpty()
                    .extracting(Rule::id)
                    .isEqualTo(index.match(scan, new int[] {score}).ruleIds());
        }
        assertThat(scans.toString()).contains("hsCode=HS ", "hsCode=N/A", "０", "\u0435", " and ", " freight");
    }

    @Test
    void flipsTheVerdictOfBusyKeysWithEachChange() {
        ScanGenerator generator =
                createGenerator("rules.change_every_s=2", "rules.rules_per_change=20", "rules.hit_rate=0.01");
        List<Scan> scans =
                IntStream.range(0, 10_000).mapToObj(generator::createScan).toList();
        List<ScheduledChange> changes = generator.getChangePlan().getChanges();
        RuleIndex index = RuleIndex.build(changes.getFirst().change().upsert(), SCORER_NAMES);
        assertThat(changes).hasSize(10);
        for (ScheduledChange scheduled : changes.subList(1, changes.size())) {
            RuleChange change = scheduled.change();
            assertThat(change.upsert().size() + change.delete().size()).isEqualTo(20);
            RuleIndex before = index;
            RuleIndex after = before.apply(change.upsert(), change.delete());
            Set<String> flippedShippers = scans.stream()
                    .filter(scan ->
                            (findVerdict(before, scan) == Verdict.CLEAR) != (findVerdict(after, scan) == Verdict.CLEAR))
                    .map(Scan::shipper)
                    .collect(Collectors.toSet());
            assertThat(flippedShippers).hasSize(10);
            index = after;
        }
    }

    /** The matcher drops a trailing legal form, so a rule on "Tools TOV" would flag every shipper of tools. */
    @Test
    void listsNoWordThatIsALegalForm() {
        List<Rule> rules = IntStream.range(0, 30_000)
                .mapToObj(Vocabulary::getListedWord)
                .map(word -> new Rule(
                        word,
                        Action.BLOCK,
                        "",
                        Conditions.builder().party("Tools " + word).build()))
                .toList();
        Scan scan = Scan.builder("intake-0", "1", Instant.EPOCH, "LF1")
                .shipper("Acme Tools")
                .build();
        assertThat(RuleIndex.build(rules, SCORER_NAMES)
                        .match(scan, new int[] {0})
                        .ruleIds())
                .isEmpty();
    }

    @Test
    void restoresTheOldContentWithARevert() {
        List<ScheduledChange> changes = createGenerator(
                        "rules.extra_changes=[{'at_s': 1, 'rules': 250, 'revert_after_s': 2}]")
                .getChangePlan()
                .getChanges();
        List<Rule> original = changes.get(0).change().upsert();
        assertThat(changes).extracting(ScheduledChange::atNanos).containsExactly(-2 * SECOND, SECOND, 3 * SECOND);
        assertThat(changes.get(1).change().upsert()).hasSize(250).doesNotContainAnyElementsOf(original);
        assertThat(changes.get(2).change().upsert()).containsExactlyInAnyOrderElementsOf(original);
        assertThat(changes.get(2).change().delete()).hasSize(50);
    }

    @ParameterizedTest
    @ValueSource(strings = {"row", "stream"})
    void raisesTheCostOfTheConfiguredShareOfRows(String unit) {
        ScanGenerator generator =
                createGenerator("cost.heavy_row_share=0.1", "cost.heavy_row_factor=20", "cost.heavy_rows_by=" + unit);
        List<Scan> scans = listQueries(generator, Query.Screen.class).stream()
                .flatMap(screen -> screen.createScans(generator).stream())
                .toList();
        long heavyCount = scans.stream()
                .filter(scan -> Objects.equals(scan.costFactor(), 20.0))
                .count();
        assertThat((double) heavyCount / scans.size()).isCloseTo(0.1, within(0.02));
        long streamAndCostCount = scans.stream()
                .map(scan -> scan.station() + scan.scanner() + scan.costFactor())
                .distinct()
                .count();
        assertThat(streamAndCostCount).isEqualTo(unit.equals("stream") ? 32 : 64);
    }

    private static Verdict findVerdict(RuleIndex index, Scan scan) {
        return index.match(scan, new int[] {ScanGenerator.SCORER.score(scan)}).verdict();
    }
}
