package io.shunt.rules;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Limits;
import io.shunt.api.NameMatch;
import io.shunt.api.Rule;
import io.shunt.api.Scan;
import io.shunt.protocol.StepBudget;
import io.shunt.protocol.StepCounter;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.codec.ScanFields;
import java.nio.charset.Charset;
import java.time.Instant;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counts the steps of costly fields against 20,000 fuzzy names. A step takes about 10 ns. */
class MatchCostTest {
    private static final int[] NO_SCORES = {};

    /** Each of these multiplies the readings, the tokens or the paths of a field. */
    private static final List<String> PIECES = List.of(
            "a|b.|e.|r.|bra|ton| |,|, |-|?|??|\uFFFD|Ã¶|ã¶|├╢|Р°|ÃƒÂ¶|²|ラ-|\u3316|\uFDFA|㈱|&amp;|%C3|=\n|Dr |Ltd |c/o |ü|ж"
                    .split("\\|", -1));

    private static final RuleIndex INDEX = createIndex();

    private static RuleIndex createIndex() {
        var names = new RandomNames(1);
        return RuleIndex.build(
                IntStream.range(0, 20_000)
                        .mapToObj(index -> index == 0 ? names.createWords(60) : names.createName())
                        .map(name -> Conditions.builder()
                                .party(name)
                                .match(NameMatch.FUZZY)
                                .build())
                        .map(conditions -> new Rule(names.createId(), Action.BLOCK, "", conditions))
                        .toList(),
                List.of());
    }

    @ParameterizedTest
    @CsvSource({
        "windows-1251, UTF-8, 40, 1100000",
        "windows-1251, UTF-8, 2048, 1100000",
        "UTF-8, windows-1252, 2048, 2000000",
        "UTF-8, windows-1251, 2048, 1100000",
        "UTF-8, UTF-8, 2048, 200000"
    })
    void boundsTheStepsOfMisdecodedCyrillic(String encoding, String decoding, int length, long maxStepCount) {
        String text = new Random(2)
                .ints(length, 0, 38)
                .mapToObj(code -> code < 32 ? Character.toString('а' + code) : code < 37 ? " " : ", ")
                .collect(Collectors.joining());
        String field = new String(text.getBytes(Charset.forName(encoding)), Charset.forName(decoding));

        assertThat(countSteps(field.substring(0, length)).getSum()).isLessThan(maxStepCount);
    }

    /** Some of these have both a lattice and a pattern with two wide positions. */
    @Test
    void boundsTheStepsOfShortFieldsWithLostLetters() {
        var random = new Random(5);
        var names = new RandomNames(5);
        for (int count = 0; count < 80; count++) {
            String field = random.ints(6, 1, 11)
                    .mapToObj(length -> "?".repeat(length) + names.pickText(" | |, |a "))
                    .collect(Collectors.joining())
                    .replace('?', '\uFFFD');

            assertThat(countSteps(field).getSum()).as(field).isLessThan(10_000_000);
        }
    }

    /** Climbs from random mixtures of pieces towards the one with the most steps. */
    @Test
    void boundsTheStepsOfTheWorstFieldThatASearchFinds() {
        var random = new Random(3);
        List<String> worstPieces = List.of();
        long maxStepCount = 0;
        for (int round = 0; round < 40; round++) {
            List<String> pieces = new ArrayList<>(round < 10 ? List.of() : worstPieces);
            if (!pieces.isEmpty()) {
                pieces.remove(random.nextInt(pieces.size()));
            }
            random.ints(round < 10 ? 8 : 2, 0, PIECES.size())
                    .mapToObj(PIECES::get)
                    .forEach(pieces::add);
            String field = random.ints(Limits.MAX_SCAN_FIELD_LENGTH, 0, pieces.size())
                    .mapToObj(pieces::get)
                    .collect(Collectors.joining())
                    .substring(0, Limits.MAX_SCAN_FIELD_LENGTH);

            IntSummaryStatistics steps = countSteps(field);

            assertThat(steps.getSum()).as("all steps for %s", pieces).isLessThan(120_000_000);
            assertThat(steps.getMax())
                    .as("uninterruptible steps for %s", pieces)
                    .isLessThan(2 * StepBudget.MAX_STEP_COUNT);
            if (steps.getSum() > maxStepCount) {
                maxStepCount = steps.getSum();
                worstPieces = pieces;
            }
        }
        assertThat(maxStepCount).isGreaterThan(10 * StepBudget.MAX_STEP_COUNT);
    }

    @Test
    void keepsOrdinaryNamesFarWithinTheBudget() {
        var names = new RandomNames(4);
        for (int count = 0; count < 200; count++) {
            String name = names.createName().replaceFirst("o", "ö");
            for (String field : List.of(
                    name, name.replace('ö', '?'), new String(name.getBytes(UTF_8), Charset.forName("windows-1252")))) {
                assertThat(countSteps(field).getSum()).as(field).isLessThan(StepBudget.MAX_STEP_COUNT / 3);
            }
        }
    }

    @Test
    void abortedMatchHasNoResultAndLeavesTheNextCorrect() {
        String field = "gr?n, ".repeat(100) + new RandomNames(1).createWords(60);
        ScanFields scan = createScan(field);
        List<String> expectedIds = INDEX.match(scan, NO_SCORES).ruleIds();
        assertThat(expectedIds).contains("rule-0");
        long stepCount = countSteps(field).getSum();

        for (long maxCount = 1; maxCount < stepCount; maxCount *= 3) {
            long[] remainingCount = {maxCount};
            assertThatThrownBy(() -> INDEX.tryMatch(scan, NO_SCORES, Integer.MAX_VALUE, _ -> {}, count -> {
                        remainingCount[0] -= count;
                        if (remainingCount[0] < 0) {
                            throw new StepCounter.AbortException();
                        }
                    }))
                    .isInstanceOf(StepCounter.AbortException.class);
            assertThat(INDEX.match(scan, NO_SCORES).ruleIds()).isEqualTo(expectedIds);
        }
    }

    /** Omits the steps that build the index of lattices once. */
    private static IntSummaryStatistics countSteps(String shipper) {
        var _ = INDEX.match(createScan("M?ller S?hne Zubeh?r"), NO_SCORES);
        var steps = new IntSummaryStatistics();
        var _ = INDEX.tryMatch(createScan(shipper), NO_SCORES, Integer.MAX_VALUE, _ -> {}, steps::accept);
        return steps;
    }

    private static ScanFields createScan(String shipper) {
        return ScanCodec.locateFields(ScanCodec.encode(Scan.builder("intake-0", "1", Instant.EPOCH, "P1")
                .shipper(shipper)
                .build()));
    }
}
