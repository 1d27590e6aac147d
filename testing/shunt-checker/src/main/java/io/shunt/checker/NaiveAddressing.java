package io.shunt.checker;

import com.ibm.icu.text.Normalizer2;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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
    private static final String JOINED_NAME = "[[A-Za-z?\\x80-\\uD7FF\\uE000-\\uFFFF]&&[^\\h]]{5}";
    private static final Pattern JOINED_LEADING_FORM =
            Pattern.compile("(?i:[cop]?jsc|llc|[oz]ao|ooo)(?=" + JOINED_NAME + ")");
    private static final Pattern JOINED_TRAILING_FORM = Pattern.compile("(?<=" + JOINED_NAME + ")"
            + "(?:(?i:(?:sdn)?bhd|[cop]?jsc|(?:co|pte|pty|pvt)?ltd|corp|doo|fzco|fze|gmbh|inc|kft|limited|llc|llp|ltda"
            + "|[oz]ao|ooo|plc|sarl|srl|sro)|(?<!\\p{Lu})(?:AB|AG|AS|BV|Co|KG|NV|Oy|SA|SAS|SpA))");

    private static final Set<String> PREFIXES =
            PartyName.foldWords(List.of(WordLists.TITLES, WordLists.FURTHER_TITLES));
    private static final Set<String> SUFFIXES = PartyName.foldWords(List.of(WordLists.SUFFIXES, WordLists.POSITIONS));

    private NaiveAddressing() {}

    /** Returns a shipper or consignee, and its further spellings if they have decodings and patterns too. */
    static Stream<String> listGuessedTexts(String field, int version, boolean omitsInitials) {
        return Stream.concat(
                Stream.of(field), listSpellings(field, version, omitsInitials).filter(_ -> field.length() <= 256));
    }

    /** Returns the spellings of a shipper or consignee that have readings. */
    static Stream<String> listReadTexts(String field, int version, boolean omitsInitials) {
        if (version < 6) {
            return Stream.empty();
        }
        return Stream.concat(
                listSpellings(field, version, omitsInitials),
                Stream.concat(NaiveDecodings.listDecodings(field, version), listShortenedTexts(field, omitsInitials))
                        .map(NaiveAddressing::simplifyText)
                        .flatMap(NaiveAddressing::listSeparatedForms));
    }

    private static Stream<String> listSpellings(String field, int version, boolean omitsInitials) {
        if (version < 6) {
            return Stream.empty();
        }
        String text = NaiveEscapes.unescapeText(field);
        return Stream.concat(
                        listShortenedTexts(field, omitsInitials),
                        Stream.of(text, simplifyText(text)).flatMap(NaiveAddressing::listSeparatedForms))
                .distinct();
    }

    private static Stream<String> listShortenedTexts(String field, boolean omitsInitials) {
        return Stream.of(field, NaiveEscapes.unfoldText(field))
                .filter(_ -> omitsInitials)
                .distinct()
                .map(NaiveEscapes::unescapeText)
                .flatMap(text -> Stream.of(removeInitials(text)).filter(rest -> !rest.equals(text)));
    }

    private static String simplifyText(String text) {
        return text.codePoints()
                .filter(codePoint -> !Reading.INVISIBLE.contains(codePoint))
                .mapToObj(codePoint -> {
                    String letter = Character.toString(codePoint);
                    String parts = Normalizer2.getNFKDInstance().normalize(letter);
                    return codePoint >= 0x2000 && Character.isLetter(codePoint) && parts.matches("\\p{ASCII}+")
                            ? parts
                            : letter;
                })
                .collect(Collectors.joining());
    }

    /** A token of one code unit, and the last three of the nearest longer token before it. */
    record Initial(String wordEnd, String letter) {}

    static Set<Initial> listRemovedInitials(String name) {
        List<Initial> initials = listInitials(name);
        List<Initial> keptInitials = listInitials(removeInitials(name));
        return initials.stream()
                .filter(initial ->
                        Collections.frequency(initials, initial) > Collections.frequency(keptInitials, initial))
                .collect(Collectors.toSet());
    }

    private static List<Initial> listInitials(String name) {
        List<Initial> initials = new ArrayList<>();
        String word = "";
        for (String token : Text.parsePlain(name).listTokens()) {
            if (token.length() > 1) {
                word = token;
            } else {
                initials.add(new Initial(word.substring(Math.max(0, word.length() - 3)), token));
            }
        }
        return initials;
    }

    /** Returns the word ends of the {@code initials} that {@code others} lack. */
    static Set<String> listUnsharedWordEnds(Set<Initial> initials, Set<Initial> others) {
        return initials.stream()
                .filter(initial -> !others.contains(initial))
                .map(Initial::wordEnd)
                .collect(Collectors.toSet());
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

    /** Returns the text that "Joined legal forms" defines, if {@code text} has such a form. */
    private static Stream<String> listSeparatedForms(String text) {
        return Stream.of(WORD.matcher(text).replaceAll(word -> separateForms(text, word.start(), word.end())))
                .filter(separated -> !separated.equals(text));
    }

    private static String separateForms(String text, int wordStart, int wordEnd) {
        Matcher leading = JOINED_LEADING_FORM.matcher(text).region(wordStart, text.length());
        int start = leading.lookingAt() ? leading.end() : wordStart;
        int end = IntStream.range(start, wordEnd)
                .filter(offset -> JOINED_TRAILING_FORM
                        .matcher(text)
                        .region(offset, wordEnd)
                        .useTransparentBounds(true)
                        .matches())
                .findFirst()
                .orElse(wordEnd);
        return (start > wordStart ? " " + text.substring(wordStart, start) + " " : "")
                + text.substring(start, end)
                + (end < wordEnd ? " " + text.substring(end, wordEnd) + " " : "");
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
