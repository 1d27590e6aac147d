package io.shunt.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.text.LocaleDisplayNames;
import com.ibm.icu.text.Transliterator;
import com.ibm.icu.text.UnicodeSet;
import io.shunt.api.NameMatch;
import io.shunt.checker.PartyPattern.Scope;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Expands a {@code party} or {@code keyword} item into the spellings that docs/matching-specification.md defines. */
final class ItemSpellings {
    private static final String LIST_SEPARATORS = "\t\n\r,;•、，；";
    private static final Pattern BAR = Pattern.compile("[|｜]");
    private static final Pattern ABBREVIATION = Pattern.compile("(?:^|[(（])\\h*"
            + WordLists.toRegex(WordLists.ABBREVIATIONS) + "\\h*(?:[)）]|\\z)|^\\h*[Oo](?:[Üü]|[Uu]\\u0308)(?!\\p{L})");
    private static final Pattern ALIAS_MARKER =
            Pattern.compile("(?i)[,(\\[ \\xA0](?:(?:[afn][./]?k|d[./]?b)[./]?a|t/a|alias"
                    + "|(?:(?:also|formerly|now) )?known as|formerly|trading as|doing business as)[:.\\h]");
    private static final Pattern ARTICLE = Pattern.compile("(?i)\\A\\h*THE\\h|,\\h*THE\\h*\\z");
    private static final UnicodeSet SLASHES = new UnicodeSet("[/／]").freeze();
    private static final UnicodeSet IDEOGRAPHS = new UnicodeSet("[:Ideographic:]").freeze();
    private static final UnicodeSet CASED_LETTERS = new UnicodeSet("[[:Lu:][:Ll:][:Lt:]]").freeze();
    private static final UnicodeSet LETTERS_AND_MARKS = new UnicodeSet("[[:L:][:M:]]").freeze();
    private static final Set<String> COUNTRY_NAMES = Stream.concat(
                    Arrays.stream(Locale.getISOCountries())
                            .map(LocaleDisplayNames.getInstance(Locale.ENGLISH)::regionDisplayName),
                    Stream.of("Hong Kong", "Turkey", "UAE", "UK", "US", "USA", "U.A.E.", "U.K.", "U.S.", "U.S.A."))
            .map(name -> UCharacter.toLowerCase(Locale.ROOT, name))
            .collect(Collectors.toUnmodifiableSet());

    private ItemSpellings() {}

    /** Returns the readings of each spelling of {@code item}. */
    static Stream<Text> parseKeyword(String item, int matchingVersion) {
        return parseSpellings(
                NaiveDecodings.listDecodings(item, matchingVersion)
                        .flatMap(text -> Stream.concat(Stream.of(text), BAR.splitAsStream(text))),
                /* addsSpacedReadings= */ false);
    }

    /** Returns the plain reading of each lossy spelling with at least {@code minLetterCount} letters of category Lo. */
    static Stream<Text> parseLossySpellings(String item, int minLetterCount, int matchingVersion) {
        return Stream.of("Big5", "EUC-JP", "MS932", "MS949")
                .filter(_ -> matchingVersion >= 6 && item.chars().anyMatch(unit -> unit >= 0x3040 && unit <= 0xD7FF))
                .map(charset -> new String(item.getBytes(UTF_8), Charset.forName(charset)))
                .filter(text -> text.contains("\uFFFD")
                        && text.replaceAll("\\P{Lo}", "").length() >= minLetterCount)
                .map(Text::parsePlain)
                .filter(text -> text.getLength() > 0);
    }

    /** Returns the readings that match only as a whole description. */
    static Stream<Text> parseListedKeywords(String item, int matchingVersion) {
        return NaiveDecodings.listDecodings(item, matchingVersion)
                .filter(_ -> matchingVersion >= 6)
                .flatMap(text -> Stream.concat(Stream.of(text), BAR.splitAsStream(text)))
                .map(part -> NaiveCodes.splitText(part, LIST_SEPARATORS).stream()
                        .flatMap(section -> splitSides(section).stream())
                        .filter(side -> Text.parsePlain(side).getLength() >= 3)
                        .toList())
                .filter(keywords -> keywords.size() >= 2)
                .flatMap(List::stream)
                .flatMap(keyword -> Text.parseReadings(keyword).stream());
    }

