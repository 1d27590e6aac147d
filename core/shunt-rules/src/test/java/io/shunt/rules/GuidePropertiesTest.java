package io.shunt.rules;

import static io.shunt.rules.ConditionsTest.createScan;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.HsNomenclature;
import io.shunt.api.NameMatch;
import io.shunt.api.Rule;
import io.shunt.api.Scan;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URLEncoder;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the promises of docs/matching.md over generated names and all HS codes, without the specification. */
class GuidePropertiesTest {
    private static final int NAME_COUNT = 120;
    private static final String ACCENTED_LETTERS = "áäåçčďđéěğħíķĺłňñöøřśşšțťüůŵýžæßḃḟṁṗṽ";
    private static final Pattern CODE_SPAN = Pattern.compile("`([^`]+)`");

    private final RandomNames names = new RandomNames(1);
    private final Random random = new Random(1);

    @Test
    void ignoresCaseDiacriticsPunctuationInvisibleCharactersAndLookAlikes() {
        assertMatches(
                NameMatch.WHOLE_NAME,
                names::createName,
                List.of(
                        name -> name.toUpperCase(Locale.ROOT),
                        name -> name.replace('o', 'ö').replace("e", "e\u0301"),
                        name -> name.replace(" ", names.pickText("-|. | / |\u00a0")),
                        name -> name.replace("a", "a\u200b"),
                        name -> name.replace('a', 'а').replace('o', 'ο')));
    }

    @Test
    void ignoresLegalFormsTitlesAndCareOfParts() {
        assertMatches(
                NameMatch.WHOLE_NAME,
                () -> names.pickText("||Dr. |M/s |OOO ")
                        + names.createWords(2)
                        + names.pickText("| Ltd| S.A.|, Director"),
                List.of(
                        name -> getCore(name) + names.pickText("| GmbH| Jr."),
                        name -> names.pickText("Mr |Messrs |The |Attn: ") + getCore(name),
                        name -> getCore(name) + names.pickText(" c/o |, Attn: ") + names.createName(),
                        name -> getCore(name).replace(" ", names.pickText(" P. | P | P.Q. ")),
                        name -> getCore(name).replaceFirst("(.*) (.*)", "$2, $1")));
    }

    private static String getCore(String name) {
        return name.replaceAll("^(Dr\\.|M/s|OOO) |( Ltd| S\\.A\\.|, Director)$", "");
    }

    @Test
    void matchesWithOneOrAllCommonWordsAbbreviatedOrSpelledOut() {
        List<String> groups = Stream.concat(WordVariants.GROUPS.stream(), WordVariants.LEGAL_GROUPS.stream())
                .toList();
        for (int count = 0; count < NAME_COUNT; count++) {
            List<String> nameGroups = random.ints(random.nextInt(1, 5), 0, groups.size())
                    .mapToObj(groups::get)
                    .toList();
            List<String> words = nameGroups.stream()
                    .map(group -> names.pickText(group.replace(',', '|')))
                    .toList();
            List<String> oneReplaced = new ArrayList<>(words);
            oneReplaced.set(0, names.pickText(nameGroups.getFirst().replace(',', '|')));
            String format = names.createWord() + " %s " + names.createWord();
            String item = format.formatted(String.join(names.pickText(" |\u00a0|–| \u200b"), words));

            assertMatches(
                    NameMatch.WHOLE_NAME,
                    List.of(item),
                    Stream.of(oneReplaced, pickVariants(nameGroups, true), pickVariants(nameGroups, false))
                            .<UnaryOperator<String>>map(variants -> _ -> format.formatted(String.join(" ", variants)))
                            .toList());
        }
    }

    private List<String> pickVariants(List<String> groups, boolean isAbbreviated) {
        return groups.stream()
                .map(group -> {
                    String variants = Stream.of(group.split(",", -1))
                            .filter(word -> WordVariants.ABBREVIATIONS.contains(word) == isAbbreviated)
                            .collect(Collectors.joining("|"));
                    return names.pickText(variants.isEmpty() ? group.replace(',', '|') : variants);
                })
                .toList();
    }

