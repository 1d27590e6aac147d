package io.shunt.checker;

import static io.shunt.checker.WordLists.COMMON_FORMS;
import static io.shunt.checker.WordLists.FURTHER_FORMS;
import static io.shunt.checker.WordLists.KOREAN_FORMS;
import static io.shunt.checker.WordLists.LEADING_FORMS;
import static io.shunt.checker.WordLists.TRAILING_FORMS;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A reading of a party name, with the variants that docs/matching-specification.md defines.
 *
 * @param starts the offsets at which the name can start once leading legal forms are removed
 * @param ends the offsets at which it can end once trailing legal forms are removed
 */
record PartyName(Text whole, NavigableSet<Integer> starts, NavigableSet<Integer> ends) {
    static final int MIN_TRUNCATED_LENGTH = 16;

    private static final Set<String> COMMON = foldWords(List.of(COMMON_FORMS));
    private static final Set<String> ALL_LEADING =
            foldWords(List.of(COMMON_FORMS, FURTHER_FORMS, KOREAN_FORMS, LEADING_FORMS));
    private static final Set<String> ALL_TRAILING =
            foldWords(List.of(COMMON_FORMS, FURTHER_FORMS, KOREAN_FORMS, TRAILING_FORMS));
    private static final Set<String> FIELD_LEADING = addShortWords(ALL_LEADING);
    private static final Set<String> FIELD_TRAILING = addShortWords(ALL_TRAILING);
    private static final Set<String> LABEL_LEADING = foldWords(
            List.of(COMMON_FORMS, FURTHER_FORMS, KOREAN_FORMS, LEADING_FORMS, WordLists.TITLES, WordLists.SALUTATIONS));
    private static final Set<String> FURTHER_LABEL_LEADING = Stream.of(
                    LABEL_LEADING, foldWords(List.of(WordLists.FURTHER_TITLES)))
            .flatMap(Set::stream)
            .collect(Collectors.toUnmodifiableSet());
    private static final Set<String> TITLES = foldWords(List.of(WordLists.TITLES));
    private static final Set<String> SUFFIXES = foldWords(List.of(WordLists.SUFFIXES));

    /** Returns the readings of a shipper or consignee, and those with a comma also stripped. */
    static List<Text> parseField(String source, int version, boolean omitsInitials) {
        return addStrippedReadings(Text.parseTexts(listGuesses(source, version, omitsInitials)));
    }

    private static Stream<String> listGuesses(String source, int version, boolean omitsInitials) {
        return Stream.concat(
                NaiveAddressing.listGuessedTexts(source, version, omitsInitials)
                        .flatMap(text -> NaiveDecodings.listDecodingsAndGuesses(text, version)),
                NaiveAddressing.listReadTexts(source, version, omitsInitials));
    }

    /** Returns the readings that a truncated name is compared with. */
    static List<Text> parseTruncatedField(String source, int version, boolean omitsInitials) {
        return addStrippedReadings(Text.parseTexts(Stream.concat(
                listGuesses(source, version, omitsInitials), NaiveDecodings.listCutTexts(source, version))));
    }

    private static List<Text> addStrippedReadings(List<Text> readings) {
        return Stream.concat(
                        readings.stream(),
                        readings.stream()
                                .filter(Text::hasComma)
                                .flatMap(text ->
                                        stripAffixes(text)
                                                .filter(stripped -> stripped.getLength() < text.getLength())
                                                .stream()))
                .distinct()
                .toList();
    }

    static Stream<Text> expandVariants(Text reading, int version) {
        Stream<Text> swappedCores = expandCoreVariants(reading)
                .filter(_ -> version >= 6)
                .flatMap(core -> Stream.of(core.splitIntoTokens(), core.splitAtHardGaps()))
                .filter(halves -> halves.size() == 2 && halves.stream().allMatch(half -> half.getLength() >= 3))
                .map(halves -> halves.getLast().joinWithComma(halves.getFirst()));
        return Stream.concat(
                locateAllForms(reading).flatMap(name -> name.listVariants(version).stream()), swappedCores);
    }

    /** Returns the variants that lie within a core. */
    static Stream<Text> expandCoreVariants(Text reading) {
        return locateAllForms(reading).map(PartyName::getCore).flatMap(core -> {
            List<Text> variants = new ArrayList<>(List.of(core, core.hasComma() ? invertAtComma(core) : core));
            addPersonalVariants(core, variants);
            return variants.stream();
        });
    }

