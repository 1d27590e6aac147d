package io.shunt.rules;

import static io.shunt.testkit.RandomRules.SCORERS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.Scan;
import io.shunt.api.ShuntException;
import io.shunt.api.Verdict;
import io.shunt.json.JsonInput;
import io.shunt.json.ScanJson;
import io.shunt.protocol.codec.RuleCodec;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.codec.ScanFields;
import io.shunt.rules.format.RuleJson;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConditionsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SIS d.o.o.                 | SIS DOO                    | true
            SIS DOO                    | S.I.S. d. o. o.            | true
            SIS d.o.o.                 | Sis GmbH                   | true
            SIS d.o.o.                 | Sisal DOO                  | false
            S. I. S.                   | SIS                        | true
            Aerotechnic France SAS     | AEROTECHNIC FRANCE         | true
            AEROTECHNIC FRANCE         | Aerotechnic France S.A.S.  | true
            Aerotechnic France SAS     | Aerotechnic of France      | false
            DOV                        | Dover Ltd                  | false
            DOV                        | c/o Dov Trading            | true
            ANGLO-CARIBBEAN CO., LTD.  | Anglo Caribbean            | true
            AERO-CARIBBEAN             | AEROCARIBBEAN              | true
            AEROCARIBBEAN              | Aero-Caribbean             | true
            AERO-CARIBBEAN             | Caribbean Aero             | true
            Muster GmbH & Co. KG       | MUSTER                     | true
            Norte, S.A. de C.V.        | Norte                      | true
            Polar sp. z o.o.           | POLAR                      | true
            Acme-Co                    | AcmeCo                     | true
            Acme U.S.A.                | Acme USA                   | true
            Acme U.S.A.                | Acme U                     | false
            SAS                        | SAS Cargo                  | true
            SAS                        | Cargo                      | false
            Großmann Søn               | GROSSMANN SON              | true
            Großmann Søn               | GrossmannSon               | false
            GROẞ Łódź Æther Đakovo     | gross lodz aether dakovo   | true
            İZMİR IŞIK                 | izmir ışık                 | true
            Müller                     | Mu\u0308ller               | true
            ΟΔΥΣΣΕΥΣ                   | Οδυσσεύς                   | true
            Ромашка ООО                | РОМАШКА                    | true
            O'Brien                    | Oʼ Brien                   | true
            O'Brien                    | OBRIEN                     | true
            Acme                       | Ａｃｍｅ™                  | true
            Acme                       | Ac\u200bme                 | true
            Acme Tools                 | Acme\u00a0Tools            | true
            OOO Velmatek               | Velmatek OOO               | true
            Velmatek OOO               | OOO Velmatek               | true
            O.O.O. "Velmatek"          | Velmatek                   | true
            ООО«Газпром»               | ГАЗПРОМ                    | true
            JOINT STOCK COMPANY ARMA   | Arma JSC                   | true
            OOO Co-op                  | Coop                       | true
            S.A.M. Trading             | M Trading                  | false
            A & B Trading              | Dov Trading                | false
            AB and Sons                | Dov and Sons               | false
            SAS, Ltd                   | Dover Ltd                  | false
            Muster GmbH and Co KG      | Muster                     | true
            华为技术有限公司                   | 華為技術                       | true
            株式会社さくら                    | サクラ                        | true
            TARVELLI, Osvin            | Osvin Tarvelli             | true
            TARVELLI, Osvin            | Tarvelli Osvin             | true
            TARVELLI, Osvin            | Osvin                      | false
            DE LA RUE, Ana Sol, Jr.    | Ms Ana Sol de la Rue       | true
            Osvin Tarvelli             | TARVELLI, Osvin            | true
            Ana Sol de la Rue          | c/o DE LA RUE，Ana Sol, 1   | true
            Osvin Tarvelli             | Tarvelli Osvin             | true
            Osvin Tarvelli             | Tarvelli Ltd, Osvin        | false
            SA PEREIRA, Maria          | Maria Sa Pereira           | true
            Se Hun Kim                 | KIM, Se Hun                | true
            Smith & Sons               | Smith and Sons             | true
            Smith and Sons             | SMITH&SONS                 | true
            Smith & Sons               | Smith Sons                 | true
            A & B and C                | A and B ＆ C                | true
            AT&T                       | ATT                        | true
            Velmatek                   | V\u0435lmat\u0435k         | true
            V\u0435lmatek              | VELMATEK                   | true
            Velmatek                   | VEL\u041c\u0410\u0422EK    | true
            Nova                       | \u039do\u03bda             | true
            Iris                       | \u0406R\u0399S             | true
            Velmatek                   | ᴠᴇʟᴍᴀᴛᴇᴋ                   | true
            Velmatek                   | ⓋⒺⓁⓂⒶⓉⒺⓀ                   | true
            ΝΙΚΗ                       | νίκη                       | true
            Nova                       | Nona                       | false
            Ali                        | All                        | false
            \u06a9\u06cc\u0634         | \u0643\u064a\u0634         | true
            \u0643\u064a\u0634         | \u0643\u0640\u064a\u0634   | true
            \u0643\u064a\u0634         | \u0643\u064a\u0633         | false
            Velmatek                   | Vel\u3164ma\u115ftek       | true
            Acme Tools                 | Acme™ Tools                | true
            \u0640                     | \u0640 x                   | false
            """)
    void matchesPartyInShipperOrConsignee(String party, String name, boolean expected) {
        Conditions conditions = Conditions.builder().party("other", party).build();
        assertThat(matches(conditions, createScan().shipper(name).build())).isEqualTo(expected);
        assertThat(matches(conditions, createScan().consignee(name).build())).isEqualTo(expected);
        assertThat(matches(conditions, createScan().description(name).build())).isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "party": "a b"                           | "shipper": "x a", "consignee": "b y"  | false
            "keyword": "carpet"                      | "description": "Carpet, wool"         | true
            "keyword": "carpet"                      | "description": "car-pet"              | true
            "keyword": "carpet"                      | "description": "carpets, car pet"     | false
            "keyword": "carved figures"              | "description": "two CARVED  figures." | true
            "keyword": "day spa"                     | "description": "day cream"            | false
            "keyword": "象牙"                        | "description": "古董象牙雕刻"         | true
            "hs_prefix": "05.07"                     | "hs_code": "0507 10"                  | true
            "hs_prefix": "050710"                    | "hs_code": "05\\u00a007\\u300010"      | true
            "hs_prefix": "0507"                      | "hs_code": "05é07"                    | false
            "hs_prefix": "0701"                      | "hs_code": "701090"                   | false
            "hs_prefix": "050710"                    | "hs_code": "0507"                     | false
            "hs_prefix": "0507100000"                | "hs_code": "0507.10.00.00.99"         | true
            "origin": "na"                           | "origin": "NA"                        | true
            "origin": "NA"                           | "destination": "NA"                   | false
            "destination": ["GB", "NO"]              | "destination": "no"                   | true
            "origin": "GB", "destination": "NO"      | "origin": "GB"                        | false
            "un_number": "3480"                      | "un_number": "un 3480"                | true
            "un_number": "UN0004"                    | "un_number": "4"                      | true
            "un_number": "UN3481"                    | "un_number": "UN3480, UN3481"         | true
            "un_number": "UN3480"                    | "un_number": "UN34800"                | false
            "min_weight_g": 5, "max_weight_g": 5     | "weight_g": 5                         | true
            "min_weight_g": 5                        | "weight_g": 4                         | false
            "min_weight_g": 0                        | "value_cents": 4                      | false
            "max_weight_g": 9223372036854775807      | "value_cents": 4                      | false
            "max_value_cents": 0                     | "value_cents": 0                      | true
            "max_value_cents": 3000000000            | "value_cents": 3000000001             | false
            "min_score": 700                         | "origin": "GB"                        | true
            "min_score": 701                         | "origin": "GB"                        | false
            "min_score": 700, "scorer": "fraud"      | "origin": "GB"                        | false
            "missing": ["hs_code", "origin"]         | "origin": "GB", "hs_code": ""         | true
            "missing": "weight_g"                    | "weight_g": 0                         | false
            "keyword": "H2O2"                        | "description": "30% H₂O₂"             | true
            "keyword": "H₂O₂"                        | "description": "h2o2"                 | true
            "keyword": "H₂O₂"                        | "description": "H₂O"                  | false
            "keyword": "ak 47"                       | "description": "AK-٤٧"                | true
            "keyword": "bow and arrow"               | "description": "bow & arrow"          | true
            "keyword": "rhino horn"                  | "description": "horn, rhino"          | false
            "keyword": "ງາຊ້າງ"                      | "description": "ຂາຍງາຊ້າງແທ້"         | true
            "keyword": "ភ្លុក"                       | "description": "លក់ភ្លុកដំរី"         | true
            "hs_prefix": "930630"                    | "hs_code": "9306-30-00"               | true
            "hs_prefix": "930630"                    | "hs_code": "HS 930630"                | true
            "hs_prefix": "930630"                    | "hs_code": "HS2022:9306.30"           | true
            "hs_prefix": "930630"                    | "hs_code": "９３０６ー３０"                  | true
            "hs_prefix": "930630"                    | "hs_code": "\ufeff93\u316406\u200b30" | true
            "hs_prefix": "930630"                    | "hs_code": "8507.60, 9306.30"         | true
            "hs_prefix": "930630"                    | "hs_code": "850760 930630"            | true
            "hs_prefix": "30"                        | "hs_code": "9306/30/00"               | false
            "hs_prefix": "9110"                      | "hs_code": "8507 60 9110"             | false
            "hs_prefix": "0507"                      | "hs_code": "50710"                    | true
            "hs_prefix": "5071"                      | "hs_code": "50710"                    | true
            "hs_prefix": "0507100000"                | "hs_code": "５07100000"                | true
            "hs_prefix": "0507"                      | "hs_code": "507100"                   | false
            "un_number": "3480"                      | "un_number": "ＵＮ３４８０"                 | true
            "un_number": "3480"                      | "un_number": "UN 34-80"               | true
            "un_number": "3480"                      | "un_number": "UN34\u200b80"           | true
            "un_number": "34"                        | "un_number": "UN34\u200b80"           | false
            "un_number": "3480"                      | "un_number": "UN3480²"                | true
            "destination": "xk"                      | "destination": "XK"                   | true
            "destination": "GB"                      | "destination": "XI"                   | true
            "destination": "XI"                      | "destination": "GB"                   | false
            "origin": "XS"                           | "origin": "RS"                        | true
            "origin": "GB"                           | "origin": " Ｇ\u200bb "                | true
            "origin": "NA"                           | "origin": "N/A"                       | false
            "missing": "origin"                      | "origin": "N/A"                       | true
            "missing": "origin"                      | "origin": "NA"                        | false
            "missing": "destination"                 | "destination": ". "                   | true
            "missing": "hs_code"                     | "hs_code": "N/A"                      | true
            "missing": "hs_code"                     | "hs_code": "—"                        | true
            "missing": "hs_code"                     | "hs_code": "5"                        | false
            "missing": "un_number"                   | "un_number": "UN"                     | true
            "missing": "un_number"                   | "un_number": "UN0"                    | false
            "missing": "consignee"                   | "consignee": " \u200b"                | true
            "missing": "consignee"                   | "consignee": " é"                     | false
            """)
    void evaluatesCondition(String conditionFields, String scanFields, boolean expected) {
        Scan scan = parse("""
                "station": "s", "id": "1", "scanned_at": "2027-01-07T10:15:30Z", "parcel": "P",
                """ + scanFields, ScanJson::read);
        assertThat(matches(parse(conditionFields, RuleJson::readConditions), scan))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "party": []                          | at least one condition is required
            "party": "..."                       | party="..." has no letter or digit
            "keyword": ["a", ""]                 | keyword="" has no letter or digit
            "keyword": "a\\ud800"                | unpaired surrogate
            "except_party": "a", "origin": "GB"  | except_party="a" requires party
            "except_party": ".", "party": "a"    | except_party="." has no letter or digit
            "hs_prefix": "507"                   | suggests a lost leading zero ("0507")
            "hs_prefix": "9306.3"                | suggests a lost trailing zero ("9306.30")
            "hs_prefix": "9306.3.10"             | suggests a lost digit;
            "hs_prefix": "05x7"                  | expected 2, 4, 6, 8 or 10 digits
            "hs_prefix": "050710000000"          | expected 2, 4, 6, 8 or 10 digits
            "origin": "UK"                       | origin="UK" is not an ISO 3166-1 alpha-2 code
            "un_number": "UN34800"               | expected 1 to 4 digits
            "missing": "weight"                  | missing="weight" is not an optional scan field
            "min_weight_g": -1                   | min_weight_g=-1 is negative
            "min_weight_g": 2, "max_weight_g": 1 | min_weight_g=2 is above max_weight_g=1
            "scorer": "risk"                     | requires min_score
            "scorer": "x", "min_score": 1        | scorer="x" is not configured
            """)
    void rejectsInvalidCondition(String conditionFields, String expectedMessage) {
        Rule rule = new Rule("a", Action.BLOCK, "", parse(conditionFields, RuleJson::readConditions));
        assertThatThrownBy(() -> RuleValidator.validate(rule, SCORERS))
                .isInstanceOf(ShuntException.class)
                .hasMessageStartingWith("rule \"a\": ")
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Nora Lindqvist        |                | false
            NORA  LINDQVIST.      | nora-lindqvist | false
            Nora A\u030aberg      | Dov            | false
            Nora Lindqvist        | Nora LLC       | true
            Nora Aberg            |                | true
            Nóra Lindqvist        |                | true
            N\u043era Lindqvist   |                | true
            Nora Lind\u200bqvist  |                | true
            Nora Lindqvist AB     |                | true
            Lindqvist, Nora       |                | true
            """)
    void exemptsOnlyAFieldThatEqualsAnExceptParty(String name, @Nullable String otherName, boolean expected) {
        Conditions conditions = Conditions.builder()
                .party("NORA LLC")
                .exceptParty("Nora Zeller", "Nora Lindqvist", "Nora Åberg", "Nora Berg")
                .build();
        assertThat(matches(
                        conditions,
                        createScan().shipper(name).consignee(otherName).build()))
                .isEqualTo(expected);
        assertThat(matches(
                        conditions,
                        createScan().shipper(otherName).consignee(name).build()))
                .isEqualTo(expected);
    }

    @Test
    void findsEachOfThousandsOfAliasesAndExemptions() {
        Predicate<ScanFields> filter = ScanFilter.compile(Conditions.builder()
                .party(IntStream.range(0, 6_000)
                        .mapToObj(n -> "Acme " + n + " Ltd")
                        .toArray(String[]::new))
                .exceptParty(
                        IntStream.range(0, 3_000).mapToObj(n -> "Acme " + 2 * n).toArray(String[]::new))
                .build());
        for (int n = 0; n < 7_000; n++) {
            assertThat(filter.test(
                            locateFields(createScan().shipper("ACME " + n).build())))
                    .isEqualTo(n < 6_000 && n % 2 == 1);
        }
    }

    @Test
    void rejectsRulePastLimits() {
        Conditions valid = Conditions.builder().origin("GB").build();
        String[] items =
                Collections.nCopies(RuleValidator.MAX_ITEM_COUNT + 1, "a").toArray(String[]::new);
        for (Rule rule : List.of(
                new Rule("", Action.BLOCK, "", valid),
                new Rule("a ", Action.BLOCK, "", valid),
                new Rule("a\nb", Action.BLOCK, "", valid),
                new Rule("a".repeat(257), Action.BLOCK, "", valid),
                new Rule("a", Action.BLOCK, "n".repeat(4_097), valid),
                new Rule(
                        "a",
                        Action.BLOCK,
                        "",
                        Conditions.builder().party("p".repeat(513)).build()),
                new Rule(
                        "a", Action.BLOCK, "", Conditions.builder().party(items).build()))) {
            assertThatThrownBy(() -> RuleValidator.validate(rule, SCORERS)).isInstanceOf(ShuntException.class);
        }
    }

    @Test
    void rejectsAnUnpairedSurrogateBeforeEncodingReplacesIt() {
        Conditions valid = Conditions.builder().keyword("a𠀀").build();
        for (Rule rule : List.of(
                new Rule("a\ud800", Action.BLOCK, "", valid),
                new Rule("a", Action.BLOCK, "a\udc00", valid),
                new Rule(
                        "a",
                        Action.BLOCK,
                        "",
                        Conditions.builder().keyword("a\ud800b").build()))) {
            assertThatThrownBy(() -> RuleCodec.encode(rule)).hasMessageContaining("unpaired surrogate at index=1");
        }
        assertThat(RuleCodec.decode(RuleCodec.encode(valid))).isEqualTo(valid);
    }

    @Test
    void filtersScansWithoutScores() {
        ScanFields scan = locateFields(createScan().weightG(5L).build());
        assertThat(ScanFilter.compile(Conditions.builder().build())).accepts(scan);
        assertThat(ScanFilter.compile(Conditions.builder().minWeightG(5L).build()))
                .accepts(scan);
        assertThat(ScanFilter.compile(Conditions.builder().minWeightG(6L).build()))
                .rejects(scan);
        assertThatThrownBy(() ->
                        ScanFilter.compile(Conditions.builder().minScore(1).build()))
                .hasMessageContaining("min_score");
    }

    @Test
    void matchesEveryCodePointWithItself() {
        for (int codePoint = 0; codePoint <= Character.MAX_CODE_POINT; codePoint++) {
            String text = "x" + Character.toString(codePoint);
            String phrase = NormalizedText.createReadings(text)[0].toString();
            assertThat(NormalizedText.createReadings(text + " y")[0].contains(phrase, 0, phrase.length()))
                    .isTrue();
        }
    }

    @Test
    void documentsEveryLegalForm() throws IOException {
        String page = Files.readString(Path.of("../../docs/matching-specification.md"));
        Map.of(
                        "Further forms",
                        LegalForms.FURTHER_FORMS,
                        "Common forms",
                        LegalForms.FORMS,
                        "Korean forms",
                        HangulForms.FORMS,
                        "Leading forms",
                        LegalForms.LEADING_FORMS,
                        "Trailing forms",
                        LegalForms.TRAILING_FORMS,
                        "Abbreviations",
                        LegalForms.ABBREVIATIONS,
                        "Titles",
                        NameAffixes.TITLES,
                        "Salutations",
                        NameAffixes.SALUTATIONS,
                        "Suffixes",
                        NameAffixes.SUFFIXES)
                .forEach((heading, entries) -> {
                    String list = page.substring(page.indexOf("### " + heading)).split("```", -1)[1];
                    assertThat(list.strip().split("\\s+")).containsExactlyInAnyOrderElementsOf(entries);
                });
    }

    static Scan.Builder createScan() {
        return Scan.builder("intake-0", "1", Instant.EPOCH, "P1");
    }

    static boolean matches(Conditions conditions, Scan scan) {
        RuleIndex index = RuleIndex.build(List.of(new Rule("a", Action.BLOCK, "", conditions)), SCORERS);
        boolean matches = index.match(scan, new int[] {100, 700}).verdict() == Verdict.BLOCK;
        if (conditions.minScore() == null) {
            assertThat(ScanFilter.compile(conditions).test(locateFields(scan)))
                    .as("where")
                    .isEqualTo(matches);
        }
        return matches;
    }

    private static ScanFields locateFields(Scan scan) {
        return ScanCodec.locateFields(ScanCodec.encode(scan));
    }

    private static <T> T parse(String fields, Function<JsonInput, T> reader) {
        return JsonInput.readDocument(new ByteArrayInputStream(("{" + fields + "}").getBytes(UTF_8)), reader);
    }
}
