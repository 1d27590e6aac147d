package io.shunt.rules;

import static io.shunt.rules.ConditionsTest.createScan;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.NameMatch;
import io.shunt.api.Rule;
import io.shunt.api.Scan;
import io.shunt.checker.NaiveMatcher;
import io.shunt.testkit.KnownIssue;
import java.net.URLEncoder;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests what matching version 6 adds, in the engine and in the checker. */
class MatchingVersion6Test {
    /** The first column is the rule's {@code match} for a {@code party}, or else its field. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            hs_prefix | 9302.00 | 9302
            hs_prefix | 0501.00 | 501
            hs_prefix | 93020000 | 9302.0
            hs_prefix | 930200 | 8507.60, HS 9302
            hs_prefix | 29.30 | 29.3
            hs_prefix | 0510 | 5,1
            hs_prefix | 85076000 | 8507.6
            hs_prefix | 8471410000 | 8471.41
            hs_prefix | 9306 | 8708 9306
            hs_prefix | 9306 | 8507 60 9306
            missing | un_number | Class 9
            missing | un_number | Paint, 3, PG III, 5 L
            missing | un_number | PI 965
            missing | un_number | 1.4S
            tokens | MARINE INDUSTRIES ORGANIZATION | MARINE INDS ORG
            tokens | Velma Intl Inds | Velma International Industries
            tokens | Osk Brothers General Trading | Osk Bros General Trdg
            tokens | Osk\u00a0Brothers International | Osk Bros International
            tokens | Velmatek Import–Export Bank | Velmatek Imp-Exp Bank
            tokens | Velmatek Inter\u00adnational\u200b | Velmatek Intl
            tokens | VELMATEK İNTERNATİONAL | VELMATEK INTL
            tokens | Osk Bros Int'l | Osk Bros International
            tokens | Minerals Marketing Corporation of Velma | MINERALS MARKETING CORP. OF VELMA
            tokens | Osk Co. for Metals | Osk Company for Metals
            whole_name | GRANVELMA, S. DE P.R. DE R.L. DE C.V. | GRANVELMA, S. DE P.R. DE R.L. DE C.
            whole_name | OSKAN, S.P.R. DE R.L. DE C.V. | The OSKAN, S.P.R. DE R.L. DE C
            tokens | AL-OSKA WA AL-VELMA WA AL-NORD | AL-OSKA WA AL-VELMA WA AL-NOR
            tokens | A. B. C. D. E. F. G. H. I. Velmatek | A. B. C. D. E. F. G. H. I. Velm
            tokens | Quorvane Precision Machinery | Quorvane Precision Ma
            tokens | Dvořák Precision Machinery | Dvo??k Precision Machin
            tokens | Osvin Dvořák | Osvin Dvo?ák
            tokens | Osvin Dvořák | Osvin Dvo??k
            fuzzy | Jan Dvořák | DVO?? K, Jan
            tokens | Kjær Velmatek | Kj?r Velmatek
            tokens | Osvin Đukanov | Osvin \uFFFD\uFFFDukanov
            keyword | dřevo | d?evo
            tokens | Osvin Mörvik | Osvin MĂśrvik
            tokens | Osvin Mörvik | osvin mγ¶rvik
            tokens | Osvin Mörvik | Osvin M枚rvik
            tokens | Mörvik Research Institute | =?utf-8?q?M=C3=B6rvik_Rese?= =?utf-8?q?arch_Institute?=
            tokens | Mörvik Export | =?UTF-8?B?TcM=?= =?UTF-8?B?tnJ2aWsgRXhwb3J0?=
            tokens | Osvin Dvořák | =?iso-8859-2?Q?Osvin_Dvo=F8=E1k?=
            tokens | Velma Bańk | `Velma Ba=C5=\n=84k`
            tokens | Dr. Osvin Tarvelli | Osvin Tarvelli, Leeds
            tokens | Mr Osvin Tarvelli | Tarvelli, Osvin
            tokens | Shri Osvin Tarvelli, OBE | Mr Osvin Tarvelli
            tokens | Osvin Tarvelli, Managing Director | Osvin Tarvelli
            tokens | M/s Quorvane Metals | Quorvane Metals Ltd, Leeds
            tokens | M/s Velmatek | Velmatek Ltd
            tokens | Osvin Tarvelli | Osvin P. Tarvelli
            tokens | Jürgen Müller | J?rgen P.Q. M?ller
            tokens | Velmatek GmbH | VelmatekGmbH
            whole_name | Joint Stock Company Velmatek | Joint Stock Co. Velmatek
            whole_name | S-Velma Ltd | Mr S-Velma
            whole_name | Fund for Care of Osk | Fund for Care of Osk c/o Brindle
            tokens | Velma-Holding AD | Velma-Hldg
            tokens | Osvin Ř. Tarvelli | Osvin ?. Tarvelli
            whole_name | Osvin Tarvelli | Mr Osvin Tarvelli
            whole_name | Osvin Tarvelli | Osvin Tarvelli Jr.
            whole_name | Velmatek Ltd | Messrs Velmatek Ltd
            whole_name | Velmatek Ltd | The Velmatek Company
            whole_name | Velmatek Ltd | Velmatek Ltd c/o Brindle Logistics
            whole_name | Velmatek Ltd | Brindle Logistics, care of Velmatek
            whole_name | Velmatek Ltd | Velmatek Ltd, Attn: Osvin
            fuzzy | Velmatekbank | Velmatek Bank
            fuzzy | Quorvane Metals | QuorvaneMetals
            fuzzy | Abu Osk | Abuosk
            tokens | Osvin Tarvelli | TARVELLI/OSVIN
            tokens | AERO-CARIBBEAN | Caribbean Aero Ltd
            fuzzy | Bank Velma Nord | Bank Velma Nort
            fuzzy | Velmatov Osvin Petrovich | Osvin Petrovich Velmatov
            fuzzy | Osvin Petrovich Velmatov | VELMATOV Osvin
            fuzzy | Osvin Petrovich Velmatov | O. Velmatov
            fuzzy | Osvin P. Velmatov | Osvin Petrovich Velmatov
            fuzzy | VELMATOV, Osvin Petrovich | Osvin P. Velmatov
            fuzzy | Osvin Tarvelli | Osvin Peter Paul Tarvelli
            fuzzy | John Tarvelli | Jon Tarvelli
            fuzzy | Velmatek Bank Ltd | VelmatekBankLtd
            fuzzy | OOO Quorvane | OOOQuorvane
            fuzzy | OOO Velmatek Bank Co., Ltd. | OOOVelmatekBankCo Leeds
            tokens | Sean O'Brien | Sean P. O'Brien
            tokens | Sa'd Tarvelli | Sa'd P. Tarvelli
            whole_name | Marco D'Angelo | Marco P.Q. D'Angelo
            fuzzy | Sean O'Brien | Sean Peter OBrien
            fuzzy | Hassan al-Rashid | Hassan Ali al Rashid
            fuzzy | Osvin Tarvelli-Morenza | Osvin Peter Tarvelli-Morenza
            fuzzy | Jean-Pierre Dubois | Jean-Pierre Marie Dubois
            fuzzy | Joris van Dijk | Joris Peter van Dijk
            fuzzy | Juan Garcia Lopez | Juan Carlos Garcia Lopez
            tokens | Anne-Marie Velmatov | Velmatov Anne-Marie
            tokens | Quorvane Precision Machinery Manufacturing | Sheikh Quorvane Precision Machi
            fuzzy | Imran Khan | I. Khan
            fuzzy | Joris van Dijk | J. van Dijk
            fuzzy | John Wang | Jon Wang
            tokens | Osvin Tarvelli | =?utf-8?q?Osvin_P=2E_Tarvelli?=
            tokens | Quorvane Precision Metals Works | Quorvane Precision Metals
            tokens | Quorvane Metal Tools Works | Quorvane Metal Tools
            tokens | Velmatek, Quorvane | OOO Velmatek
            tokens | Velmatek, Quorvane, Brindle Metals | Brindle Metals Ltd
            tokens | VELMATEK; Quorvane | Quorvane Ltd
            keyword | ivory, rhino horn | IVORY
            keyword | ivory/rhino horn | Rhino-horn.
            tokens | TARVELLI, Osvin P. | Osvin Tarvelli
            tokens | Osvin P. Tarvelli & Sons Ltd | Osvin Tarvelli and Sons
            tokens | Osvin Tarvelli | Tarvelli, Sheikh Osvin
            whole_name | Osvin Tarvelli | Tarvelli, P. Osvin
            whole_name | Velmatek Ltd | OOOVELMATEK
            tokens | Mörvik | MörvikAG, Berlin
            tokens | Quorvane Metals | QUORVANE METALSCOLTD
            missing | un_number | Packing instruction 965, section II
            whole_name | Osvin P. Tarvelli | Osvin P.Q. Tarvelli
            whole_name | Osvin P. Tarvelli | Tarvelli, Sheikh P. Osvin
            whole_name | TARVELLI, Sheikh Osvin | Osvin Q. Tarvelli
            tokens | Osvin P. Tarvelli | Osvin Tarvelli c/o Joris Q. Dijk
            tokens | Osvin P. Tarvelli y Morenza | Osvin Tarvelli y Morenza, Block B Tower 2
            tokens | Osvin P. Q. Tarvelli | Osvin P. Tarvelli y Cia
            tokens | Osvin P. Tarvelli | TARVELLI, Sheikh Osvin c/o Joris Q. Dijk
            tokens | TARVELLI, P. Osvin | Osvin P. Tarvelli S.A. de C.V.
            tokens | Ra'd O'Brien | O'Brien Ra'd
            fuzzy | Dr. Ra'd O'Brien | Ra'd Peter O'Brien
            fuzzy | Sa'id Tarvelli | Sa'id Ali Tarvelli
            fuzzy | Sa'd A. Tarvelli | Sa'd Ali Tarvelli
            whole_name | Dvořák | OOODvo??k
            tokens | Velmaté | VelmatÃ©AG
            tokens | Mörvik | Ｍ?ｒｖｉｋＬｔｄ
            tokens | Velmatek | VelmatekGmÂ\u00adbH
            tokens | Velmatek | =?utf-8?q?VelmatekGm?= =?utf-8?q?bH?=
            tokens | Osvin Tarvelli | Osvin P. TarvelliLtd
            whole_name | Quorvane Precision Works | Quorvane Precisio
            """)
    void matchesWhatVersion5Clears(String kind, String item, String text) {
        List<Rule> rules = List.of(createRule("rule", kind, item));
        List<Scan> scans = List.of(createScanWith(kind, text));

        assertThat(findMatches(rules, MatchingVersion.V5, scans)).containsExactly(List.of());
        assertThat(findMatches(rules, MatchingVersion.V6, scans)).containsExactly(List.of("rule"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            hs_prefix | 930600 | 9306
            hs_prefix | 85076000 | 8507.60
            hs_prefix | 9306 | 8507.60.9306
            missing | un_number | UN 4
            missing | un_number | 34-80
            missing | un_number | Class 9, UN3480
            tokens | MS General Trading | Norte General Trading
            tokens | Quorvane Metals Works | Quorvane Metals
            tokens | Quorvane Metal Tool Works | Quorvane Metal Tool
            tokens | TARVELLI, Osvin | Osvin
            tokens | Velmatek, Quorvane | Quorvane Metals
            tokens | Osvin Tarvelli, Director | Director
            tokens | Velmatek, Germany | Germany
            tokens | General M Trading | Norte General Trading
            tokens | Velma | Velmasa
            tokens | Prov | Provinc
            keyword | Horses, live | live bait
            keyword | 2,4-Dinitrophenol | 4-Dinitrophenol
            missing | un_number | NA 1993
            tokens | ING Bank | Norte Bank
            tokens | Fund II | Fund
            tokens | Tere SA | Teresa
            tokens | Velmatek | ???????? \uFFFD\uFFFD\uFFFD\uFFFD\uFFFD\uFFFD\uFFFD\uFFFD
            tokens | Osvin Tarvelli | Osvin Peter Tarvelli
            whole_name | Velma | Al Velma
            whole_name | Dvořák | Osvin Dvo??k
            tokens | Dvořák | Dv o??k
            whole_name | Velma | Velma C.O. Osk
            whole_name | Velma | Mr Osvin Velma
            fuzzy | Osvin Tarvelli | Osvin Peter Paul Maria Tarvelli
            fuzzy | Osvin Tarvelli | O. Tarvelli Metals
            fuzzy | Li Osk | Li Ask
            fuzzy | Hassan al-Rashid | Hassan Ali al-Velma
            fuzzy | Jean-Pierre Dubois | Luc-Pierre Marie Dubois
            fuzzy | Imran Khan | I. Khan Metals
            fuzzy | Velmatek Bank Ltd | NorteBankLtd
            tokens | TARVELLI, Osvin P. | Osvin Q. Tarvelli
            tokens | Quorvane C Precision Machinery | Quorvane D Precision Machi
            tokens | Jürgen P. Dvořák | J?rgen Q. Dvo??k
            whole_name | Jürgen P. Müller | J?rgen Q. M?ller
            fuzzy | J. R. Tarvelli | J. R.
            tokens | Osk for Protection, Guarding, and Security Services | Brindle Fire and Security Services Ltd
            tokens | Tarvelli Morenza, Osvin Peter | Osvin Peter Dijk
            """)
    void clearsAnUnrelatedScan(String kind, String item, String text) {
        assertThat(findMatches(
                        List.of(createRule("rule", kind, item)),
                        MatchingVersion.V6,
                        List.of(createScanWith(kind, text))))
                .containsExactly(List.of());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void agreesWithTheCheckerAndKeepsEveryMatchOfNames(long seed) {
        var random = new Random(seed);
        String words =
                "Osvin|Tarvelli|Jon|P|Q.|de|Dr.|M/s|The|OBE|Jr|c/o|Attn|Co.|Company|Ltd|OOO|Int'l|Industries|İnds|Grp|Mörvik|&|OsvinGmbH|oooMörvik|TarvelliCo|Sheikh|завод|象牙";
        Function<Integer, String> drawName = maxCount -> Stream.generate(
                        () -> drawText(random, words, 1) + drawText(random, " | | | | |, |-|\u00a0|. ", 1))
                .limit(random.nextInt(1, maxCount))
                .collect(Collectors.joining());
        List<Rule> rules = new ArrayList<>();
        List<Scan> scans = new ArrayList<>();
        while (rules.size() < 90) {
            String item = drawName.apply(6) + drawText(random, "Osvin|Tarvelli|Ltd|Jr|Director", 1);
            rules.add(createRule("rule-" + (100 + rules.size()), drawText(random, "whole_name|tokens|fuzzy", 1), item));
            int offset = random.nextInt(item.length());
            Stream.of(
                            drawName.apply(3) + item + " " + drawName.apply(3),
                            drawName.apply(7),
                            item.substring(0, offset)
                                    + drawText(random, "| |?|a| P. |=\n", 1)
                                    + item.substring(offset + random.nextInt(2)),
                            ("The " + item).substring(0, Math.min(item.length() + 4, random.nextInt(20, 32))),
                            item.replace("Industries", "Ind")
                                    .replace("Company", "Co")
                                    .replace("Int'l", "International"))
                    .forEach(text -> scans.add(createScanWith("tokens", text)));
        }
        assertWidening(rules, scans);
    }

    @Test
    void removesALegalFormAfterAnAmpersandFromAStrippedField() {
        List<Rule> rules = List.of(createRule("rule", "fuzzy", "Dr. Osvin"));

        assertThat(findMatches(rules, MatchingVersion.V6, List.of(createScanWith("fuzzy", "& M/s & Co., Osvin"))))
                .containsExactly(List.of("rule"));
    }

    @Test
    void agreesWithTheCheckerAndKeepsEveryMatchOfDamagedText() {
        var random = new Random(3);
        List<Rule> rules = new ArrayList<>();
        List<Scan> scans = new ArrayList<>();
        while (rules.size() < 60) {
            String item = drawText(random, "Mörvik|Dvořák|Doğan|Том|να|象牙|Kjær", 1) + " "
                    + drawText(random, "Osk|Đukanov|Иван|«Åvik»", 1);
            rules.add(createRule("rule-" + (100 + rules.size()), drawText(random, "whole_name|tokens|fuzzy", 1), item));
            String charset = drawText(
                    random,
                    "ISO-8859-2|ISO-8859-3|ISO-8859-5|windows-1253|windows-1255|IBM857|IBM866|KOI8-R|GBK|Big5|windows-31j",
                    1);
            String misdecoded = new String(item.getBytes(UTF_8), Charset.forName(charset));
            Stream.of(
                            item,
                            misdecoded,
                            misdecoded.toUpperCase(Locale.ROOT),
                            "Ж " + misdecoded,
                            item.replaceAll("[öřğæĐ]", "?"),
                            drawText(random, "=?utf-8?q?|=?koi8-r?b?|?=|?= |M=C3|=B6rvik|_Osk|9M/N|=\n| ", 8))
                    .forEach(text -> scans.add(createScanWith("tokens", text)));
        }
        assertWidening(rules, scans);
    }

    @Test
    void agreesWithTheCheckerAndKeepsEveryMatchOfCodes() {
        var random = new Random(4);
        List<Rule> rules = new ArrayList<>(List.of(createRule("missing", "missing", "un_number")));
        Stream.of("0510 2930 9302 9306 050100 930200 93020000 85076000 8507600000 84714100 8471410100".split(" "))
                .forEach(prefix -> rules.add(createRule("prefix-" + prefix, "hs_prefix", prefix)));
        assertWidening(
                rules,
                Stream.generate(() -> createScan()
                                .hsCode(drawText(
                                        random, "9302|9306|8507|8471|501|29|5|3|1|6|60|41|01|00|0| | |.|.|.|,|-|HS", 5))
                                .unNumber(drawText(random, "UN|Class|PI|3480|965|9|1.4|5|kg| | |, |&#32;|-", 5))
                                .build())
                        .limit(8_000)
                        .toList());
    }

    @Test
    void agreesWithTheCheckerAndKeepsEveryMatchOfListedItems() {
        var random = new Random(6);
        String pieces = "ivory|HORN|Mörvik|象牙|a|4|&| | |, |,|; |/|\n|•|-";
        List<Rule> rules = new ArrayList<>();
        while (rules.size() < 120) {
            String item = drawText(random, "ivory|HORN", 1) + drawText(random, pieces, 4);
            rules.add(createRule("rule-" + (100 + rules.size()), drawText(random, "keyword|tokens", 1), item));
        }
        assertWidening(
                rules,
                Stream.generate(() -> drawText(random, pieces + "|M?rvik", 3))
                        .map(text ->
                                createScan().shipper(text).description(text).build())
                        .limit(200)
                        .toList());
    }

    @Test
    void matchesCompoundNamesWithMiddleNamesOrWithoutSpaces() {
        var random = new Random(5);
        List<Rule> rules = new ArrayList<>();
        List<Scan> scans = new ArrayList<>();
        while (rules.size() < 40) {
            String given = drawText(random, "Osvin|Jean-Pierre|Ra'd|Juan Carlos|Zoë", 1);
            String family = drawText(random, "O'Brien|al-Rashid|van Dijk|Garcia Lopez|Tarvelli-Morenza|Kim", 1);
            String company =
                    drawText(random, "OOO |JSC |", 1) + family + drawText(random, " Ltd| Co., Ltd.| GmbH & Co. KG", 1);
            rules.add(createRule("rule-" + (100 + rules.size()), "fuzzy", given + " " + family));
            scans.add(createScanWith("fuzzy", given + drawText(random, " P. | Peter | Peter Paul ", 1) + family));
            rules.add(createRule("rule-" + (100 + rules.size()), "fuzzy", company));
            scans.add(createScanWith("fuzzy", company.replace(" ", "")));
        }

        List<List<String>> matches = findMatches(rules, MatchingVersion.V6, scans);

        for (int index = 0; index < rules.size(); index++) {
            assertThat(matches.get(index))
                    .as("%s", scans.get(index))
                    .contains(rules.get(index).id());
        }
    }

    @ParameterizedTest
    @CsvSource({"GBK, 华为技术", "Big5, Şahin Öztürk", "GBK, 维尔玛 Ltd", "windows-31j, ベルマ商事", "x-windows-949, Şahin Öztürk"})
    void matchesANameWhoseMultiByteDecoderReplacedAByte(String charset, String name) {
        String misdecoded = new String(name.getBytes(UTF_8), Charset.forName(charset));
        List<Rule> rules = List.of(createRule("rule", "tokens", name));
        List<List<String>> matches =
                findMatches(rules, MatchingVersion.V6, List.of(createScanWith("tokens", misdecoded)));

        assertThat(matches.getFirst()).contains("rule");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            tokens | Osvin P. Tarvelli | Osvin Tarvelli
            tokens | TARVELLI, Sheikh Osvin | Osvin Tarvelli
            whole_name | Osvin Tarvelli | Tarvelli, Osvin P.
            missing | un_number | PI-965
            missing | un_number | PI 965/966
            """)
    void matchesFurtherInitialsTitlesAndPackingInstructions(String kind, String item, String text) {
        List<Rule> rules = List.of(createRule("rule", kind, item));
        List<List<String>> matches = findMatches(rules, MatchingVersion.V6, List.of(createScanWith(kind, text)));

        assertThat(matches.getFirst()).contains("rule");
    }

    @Test
    void takesNoWhollyLostForeignWordForALatinOne() {
        List<Rule> rules = Stream.of("ivory", "knife", "pistol")
                .map(word -> createRule(word, "keyword", word))
                .toList();
        List<Scan> scans = Stream.of("이영희", "ООО Ромашка", "ベルマ商事")
                .flatMap(text -> Stream.of("Big5", "EUC-JP")
                        .map(charset -> new String(text.getBytes(UTF_8), Charset.forName(charset))))
                .map(text -> createScanWith("keyword", text))
                .toList();

        assertThat(findMatches(rules, MatchingVersion.V6, scans)).containsOnly(List.of());
    }

    @Test
    void matchesANameThatIsJoinedToAnotherLegalForm() {
        List<Rule> rules = List.of(createRule("rule", "tokens", "OOO Velmatek"));
        List<List<String>> matches =
                findMatches(rules, MatchingVersion.V6, List.of(createScanWith("tokens", "VelmatekGmbH")));

        assertThat(matches.getFirst()).contains("rule");
    }

    @Test
    void matchesAMiddleNameBetweenTwoApostrophizedNames() {
        List<Rule> rules = List.of(createRule("rule", "fuzzy", "Ra'd O'Brien"));
        List<List<String>> matches =
                findMatches(rules, MatchingVersion.V6, List.of(createScanWith("fuzzy", "Ra'd Peter O'Brien")));

        assertThat(matches.getFirst()).contains("rule");
    }

    /** Most national digits end in 0, so such a group is not read as a heading. */
    @Test
    void matchesASecondHeadingThatEndsInZero() {
        List<Rule> rules = List.of(createRule("rule", "hs_prefix", "2910"));
        List<List<String>> matches =
                findMatches(rules, MatchingVersion.V6, List.of(createScanWith("hs_prefix", "8708 2910")));

        KnownIssue.expectFailure("rule", () -> assertThat(matches.getFirst()).contains("rule"));
    }

