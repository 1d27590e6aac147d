package io.shunt.checker;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Lists the spellings that "Word variants" in docs/matching-specification.md defines. */
final class NaiveWordVariants {
    private static final Pattern WORD = Pattern.compile("[\\p{Alnum}\\P{ASCII}]+");
    private static final Pattern UMLAUT = Pattern.compile("[ÄÅÖØÜäåöøü]");
    private static final List<List<String>> GROUPS = WordLists.WORD_GROUPS.stream()
            .map(group -> List.of(group.split(",")))
            .toList();

    private NaiveWordVariants() {}

    /** The first spelling is {@code name}. */
    static Stream<String> listSpellings(String name) {
        List<String> spellings = new ArrayList<>(List.of(name));
        for (MatchResult word : WORD.matcher(name).results().toList()) {
            listVariants(word.group())
                    .forEach(variant ->
                            spellings.add(name.substring(0, word.start()) + variant + name.substring(word.end())));
        }
        if (spellings.size() > 1) {
            spellings.add(replaceAllWords(name, /* isAbbreviated= */ false));
            spellings.add(replaceAllWords(name, /* isAbbreviated= */ true));
        }
        boolean isRespelled = spellings.size() > 1
                && PartyName.findCore(Text.parsePlain(name)).hasHardGap();
        return (isRespelled ? spellings.stream() : Stream.of(name))
                .flatMap(spelling -> Stream.of(spelling, transliterateUmlauts(spelling)))
                .distinct();
    }

    private static List<String> listVariants(String word) {
        String lowerCase = word.toLowerCase(Locale.ROOT);
        return GROUPS.stream()
                .filter(group -> group.contains(lowerCase))
                .flatMap(List::stream)
                .toList();
    }

    private static String replaceAllWords(String name, boolean isAbbreviated) {
        return WORD.matcher(name).replaceAll(word -> {
            List<String> variants = listVariants(word.group());
            return variants.isEmpty() ? word.group() : isAbbreviated ? variants.getLast() : variants.getFirst();
        });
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
