package io.shunt.rules;

import static io.shunt.rules.ConditionsTest.createScan;
import static io.shunt.rules.ConditionsTest.matches;
import static org.assertj.core.api.Assertions.assertThat;

import com.ibm.icu.text.UnicodeSet;
import io.shunt.api.Conditions;
import io.shunt.protocol.StepCounter;
import io.shunt.protocol.codec.ScanCodec;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ordinary spellings of banned names, words and codes, and their near misses. */
class SpellingsTest {
    private static final List<String> HS_FORMATS = List.of(
            "######",
            "####.##",
            "#### ##",
            "####-##",
            "##.##.##",
            "## ## ##",
            "######10",
            "#### ## 10",
            "####.##.1000");

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ベルマテクノロジー | ベルマテクノロジーJAPAN株式会社 | true
            合同会社ベルマ | ベルマ | true
            一般社団法人ベルマ | ベルマ | true
            (株)ベルマ | ベルマ | true
            ベルマ（有） | 有限会社ベルマ | true
            ｶ)ﾍﾞﾙﾏ | ベルマ | true
            ベルマ(株)東京支店 | ベルマ東京支店 | true
            株洲貿易 | 九洲貿易 | false
            벨마텍주식회사 | 벨마텍 주식회사 | true
            벨마텍 주식회사 | 주식회사벨마텍 | true
            (주)벨마텍 | 벨마텍 | true
            벨마텍(유) | 벨마텍KOREA | true
            벨마텍주식회사 | 벨마텍스 | false
            บริษัทเวลมาจำกัด (มหาชน) | เวลมา | true
            شركة فلمتك ذ.م.م | فلمتك | true
            Công ty TNHH Velmatek | Velmatek | true
            S.C. Velmatek S.R.L. | Velmatek SRL | true
            PT Velmatek Tbk | PT Velmatek | true
            PT Velmatek (Persero) Tbk | Velmatek | true
            Velmatek sp. z o.o. sp.k. | Velmatek | true
            PC World | Toy World | false
            Q.R.T.,S.A. | Q.R.T. | true
            Q.R.T.(S.A.) | QRT | true
            O.O.O."Q.R.T." | QRT | true
            Q.R.T.S.A. | QRT | false
            TARVELLI, Osvin Jr. | Tarvelli Jr. | false
            `Velmatek|Quorvane Metals` | Quorvane Metals | true
            Velmatek/Quorvane Metals | Velmatek | true
            Dov Marine Services/Quorvane Metals | Quorvane Metals | true
            Quorvane Metals／Velmatek | Velmatek | true
            Dov Marine Services / Velmatek | Velmatek | true
            华为技术/中兴通讯 | 中兴通讯 | true
            Dov Machinery Import/Export Corporation | Norte Export | false
            Velmatek NV/SA | Norte SA | false
            M/S Velmatek | M Trading | false
            Shop 24/7 Tools | Shop 24 | false
            Quorvane S.A./Velmatek S.A. | Velmatek | true
            Dov Trade S.A.L./Off-Shore | Norte Offshore | false
            Dov Import/Export Ltd | Norte Export | false
            Velmatek (UK/Ireland) Ltd | Bank of Ireland | false
            Quorvane Metals Ltd/UK | Norte UK Ltd | false
            Quorvane Metals Ltd/UK | Quorvane Metals | true
            Quorvane Inc./U.S.A. | Norte USA | false
            Quorvane Co., Ltd./China | China Norte | false
            Quorvane Ltd/United Kingdom | Norte United Kingdom | false
            Quorvane Ltd/UK/Velmatek | Velmatek | true
            Quorvane Ltd/Jordan Ltd | Jordan | true
            Quorvane Ltd/China Alloys | China Alloys | true
            Quorvane Alloys Ltd/QA | QA Trading | true
            Osvin Tarvelli/Jordan | Jordan | true
            Quorvane Co., Ltd. / Ma Li | Ma Li | true
            Quorvane Co., Ltd./Su Dan | Su Dan | true
            Quorvane Ltd/M.Ali | M. Ali | true
            Quorvane Ltd/Chi-Le | Chi Le | true
            Quorvane Ltd / Jordan | Jordan | true
            ベルマ-テック&サンズ | ベルマ テック and サンズ | true
            ベルマ−テック&サンズ | ベルマ テック and サンズ | true
            ベルマ テック and サンズ | ベルマ－テック&サンズ | true
            Daniel Teo | Daniel Smith | false
            Ou Li | Li Wang | false
            OÜ Velmatek | Velmatek | true
            oü velmatek | Velmatek OÜ | true
            OU\u0308 Velmatek | Velmatek OÜ | true
            Quorvane AS / OÜ Velmatek | Velmatek OÜ | true
            Velmatek Kabushiki Kaisha | Velmatek K.K. | true
            Fund II | Fund | false
            MS General Trading | Dov General Trading | false
            华为技术 | 華为技術 | true
            華为技術有限責任公司 | 华為技术 | true
            华為 & Sons | 華为 and Sons | true
            华为技术 | 华为 | false
            """)
    void matchesParty(String party, String name, boolean expected) {
        assertThat(matchesParty(party, name)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"Anna Ek, Anna Smith", "Quorvane Metals Ltd/London, Norte London Ltd"})
    void matchesANameWhoseLastWordMayBeALegalFormOrAFurtherName(String party, String name) {
        assertThat(matchesParty(party, name)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"Jr.", "Sr", "III", "Ph.D.", "Júnior"})
    void matchesEveryOrderOfANameWithASuffix(String suffix) {
        List<String> names = List.of(
                "Osvin Tarvelli",
                "Osvin Tarvelli #",
                "Osvin Tarvelli, #",
                "TARVELLI, Osvin #",
                "TARVELLI, Osvin, #",
                "TARVELLI #, Osvin",
                "TARVELLI, #, Osvin",
                "TARVELLI, Dr. Osvin #",
                "Mr TARVELLI,Osvin #");
        for (String party : names) {
            assertThat(names)
                    .as(party)
                    .allMatch(name -> matchesParty(party.replace("#", suffix), name.replace("#", suffix)));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ライター | ライター2個 | true
            ライター | ﾗｲﾀｰx3 | true
            ライター | ﾗｲﾀ-x3 | true
            ライター | ライタ | false
            ビール | ビル | false
            THC | クッキーTHC入り | true
            라이터 | 라이터2개 | true
            배터리 | 18650배터리 | true
            총 | 총액 | false
            ولاعة | ولاعة2 | true
            וו | וו2 | true
            लाइटरों | लाइटरों2 | true
            项链 | 項鍊 | true
            鎮 | 鎭 | true
            ivory｜tusk | carved tusk | true
            ivory/tusk | carved tusk | false
            sulfuric acid | sulfuric¹ acid | true
            U235 | U²³⁵ | true
            U²³⁵ | U²³⁸ | false
            H2O | H2O2 | false
            """)
    void matchesKeyword(String keyword, String description, boolean expected) {
        assertThat(matchesKeyword(keyword, description)).isEqualTo(expected);
    }

    @Test
    void endsAWordAtEveryLetterOfJapanese() {
        var letters = new UnicodeSet("[[[:scx=Kana:][:scx=Hira:][[:scx=Hani:]-[:sc=Hani:]]]&[:L:]&[:age=15.0:]]");
        assertThat((Iterable<String>) letters).allMatch(letter -> matchesKeyword("THC", "ア" + letter + "THC"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "HS6-",
                "HS6=",
                "HS-6 ",
                "CN8 ",
                "HTS10 ",
                "HS2022 ",
                "HS 2017-",
                "1) ",
                "(12) ",
                "2. ",
                "#3 ",
                "①",
                "15. "
            })
    void findsAnHsCodeAfterALabel(String label) {
        assertThat(HS_FORMATS).allMatch(format -> matchesHsPrefix("930630", label + formatCode(format, "930630")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"、", "،", "؛", "・", "。", "\\", "(", " ", "-", " - ", "–", "_", ".", "•", "\n"})
    void findsBothOfTwoHsCodes(String separator) {
        for (String first : HS_FORMATS) {
            assertThat(HS_FORMATS)
                    .map(second -> formatCode(first, "850760") + separator + formatCode(second, "930630"))
                    .allMatch(field -> matchesHsPrefix("850760", field) && matchesHsPrefix("930630", field));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "HS 2022 ", "HS10 ", "1) ", "8471 ", "8471.30 ", "8471 30 "})
    void findsEachHsCodeWithAListSeparatorInside(String start) {
        List<String> formats = List.of(
                "####/##", "####/##10", "####/##1000", "####/##/1000", "####/##/10/00", "##/##/##", "#### / ##10");
        for (String inner : List.of("/", ",")) {
            for (String outer : List.of(" ", "  ", " - ", ", ")) {
                for (String format : formats) {
                    List<String> codes = List.of("850760", "930630", "360410");
                    String field = codes.stream()
                            .map(code -> formatCode(format.replace("/", inner), code))
                            .collect(Collectors.joining(outer, start, ""));
                    assertThat(codes).as(field).allMatch(code -> matchesHsPrefix(code, field));
                }
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            050710 | 507.1 | true
            050710 | 507,1 | true
            050710 | 50710.0 | true
            050710 | 50710 (2 pcs) | true
            050710 | 8507.6 507.1 | true
            930630 | 9306.3 | true
            930630 | 9.3063E+05 | true
            930630 | 8507/60, 9306/30 | true
            93063010 | 8507/6000, 9306/3010 | true
            93063010 | 8507 / 6000, 9306 / 3010 | true
            93063010 | 8507,9306/3010 | true
            93063010 | 8507.60; 9306/30/1000 | true
            930630 | 8507/6000 9306/3010 | true
            930630 | 8507.60 9306/3010 | true
            930630 | 8507/6000 9306/30 | true
            9306301000 | 8507/60/0010 9306/30/1000 | true
            930630 | 8507 9306/3010 | true
            930630 | 8507 9306/301000 | true
            9306 | 85/07/60 93/06 | true
            9306301000 | 850760/0010 930630/1000 | true
            9306 | 85·07,93·06 | true
            9306 | 85*07/93*06 | true
            9306301000 | 8507 930630’1000 | true
            30 | 8471 3010、8507 6000 | false
            30 | 8471 3010，8507 6000 | false
            930630 | 8507 9306/3010 8471.30 | true
            930630 | 8507 60 9306/30 1000 | true
            91 | 8471 30 9110/8507 60 0010 | false
            30 | 8471 3010, 8507 | false
            30 | 8471 30,8507 60,9306 | false
            720280 | 1) 7202,8000 | true
            050710 | 1) 507,1000 | true
            30 | 8471 3010,8507 6000 | false
            93 | 8471.30.9301,8507.60 | false
            930630 | 8507-9306.30 | true
            930630 | 850760930630 | true
            930630 | HS2007 9306.30 | true
            9306 | 85.07 93.06 | true
            9306 | 8507.60 93.06 | true
            60 | 8507 60.10 | false
            01 | HS 09.01.21 | false
            06 | HS 10 06 30 | false
            93 | 854449930000 | false
            93 | 8708-931500 | false
            93 | 8544.49.93.00.00 | false
            930600 | 9306 | false
            30 | HS9306.30.10 | false
            30 | 8471 3010 | false
            30 | 8471.30.00.00.00 | false
            30 | 8507 60 30 9306 30 10 | false
            93 | 8507 60 93 00 0 | false
            06 | HS 93.06.30 | false
            10 | 507.10.00 | false
            19 | HS 2008.19.10 | false
            """)
    void readsHsCode(String prefix, String field, boolean expected) {
        assertThat(matchesHsPrefix(prefix, field)).isEqualTo(expected);
    }

    @Test
    void readsAnAsciiHsCodeLikeAnyOther() {
        var random = new Random(1);
        String[] pieces = {"9306", "2022", "2007", "30", "30", "10", "5", ".", ".", " ", " ", "-", "/", "HS"};
        for (int index = 0; index < 50_000; index++) {
            String field = random.ints(random.nextInt(1, 8), 0, pieces.length)
                    .mapToObj(piece -> pieces[piece])
                    .collect(Collectors.joining());
            assertThat(extractTerms(field)).as(field).isEqualTo(extractTerms(field + "\u200b"));
        }
    }

    private static Set<Long> extractTerms(String hsCode) {
        var terms = new LongList(0);
        ScanTerms.extract(
                ScanCodec.locateFields(
                        ScanCodec.encode(createScan().hsCode(hsCode).build())),
                0x7FF,
                MatchingVersion.LATEST,
                terms,
                StepCounter.UNLIMITED);
        return IntStream.range(0, terms.size()).mapToObj(terms::get).collect(Collectors.toSet());
    }

    @ParameterizedTest
    @ValueSource(strings = {"3'480, 1'203", "UN 1’203 / 3’480"})
    void findsAUnNumberWithAnInnerMarkInAList(String field) {
        assertThat(matches(
                        Conditions.builder().unNumber("3480").build(),
                        createScan().unNumber(field).build()))
                .isTrue();
    }

    @Test
    void separatesUnNumbersLikeHsCodes() {
        assertThat(matches(
                        Conditions.builder().unNumber("3481").build(),
                        createScan().unNumber("34-80、34-81").build()))
                .isTrue();
    }

    private static String formatCode(String format, String digits) {
        return format.replace("#", "%c").formatted(digits.chars().boxed().toArray());
    }

    private static boolean matchesParty(String party, String name) {
        return matches(
                Conditions.builder().party(party).build(),
                createScan().shipper(name).build());
    }

    private static boolean matchesKeyword(String keyword, String description) {
        return matches(
                Conditions.builder().keyword(keyword).build(),
                createScan().description(description).build());
    }

    private static boolean matchesHsPrefix(String prefix, String field) {
        return matches(
                Conditions.builder().hsPrefix(prefix).build(),
                createScan().hsCode(field).build());
    }
}