    /** Returns each core with all or none of its leading forms, up to each possible end. */
    static Stream<Text> expandCoresWithForms(Text reading) {
        return locateAllForms(reading)
                .flatMap(name -> name.ends.stream()
                        .flatMap(end -> Stream.of(reading.slice(0, end), reading.slice(name.starts.last(), end))));
    }

    private static Stream<PartyName> locateAllForms(Text reading) {
        PartyName common = locateForms(reading, COMMON, COMMON);
        PartyName all = locateForms(reading, ALL_LEADING, ALL_TRAILING);
        boolean hasOtherCore = !all.starts.last().equals(common.starts.last())
                || !all.ends.first().equals(common.ends.first());
        return hasOtherCore && !COMMON.contains(all.getCore().characters())
                ? Stream.of(common, all)
                : Stream.of(common);
    }

    /** Returns the core of {@code reading} under the forms of all lists. */
    static Text findCore(Text reading) {
        return locateForms(reading, ALL_LEADING, ALL_TRAILING).getCore();
    }

    /** Returns the orders of a long name whose start a truncated field may be. */
    static Stream<Text> expandLongName(Text reading, int version) {
        if (reading.getLength() < (version >= 6 ? 17 : 24)) {
            return Stream.empty();
        }
        PartyName name = locateForms(reading, ALL_LEADING, ALL_TRAILING);
        return Stream.of(
                        reading,
                        reading.slice(name.starts.last(), reading.getLength()),
                        name.getCore().hasComma() ? invertAtComma(reading) : reading)
                .filter(order -> order.getLength() >= MIN_TRUNCATED_LENGTH);
    }

    /** Returns whether {@code name} is all of {@code field}, apart from legal forms. */
    static boolean isWholeName(Text field, Text name, int version) {
        if (field.getLength() == name.getLength() && field.containsInverted(name)) {
            return true;
        }
        Set<String> leadingForms = version >= 6 ? FIELD_LEADING : ALL_LEADING;
        return field.contains(name)
                && findStarts(field, leadingForms, field.getLength()).stream()
                        .anyMatch(start -> field.hasAt(name, start)
                                && locateForms(field, leadingForms, version >= 6 ? FIELD_TRAILING : ALL_TRAILING)
                                        .ends
                                        .contains(start + name.getLength()));
    }

    static boolean isTruncation(Text field, Text longName, int version, boolean needsCutToken) {
        return field.characters().contains(longName.characters().substring(0, MIN_TRUNCATED_LENGTH))
                && findStarts(field, version >= 6 ? FURTHER_LABEL_LEADING : LABEL_LEADING, field.getLength()).stream()
                        .anyMatch(start -> field.getLength() - start >= MIN_TRUNCATED_LENGTH
                                && field.isStartOf(longName, start)
                                && !(needsCutToken && longName.boundaries().get(field.getLength() - start)));
    }

    static boolean hasCommonFormOrConjunction(Text reading, int version) {
        PartyName name = locateForms(reading, COMMON, COMMON);
        return Stream.concat(name.starts.stream(), name.ends.stream())
                        .filter(offset -> offset > 0 && offset < reading.getLength())
                        .anyMatch(offset -> version < 6
                                || reading.hardGaps().get(offset)
                                || reading.commas().get(offset))
                || findFirstConjunction(reading) < reading.getLength();
    }

    static boolean isInCore(Text reading, int offset) {
        PartyName name = locateForms(reading, ALL_LEADING, ALL_TRAILING);
        return name.starts.last() <= offset && offset < name.ends.first();
    }

    static boolean hasLeadingForm(Text reading) {
        return findStarts(reading, ALL_LEADING, reading.getLength()).size() > 1;
    }

    static boolean hasTrailingForm(Text reading) {
        return locateForms(reading, ALL_LEADING, ALL_TRAILING).ends.size() > 1;
    }

    static boolean hasOnlyForms(Text reading) {
        return locateForms(reading, ALL_LEADING, ALL_TRAILING).ends.stream()
                .anyMatch(end -> isLegalForm(reading.slice(0, end)));
    }

    static boolean isLegalForm(Text text) {
        return ALL_LEADING.contains(text.characters()) || ALL_TRAILING.contains(text.characters());
    }

    private static PartyName locateForms(Text name, Set<String> leadingForms, Set<String> trailingForms) {
        String characters = name.characters();
        NavigableSet<Integer> ends = new TreeSet<>(Set.of(name.getLength()));
        for (int cut : name.findCuts().reversed()) {
            if (cut > 0 && ends.stream().anyMatch(end -> trailingForms.contains(characters.substring(cut, end)))) {
                ends.add(cut);
            }
        }
        return new PartyName(name, findStarts(name, leadingForms, ends.first()), ends);
    }

