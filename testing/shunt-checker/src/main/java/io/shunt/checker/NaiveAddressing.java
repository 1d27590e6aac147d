package io.shunt.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Implements "Initials" and "Forms of address" of docs/matching-specification.md. */
final class NaiveAddressing {
    private static final String WORD_CHARACTER = "[[A-Za-z?\\P{ASCII}]&&[^\\h]]";
    private static final String WORD_END = "##|#'#|##'".replace("#", WORD_CHARACTER);
    private static final String WORD_START = "##|#[-'`]##".replace("#", WORD_CHARACTER);
    private static final String INITIAL = "[\\p{Ll}\\p{Lu}](?:\\h+|\\.\\h*)";
    private static final Pattern INITIALS =
            Pattern.compile("(?<=%s)\\h+%s(?:%s)?(?=%s)".formatted(WORD_END, INITIAL, INITIAL, WORD_START));

    private static final Set<String> PREFIXES =
            PartyName.foldWords(List.of(WordLists.TITLES, WordLists.FURTHER_TITLES));
    private static final Set<String> SUFFIXES = PartyName.foldWords(List.of(WordLists.SUFFIXES, WordLists.POSITIONS));

    private NaiveAddressing() {}

    /** Returns a shipper or consignee, and from version 6 also its text and its unfolded form without initials. */
    static Stream<String> listFieldTexts(String field, int version) {
        if (version < 6) {
            return Stream.of(field);
        }
        return Stream.concat(
                Stream.of(field),
                Stream.of(field, NaiveEscapes.unfoldText(field))
                        .distinct()
                        .map(NaiveEscapes::unescapeText)
                        .filter(INITIALS.asPredicate())
                        .map(text -> INITIALS.matcher(text).replaceAll(" ")));
    }

    /** Returns {@code field}, its sections between routing markers, its text before the last, and their bare names. */
    static Stream<Text> listAddressees(Text field) {
        List<Text> sections = new ArrayList<>();
        List<String> tokens = field.listTokens();
        int start = 0;
        int lastMarker = 0;
        for (int index = 0, offset = 0; index < tokens.size(); ) {
            List<String> pair = tokens.subList(index, Math.min(tokens.size(), index + 2));
            boolean isPair = pair.equals(List.of("care", "of"))
                    || (pair.equals(List.of("c", "o")) && field.separators().get(offset + 1));
            int end = offset + (isPair ? String.join("", pair) : pair.getFirst()).length();
            if (isPair || List.of("attention", "attn", "fao").contains(pair.getFirst())) {
                sections.add(field.slice(start, offset));
                lastMarker = offset;
                start = end;
            }
            index += isPair ? 2 : 1;
            offset = end;
        }
        sections.addAll(List.of(field.slice(start, field.getLength()), field.slice(0, lastMarker), field));
        return sections.stream()
                .filter(section -> section.getLength() > 0)
                .flatMap(section -> Stream.concat(Stream.of(section), listBareNames(section)));
    }

    static Stream<Text> listBareNames(Text name) {
        int firstEnd = name.boundaries().nextSetBit(1);
        boolean startsWithTitle = name.findCuts().contains(firstEnd)
                && PREFIXES.contains(name.characters().substring(0, firstEnd));
        return Stream.of(
                        name,
                        PartyName.removeTitles(name, PREFIXES),
                        startsWithTitle ? name.slice(firstEnd, name.getLength()) : name)
                .flatMap(text -> Stream.concat(
                        Stream.of(text),
                        Stream.of(PartyName.removeSuffixes(text, SUFFIXES)).filter(Text::hasHardGap)))
                .filter(text -> text.getLength() > 0 && text.getLength() < name.getLength());
    }

    /** Returns whether a bare name of an item matches only as a whole name. */
    static boolean isGeneric(Text name) {
        List<Text> words = PartyName.findCore(name).splitAtHardGaps();
        return words.size() == 1
                || words.stream()
                        .allMatch(word -> word.countTokens() == 1
                                && (WordLists.ORGANIZATION_WORDS.contains(word.characters())
                                        || NaiveWordVariants.isCommonWord(word.characters())));
    }
}