    /** Returns what {@code item} and its derived names are compared as. */
    static Stream<PartyPattern> parseParty(String item, NameMatch match, int matchingVersion) {
        List<String> names = new ArrayList<>();
        List<String> wholeNames = new ArrayList<>();
        List<PartyPattern> furtherPatterns = new ArrayList<>();
        parseLossySpellings(item, 2, matchingVersion)
                .forEach(text -> furtherPatterns.add(new PartyPattern(text, Scope.WHOLE_NAME)));
        parseLossySpellings(item, 3, matchingVersion)
                .filter(_ -> match != NameMatch.WHOLE_NAME)
                .forEach(text -> furtherPatterns.add(new PartyPattern(text, Scope.TOKENS)));
        NaiveDecodings.listDecodings(item, matchingVersion)
                .flatMap(ItemSpellings::listParts)
                .forEach(part -> {
                    names.add(part);
                    if (matchingVersion >= 6) {
                        wholeNames.addAll(listSeparatedNames(part));
                        listPatternsWithoutInitials(part, match, matchingVersion)
                                .forEach(furtherPatterns::add);
                    }
                    for (String shortName : listShortNames(part)) {
                        if (!shortName.equals(part) && isName(shortName)) {
                            (hasSeveralWords(shortName) ? names : wholeNames).add(shortName);
                        }
                    }
                    listFragments(part).stream()
                            .filter(text -> !text.equals(part)
                                    && isName(text)
                                    && !COUNTRY_NAMES.contains(UCharacter.toLowerCase(Locale.ROOT, text)))
                            .forEach(wholeNames::add);
                });
        return Stream.concat(listPatterns(names, wholeNames, match, matchingVersion), furtherPatterns.stream())
                .distinct();
    }

    private static Stream<PartyPattern> listPatterns(
            List<String> names, List<String> wholeNames, NameMatch match, int matchingVersion) {
        List<Text> spellings = parseNames(names, matchingVersion).toList();
        List<Text> readings = addSpecificBareNames(spellings, matchingVersion).toList();
        List<Text> wholeSpellings = parseNames(wholeNames, matchingVersion).toList();
        Stream<Text> wholeReadings = Stream.of(
                        wholeSpellings.stream(),
                        listBareNames(wholeSpellings, matchingVersion),
                        listBareNames(spellings, matchingVersion).filter(NaiveAddressing::isGeneric))
                .flatMap(texts -> texts);
        List<Text> fuzzySpellings = parseNames(
                        match == NameMatch.FUZZY ? names.stream() : Stream.empty(), matchingVersion)
                .toList();
        return Stream.of(
                        readings.stream()
                                .flatMap(text -> PartyName.expandVariants(text, matchingVersion))
                                .map(text -> new PartyPattern(
                                        text, match == NameMatch.WHOLE_NAME ? Scope.WHOLE_NAME : Scope.TOKENS)),
                        addSpecificBareNames(fuzzySpellings, matchingVersion)
                                .flatMap(text -> NaiveFuzzyNames.listPatterns(text, matchingVersion)),
                        readings.stream()
                                .flatMap(text -> PartyName.expandLongName(text, matchingVersion))
                                .map(text -> new PartyPattern(text, Scope.TRUNCATED)),
                        Stream.concat(
                                        wholeReadings.flatMap(text -> PartyName.expandVariants(text, matchingVersion)),
                                        names.stream()
                                                .filter(_ -> matchingVersion >= 6)
                                                .flatMap(ItemSpellings::listSparseCuts))
                                .map(text -> new PartyPattern(text, Scope.WHOLE_NAME)))
                .flatMap(patterns -> patterns);
    }

    private static Stream<PartyPattern> listPatternsWithoutInitials(String part, NameMatch match, int matchingVersion) {
        List<String> names = new ArrayList<>();
        List<String> wholeNames = new ArrayList<>();
        String rest = NaiveAddressing.removeInitials(part);
        Text core = PartyName.findCore(Text.parsePlain(rest));
        int removedCount =
                Text.parsePlain(part).getLength() - Text.parsePlain(rest).getLength();
        if (!rest.equals(part)
                && isName(rest)
                && PartyName.findCore(Text.parsePlain(part)).getLength() - core.getLength() == removedCount) {
            (hasSeveralWords(rest) && !NaiveAddressing.hasOnlyCommonWords(core) ? names : wholeNames).add(rest);
        }
        Set<NaiveAddressing.Initial> initials =
                match == NameMatch.FUZZY ? Set.of() : NaiveAddressing.listRemovedInitials(part);
        return listPatterns(names, wholeNames, match, matchingVersion)
                .map(pattern -> new PartyPattern(pattern.name(), pattern.scope(), initials));
    }

