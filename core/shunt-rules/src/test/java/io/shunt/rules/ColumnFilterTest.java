package io.shunt.rules;

import static io.shunt.testkit.RandomRules.SCORERS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.NameMatch;
import io.shunt.api.Rule;
import io.shunt.api.Scan;
import io.shunt.protocol.StepCounter;
import io.shunt.protocol.codec.RuleCodec;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.codec.ScanColumns;
import io.shunt.protocol.codec.ScanColumnsEncoder;
import io.shunt.protocol.wire.VersionDelta;
import io.shunt.testkit.RandomRules;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ColumnFilterTest {
    /** The later blocks find some of their values in the memos, and have a part of their rows selected. */
    @Property(tries = 400, seed = "250000001")
    void selectsEveryCandidate(@ForAll long seed) {
        var generator = new RandomRules(seed);
        var random = new Random(seed);
        DeltaIndex delta = compileDelta(generator.createRules(random.nextInt(10) == 0 ? 100 : random.nextInt(1, 6)));
        ColumnFilter filter = delta.createColumnFilter();
        for (int stride = 1; stride <= 3; stride++) {
            List<Scan> scans = Stream.generate(generator::createScan)
                    .filter(scan -> fitsColumn(scan.weightG()) && fitsColumn(scan.valueCents()))
                    .limit(60)
                    .toList();
            int[] rowIndexes = IntStream.range(0, scans.size() / stride)
                    .map(index -> scans.size() - 1 - index)
                    .toArray();

            BitSet selectedRows = filter.selectRows(encodeColumns(scans), rowIndexes, rowIndexes.length);

            assertThat(selectedRows.stream())
                    .isSubsetOf(IntStream.of(rowIndexes).boxed().toList());
            assertThat(IntStream.of(rowIndexes)
                            .filter(index -> !selectedRows.get(index))
                            .mapToObj(scans::get))
                    .noneMatch(scan -> isCandidate(delta, scan));
        }
    }

    @Test
    void selectsOnlyTheRowsThatMeetEveryConditionOfARule() {
        DeltaIndex delta = compileDelta(List.of(
                createRule("party", conditions -> conditions.party("Quorvane Trading")),
                createRule("keyword", conditions -> conditions.keyword("ivory").maxValueCents(100L)),
                createRule("route", conditions -> conditions.hsPrefix("9601").destination("KP")),
                createRule("weight", conditions -> conditions.minWeightG(5_000L)),
                createRule(
                        "missing",
                        conditions -> conditions.missing("description").origin("IR"))));
        List<Scan> scans = List.of(
                createScan(scan -> scan.consignee("QUORVANÉ TRADING LTD")),
                createScan(scan -> scan.description("Carved ivory").valueCents(100L)),
                createScan(scan -> scan.hsCode("9601.10").destination("KP")),
                createScan(scan -> scan.weightG(5_000L)),
                createScan(scan -> scan.description("\u00a0").origin("IR")),
                createScan(scan -> scan.description("Quorvane Trading")),
                createScan(scan -> scan.description("Carved ivory").valueCents(101L)),
                createScan(scan -> scan.hsCode("9601.10").origin("KP")),
                createScan(scan -> scan.weightG(4_999L)),
                createScan(scan -> scan.origin("IR")));

        assertThat(selectRows(delta, scans).stream()).containsExactly(0, 1, 2, 3, 4);
    }

    /** None of these has the trigrams of its rule. */
    @Test
    void selectsMisspelledTruncatedAndUndecodableNames() {
        for (List<String> ruleAndName : List.of(
                List.of("FUZZY", "Quorvane Trading", "Qourvane Trading"),
                List.of(
                        "TOKENS",
                        "Quorvane Petrochemical Equipment Manufacturing",
                        "Quorvane Petrochemical Equipment Ma"),
                List.of("TOKENS", "Müller Söhne Wärme Kühlung", "M?ller S?hne W?rme K?hlung"),
                List.of("TOKENS", "Müller Söhne Wärme Kühlung", "M\uFFFDller S\uFFFDhne W\uFFFDrme K\uFFFDhlung"))) {
            DeltaIndex delta = compileDelta(List.of(createRule(
                    "party",
                    conditions -> conditions.party(ruleAndName.get(1)).match(NameMatch.valueOf(ruleAndName.get(0))))));
            Scan scan = createScan(builder -> builder.shipper(ruleAndName.get(2)));

            assertThat(isCandidate(delta, scan)).as("%s", ruleAndName).isTrue();
            assertThat(selectRows(delta, List.of(scan)).get(0))
                    .as("%s", ruleAndName)
                    .isTrue();
        }
    }

    @Test
    void passesARowThatIsTooCostlyToRuleOut() {
        DeltaIndex delta = compileDelta(List.of(createRule("party", conditions -> conditions.party("Quorvane"))));
        Scan scan = createScan(builder -> builder.shipper("a, Ã¶²&amp;├╢ラ-ﷺ=\n".repeat(100)));

        assertThat(isCandidate(delta, scan)).isFalse();
        assertThat(delta.mayBeCandidate(ScanCodec.locateFields(ScanCodec.encode(scan))))
                .isTrue();
        assertThat(selectRows(delta, List.of(scan)).get(0)).isTrue();
    }

    @Test
    void selectsTheSameRowsAfterItHasDiscardedAMemo() {
        DeltaIndex delta = compileDelta(List.of(createRule("party", conditions -> conditions.party("Quorvane"))));
        ColumnFilter filter = delta.createColumnFilter();
        int[] rowIndexes = IntStream.range(0, 1_000).toArray();
        for (int blockIndex = 0; blockIndex < 5; blockIndex++) {
            String suffix = " é" + blockIndex + " " + "x".repeat(1_500);
            List<Scan> scans = IntStream.of(rowIndexes)
                    .mapToObj(
                            index -> createScan(scan -> scan.shipper((index == 7 ? "Quorvane" : "A" + index) + suffix)))
                    .toList();

            assertThat(filter.selectRows(encodeColumns(scans), rowIndexes, rowIndexes.length).stream())
                    .containsExactly(7);
        }
    }

    private static boolean fitsColumn(@Nullable Long number) {
        return number == null || number <= Integer.MAX_VALUE;
    }

    private static boolean isCandidate(DeltaIndex delta, Scan scan) {
        return delta.isCandidate(ScanCodec.locateFields(ScanCodec.encode(scan)), StepCounter.UNLIMITED);
    }

    private static BitSet selectRows(DeltaIndex delta, List<Scan> scans) {
        return delta.createColumnFilter()
                .selectRows(
                        encodeColumns(scans), IntStream.range(0, scans.size()).toArray(), scans.size());
    }

    private static Rule createRule(String id, UnaryOperator<Conditions.Builder> setConditions) {
        return new Rule(
                id, Action.BLOCK, "", setConditions.apply(Conditions.builder()).build());
    }

    private static Scan createScan(UnaryOperator<Scan.Builder> setFields) {
        return setFields
                .apply(Scan.builder("intake-0", "1", Instant.EPOCH, "P1")
                        .shipper("Acme Tools")
                        .description("Toys")
                        .weightG(10L)
                        .valueCents(1_000L))
                .build();
    }

    /** Every third form has an earlier matching version. */
    private static DeltaIndex compileDelta(List<Rule> rules) {
        VersionDelta.Builder delta = VersionDelta.newBuilder();
        for (Rule rule : rules) {
            MatchingVersion version = delta.getFormsCount() % 3 == 2 ? MatchingVersion.V4 : MatchingVersion.LATEST;
            delta.addFormsBuilder()
                    .setRule(RuleCodec.encode(rule).toByteString())
                    .setMatchingVersion(version.getNumber())
                    .setFirstVersion(2)
                    .setLastVersion(2);
        }
        return requireNonNull(DeltaIndex.compile(delta.build(), SCORERS, Long.MAX_VALUE, () -> {}));
    }

    private static ScanColumns encodeColumns(List<Scan> scans) {
        var encoder = new ScanColumnsEncoder(scans.size());
        for (Scan scan : scans) {
            byte[] payload = ScanCodec.encode(scan).toByteArray();
            assertThat(encoder.tryAddRow(0, 0, 0, payload, 0, payload.length)).isTrue();
        }
        var columns = new ScanColumns();
        columns.load(scans.size(), encoder.encodeDictionaries(), encoder.encodeRows(), 0);
        return columns;
    }
}
