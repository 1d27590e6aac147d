package io.shunt.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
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

    private static final Pattern LEADING_AFFIXES =
            Pattern.compile("(?<=,)\\h*(?:%s|(?i:%s|%s)(?:\\h+|\\.\\h*)){1,3}(?=%s)"
                    .formatted(
                            INITIAL,
                            String.join("|", WordLists.TITLES),
                            String.join("|", WordLists.FURTHER_TITLES),
                            WORD_START));
    private static final Pattern FINAL_INITIALS =
            Pattern.compile("(?<=%s)\\h+(?:%s)?[\\p{Ll}\\p{Lu}]\\.?(?=\\h*\\z)".formatted(WORD_END, INITIAL));
    private static final Pattern WORD = Pattern.compile("[A-Za-z\\xC0-\\x{1FFF}]+");
    private static final Pattern JOINED_LEADING_FORM = Pattern.compile("(?i)([cop]?jsc|llc|[oz]ao|ooo)(.{5,})");
    private static final Pattern JOINED_TRAILING_FORM = Pattern.compile(
            "(.{5,}?)((?i:(?:sdn)?bhd|[cop]?jsc|(?:co|pte|pty|pvt)?ltd|corp|doo|fzco|fze|gmbh|inc|kft|limited|llc|llp|ltda"
                    + "|[oz]ao|ooo|plc|sarl|srl|sro)|(?<=[a-z])(?:AB|AG|AS|BV|Co|KG|NV|Oy|SA|SAS|SpA))");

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
                        .flatMap(text -> Stream.of(removeInitials(text)).filter(rest -> !rest.equals(text))));
    }

    /** {@code text} is one of {@link #listFieldTexts}. */
    static boolean hasGuesses(String field, String text) {
        return text.equals(field) || field.length() <= 256;
    }

    static String removeInitials(String name) {
        String[] sections = LEADING_AFFIXES
                .matcher(INITIALS.matcher(name).replaceAll(" "))
                .replaceAll(" ")
                .split(",", -1);
        for (int index = 1; index < sections.length; index++) {
            sections[index] = FINAL_INITIALS.matcher(sections[index]).replaceAll("");
        }
        return String.join(",", sections);
    }

    /** Returns the text that "Joined legal forms" defines, if the field has one. */
    static Stream<String> listSeparatedForms(String field, int version) {
        String text = NaiveEscapes.unescapeText(field);
        return Stream.of(WORD.matcher(text).replaceAll(word -> separateForms(word.group())))
                .filter(separated -> version >= 6 && !separated.equals(text));
    }

    private static String separateForms(String word) {
        Matcher leading = JOINED_LEADING_FORM.matcher(word);
        Matcher trailing = JOINED_TRAILING_FORM.matcher(word);
        int start = leading.matches() ? leading.start(2) : 0;
        int end = trailing.matches() ? trailing.end(1) : word.length();
        return (start > 0 ? " " + word.substring(0, start) + " " : "")
                + word.substring(start, end)
                + (end < word.length() ? " " + word.substring(end) + " " : "");
    }

    static boolean isSuffix(Text text) {
        return SUFFIXES.contains(text.characters());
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
        Text core = PartyName.findCore(name);
        return !core.hasHardGap() || hasOnlyCommonWords(core);
    }

    static boolean hasOnlyCommonWords(Text core) {
        return core.splitAtHardGaps().stream()
                .allMatch(word -> word.countTokens() == 1
                        && (WordLists.ORGANIZATION_WORDS.contains(word.characters())
                                || NaiveWordVariants.isCommonWord(word.characters())));
    }
}
