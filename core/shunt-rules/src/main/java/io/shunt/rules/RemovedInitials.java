package io.shunt.rules;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The letters that {@link MiddleInitials} removes from a name. A phrase of such a name ends with them, as control characters,
 * which hashes and filters take for gaps.
 */
record RemovedInitials(Set<Character> letters) {
    private static final int BITS_PER_CONTROL = 4;
    private static final int MAX_CONTROL = (1 << BITS_PER_CONTROL) - 1;

    static RemovedInitials fromName(String name) {
        List<Character> letters = listSingleLetters(name);
        listSingleLetters(MiddleInitials.removeInitials(name)).forEach(letters::remove);
        return new RemovedInitials(new TreeSet<>(letters));
    }

    private static List<Character> listSingleLetters(String name) {
        NormalizedText reading = ItemParts.getPlainReading(name);
        List<Character> letters = new ArrayList<>();
        for (int index = 0; index < reading.length(); index++) {
            if (reading.isTokenStart(index) && reading.isTokenEnd(index + 1)) {
                letters.add(reading.charAt(index));
            }
        }
        return letters;
    }

    /** Returns the start of the result of {@link #encodeSuffix} in a phrase, or {@code end} if it has none. */
    static int findSuffixStart(CharSequence phrases, int end) {
        int start = end;
        while (phrases.charAt(start - 1) <= MAX_CONTROL) {
            start--;
        }
        return start;
    }

    static RemovedInitials decodeSuffix(CharSequence phrases, int start, int end) {
        Set<Character> letters = new TreeSet<>();
        for (int index = start; index < end; ) {
            int letter = 0;
            for (int shift = 0; shift < Character.SIZE; shift += BITS_PER_CONTROL) {
                letter |= phrases.charAt(index++) << shift;
            }
            letters.add((char) letter);
        }
        return new RemovedInitials(letters);
    }

    String encodeSuffix() {
        var suffix = new StringBuilder();
        for (char letter : letters) {
            for (int shift = 0; shift < Character.SIZE; shift += BITS_PER_CONTROL) {
                suffix.append((char) ((letter >> shift) & MAX_CONTROL));
            }
        }
        return suffix.toString();
    }

    /** One spelling of a name may omit initials of another, but if each has one that the other lacks, they are two names. */
    boolean contradicts(RemovedInitials other) {
        return !letters.containsAll(other.letters) && !other.letters.containsAll(letters);
    }
}
