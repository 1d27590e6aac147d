package io.shunt.rules;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** Removes the titles and suffixes of personal names, which do not move with their neighbors when a name is inverted. */
final class NameAffixes {
    // A test compares these lists with docs/matching.md.
    static final Set<String> TITLES =
            Set.of("dr dra frau herr ing lic miss mlle mme mr mrs ms prof sir sr sra".split(" "));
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
                if (stripped.length() < reading.length()) {
                    result = Arrays.copyOf(result, result.length + 1);
                    result[result.length - 1] = stripped;
                }
            }
        }
        return result;
    }

    /** Returns a range of {@code name} without the suffixes and titles of each section between commas. */
    static NormalizedText removeAffixes(NormalizedText name, int start, int end) {
        List<String> sections = new ArrayList<>();
        for (int sectionStart = start, sectionEnd; sectionStart < end; sectionStart = sectionEnd + 1) {
            sectionEnd = Math.min(end, name.findComma(sectionStart));
            int coreEnd = skipSuffixes(name, sectionStart, sectionEnd);
            int coreStart = skipTitles(name, sectionStart, coreEnd);
            if (coreStart < coreEnd) {
                sections.add(name.getPhrase(coreStart, coreEnd));
            }
        }
        return NormalizedText.joinSections(sections);
    }

    /** Returns the end of a range without its suffixes, which is below {@code start} if it has nothing else. */
    static int skipSuffixes(NormalizedText name, int start, int end) {
        int[] coreEnd = {end};
        for (int previousEnd = end + 1; coreEnd[0] > start && coreEnd[0] < previousEnd; ) {
            previousEnd = coreEnd[0];
            SUFFIX_TRIE.findEntries(name, previousEnd - 1, gap -> coreEnd[0] = gap + 1 >= start ? gap : coreEnd[0]);
        }
        return coreEnd[0];
    }

    private static int skipTitles(NormalizedText name, int start, int end) {
        int[] coreStart = {start};
        for (int previousStart = start - 1; coreStart[0] < end && coreStart[0] > previousStart; ) {
            previousStart = coreStart[0];
            TITLE_TRIE.findEntries(name, previousStart, gap -> coreStart[0] = gap <= end ? gap + 1 : coreStart[0]);
        }
        return coreStart[0];
    }
}
