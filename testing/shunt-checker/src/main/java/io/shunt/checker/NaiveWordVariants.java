package io.shunt.checker;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Lists the spellings that "Word variants" in docs/matching-specification.md defines. */
final class NaiveWordVariants {
    private static final Pattern WORD = Pattern.compile("[\\p{Alnum}\\P{ASCII}]+");
    private static final Pattern UMLAUT = Pattern.compile("[ÄÅÖØÜäåöøü]");
    private static final List<List<String>> GROUPS = WordLists.WORD_GROUPS.stream()
            .map(group -> List.of(group.split(",")))
            .toList();

    private static final List<List<String>> LEGAL_GROUPS = WordLists.LEGAL_WORD_GROUPS.stream()
            .map(group -> List.of(group.split(",")))
            .toList();

    private record Word(int start, int end, List<String> variants) {}

    private NaiveWordVariants() {}

    /** The first spelling is {@code name}. */
    static Stream<String> listSpellings(String name, int version) {
        List<Word> words = version >= 6
                ? findFoldedWords(name)
                : WORD.matcher(name)
                        .results()
                        .map(word -> new Word(
                                word.start(),
                                word.end(),
                                listVariants(GROUPS, word.group().toLowerCase(Locale.ROOT))))
                        .filter(word -> !word.variants().isEmpty())
                        .toList();
        List<String> spellings = new ArrayList<>(List.of(name));
        if (!words.isEmpty() && hasSeveralWords(PartyName.findCore(Text.parsePlain(name)), version)) {
            words.forEach(word -> spellings.addAll(combineVariants(name, List.of(word), variants -> variants)));
            spellings.addAll(combineVariants(name, words, variants -> variants.subList(0, 1)));
            spellings.addAll(
                    combineVariants(name, words, variants -> variants.reversed().subList(0, 1)));
            if (version >= 6) {
                spellings.addAll(combineVariants(name, words, variants -> variants));
                spellings.addAll(
                        combineVariants(name, words, variants -> selectVariants(variants, /* isShort= */ true)));
                spellings.addAll(
                        combineVariants(name, words, variants -> selectVariants(variants, /* isShort= */ false)));
            }
        }
        return spellings.stream()
                .flatMap(spelling -> Stream.of(spelling, transliterateUmlauts(spelling)))
                .distinct();
    }

    private static boolean hasSeveralWords(Text core, int version) {
        return version >= 6 ? core.countTokens() > 1 : core.hasHardGap();
    }

    static boolean isCommonWord(String word) {
        return !listVariants(GROUPS, word).isEmpty();
    }

    private static List<String> listVariants(List<List<String>> groups, String word) {
        return groups.stream()
                .filter(group -> group.contains(word))
                .flatMap(List::stream)
                .toList();
    }

    private static List<String> selectVariants(List<String> variants, boolean isShort) {
        List<String> selected = variants.stream()
                .filter(variant -> WordLists.SHORT_WORDS.contains(variant) == isShort)
                .toList();
        return selected.isEmpty() ? variants : selected;
    }

    /** Returns no spelling if there would be over 64. The digits of a spelling's number select its variants. */
    private static List<String> combineVariants(String name, List<Word> words, UnaryOperator<List<String>> select) {
        List<List<String>> choices = words.stream()
                .map(word -> select.apply(word.variants()).stream().distinct().toList())
                .toList();
        double count = choices.stream().mapToDouble(List::size).reduce(1, (left, right) -> left * right);
        List<String> spellings = new ArrayList<>();
        for (int number = 0; count <= 64 && number < count; number++) {
            var spelling = new StringBuilder(name);
            for (int index = words.size() - 1, rest = number;
                    index >= 0;
                    rest /= choices.get(index--).size()) {
                spelling.replace(
                        words.get(index).start(),
                        words.get(index).end(),
                        choices.get(index).get(rest % choices.get(index).size()));
            }
            spellings.add(spelling.toString());
        }
        return spellings;
    }

    private static List<Word> findFoldedWords(String name) {
        // Each code unit becomes "w" in a token, "j" in a joiner, or a space.
        String classes = name.codePoints()
                .mapToObj(codePoint -> classifyCodePoint(codePoint).repeat(Character.charCount(codePoint)))
                .collect(Collectors.joining());
        List<MatchResult> tokens =
                Pattern.compile("w+").matcher(classes).results().toList();
        List<Word> words = new ArrayList<>();
        for (int first = 0; first < tokens.size(); first++) {
            int start = tokens.get(first).start();
            for (int last = tokens.size() - 1; last >= first; last--) {
                int end = tokens.get(last).end();
                String letters = classes.substring(start, end).contains(" ")
                        ? ""
                        : Text.parsePlain(name.substring(start, end)).characters();
                List<String> legalVariants = listVariants(LEGAL_GROUPS, letters);
                if (isCommonWord(letters) || !legalVariants.isEmpty()) {
                    if (legalVariants.isEmpty()
                            || PartyName.isInCore(
                                    Text.parsePlain(name),
                                    Text.parsePlain(name.substring(0, start)).getLength())) {
                        words.add(new Word(
                                start, end, legalVariants.isEmpty() ? listVariants(GROUPS, letters) : legalVariants));
                    }
                    first = last;
                }
            }
        }
        return words;
    }

    private static String classifyCodePoint(int codePoint) {
        if (Reading.PLAIN
                .foldText(Character.toString(codePoint))
                .chars()
                .noneMatch(unit -> " ,-&.".indexOf(unit) >= 0)) {
            return "w";
        }
        return "'`´ʼ‘’".indexOf(codePoint) >= 0 || Reading.INVISIBLE.contains(codePoint) ? "j" : " ";
    }

    private static String transliterateUmlauts(String name) {
        String composed = Normalizer.normalize(name, Normalizer.Form.NFC);
        if (!UMLAUT.matcher(composed).find()) {
            return name;
        }
        return composed.replaceAll("[Ää]", "ae")
                .replaceAll("[ÖöØø]", "oe")
                .replaceAll("[Üü]", "ue")
                .replaceAll("[Åå]", "aa");
    }
}