    private static NavigableSet<Integer> findStarts(Text name, Set<String> leadingForms, int end) {
        String characters = name.characters();
        int limit = Math.min(end, findFirstConjunction(name));
        NavigableSet<Integer> starts = new TreeSet<>(Set.of(0));
        for (int cut : name.findCuts()) {
            if (cut < limit
                    && starts.stream().anyMatch(start -> leadingForms.contains(characters.substring(start, cut)))) {
                starts.add(cut);
            }
        }
        return starts;
    }

    private Text getCore() {
        return whole.slice(starts.last(), ends.first());
    }

    private List<Text> listVariants(int version) {
        List<Text> variants = new ArrayList<>();
        int hardStart = starts.descendingSet().stream()
                .filter(whole.hardGaps()::get)
                .findFirst()
                .orElse(0);
        int hardEnd = ends.stream().filter(whole.hardGaps()::get).findFirst().orElse(whole.getLength());
        for (int end : ends.headSet(hardEnd, true)) {
            variants.add(whole.slice(starts.last(), end));
            variants.add(whole.slice(hardStart, end));
        }
        Text core = getCore();
        if (version >= 6 && ends.size() > 1 && core.getLength() >= 5) {
            Text joined = whole.slice(starts.last(), ends.higher(ends.first()));
            joined.hardGaps().clear(core.getLength());
            variants.add(joined);
        }
        if (!whole.hasComma()) {
            variants.add(whole);
        }
        if (core.hasComma()) {
            variants.add(invertAtComma(core));
            variants.add(invertAtComma(whole));
        }
        addPersonalVariants(core, variants);
        if (core.hasComma() || !whole.hasComma()) {
            addPersonalVariants(whole, variants);
        }
        return variants;
    }

    private static void addPersonalVariants(Text name, List<Text> variants) {
        Text rest = removeSuffixes(name, SUFFIXES);
        if (rest.getLength() < name.getLength() && rest.hasHardGap()) {
            variants.add(rest);
        }
        stripAffixes(name).filter(Text::hasComma).map(PartyName::invertAtComma).ifPresent(variants::add);
    }

    private static Optional<Text> stripAffixes(Text name) {
        return name.splitAtCommas().stream()
                .map(section -> removeTitles(removeSuffixes(section, SUFFIXES), TITLES))
                .filter(section -> section.getLength() > 0)
                .reduce(Text::joinWithComma)
                .map(Text::withoutAmpersands);
    }

    static Text removeSuffixes(Text name, Set<String> suffixes) {
        return name.findCuts().stream()
                .filter(cut -> suffixes.contains(name.characters().substring(cut)))
                .findFirst()
                .map(cut -> removeSuffixes(name.slice(0, cut), suffixes))
                .orElse(name);
    }

    static Text removeTitles(Text name, Set<String> titles) {
        return name.findCuts().reversed().stream()
                .filter(cut -> titles.contains(name.characters().substring(0, cut)))
                .findFirst()
                .map(cut -> removeTitles(name.slice(cut, name.getLength()), titles))
                .orElse(name);
    }

    private static int findFirstConjunction(Text name) {
        return name.boundaries().stream()
                .filter(offset -> name.ampersands().get(offset)
                        || (name.characters().startsWith("and", offset)
                                && name.boundaries().nextSetBit(offset + 1) == offset + "and".length()))
                .findFirst()
                .orElse(name.getLength());
    }

    /** The result keeps a comma, which a comparison ignores in an item. */
    static Text invertAtComma(Text name) {
        List<Text> sections = name.splitAtCommas();
        return sections.get(1).joinWithComma(sections.getFirst());
    }

    private static Set<String> addShortWords(Set<String> forms) {
        return forms.stream()
                .flatMap(form -> Stream.of(
                        form,
                        form.replace("company", "co"),
                        form.replace("limited", "ltd"),
                        form.replace("company", "co").replace("limited", "ltd")))
                .collect(Collectors.toUnmodifiableSet());
    }

    static Set<String> foldWords(List<List<String>> lists) {
        return lists.stream()
                .flatMap(List::stream)
                .flatMap(word -> Text.parseReadings(word).stream())
                .map(Text::characters)
                .collect(Collectors.toUnmodifiableSet());
    }
}
