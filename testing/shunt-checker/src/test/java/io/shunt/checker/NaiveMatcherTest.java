package io.shunt.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.Scan;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NaiveMatcherTest {
    private static final Map<String, Integer> SCORES = Map.of("risk", 500, "fraud", 10);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SIS d.o.o.             | SIS DOO            | true
            SIS d.o.o.             | S.I.S.             | true
            SIS d.o.o.             | Sis GmbH           | true
            SIS d.o.o.             | Sisal DOO          | false
            Aerotechnic France SAS | AEROTECHNIC FRANCE | true
            Acme Co., Ltd.         | The Acme Group     | true
            Made U.S.A.            | Made U             | false
            Ltd                    | Acme               | false
            DOV                    | Dov Trading        | true
            DOV                    | Dover Ltd          | false
            AERO-CARIBBEAN         | Aero Caribbean     | true
            AERO-CARIBBEAN         | AEROCARIBBEAN      | true
            AERO-CARIBBEAN         | Caribbean Aero     | true
            Großmann Søn           | GROSSMANN SON      | true
            Großmann Søn           | GrossmannSon       | false
            Müller                 | Muller             | true
            Müller                 | Mueller            | true
            中兴                   | 深圳中兴通讯       | true
            中興有限公司           | 中兴               | true
            OOO Velmatek           | Velmatek OOO       | true
            OOO Velmatek           | V\u0435lmatek      | true
            OOO Velmatek           | Vel\u200Bmatek     | true
            OOO Velmatek           | Velmatec           | false
            AB & Sons              | Sons               | false
            TARVELLI, Osvin        | Osvin Tarvelli     | true
            Osvin Tarvelli         | Mr TARVELLI, Osvin | true
            TARVELLI, Osvin        | Osvin Pau Tarvelli | false
            Großmann & Søn         | GROSSMANN AND SON  | true
            Grossmann and Son      | Großmann & Søn     | true
            Großmann & Søn         | Grossmann Son      | true
            H2O2                   | H₂O₂               | true
            H2O2                   | H₂O                | false
            \u06A9\u06CC\u0634 | \u0643\u0640\u064A\u0634 | true
            TARVELLI, Osvin Jr.    | Osvin Tarvelli     | true
            TARVELLI, Osvin Jr.    | Tarvelli Jr.       | false
            Osvin Tarvelli         | TARVELLI Jr., Dr. Osvin | true
            (株)ベルマ             | ﾍﾞﾙﾏ㈱             | true
            合同会社ベルマ         | ベル               | false
            벨마텍주식회사         | (주)벨마텍         | true
            벨마텍주식회사         | 벨마텍스           | false
            华为技术               | 華为技術           | true
            ライター               | ﾗｲﾀ-               | true
            Velmatek/Quorvane Metals | Quorvane Metals  | true
            Quorvane Ltd/U.K.      | Norte UK Ltd       | false
            Quorvane SA/TÜRKIYE    | Norte Turkiye      | false
            ベルマ-テック&サンズ   | ベルマ テック and サンズ | true
            ベルマ−テック&サンズ   | ベルマ テック and サンズ | true
            ベルマ テック and サンズ | ベルマ-テック&サンズ | true
            Quorvane Ltd/Ma Li     | Ma Li              | true
            Quorvane Ltd/Chad Ltd  | Chad               | true
            Dov Machinery Import/Export NV/SA | Norte Export SA | false
            \u0640                 | Acme               | false
            Quorvane Metals        | Quorvane¹ Metals   | true
            Quorvane²              | Quorvane           | false
            ລາວ                    | ເບຍລາວ             | true
            """)
    void matchesPartyInShipperOrConsignee(String party, String name, boolean expected) {
        Conditions.Builder conditions = Conditions.builder().party(party);
        assertThat(matches(conditions, startScan().shipper(name))).isEqualTo(expected);
        assertThat(matches(conditions, startScan().consignee(name))).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Carpet, wool | true
            car-pet      | true
            carpets      | false
            car pet      | false
            """)
    void matchesKeywordAsWholeWord(String description, boolean expected) {
        assertThat(matches(Conditions.builder().keyword("carpet"), startScan().description(description)))
                .isEqualTo(expected);
    }

    @Test
    void normalizesCodesOnBothSides() {
        assertThat(matches(Conditions.builder().hsPrefix("05.07"), startScan().hsCode("0 507.10")))
                .isTrue();
        assertThat(matches(Conditions.builder().hsPrefix("0507"), startScan().hsCode("50710")))
                .isTrue();
        assertThat(matches(Conditions.builder().unNumber("UN0004"), startScan().unNumber("un 4")))
                .isTrue();
        assertThat(matches(Conditions.builder().unNumber("348"), startScan().unNumber("UN3480")))
                .isFalse();
        assertThat(matches(Conditions.builder().origin("na"), startScan().origin("Na")))
                .isTrue();
        assertThat(matches(Conditions.builder().destination("NA"), startScan().origin("NA")))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            9306-30-00            | true
            HS 930630             | true
            ９３０６３０          | true
            8507.60, 9306.30      | true
            8507600000 9306300000 | true
            93 kg 0630            | false
            HS6 930630            | true
            HS6-930630            | true
            1) 9306 30 10         | true
            850760-930630         | true
            850760930630          | true
            9306.3                | true
            9.3063E+5             | true
            8507 60 9306          | false
            85 93 06 30           | true
            """)
    void readsHsCodesAsPeopleWriteThem(String hsCode, boolean expected) {
        assertThat(matches(Conditions.builder().hsPrefix("930630"), startScan().hsCode(hsCode)))
                .isEqualTo(expected);
    }

    @Test
    void treatsACodeFieldWithoutACodeAsMissing() {
        Scan.Builder scan =
                startScan().hsCode("N/A").unNumber(".").origin("N/A").destination("NA");
        assertThat(List.of("hs_code", "un_number", "origin", "destination"))
                .filteredOn(field -> matches(Conditions.builder().missing(field), scan))
                .containsExactly("hs_code", "un_number", "origin");
    }

    @Test
    void matchesATerritoryWithItsCountryButNotTheReverse() {
        assertThat(matches(Conditions.builder().origin("GB"), startScan().origin("x.i.")))
                .isTrue();
        assertThat(matches(Conditions.builder().origin("XI"), startScan().origin("GB")))
                .isFalse();
    }

    @Test
    void exemptsOnlyTheFieldThatEqualsTheName() {
        Conditions.Builder conditions = Conditions.builder().party("NORA LLC").exceptParty("Nora Lindqvist");
        assertThat(matches(conditions, startScan().shipper("NORA  LINDQVIST."))).isFalse();
        assertThat(matches(conditions, startScan().shipper("Nóra Lindqvist"))).isTrue();
        assertThat(matches(conditions, startScan().shipper("Nora Lindqvist AB")))
                .isTrue();
        assertThat(matches(conditions, startScan().shipper("Nora Lindqvist").consignee("Nora")))
                .isTrue();
    }

    @Test
    void treatsBoundsAsInclusiveAndAbsentFieldsAsFalse() {
        assertThat(matches(
                        Conditions.builder().minWeightG(5L).maxWeightG(5L),
                        startScan().weightG(5L)))
                .isTrue();
        assertThat(matches(Conditions.builder().maxValueCents(5L), startScan().valueCents(6L)))
                .isFalse();
        assertThat(matches(Conditions.builder().maxWeightG(5L), startScan())).isFalse();
        assertThat(matches(Conditions.builder().missing("HS_CODE"), startScan().hsCode("")))
                .isTrue();
        assertThat(matches(Conditions.builder().missing("weight_g"), startScan().weightG(0L)))
                .isFalse();
        assertThat(matches(Conditions.builder().minScore(500), startScan())).isTrue();
        assertThat(matches(Conditions.builder().scorer("fraud").minScore(11), startScan()))
                .isFalse();
    }

    @Test
    void findsSameRulesAsLinearScan() {
        SplittableRandom random = new SplittableRandom(1);
        List<Rule> rules = IntStream.range(1000, 1300)
                .mapToObj(index -> new Rule("rule-" + index, Action.BLOCK, "", drawConditions(random)))
                .toList();
        NaiveMatcher matcher = new NaiveMatcher(rules);
        for (int index = 0; index < 300; index++) {
            Scan scan = startScan()
                    .shipper(drawText(random, 5))
                    .consignee(drawText(random, 5))
                    .description(drawText(random, 5))
                    .hsCode("0" + random.nextInt(100, 120))
                    .origin(random.nextBoolean() ? "gb" : "NO")
                    .build();
            List<Rule> expected = rules.stream()
                    .filter(rule -> NaiveConditions.parse(rule.conditions(), NaiveMatcher.LATEST_VERSION)
                            .matches(ParsedScan.parse(scan, NaiveMatcher.LATEST_VERSION), SCORES))
                    .toList();
            assertThat(matcher.findMatches(scan, SCORES)).isNotEmpty().isEqualTo(expected);
        }
    }

    private static Conditions drawConditions(SplittableRandom random) {
        Conditions.Builder conditions = Conditions.builder();
        for (int count = 0; count < 2; count++) {
            switch (random.nextInt(4)) {
                case 0 -> conditions.party(drawText(random, 3), drawText(random, 2));
                case 1 -> conditions.keyword(drawText(random, 2));
                case 2 -> conditions.hsPrefix(random.nextBoolean() ? "01" : "0" + random.nextInt(100, 120));
                default -> conditions.origin("GB");
            }
        }
        return conditions.build();
    }

    private static String drawText(SplittableRandom random, int tokenCount) {
        List<String> tokens = List.of("s", "a", "sa", "Co", "äb", "b");
        List<String> gaps = List.of(" ", ".", "", "- ");
        return IntStream.range(0, tokenCount)
                .mapToObj(_ -> tokens.get(random.nextInt(tokens.size())) + gaps.get(random.nextInt(gaps.size())))
                .collect(Collectors.joining());
    }

    private static boolean matches(Conditions.Builder conditions, Scan.Builder scan) {
        Rule rule = new Rule("rule", Action.INSPECT, "", conditions.build());
        return !new NaiveMatcher(List.of(rule))
                .findMatches(scan.build(), SCORES)
                .isEmpty();
    }

    private static Scan.Builder startScan() {
        return Scan.builder("intake-0", "1", Instant.EPOCH, "LF1");
    }
}
