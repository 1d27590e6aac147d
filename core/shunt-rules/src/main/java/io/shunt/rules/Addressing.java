package io.shunt.rules;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds a name between its titles, positions and care-of parts, as "Forms of address" in docs/matching-specification.md defines. */
final class Addressing {
    // A test compares these lists with docs/matching-specification.md.
    static final Set<String> FURTHER_TITLES = Set.of("""
            capt dame dipl doctor dott engr haji hajji hon lady lord madam madame messrs mister monsieur mullah mx
            professor rev senor senora shaikh sheikh shri signor smt the to
            """.split("\\s"));

    static final Set<String> POSITIONS = Set.of("""
            cbe ceo cfo chairman chairwoman cpa director generaldirector generalmanager kbe llb llm manager
            managingdirector mba mbe mp obe owner president proprietor qc secretary
            """.split("\\s"));

    private static final AffixTrie PREFIX_TRIE =
            new AffixTrie(Stream.concat(NameAffixes.TITLES.stream(), FURTHER_TITLES.stream()), AffixTrie.FORWARD);
    private static final AffixTrie SUFFIX_TRIE =
            new AffixTrie(Stream.concat(NameAffixes.SUFFIXES.stream(), POSITIONS.stream()), AffixTrie.BACKWARD);

    /** It is sought in a phrase, in which {@code c/o} has the gap of initials, and {@code C.O.} a soft one. */
    private static final Pattern ROUTING_MARKER =
            Pattern.compile("(?<![^ +-])(?:c\\+o|care[ +-]of|attn|attention|fao)(?![^ +-])");

    private Addressing() {}

    /** Returns {@code field}, its sections between routing markers, its text before the last, and their {@linkplain #listBareNames bare names}. */
    static List<NormalizedText> listAddressees(NormalizedText field) {
        List<NormalizedText> addressees = new ArrayList<>();
        addSection(field, 0, field.length(), addressees);
        int start = 0;
        int lastEnd = 0;
        for (Matcher marker = ROUTING_MARKER.matcher(field.toString()); marker.find(); start = marker.end() + 1) {
            lastEnd = marker.start() - 1;
            addSection(field, start, lastEnd, addressees);
        }
        if (start > 0) {
            addSection(field, start, field.length(), addressees);
            addSection(field, 0, lastEnd, addressees);
        }
        return addressees;
    }

    /** Returns whether {@code phrase} is one suffix or position. */
    static boolean isSuffix(String phrase) {
        return SUFFIX_TRIE.hasEntry(phrase);
    }

    private static void addSection(NormalizedText field, int start, int end, List<NormalizedText> addressees) {
        if (start < end) {
            NormalizedText section = field.copyRange(start, end);
            addressees.add(section);
            addressees.addAll(listBareNames(section));
        }
    }

    /** Returns {@code name} without its titles, without its suffixes and positions, and without both, as far as it has them. */
    static List<NormalizedText> listBareNames(NormalizedText name) {
        int start = PREFIX_TRIE.skipEntries(name, 0, name.length());
        List<NormalizedText> names = new ArrayList<>(0);
        addWithoutTitles(name, start, names);
        // What looks like a further title can start the name: "Mr S-Cape" is not only "Mrs Cape".
        int firstEnd = start > 0 ? PREFIX_TRIE.skipEntry(name, 0, name.findTokenEnd(0)) : -1;
        if (firstEnd + 1 < start) {
            addWithoutTitles(name, firstEnd + 1, names);
        }
        addWithoutSuffixes(name, names);
        return names;
    }

    private static void addWithoutTitles(NormalizedText name, int start, List<NormalizedText> names) {
        if (start > 0 && start < name.length()) {
            names.add(name.copyRange(start, name.length()));
            addWithoutSuffixes(names.getLast(), names);
        }
    }

    /** One word is no person's whole name: "Fund II" is not "Fund". */
    private static void addWithoutSuffixes(NormalizedText name, List<NormalizedText> names) {
        int end = SUFFIX_TRIE.skipEntries(name, name.length() - 1, -1) + 1;
        if (end > 0 && end < name.length() && name.getPhrase(0, end).indexOf(NormalizedText.HARD_GAP) >= 0) {
            names.add(name.copyRange(0, end));
        }
    }
}
