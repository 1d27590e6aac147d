package io.shunt.rules;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Removes the titles and suffixes of personal names, which do not move with their neighbors when a name is inverted. */
final class NameAffixes {
    // A test compares these lists with docs/matching-specification.md.
    static final Set<String> TITLES =
            Set.of("dr dra frau herr ing lic miss mlle mme mr mrs ms prof sir sr sra".split(" "));
    static final Set<String> SALUTATIONS = Set.of("al attn das der die el il la le les messrs the to".split(" "));
    static final Set<String> SUFFIXES = Set.of("""
            2nd 3rd 4th esq filho fils hijo ii iii iv jnr jr jun junior md neto phd sen senior snr sobrinho sr v vi
            """.split("\\s"));

    private static final AffixTrie TITLE_TRIE = new AffixTrie(TITLES.stream(), AffixTrie.FORWARD);
    private static final AffixTrie SUFFIX_TRIE = new AffixTrie(SUFFIXES.stream(), AffixTrie.BACKWARD);

    private NameAffixes() {}

    /** Returns {@code readings}, and each that has a comma and an affix also without its affixes. */
    static NormalizedText[] addReadingsWithoutAffixes(NormalizedText[] readings) {
        NormalizedText[] result = readings;
        for (NormalizedText reading : readings) {
            if (reading.findComma(0) < reading.length()) {
                NormalizedText stripped = removeAffixes(reading, 0, reading.length());
                if (stripped != null) {
                    result = Arrays.copyOf(result, result.length + 1);
                    result[result.length - 1] = stripped;
                }
            }
        }
        return result;
    }

    /** Returns a range of {@code name} without the suffixes and titles of each section between commas, or null if it has none. */
    static @Nullable NormalizedText removeAffixes(NormalizedText name, int start, int end) {
        List<String> sections = new ArrayList<>();
        boolean hasAffix = false;
        for (int sectionStart = start, sectionEnd; sectionStart < end; sectionStart = sectionEnd + 1) {
            sectionEnd = Math.min(end, name.findComma(sectionStart));
            int coreEnd = skipSuffixes(name, sectionStart, sectionEnd);
            int coreStart = TITLE_TRIE.skipEntries(name, sectionStart, coreEnd);
            hasAffix |= coreEnd - coreStart < sectionEnd - sectionStart;
            if (coreStart < coreEnd) {
                sections.add(name.getPhrase(coreStart, coreEnd));
            }
        }
        return hasAffix ? NormalizedText.joinSections(sections) : null;
    }

    /** Returns the end of a range without its suffixes, which is below {@code start} if it has nothing else. */
    static int skipSuffixes(NormalizedText name, int start, int end) {
        return SUFFIX_TRIE.skipEntries(name, end - 1, start - 1) + 1;
    }
}
