package io.shunt.rules;

import com.ibm.icu.text.Normalizer2;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Respells the common words and umlauts of a name, as "Word variants" in docs/matching-specification.md defines. */
final class WordVariants {
    /** A test compares it with the specification. */
    static final List<String> GROUPS = List.of("""
            association,assn brothers,bros center,centre,ctr defence,defense department,dept development,dev
            engineering,engg,eng enterprise,enterprises,ent equipment,equip export,exp general,gen group,grp
            holding,holdings,hldg,hldgs import,imp industrial,indl,ind industry,industries,inds,ind institute,inst
            international,int,intl laboratory,laboratories,labs,lab management,mgmt manufacturing,mfg national,natl
            organisation,organization,org service,services,svcs system,systems,sys technology,technologies,tech
            trading,trdg university,univ
            """.split("\\s"));

    /** For each word, the words of its groups in their order. */
    private static final Map<String, List<String>> VARIANTS_BY_WORD = GROUPS.stream()
            .map(group -> List.of(group.split(",", -1)))
            .flatMap(group -> group.stream().map(word -> Map.entry(word, group)))
            .collect(Collectors.toUnmodifiableMap(
                    Map.Entry::getKey,
                    Map.Entry::getValue,
                    (first, second) ->
                            Stream.concat(first.stream(), second.stream()).toList()));

    private static final int MIN_WORD_LENGTH = 3;
    private static final String UMLAUTS = "äöüåøÄÖÜÅØ";
    private static final List<String> DIGRAPHS = List.of("ae", "oe", "ue", "aa", "oe");

    private record Word(int start, int end, List<String> variants) {}

    private WordVariants() {}

    /** Returns the spellings of {@code name} other than itself. Their number is linear in that of its words. */
    static Set<String> listVariants(String name) {
        List<Word> words = findWords(name);
        if (words.isEmpty() && transliterateUmlauts(name).equals(name)) {
            return Set.of();
        }
        Set<String> spellings = new LinkedHashSet<>(List.of(name));
        // "Tech Ltd" must not ban every "Technology".
        if (LegalForms.ALL.getCore(NormalizedText.createReadings(name)[0]).indexOf(NormalizedText.HARD_GAP) >= 0) {
            for (Word word : words) {
                for (String variant : word.variants()) {
                    spellings.add(replaceWords(name, List.of(word), _ -> variant));
                }
            }
            spellings.add(replaceWords(name, words, List::getFirst));
            spellings.add(replaceWords(name, words, List::getLast));
        }
        List.copyOf(spellings).forEach(spelling -> spellings.add(transliterateUmlauts(spelling)));
        spellings.remove(name);
        return spellings;
    }

    private static List<Word> findWords(String name) {
        List<Word> words = new ArrayList<>(0);
        for (int start = 0, end; start < name.length(); start = end + 1) {
            end = start;
            while (end < name.length() && (name.charAt(end) >= 0x80 || Character.isLetterOrDigit(name.charAt(end)))) {
                end++;
            }
            List<String> variants = end - start < MIN_WORD_LENGTH
                    ? null
                    : VARIANTS_BY_WORD.get(name.substring(start, end).toLowerCase(Locale.ROOT));
            if (variants != null) {
                words.add(new Word(start, end, variants));
            }
        }
        return words;
    }

    private static String replaceWords(String name, List<Word> words, Function<List<String>, String> selectVariant) {
        var spelling = new StringBuilder(name);
        for (Word word : words.reversed()) {
            String variant = selectVariant.apply(word.variants());
            // Another letter case would be a further spelling with the same phrases.
            if (!variant.equals(name.substring(word.start(), word.end()).toLowerCase(Locale.ROOT))) {
                spelling.replace(word.start(), word.end(), variant);
            }
        }
        return spelling.toString();
    }

    /** Returns {@code name} itself if it has no umlaut. */
    private static String transliterateUmlauts(String name) {
        if (Decodings.isPlainAscii(name)) {
            return name;
        }
        String spelling = Normalizer2.getNFCInstance().normalize(name);
        int composedLength = spelling.length();
        for (int index = 0; index < UMLAUTS.length(); index++) {
            if (spelling.indexOf(UMLAUTS.charAt(index)) >= 0) {
                spelling = spelling.replace(UMLAUTS.substring(index, index + 1), DIGRAPHS.get(index % DIGRAPHS.size()));
            }
        }
        return spelling.length() == composedLength ? name : spelling;
    }
}
