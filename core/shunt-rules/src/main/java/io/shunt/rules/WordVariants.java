package io.shunt.rules;

import com.ibm.icu.text.Normalizer2;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

    /** A name matches without these at its ends, so they have variants only inside its core. */
    static final List<String> LEGAL_GROUPS =
            List.of("company,co corporation,corp incorporated,inc limited,ltd".split(" "));

    static final Set<String> ABBREVIATIONS = Set.of("""
            assn bros co corp ctr dept dev eng engg ent equip exp gen grp hldg hldgs imp inc ind indl inds inst int
            intl lab labs ltd mfg mgmt natl org svcs sys tech trdg univ
            """.split("\\s"));

    private static final Map<String, List<String>> VARIANTS_BY_WORD = mapVariants(GROUPS);
    private static final Map<String, List<String>> VARIANTS_BY_LEGAL_WORD = mapVariants(LEGAL_GROUPS);

    /** Each combination of variants is indexed, and their number is exponential in that of the words. */
    private static final int MAX_COMBINATION_COUNT = 64;

    private static final int MAX_WORD_LENGTH = 13;
    private static final String APOSTROPHES = "'`´ʼ‘’";
    private static final int MIN_WORD_LENGTH = 3;
    private static final String UMLAUTS = "äöüåøÄÖÜÅØ";
    private static final List<String> DIGRAPHS = List.of("ae", "oe", "ue", "aa", "oe");

    /** {@code text} is that of the range, in the form of its group. */
    private record Word(int start, int end, String text, List<String> variants) {}

    private WordVariants() {}

    /** Returns for each word the words of its groups, in their order. */
    private static Map<String, List<String>> mapVariants(List<String> groups) {
        return groups.stream()
                .map(group -> List.of(group.split(",", -1)))
                .flatMap(group -> group.stream().map(word -> Map.entry(word, group)))
                .collect(Collectors.toUnmodifiableMap(
                        Map.Entry::getKey,
                        Map.Entry::getValue,
                        (first, second) ->
                                Stream.concat(first.stream(), second.stream()).toList()));
    }

    static boolean isCommonWord(String word) {
        return VARIANTS_BY_WORD.containsKey(word);
    }

    /** Returns the spellings of {@code name} other than itself. Their number is linear in that of its words. */
    static Set<String> listVariants(String name, MatchingVersion version) {
        boolean hasCombinations = version.isAtLeast(MatchingVersion.V6);
        List<Word> words = hasCombinations ? findFoldedWords(name) : findWords(name);
        if (words.isEmpty() && transliterateUmlauts(name).equals(name)) {
            return Set.of();
        }
        Set<String> spellings = new LinkedHashSet<>(List.of(name));
        // "Tech Ltd" must not ban every "Technology".
        String core = LegalForms.ALL.getCore(NormalizedText.createReadings(name)[0]);
        if (hasCombinations
                ? NameEdits.findWordEnd(core, 0) < core.length()
                : core.indexOf(NormalizedText.HARD_GAP) >= 0) {
            for (Word word : words) {
                for (String variant : word.variants()) {
                    spellings.add(replaceWords(name, List.of(word), _ -> variant));
                }
            }
            spellings.add(replaceWords(name, words, List::getFirst));
            spellings.add(replaceWords(name, words, List::getLast));
            if (hasCombinations && words.size() > 1) {
                addCombinations(name, words, _ -> true, spellings);
                addCombinations(name, words, ABBREVIATIONS::contains, spellings);
                addCombinations(name, words, Predicate.not(ABBREVIATIONS::contains), spellings);
            }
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
            String text = end - start < MIN_WORD_LENGTH
                    ? ""
                    : name.substring(start, end).toLowerCase(Locale.ROOT);
            List<String> variants = VARIANTS_BY_WORD.get(text);
            if (variants != null) {
                words.add(new Word(start, end, text, variants));
            }
        }
        return words;
    }

    /** Finds the words by their plain reading, so that the typography of {@code name} does not matter. */
    private static List<Word> findFoldedWords(String name) {
        List<Word> words = new ArrayList<>(0);
        for (int start = 0; start < name.length(); ) {
            Word word = findLongestWord(name, start);
            if (word != null && (isCommonWord(word.text()) || isInCore(name, word))) {
                words.add(word);
            }
            int end = word != null ? word.end() : findTokenEnd(name, start);
            start = end > start ? end : name.offsetByCodePoints(start, 1);
        }
        return words;
    }

    /** Returns the longest listed word from a token that starts at {@code start}. It can span apostrophes and invisible characters. */
    private static @Nullable Word findLongestWord(String name, int start) {
        Word longest = null;
        var letters = new StringBuilder();
        int index = start;
        for (int end; letters.length() < MAX_WORD_LENGTH && (end = findTokenEnd(name, index)) > index; ) {
            for (; index < end; index = name.offsetByCodePoints(index, 1)) {
                letters.append(CharacterFolding.fold(name.codePointAt(index)).plain());
            }
            String text = letters.toString();
            List<String> variants = VARIANTS_BY_WORD.getOrDefault(text, VARIANTS_BY_LEGAL_WORD.get(text));
            longest = variants == null ? longest : new Word(start, end, text, variants);
            while (index < name.length() && isJoiner(name.codePointAt(index))) {
                index = name.offsetByCodePoints(index, 1);
            }
        }
        return longest;
    }

    private static int findTokenEnd(String name, int start) {
        int end = start;
        while (end < name.length() && isWordCharacter(name.codePointAt(end))) {
            end += Character.charCount(name.codePointAt(end));
        }
        return end;
    }

    private static boolean isWordCharacter(int codePoint) {
        if (codePoint < 0x80) {
            return Character.isLetterOrDigit(codePoint);
        }
        String folded = CharacterFolding.fold(codePoint).plain();
        return NormalizedText.countLetters(folded, 0, folded.length()) == folded.length()
                && !CharacterFolding.isCaseless(codePoint);
    }

    private static boolean isJoiner(int codePoint) {
        return APOSTROPHES.indexOf(codePoint) >= 0 || (codePoint >= 0x80 && CharacterFolding.isInvisible(codePoint));
    }

    private static boolean isInCore(String name, Word word) {
        NormalizedText reading = ItemParts.getPlainReading(name);
        int coreEnd = LegalForms.ALL.findEnds(reading).nextSetBit(0);
        int coreStart = LegalForms.ALL.findStarts(reading, coreEnd).length() - 1;
        int remainingCount =
                ItemParts.getPlainReading(name.substring(word.start())).countLetters(0);
        return remainingCount <= reading.countLetters(coreStart) && remainingCount > reading.countLetters(coreEnd);
    }

    /** Adds every spelling with a selected variant for each word, if they are few. A word without one takes any variant. */
    private static void addCombinations(
            String name, List<Word> words, Predicate<String> isSelected, Set<String> spellings) {
        List<String> combinations = List.of(name);
        for (Word word : words.reversed()) {
            List<String> variants = word.variants().stream()
                    .filter(word.variants().stream().anyMatch(isSelected) ? isSelected : _ -> true)
                    .distinct()
                    .toList();
            if (combinations.size() * variants.size() > MAX_COMBINATION_COUNT) {
                return;
            }
            combinations = combinations.stream()
                    .flatMap(spelling ->
                            variants.stream().map(variant -> replaceWords(spelling, List.of(word), _ -> variant)))
                    .toList();
        }
        spellings.addAll(combinations);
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
