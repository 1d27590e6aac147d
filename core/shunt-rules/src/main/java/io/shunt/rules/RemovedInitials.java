package io.shunt.rules;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The letters that {@link MiddleInitials} removes from a name. A phrase of such a name ends with them, as control characters,
 * which hashes and filters take for gaps.
 *
 * @param entries each letter, after the end of the word that it follows. That end has a fixed length, and survives most damage
 */
record RemovedInitials(Set<String> entries) {
    private static final int WORD_END_LENGTH = 3;
    private static final String PADDING = " ".repeat(WORD_END_LENGTH);

    private static final int BITS_PER_CONTROL = 4;
    private static final int MAX_CONTROL = (1 << BITS_PER_CONTROL) - 1;

    static RemovedInitials fromName(String name) {
        List<String> entries = listSingleLetters(name);
        listSingleLetters(MiddleInitials.removeInitials(name)).forEach(entries::remove);
        return new RemovedInitials(new TreeSet<>(entries));
    }

    private static List<String> listSingleLetters(String name) {
        NormalizedText reading = ItemParts.getPlainReading(name);
        List<String> entries = new ArrayList<>();
        String wordEnd = PADDING;
        for (int start = 0, end; start < reading.length(); start = end + 1) {
            end = reading.findTokenEnd(start);
            String token = reading.getPhrase(start, end);
            if (token.length() == 1) {
                entries.add(wordEnd + token);
            } else {
                wordEnd = (PADDING + token).substring(token.length());
            }
        }
        return entries;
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
        Set<String> entries = new TreeSet<>();
        for (int index = start; index < end; ) {
            char[] entry = new char[WORD_END_LENGTH + 1];
            for (int bit = 0; bit < entry.length * Character.SIZE; bit += BITS_PER_CONTROL) {
                entry[bit / Character.SIZE] |= (char) (phrases.charAt(index++) << (bit % Character.SIZE));
            }
            entries.add(new String(entry));
        }
        return new RemovedInitials(entries);
    }

    private List<String> listLetters() {
        return entries.stream().map(entry -> entry.substring(WORD_END_LENGTH)).toList();
    }

    String encodeSuffix() {
        var suffix = new StringBuilder();
        String.join("", entries).chars().forEach(character -> {
            for (int shift = 0; shift < Character.SIZE; shift += BITS_PER_CONTROL) {
                suffix.append((char) ((character >> shift) & MAX_CONTROL));
            }
        });
        return suffix.toString();
    }

    /** One spelling of a name may omit initials of another. If each has one that the other lacks after the same word, they are two names. */
    boolean contradicts(RemovedInitials other) {
        // In another order of the name, the same initial follows another word.
        if (listLetters().containsAll(other.listLetters())
                || other.listLetters().containsAll(listLetters())) {
            return false;
        }
        return entries.stream()
                .filter(entry -> !other.entries.contains(entry))
                .anyMatch(entry -> other.entries.stream()
                        .anyMatch(otherEntry -> otherEntry.regionMatches(0, entry, 0, WORD_END_LENGTH)
                                && !entries.contains(otherEntry)));
    }
}