    @ParameterizedTest
    @ValueSource(ints = {29, 30, 35})
    void matchesEveryNameThatStartsWithALongField(int width) {
        assertMatches(
                NameMatch.WHOLE_NAME,
                () -> names.createWords(random.nextInt(1, 5)) + names.pickText(", S. de R.L. de C.V.| Al-A - B - C - D")
                        + " S. A. B. de C. V.",
                List.of(name -> name.substring(0, width)));
        assertMatches(
                NameMatch.WHOLE_NAME,
                () -> names.createWords(6),
                List.of(name -> (names.pickText("The |Dr. ") + name).substring(0, width)));
    }

    @Test
    void matchesAShorterFieldThatEndsInsideAWord() {
        assertMatches(
                NameMatch.WHOLE_NAME,
                () -> names.createWords(6),
                List.of(name -> name.replaceFirst("(.{19,}?\\w)\\w.*", "$1")));
    }

    @Test
    void matchesEscapedTextAndLostLetters() {
        assertMatches(
                NameMatch.WHOLE_NAME,
                this::createAccentedName,
                List.of(
                        name -> URLEncoder.encode(name, UTF_8),
                        name -> name.chars().mapToObj(unit -> "&#" + unit + ";").collect(Collectors.joining()),
                        name -> HexFormat.of()
                                .withPrefix("=")
                                .formatHex(name.getBytes(UTF_8))
                                .replaceAll("(=..){7}", "$0=\r\n"),
                        name -> Stream.of(name.substring(0, 3), name.substring(3))
                                .map(word ->
                                        "=?utf-8?b?" + Base64.getEncoder().encodeToString(word.getBytes(UTF_8)) + "?=")
                                .collect(Collectors.joining("\r\n ")),
                        name -> name.replaceAll("\\P{ASCII}", names.pickText("?|??|\uFFFD"))));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "windows-1250",
                "windows-1253",
                "windows-1256",
                "windows-1257",
                "ISO-8859-2",
                "ISO-8859-15",
                "IBM852",
                "IBM866",
                "KOI8-R"
            })
    void matchesMisdecodedUtf8InAnyCase(String charsetName) {
        UnaryOperator<String> misdecode = name -> new String(name.getBytes(UTF_8), Charset.forName(charsetName));
        assertMatches(
                NameMatch.WHOLE_NAME,
                this::createAccentedName,
                List.of(misdecode, name -> misdecode.apply(name).toLowerCase(Locale.ROOT)));
    }

    private String createAccentedName() {
        return new StringBuilder(names.createName())
                .insert(2, ACCENTED_LETTERS.charAt(random.nextInt(ACCENTED_LETTERS.length())))
                .toString();
    }

    @Test
    void fuzzyAllowsAnEditOtherSpacesAndOtherFormsOfAPerson() {
        assertMatches(
                NameMatch.FUZZY,
                () -> names.pickText("Jon|Anna|Osvin") + " " + names.createWords(2),
                List.of(
                        name -> new StringBuilder(name)
                                .deleteCharAt(name.length() - random.nextInt(1, 6))
                                .toString(),
                        name -> new StringBuilder(name)
                                .insert(random.nextInt(name.length()), names.pickText("x| "))
                                .toString(),
                        name -> name.replace(" ", ""),
                        name -> name.replaceFirst("(.*) (.*)", "$2 $1"),
                        name -> name.replaceFirst(" (.)\\S* ", names.pickText(" | $1. ")),
                        name -> name.replaceFirst("(.).* ", "$1. ")));
    }

    @Test
    void matchesEverySubheadingAndHeadingAsASpreadsheetSavesIt() {
        List<String> codes = Stream.concat(
                        IntStream.range(0, 1_000_000)
                                .filter(HsNomenclature::isSubheading)
                                .mapToObj(code -> BigDecimal.valueOf(code, 2)),
                        IntStream.range(0, 10_000)
                                .filter(HsNomenclature::isHeading)
                                .mapToObj(code -> BigDecimal.valueOf(code, 2)))
                .map(BigDecimal::toPlainString)
                .map(code -> code.length() % 2 == 0 ? "0" + code : code)
                .toList();
        RuleIndex index = RuleIndex.build(
                codes.stream()
                        .map(code -> new Rule(
                                code,
                                Action.BLOCK,
                                "",
                                Conditions.builder().hsPrefix(code).build()))
                        .toList(),
                List.of());

        for (String code : codes) {
            for (String number : List.of(code, code.replace(".", ""))) {
                String field = new BigDecimal(number).stripTrailingZeros().toPlainString();
                assertThat(index.match(createScan().hsCode(field).build(), new int[0])
                                .ruleIds())
                        .as(field)
                        .contains(code);
            }
        }
    }

    /** Reads the rows of the tables of names, whose last three columns are items, matches and other texts. */
    @Test
    void holdsForEveryExampleOfAName() throws IOException {
        String page = Files.readString(Path.of("../../docs/matching.md"));
        List<String> rows = page.substring(page.indexOf("## Names and keywords"), page.indexOf("### Damaged text"))
                .lines()
                .filter(line -> line.startsWith("| ") && line.endsWith("` |"))
                .toList();
        assertThat(rows).hasSizeGreaterThan(25);
        for (String row : rows) {
            List<String> cells = List.of(row.split("(?<!\\\\)\\|", -1)).reversed();
            NameMatch match = row.startsWith("| `whole_name`")
                    ? NameMatch.WHOLE_NAME
                    : row.startsWith("| `fuzzy`") || row.startsWith("| |") ? NameMatch.FUZZY : NameMatch.TOKENS;
            for (String item : listCodeSpans(cells.get(3))) {
                Conditions conditions = (row.startsWith("| keyword")
                                ? Conditions.builder().keyword(item)
                                : Conditions.builder().party(item).match(match))
                        .build();
                List<String> texts = listCodeSpans(cells.get(2).replaceFirst(" with a .*", ""));
                // A row of keywords gives each item its own examples.
                assertThat(texts)
                        .as(item)
                        .filteredOn(text -> matches(conditions, text))
                        .hasSizeGreaterThanOrEqualTo(cells.get(2).contains(";") ? 1 : texts.size());
                assertThat(listCodeSpans(cells.get(1))).as(item).noneMatch(text -> matches(conditions, text));
            }
        }
    }

    private static boolean matches(Conditions conditions, String text) {
        return ConditionsTest.matches(
                conditions, createScan().shipper(text).description(text).build());
    }

    private static List<String> listCodeSpans(String cell) {
        return CODE_SPAN
                .matcher(cell)
                .results()
                .map(span -> span.group(1).replace("\\|", "|"))
                .toList();
    }

    private static void assertMatches(
            NameMatch narrowestMatch, Supplier<String> createItem, List<UnaryOperator<String>> changes) {
        assertMatches(
                narrowestMatch, Stream.generate(createItem).limit(NAME_COUNT).toList(), changes);
    }

    /** Asserts that each change of each item matches that item's rule, from {@code narrowestMatch} on. */
    private static void assertMatches(
            NameMatch narrowestMatch, List<String> items, List<UnaryOperator<String>> changes) {
        for (NameMatch match : EnumSet.range(narrowestMatch, NameMatch.FUZZY)) {
            RuleIndex index = RuleIndex.build(
                    IntStream.range(0, items.size())
                            .mapToObj(number -> new Rule(
                                    "rule-" + number,
                                    Action.BLOCK,
                                    "",
                                    Conditions.builder()
                                            .party(items.get(number))
                                            .match(match)
                                            .build()))
                            .toList(),
                    List.of());
            for (int number = 0; number < items.size(); number++) {
                for (UnaryOperator<String> change : changes) {
                    Scan scan = createScan()
                            .consignee(change.apply(items.get(number)))
                            .build();
                    assertThat(index.match(scan, new int[0]).ruleIds())
                            .as("match=%s party=%s consignee=%s", match, items.get(number), scan.consignee())
                            .contains("rule-" + number);
                }
            }
        }
    }
}