    private static List<String> listSeparatedNames(String part) {
        if (part.matches("[^#\\p{IsLowercase}]*[,，][^#]*\\p{IsLowercase}[^#]*".replace("#", LIST_SEPARATORS))) {
            return List.of();
        }
        List<String> names = new ArrayList<>();
        for (String section : NaiveCodes.splitText(part, LIST_SEPARATORS)) {
            Text reading = Text.parsePlain(section);
            Text core = PartyName.findCore(reading);
            if (core.getLength() >= 5
                    && isName(section)
                    && !PartyName.hasOnlyForms(reading)
                    && !COUNTRY_NAMES.contains(UCharacter.toLowerCase(Locale.ROOT, section.strip()))
                    && !NaiveAddressing.hasOnlyCommonWords(core)
                    && !NaiveAddressing.isSuffix(core)) {
                names.add(section.strip());
            }
        }
        return names.size() >= 2 ? names : List.of();
    }

    private static Stream<Text> listBareNames(List<Text> readings, int matchingVersion) {
        return readings.stream()
                .filter(_ -> matchingVersion >= 6)
                .flatMap(NaiveAddressing::listBareNames)
                .filter(name ->
                        PartyName.findCore(name).getLength() >= 2 && !PartyName.isLegalForm(PartyName.findCore(name)));
    }

    private static Stream<Text> addSpecificBareNames(List<Text> readings, int matchingVersion) {
        return Stream.concat(
                readings.stream(),
                listBareNames(readings, matchingVersion).filter(name -> !NaiveAddressing.isGeneric(name)));
    }

    private static Stream<Text> listSparseCuts(String name) {
        return IntStream.range(20, name.length())
                .mapToObj(length -> name.substring(0, length))
                .filter(start -> start.chars().anyMatch(Character::isLetterOrDigit)
                        && start.chars().filter(Character::isLetterOrDigit).count() < PartyName.MIN_TRUNCATED_LENGTH)
                .flatMap(start -> Text.parseReadings(start).stream());
    }

    private static Stream<String> listParts(String item) {
        return Stream.concat(
                Stream.of(item),
                BAR.splitAsStream(item)
                        .flatMap(text -> Stream.concat(Stream.of(text), selectSides(splitSides(text)).stream()))
                        .filter(text -> !text.equals(item) && isName(text)));
    }

    private static List<String> listShortNames(String name) {
        List<String> shortNames = new ArrayList<>();
        for (String alias : ALIAS_MARKER.split(name, -1)) {
            List<Aside> asides = Aside.findAll(alias);
            boolean startsWithName = !asides.isEmpty() && followsName(alias, asides.getFirst());
            for (String text : List.of(alias, startsWithName ? Aside.removeAll(alias) : alias)) {
                shortNames.add(text);
                shortNames.add(ARTICLE.matcher(text).replaceAll(""));
            }
        }
        return shortNames;
    }

    private static boolean followsName(String source, Aside aside) {
        String before = source.substring(0, aside.start());
        return isName(before)
                && !PartyName.hasOnlyForms(Text.parsePlain(before))
                && !(aside.isQuoted() && PartyName.hasLeadingForm(Text.parsePlain(before)));
    }

    private static List<String> listFragments(String name) {
        List<String> fragments = new ArrayList<>(splitSides(name));
        fragments.add(Aside.removeAll(name));
        for (String section : NaiveCodes.splitText(name, ",，")) {
            if (!section.equals(name)
                    && !PartyName.hasOnlyForms(Text.parsePlain(section))
                    && PartyName.findCore(Text.parsePlain(section)).getLength()
                            < Text.parsePlain(section).getLength()) {
                fragments.add(section);
            }
        }
        Aside.findAll(name).stream()
                .filter(aside -> aside.isQuoted() || name.substring(aside.end()).matches("[.\\h]*"))
                .forEach(aside -> fragments.add(aside.content()));
        return fragments;
    }