    @ParameterizedTest
    @CsvSource({"Mörvik, M?rvikLtd", "Mörvik, MÃ¶rvikLtd", "Velmatek, VelmatekGm\u00adbH", "Velmatek, ＶｅｌｍａｔｅｋＧｍｂＨ"})
    void matchesADamagedNameThatIsJoinedToALegalForm(String item, String text) {
        assertMatch(item, text);
    }

    @Test
    void matchesANameThatIsCutTo19Characters() {
        assertMatch("Quorvane Metal Tools Works", "Quorvane Metal Tool");
    }

    /** These are also the whole names of others. */
    @ParameterizedTest
    @ValueSource(strings = {"Quorvane Precision", "Quorvane Precis"})
    void matchesAShortCutAtTheEndOfAWordOrBelow16Letters(String text) {
        assertKnownFalseClear("Quorvane Precision Works", text);
    }

    @ParameterizedTest
    @ValueSource(strings = {"华为技术", "ベルマ商事"})
    void matchesANameWhoseBig5DecoderReplacedTwoBytesOfACharacter(String name) {
        assertMatch(name, new String(name.getBytes(UTF_8), Charset.forName("Big5")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"이영희", "ООО Ромашка"})
    void matchesAnAlphabeticNameOrOneLetterThatBig5Kept(String name) {
        assertKnownFalseClear(name, new String(name.getBytes(UTF_8), Charset.forName("Big5")));
    }

    @ParameterizedTest
    @CsvSource({"tokens, Big5, 华为技术有限公司", "keyword, x-windows-949, リチウムイオン電池", "tokens, windows-31j, 주식회사 벨마텍"})
    void matchesALossySpellingInsideAField(String kind, String charset, String item) {
        List<Scan> scans = Stream.of("Norte " + item + " 12", "Norte 한국전자 12")
                .map(text -> createScanWith(kind, new String(text.getBytes(UTF_8), Charset.forName(charset))))
                .toList();

        assertThat(findMatches(List.of(createRule("rule", kind, item)), MatchingVersion.V6, scans))
                .containsExactly(List.of("rule"), List.of());
    }

    @Test
    void clearsAWholeNameWithAnotherInitial() {
        List<Rule> rules = List.of(createRule("rule", "whole_name", "Vitamin C Labs"));
        List<List<String>> matches =
                findMatches(rules, MatchingVersion.V6, List.of(createScanWith("whole_name", "Vitamin D Labs")));

        assertThat(matches.getFirst()).isEmpty();
    }

    @Test
    void agreesWithTheCheckerOnInitialsAndDamagedJoinedForms() {
        var random = new Random(Long.getLong("shunt.seed", 7));
        Supplier<String> drawName = () -> drawText(random, "Osvin|Ra'd|Mörvik|Tarvelli,|Quorvane Precision", 1)
                + drawText(random, " | | P. | Q | P.Q. | Ř. | Sheikh ", 1)
                + drawText(random, "Velma|O'Brien|Dvořák|Osk P|Kjærné", 1);
        List<UnaryOperator<String>> damages = List.of(
                text -> text,
                text -> text.replaceAll("[^ -~]", "?"),
                text -> new String(text.getBytes(UTF_8), Charset.forName("windows-1252")),
                text -> URLEncoder.encode(text, UTF_8).replace("+", "%20"),
                text -> text.replace("m", "m\u00ad").replace("t", "\u200bt"),
                text -> text.replace("G", "Ｇ").replace("L", "𝐋").replace("O", "Ｏ"));
        List<Rule> rules = new ArrayList<>();
        List<Scan> scans = new ArrayList<>();
        while (rules.size() < 30) {
            rules.add(createRule(
                    "rule-" + (100 + rules.size()), drawText(random, "whole_name|tokens|fuzzy", 1), drawName.get()));
            for (int count = 0; count < 3; count++) {
                String text =
                        drawText(random, "||OOO", 1) + drawName.get() + drawText(random, "|||Ltd|GmbH|AG|Ltd?", 1);
                for (int round = 0; round < count; round++) {
                    text = damages.get(random.nextInt(damages.size())).apply(text);
                }
                scans.add(createScanWith("tokens", text));
            }
        }
        assertWidening(rules, scans);
    }

    /** See journal/bugs/whole-name-ignores-another-initial.md. */
    @Test
    void clearsAnotherInitialThatFollowsAnotherWord() {
        List<Rule> rules = List.of(createRule("rule", "tokens", "Osvin P. Tarvelli"));
        List<List<String>> matches =
                findMatches(rules, MatchingVersion.V6, List.of(createScanWith("tokens", "Tarvelli, Q. Osvin")));

        KnownIssue.expectFailure("rule", () -> assertThat(matches.getFirst()).isEmpty());
    }

    private static void assertMatch(String item, String text) {
        List<Rule> rules = List.of(createRule("rule", "tokens", item));

        assertThat(findMatches(rules, MatchingVersion.V6, List.of(createScanWith("tokens", text))))
                .containsExactly(List.of("rule"));
    }

    private static void assertKnownFalseClear(String item, String text) {
        List<Rule> rules = List.of(createRule("rule", "tokens", item));
        List<List<String>> matches = findMatches(rules, MatchingVersion.V6, List.of(createScanWith("tokens", text)));

        KnownIssue.expectFailure("rule", () -> assertThat(matches.getFirst()).contains("rule"));
    }

    private static void assertWidening(List<Rule> rules, List<Scan> scans) {
        List<List<String>> previousMatches = findMatches(rules, MatchingVersion.V5, scans);
        List<List<String>> matches = findMatches(rules, MatchingVersion.V6, scans);
        for (int index = 0; index < scans.size(); index++) {
            assertThat(new HashSet<>(matches.get(index)).containsAll(previousMatches.get(index)))
                    .as("%s", scans.get(index))
                    .isTrue();
        }
        assertThat(matches).isNotEqualTo(previousMatches);
    }

    /** Returns the rule ids of each scan, and asserts that the checker finds the same. */
    private static List<List<String>> findMatches(List<Rule> rules, MatchingVersion version, List<Scan> scans) {
        RuleIndex index = RuleIndex.build(rules, List.of(), version);
        var checker = new NaiveMatcher(rules, version.getNumber());
        Map<String, String> noteById = rules.stream().collect(Collectors.toMap(Rule::id, Rule::note));
        List<List<String>> matches = new ArrayList<>();
        for (Scan scan : scans) {
            matches.add(index.match(scan, new int[0]).ruleIds());
            assertThat(matches.getLast().stream().map(noteById::get))
                    .as("%s under %s", scan, version)
                    .containsExactlyElementsOf(checker.findMatches(scan, Map.of()).stream()
                            .map(Rule::note)
                            .toList());
        }
        return matches;
    }

    private static Rule createRule(String id, String kind, String item) {
        Conditions.Builder conditions = switch (kind) {
            case "hs_prefix" -> Conditions.builder().hsPrefix(item);
            case "missing" -> Conditions.builder().missing(item);
            case "keyword" -> Conditions.builder().keyword(item);
            default -> Conditions.builder().party(item).match(NameMatch.valueOf(kind.toUpperCase(Locale.ROOT)));
        };
        return new Rule(id, Action.BLOCK, kind + "=" + item, conditions.build());
    }

    private static Scan createScanWith(String kind, String text) {
        return (switch (kind) {
                    case "hs_prefix" -> createScan().hsCode(text);
                    case "missing" -> createScan().unNumber(text);
                    case "keyword" -> createScan().description(text);
                    default -> createScan().shipper(text);
                })
                .build();
    }

    private static String drawText(Random random, String pieces, int maxPieceCount) {
        String[] choices = pieces.split("\\|", -1);
        return random.ints(random.nextInt(1, maxPieceCount + 1), 0, choices.length)
                .mapToObj(index -> choices[index])
                .collect(Collectors.joining());
    }
}
