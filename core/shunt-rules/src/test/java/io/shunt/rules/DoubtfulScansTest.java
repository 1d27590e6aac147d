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
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests what matching version 4 adds, in the engine and in the checker. */
class DoubtfulScansTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            PARTY | Brindle & Osk Ltd | Brindle &amp; Osk Ltd
            PARTY | Brindle & Osk Ltd | BRINDLE &AMP;AMP; OSK
            PARTY | Brindle &amp; Osk Ltd | Brindle and Osk
            PARTY | O'Tarvel Marine | O&#039;Tarvel Marine
            PARTY | O'Tarvel Marine | O&#x27;Tarvel Marine
            PARTY | O'Tarvel Marine | O&apos;Tarvel Marine
            PARTY | Mörvik Export | M&OUML;RVIK EXPORT
            PARTY | Mörvik Export | M&Atilde;&para;rvik Export
            PARTY | Mörvik Export | M%C3%B6rvik%20Export
            PARTY | Mörvik Export | M\\u00f6rvik Export
            PARTY | Mörvik Export | MÃƒÂ¶rvik Export
            PARTY | MÃ¶rvik Export | Mörvik Export
            PARTY | Mörvik Export | M\uFFFDrvik Export
            PARTY | Łożtek Export | ?o?tek Export
            PARTY | Mörvik | M??rvik
            PARTY | Mörvik | M????rvik
            PARTY | Mörvik | M\uFFFD\uFFFDrvik
            PARTY | Nguyễn Tarvel | Nguy???n Tarvel
            PARTY | Łótek | ????tek
            PARTY | Velma à Norte | Velma ? Norte
            PARTY | Mörvik | mã¶rvik
            PARTY | Mörvik | mãƒâ¶rvik
            PARTY | Mörvik | M&ATILDE;&PARA;RVIK
            PARTY | Mörvik | M=C3=B6rvik
            PARTY | Mörvik | M=F6rvik
            PARTY | Mörvik Export | =?UTF-8?Q?M=C3=B6rvik_Export?=
            PARTY | Mörvik | =?UTF-8?B?TcO2cnZpaw==?=
            PARTY | Mörvik | M&oumlrvik
            PARTY | Mörvik | M&OUMLRVIK
            PARTY | Łożtek | &Lstroko&zdottek
            PARTY | Mörvik | M\\xc3\\xb6rvik
            PARTY | Mörvik | M\\303\\266rvik
            PARTY | Mörvik | M\\x{f6}rvik
            PARTY | Mörvik | M\\u{F6}rvik
            PARTY | Mörvik | M\\U000000f6rvik
            PARTY | Mörvik | M\\U00F6RVIK
            PARTY | Mörvik | M\\'f6rvik
            PARTY | Mörvik | M%u00F6rvik
            PARTY | Mörvik | M_x00F6_rvik
            PARTY | Mörvik | M<U+00F6>rvik
            PARTY | Mörvik | M<c3><b6>rvik
            PARTY | 𠮷田商事 | \\ud842\\udfb7田商事
            KEYWORD | rhino horn | rhino_x000D_horn
            KEYWORD | rhino horn | rhino=0D=0Ahorn
            KEYWORD | rhino horn | RHINO\\NHORN
            KEYWORD | rhino horn | rhino&nbsphorn
            PARTY | Quorvane Metals (QMT | Quorvane Metals
            PARTY | Quorvane Metals (QMT | QMT Ltd
            PARTY | Quorvane Metals (QMT (UK)) | Quorvane Metals
            PARTY | Quorvane Metals {QMT} | Quorvane Metals
            PARTY | Quorvane Metals "QMT" | Quorvane Metals
            PARTY | Quorvane Metals "QMT | Quorvane Metals Ltd
            PARTY | OOO Quorvane Metals "QMT" | Quorvane Metals Ltd
            PARTY | Quorvane Metals 'QMT' | Quorvane Metals
            PARTY | Quorvane Metals „QMT“ | QMT
            PARTY | Завод «Велматек» ООО | ООО Велматек
            PARTY | Osvin “Ozzy” Tarvelli | Mr Osvin Tarvelli
            PARTY | Quorvane Precision Machinery Manufacturing Company | The Quorvane Precision Machinery Ma
            PARTY | Quorvane Precision Machinery Manufacturing Company | M/s Quorvane Precision Machinery Ma
            PARTY | TARVELLI MORENZA DE LA QUORVANA, Osvin Maximiliano | Dr. Osvin Maximiliano Tarvelli More
            PARTY | Sondervik Industrieanlagen und Zubehör Handel | Sondervik Industrieanlagen und ZubehÃ
            PARTY | Sondervik Industrieanlagen und Zubehör Handel | Sondervik Industrieanlagen und ZubehÃ...
            KEYWORD | rhino horn | rhino&nbsp;horn
            KEYWORD | rhino horn | rhino<br/>horn
            KEYWORD | rhino horn | rhino\\nhorn
            PARTY | Quorvane Metals (QMT) | Quorvane Metals Ltd, Leeds
            PARTY | Quorvane Metals (QMT) | QMT Ltd
            PARTY | Quorvane Metals S.A.L. [Offshore] | Quorvane Metals
            PARTY | Quorvane (Dalian) Metals Co. | Quorvane Metals
            PARTY | Velmatek (UK) Ltd | Velmatek GmbH
            PARTY | SC (Dalian) Industry and Trade | SC Industry & Trade
            PARTY | The Quorvane Foundation | Quorvane Foundation
            PARTY | Quorvane Metals a.k.a. Velmatek | Quorvane Metals
            PARTY | Quorvane Metals (f/k/a Velmatek) | Velmatek
            PARTY | Quorvane Metals Trading/Velmatek | OOO Velmatek
            PARTY | Velmatek Ltd, London | Velmatek
            PARTY | Quorvane Precision Machinery Manufacturing Co., Ltd. | Quorvane Precision Machinery Manufa
            PARTY | Quorvane Precision Machinery Manufacturing Co., Ltd. | QUORVANE PRECISION MACHINERY M
            PARTY | Quorvane Precision Machinery Manufacturing OOO | OOO Quorvane Precision Machinery Ma
            PARTY | JSC Quorvane Precision Machinery Manufacturing | Quorvane Precision Machinery Man...
            PARTY | TARVELLI MORENZA DE LA QUORVANA, Osvin Maximiliano | Osvin Maximiliano Tarvelli Morenza
            PARTY | Велматекский завод точного машиностроения | Велматекский завод точного машиност
            HS_PREFIX | 9306 | 8507 9306
            HS_PREFIX | 9306 | 8507-9306
            HS_PREFIX | 9306 | 8507 93:06
            HS_PREFIX | 9306 | 85/07/93/06
            HS_PREFIX | 9306 | 850760 9306
            HS_PREFIX | 9306 | 8507.60 9306
            HS_PREFIX | 9306 | 850760 93.06
            HS_PREFIX | 9306 | 1) 850760 9306
            HS_PREFIX | 9306 | HS 9301 9306 (2022)
            HS_PREFIX | 930630 | 8507 9306 30
            HS_PREFIX | 0507 | 9301 507
            HS_PREFIX | 930630 | 9306&nbsp;30
            """)
    void matchesWhatVersion3Clears(RuleField field, String item, String text) {
        assertThat(matches(field, item, text)).isTrue();
        assertThat(matchesUnderVersion3(field, item, text)).isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            PARTY | Quorvane Metals (QMT) | QMT Consulting
            PARTY | Quorvane Metals (USA) | USA Inc
            PARTY | Quorvane Metals (Offshore) | Offshore Ltd
            PARTY | SC (Dalian) Industry and Trade | Norte Industry and Trade
            PARTY | Dov (UK) | Dov Trading
            PARTY | The Base | Air Base Supplies
            PARTY | Dov Resistance Movement/Army | Army Surplus
            PARTY | Quorvane Precision Machinery Manufacturing | Quorvane Precision
            PARTY | Quorvane Precision Machinery Manufacturing | Quorvane Precision Machinery Rental
            PARTY | International Trading Company of Quorvane | Norte International Trading Company
            KEYWORD | precision machinery manufacturing tools | precision machinery manufacturing t
            PARTY | Osvin Tarvel 'Ali Morenza | Osvin Tarvel
            PARTY | Joint Stock Company 'Velmatek' | Norte Joint Stock Company
            PARTY | Joint Stock Company (Velmatek) | Norte Joint Stock Company
            PARTY | JSC Commercial Bank "Velmatek" | Norte Commercial Bank
            PARTY | CZ | ??
            PARTY | CAF | Quorvane Precision Machinery Café
            HS_PREFIX | 07 | HS=8507
            HS_PREFIX | 30 | 8471 3010
            HS_PREFIX | 2910 | 8708 2910
            HS_PREFIX | 9306 | 8507.60.9306
            """)
    void clearsAnUnrelatedScan(RuleField field, String item, String text) {
        assertThat(matches(field, item, text)).isFalse();
    }

    /** Both fields have over 16 letters, so only their lengths of 19 and 20 characters decide. */
    @ParameterizedTest
    @CsvSource({"Quorvane Metal Tool, false", "Quorvane Metal Tools, true"})
    void matchesANameCutAtAWordBoundaryFrom20Characters(String text, boolean isExpected) {
        assertThat(matches(RuleField.PARTY, text + " Manufacturing", text)).isEqualTo(isExpected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"windows-1252", "windows-1251", "ISO-8859-1", "IBM437", "IBM850", "x-MacRoman"})
    void matchesMisdecodedUtf8(String charsetName) {
        for (String name : List.of("Mörvik Export", "Łożtek", "JOSÉ", "Álvor Čelik", "Велмасталь", "华为技术")) {
            String misdecoded = new String(("OOO «" + name + "»").getBytes(UTF_8), Charset.forName(charsetName));
            assertThat(matches(RuleField.PARTY, name, misdecoded))
                    .as(misdecoded)
                    .isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UN3480, Lithium ion batteries, 9 | 3480
            UN1263, Paint, 3, PG III, 5 L | 1263
            UN 12, Cartridges, 1.4S | 12
            1017 Chlorine 2.3 (5.1, 8) | 1017
            UN3480 class 9, PI 965, 2 x 500 g | 3480
            UN3480, UN 4 | 4 3480
            UN3480 Cl.9 | 3480
            UN3480-9 | 3480
            3480–9 | 3480
            9-3480 | 3480
            UN3480 [9] | 3480
            UN3480_9 {5kg} | 3480
            Class=9: UN=3480 | 3480
            ＵＮ３４８０（９） | 3480
            UN1230 3-6.1 | 1230
            UN3480, UN[9] | 9 3480
            UN3480, 120-3 | 3 120 1203 3480
            3480, 336 | 336 3480
            4, 9 | 4 9
            """)
    void readsOnlyTheUnNumbersOfADescription(String text, String expectedNumbers) {
        List<Rule> rules =
                createRules(RuleField.UN_NUMBER, IntStream.range(1, 10_000).mapToObj(Integer::toString));

        assertThat(RuleIndex.build(rules, List.of())
                        .match(createScanWith(RuleField.UN_NUMBER, text), new int[0])
                        .ruleIds())
                .containsExactlyInAnyOrder(expectedNumbers.split(" "));
    }

    @Test
    void agreesWithTheCheckerOnNames() {
        var random = new Random(1);
        String pieces =
                "Velmatek |Quorvane |Manufacturing |Mörvik |Ltd|OOO |the |, |, |/| (|) | a.k.a. |S.A.|UK|завод | & |象牙|-";
        List<String> items = Stream.generate(() -> drawText(random, pieces, 8))
                .filter(Phrases::hasToken)
                .limit(400)
                .toList();
        List<String> texts = new ArrayList<>();
        for (String item : items) {
            String encoded = new String(item.getBytes(UTF_8), Charset.forName("windows-1252")).replace("&", "&amp;");
            for (String text : List.of(item, encoded, item.replace('ö', '?'), "OOO " + item)) {
                texts.add(text.substring(0, Math.min(text.length(), random.nextInt(25, 45))));
            }
            texts.add(drawText(random, pieces + "|%20|<b>|&#246;|\\n|?", 3));
        }
        assertAgreement(RuleField.PARTY, items.stream(), texts.stream());
        assertAgreement(RuleField.KEYWORD, texts.stream().filter(Phrases::hasToken), items.stream());
    }

    @Test
    void agreesWithTheCheckerOnCodes() {
        var random = new Random(2);
        assertAgreement(
                RuleField.HS_PREFIX,
                Stream.of("05 06 30 60 85 93 0507 8507 9306 850760 930630 93063093 8507609306".split(" ")),
                Stream.generate(() -> drawText(random, "8507|9306|60|30|93|06|507|1| | | |.|.|/|-|, |HS|&nbsp;", 9))
                        .limit(10_000));
        assertAgreement(
                RuleField.UN_NUMBER,
                Stream.of("1 3 4 9 19 500 965 1500 3480".split(" ")),
                Stream.generate(() -> drawText(
                                random, "UN|un no.|3480|9|1.4|1|3|500|kg|L|PI|965| | |,|, |(|)|.|'|&#32;|-|[|–|=|９", 9))
                        .limit(10_000));
    }

    private static void assertAgreement(RuleField field, Stream<String> items, Stream<String> texts) {
        assertAgreement(field, createRules(field, items), texts);
    }

    private static void assertAgreement(RuleField field, List<Rule> rules, Stream<String> texts) {
        RuleIndex index = RuleIndex.build(rules, List.of());
        var checker = new NaiveMatcher(rules);
        texts.forEach(text -> {
            Scan scan = createScanWith(field, text);
            assertThat(index.match(scan, new int[0]).ruleIds().stream().map(id -> rules.get(Integer.parseInt(id) - 1)))
                    .as("%s", text)
                    .containsExactlyElementsOf(checker.findMatches(scan, Map.of()));
        });
    }

    private static String drawText(Random random, String pieces, int maxPieceCount) {
        String[] choices = pieces.split("\\|", -1);
        return random.ints(random.nextInt(1, maxPieceCount + 1), 0, choices.length)
                .mapToObj(index -> choices[index])
                .collect(Collectors.joining());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"windows-1252", "windows-1250", "windows-1251", "ISO-8859-1", "IBM437", "IBM850", "x-MacRoman"})
    void matchesMisdecodedUtf8AfterAChangeOfCase(String charsetName) {
        for (String name : List.of("Mörvik Export", "MÜLLERTEK", "Großtek", "José Núñez", "Велма")) {
            String misdecoded = new String(name.getBytes(UTF_8), Charset.forName(charsetName));
            for (String text : List.of(misdecoded.toLowerCase(Locale.ROOT), misdecoded.toUpperCase(Locale.ROOT))) {
                assertThat(matches(RuleField.PARTY, name, text)).as(text).isTrue();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"windows-1252", "windows-1250", "windows-1251", "ISO-8859-1", "IBM437", "IBM850", "x-MacRoman"})
    void matchesALongTextWithAnyNumberOfAmbiguousLetters(String charsetName) {
        for (String name : List.of("MÜLLERTEK GRÜNÖL ".repeat(9).strip(), "МОСКОВСКИЙ ОПЫТНЫЙ КОМБИНАТ ПОДЪЁМНИКОВ")) {
            String misdecoded = new String(name.getBytes(UTF_8), Charset.forName(charsetName));
            for (String text : List.of(misdecoded.toLowerCase(Locale.ROOT), misdecoded.toUpperCase(Locale.ROOT))) {
                for (RuleField field : List.of(RuleField.PARTY, RuleField.KEYWORD)) {
                    assertThat(matches(field, name, text)).as(text).isTrue();
                    assertThat(matches(field, "Quorvane Metals", text)).as(text).isFalse();
                }
            }
        }
    }

    @Test
    void matchesAnyNumberOfLostLetters() {
        assertThat(matches(RuleField.PARTY, "Łódź Müller Söhne Núñez", "??d? M?ller S?hne N??ez"))
                .isTrue();
        assertThat(matches(RuleField.KEYWORD, "Jagdgewehr Zubehör", "gr?n ".repeat(400) + "Jagdgewehr Zubeh?r"))
                .isTrue();
    }

    /** Each damaged name has a lattice, because of its three lost letters. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TOKENS | Jürgen Müller-Söhne | M?ller-S?hne Jr., Dr. J?rgen | true
            TOKENS | Jürgen Müller-Söhne | M?ller-S?hne J?rgen | true
            TOKENS | Jürgen Müller Söhne | M?ller S?hne J?rgen | false
            TOKENS | Müller Söhne Zubehör und Industrieanlagen | M?ller S?hne Zubeh?r und Indust... | true
            TOKENS | Müller Söhne Zubehör und Industrieanlagen | M?ller S?hne Zubeh?r und Importe | false
            TOKENS | Müller Söhne Zubehör | M?ler S?hne Zubeh?r | false
            WHOLE_NAME | Müller Söhne Zubehör AG | M?ller S?hne Zubeh?r GmbH | true
            FUZZY | Müller Söhne Zubehör AG | M?ler S?hne Zubeh?r | true
            FUZZY | Müller Söhne Zubehör AG | M?llre S?hne Zubeh?r | true
            FUZZY | Müller Söhne Zubehör AG | M?ler S?he Zubeh?r | false
            FUZZY | Jürgen Núñez | J?rgen Peter N??ez | true
            """)
    void matchesEachKindOfNameInALattice(NameMatch match, String item, String text, boolean isExpected) {
        Conditions conditions = Conditions.builder().party(item).match(match).build();

        assertAgreement(RuleField.PARTY, List.of(new Rule("1", Action.BLOCK, "", conditions)), Stream.of(text));
        assertThat(ConditionsTest.matches(conditions, createScanWith(RuleField.PARTY, text)))
                .isEqualTo(isExpected);
    }

    @Test
    void agreesWithTheCheckerOnLattices() {
        var random = new Random(4);
        String pieces = "Müller|Söhne|Zubehör|МОСКОВ|象牙|벨마|ラ-|²|&|S.A.|OOO|Jr| | | | |, |-|Industrieanlagen ";
        List<String> names = Stream.generate(() -> drawText(random, pieces, 9))
                .filter(Phrases::hasToken)
                .limit(60)
                .toList();
        List<Rule> rules = new ArrayList<>();
        List<String> texts = new ArrayList<>();
        for (String name : names) {
            Conditions conditions = Conditions.builder()
                    .party(name)
                    .match(List.of(NameMatch.values()).get(random.nextInt(3)))
                    .build();
            rules.add(new Rule(Integer.toString(rules.size() + 1), Action.BLOCK, "", conditions));
            String text = name + " " + drawText(random, pieces, 4);
            String misdecoded = new String(text.getBytes(UTF_8), Charset.forName("windows-1252"));
            texts.add(text.replaceAll("\\P{ASCII}", "?"));
            texts.add(misdecoded.toLowerCase(Locale.ROOT));
            texts.add(misdecoded.substring(0, random.nextInt(misdecoded.length())) + "...");
        }
        assertAgreement(RuleField.PARTY, rules, texts.stream());
        assertAgreement(RuleField.KEYWORD, names.stream(), texts.stream());
    }

    @Test
    void matchesAnEncodedNameThatIsCutAtAnyOffset() {
        for (String name : List.of(
                "Sondervik Industrieanlagen und Zubehör für Öfen", "Sondervik Industrieanlagen Велматек 华为技术")) {
            String misdecoded = new String(name.getBytes(UTF_8), Charset.forName("ISO-8859-1"));
            for (String encoded : List.of(
                    misdecoded,
                    misdecoded.toLowerCase(Locale.ROOT),
                    escapeText(misdecoded, "%%%02X"),
                    escapeText(misdecoded, "=%02X"),
                    escapeText(misdecoded, "\\x%02x"),
                    escapeText(name, "\\u%04x"),
                    escapeText(name, "_x%04X_"),
                    escapeText(name, "&#%d;"),
                    name.replace("ö", "&ouml;"))) {
                assertThat(IntStream.rangeClosed(30, encoded.length()).mapToObj(end -> encoded.substring(0, end)))
                        .allMatch(text -> matches(RuleField.PARTY, name, text));
            }
        }
    }

    private static String escapeText(String text, String format) {
        return text.chars()
                .mapToObj(character -> character < 0x80
                        ? Character.toString(character)
                        : String.format(Locale.ROOT, format, character))
                .collect(Collectors.joining());
    }

    @Test
    void agreesWithTheCheckerOnDamagedText() {
        var random = new Random(3);
        String pieces =
                "M|rvik|rvik|o|ö|?|??|\uFFFD|Ã|ã|¶|œ|Œ|â|€|Р|і|=C3|=B6|=20|=|5|_x00F6_|\\xc3|\\266|\\ud840|\\udc00"
                        + "|&ouml|&amp|;|<c3>|<U+00F6>| | |Sondervik Industrieanlagen |The |OOO |\"|'|(|)|«|»|...";
        List<String> texts =
                Stream.generate(() -> drawText(random, pieces, 7)).limit(1_500).toList();
        assertAgreement(
                RuleField.PARTY, texts.stream().filter(Phrases::hasToken).limit(300), texts.stream());
    }

    private static boolean matches(RuleField field, String item, String text) {
        assertAgreement(field, Stream.of(item), Stream.of(text));
        return ConditionsTest.matches(createConditions(field, item), createScanWith(field, text));
    }

    private static boolean matchesUnderVersion3(RuleField field, String item, String text) {
        RuleIndex index = RuleIndex.build(createRules(field, Stream.of(item)), List.of(), MatchingVersion.V3);
        return !index.match(createScanWith(field, text), new int[0]).ruleIds().isEmpty();
    }

    /** The ids count from 1. */
    private static List<Rule> createRules(RuleField field, Stream<String> items) {
        List<Rule> rules = new ArrayList<>();
        items.forEach(item -> rules.add(
                new Rule(Integer.toString(rules.size() + 1), Action.BLOCK, "", createConditions(field, item))));
        return rules;
    }

    private static Conditions createConditions(RuleField field, String item) {
        return (switch (field) {
                    case PARTY -> Conditions.builder().party(item);
                    case KEYWORD -> Conditions.builder().keyword(item);
                    case HS_PREFIX -> Conditions.builder().hsPrefix(item);
                    default -> Conditions.builder().unNumber(item);
                })
                .build();
    }

    private static Scan createScanWith(RuleField field, String text) {
        return (switch (field) {
                    case PARTY -> createScan().shipper(text);
                    case KEYWORD -> createScan().description(text);
                    case HS_PREFIX -> createScan().hsCode(text);
                    default -> createScan().unNumber(text);
                })
                .build();
    }
}