    private static Stream<Text> parseNames(List<String> names, int matchingVersion) {
        return parseNames(
                names.stream()
                        .flatMap(name -> matchingVersion >= 5
                                ? NaiveWordVariants.listSpellings(name, matchingVersion)
                                : Stream.of(name)),
                matchingVersion);
    }

    private static Stream<Text> parseNames(Stream<String> names, int matchingVersion) {
        return parseSpellings(
                names.flatMap(text -> Stream.of(text, ABBREVIATION.matcher(text).replaceAll("-"))),
                /* addsSpacedReadings= */ matchingVersion >= 6);
    }

    private static boolean hasSeveralWords(String name) {
        Text core = PartyName.findCore(Text.parsePlain(name));
        return core.hasHardGap()
                || core.characters().codePoints().filter(Reading::isUnspaced).count() >= 3;
    }

    private static Stream<Text> parseSpellings(Stream<String> spellings, boolean addsSpacedReadings) {
        return spellings
                .distinct()
                .flatMap(ItemSpellings::expandHanVariants)
                .flatMap(Text::expandKanaDashes)
                .flatMap(spelling -> Stream.concat(
                        Text.parseReadings(spelling).stream(),
                        addsSpacedReadings ? Text.parseSpacedReadings(spelling) : Stream.empty()))
                .distinct();
    }

    private static Stream<String> expandHanVariants(String spelling) {
        return IDEOGRAPHS.containsNone(spelling)
                ? Stream.of(spelling)
                : Stream.of(
                        spelling,
                        Transliterator.getInstance("Hant-Hans").transliterate(spelling),
                        Transliterator.getInstance("Hans-Hant").transliterate(spelling));
    }

    private static List<String> splitSides(String text) {
        // The padding gives every slash two neighbors on each side.
        int[] padded = ("  " + text + "  ").codePoints().toArray();
        List<String> sides = new ArrayList<>();
        int start = 2;
        int end = padded.length - 2;
        for (int index = start; index <= end; index++) {
            if (index == end
                    || (SLASHES.contains(padded[index])
                            && !joinsNeighbors(padded, index)
                            && !isInParentheses(padded, index))) {
                sides.add(new String(padded, start, index - start));
                start = index + 1;
            }
        }
        return sides;
    }

    private static boolean isInParentheses(int[] codePoints, int slash) {
        return Arrays.stream(codePoints, slash, codePoints.length)
                .filter(codePoint -> "(（)）".indexOf(codePoint) >= 0)
                .limit(1)
                .anyMatch(codePoint -> codePoint == ')' || codePoint == '）');
    }

    private static boolean joinsNeighbors(int[] codePoints, int slash) {
        return Stream.of(-1, 1).allMatch(step -> UCharacter.isDigit(codePoints[slash + step]))
                || Stream.of(-1, 1)
                        .allMatch(step -> CASED_LETTERS.contains(codePoints[slash + step])
                                && !LETTERS_AND_MARKS.contains(codePoints[slash + 2 * step]));
    }

    private static List<String> selectSides(List<String> sides) {
        List<String> selected = new ArrayList<>(sides.subList(0, 1));
        for (int index = 1; index < sides.size(); index++) {
            String previous = sides.get(index - 1);
            String side = sides.get(index);
            if (COUNTRY_NAMES.contains(UCharacter.toLowerCase(Locale.ROOT, side))
                    && PartyName.hasTrailingForm(Text.parsePlain(previous))) {
                continue;
            }
            if (Text.parsePlain(previous).countTokens() <= 2
                    || PartyName.hasTrailingForm(Text.parsePlain(previous))
                    || Reading.WHITESPACE.contains(previous.codePointBefore(previous.length()))
                    || side.codePoints().limit(1).anyMatch(Reading.WHITESPACE::contains)
                    || hasSeveralWords(side)) {
                selected.add(side);
            }
        }
        return selected;
    }

    private static boolean isName(String text) {
        Text reading = Text.parsePlain(text);
        Text core = PartyName.findCore(reading);
        return reading.characters().codePoints().count() >= 2
                && !PartyName.isLegalForm(core)
                && !List.of("import", "export", "offshore").contains(core.characters());
    }
}
