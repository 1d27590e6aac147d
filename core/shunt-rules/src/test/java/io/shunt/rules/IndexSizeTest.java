package io.shunt.rules;

import static io.shunt.testkit.RandomRules.SCORERS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.Scan;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class IndexSizeTest {
    private static final String[] ORIGINS = Locale.getISOCountries();
    private static final String[] DESTINATIONS = Arrays.copyOf(ORIGINS, 8);

    static Stream<IntFunction<Conditions.Builder>> provideCatalogs() {
        return Stream.of(
                IndexSizeTest::createExportConditions,
                n -> Conditions.builder().origin(ORIGINS).minWeightG((long) n),
                n -> Conditions.builder().party(createItems(50, item -> "Dov" + n + ", Ana" + item)),
                n -> Conditions.builder()
                        .party(createItems(50, item -> "Дов " + item))
                        .destination(DESTINATIONS));
    }

    @ParameterizedTest
    @MethodSource("provideCatalogs")
    void holdsAboutTheCompiledSizeOfItsRules(IntFunction<Conditions.Builder> conditions) {
        List<Rule> rules = createRules(conditions);
        var compiled = new CompiledRules(SCORERS, 0);
        long compiledBytes = rules.stream()
                .mapToLong(rule -> compiled.add(rule, Long.MAX_VALUE))
                .sum();

        assertThat(RuleIndex.build(rules, SCORERS).getHeapBytes()).isBetween(compiledBytes / 2, compiledBytes * 3 / 2);
    }

    @Test
    void indexesRulesThatShareTheirFirstKeyWithoutTheirCrossProduct() {
        List<Rule> rules = createRules(IndexSizeTest::createExportConditions);
        RuleIndex.build(rules.subList(0, 1), SCORERS);
        long startBytes = getAllocatedBytes();

        RuleIndex index = RuleIndex.build(rules, SCORERS);

        assertThat(getAllocatedBytes() - startBytes).isLessThan(64 << 20);
        Scan.Builder scan =
                ConditionsTest.createScan().hsCode("840007").origin("DE").destination(DESTINATIONS[7]);
        assertThat(index.match(scan.valueCents(1L).build(), new int[2]).ruleIds())
                .containsExactly("r14", "r15");
        assertThat(index.match(scan.valueCents(0L).build(), new int[2]).ruleIds())
                .containsExactly("r14");
        assertThat(index.match(scan.destination("DE").build(), new int[2]).ruleIds())
                .isEmpty();
    }

    @Test
    void findsEveryNameOfSeveralChunksOfTextThatRulesShare() {
        IntFunction<String> name = n -> "Name" + n + " " + "xЯ".repeat(n % 9);
        RuleIndex index = RuleIndex.build(
                        createRules(n ->
                                Conditions.builder().party(createItems(40, item -> name.apply(n / 2 * 40 + item)))),
                        SCORERS)
                .withScorerNames(List.of("fraud", "risk", "other"), () -> {});

        for (int n = 0; n < 40_000; n++) {
            assertThat(index.match(
                                    ConditionsTest.createScan()
                                            .shipper(name.apply(n))
                                            .build(),
                                    new int[3])
                            .ruleIds())
                    .isEqualTo(List.of("r" + n / 40 * 2, "r" + (n / 40 * 2 + 1)));
        }
    }

    @Test
    void stopsExpandingARulePastItsLimit() {
        String[] items = createItems(2_000, item -> "ab-" + item + "&x" + "-co".repeat(165));
        var rule = new Rule(
                "a", Action.BLOCK, "", Conditions.builder().party(items).build());
        RuleValidator.validate(rule, SCORERS);
        long startBytes = getAllocatedBytes();

        assertThat(new CompiledRules(SCORERS, 1).add(rule, 1 << 20)).isGreaterThan(1 << 20);
        assertThat(getAllocatedBytes() - startBytes).isLessThan(32 << 20);
    }

    private static Conditions.Builder createExportConditions(int n) {
        return Conditions.builder()
                .hsPrefix("" + (840_000 + n / 2))
                .origin(ORIGINS)
                .destination(DESTINATIONS)
                .minValueCents(n % 2L);
    }

    private static String[] createItems(int count, IntFunction<String> item) {
        return IntStream.range(0, count).mapToObj(item).toArray(String[]::new);
    }

    private static List<Rule> createRules(IntFunction<Conditions.Builder> conditions) {
        return IntStream.range(0, 2_000)
                .mapToObj(n ->
                        new Rule("r" + n, Action.BLOCK, "", conditions.apply(n).build()))
                .toList();
    }

    private static long getAllocatedBytes() {
        return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
    }
}
