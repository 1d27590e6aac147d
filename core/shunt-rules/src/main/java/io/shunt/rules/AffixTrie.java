package io.shunt.rules;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the entries of a list, such as legal forms, at one end of a name. Gaps inside an entry are ignored. */
final class AffixTrie {
    static final int FORWARD = 1;
    static final int BACKWARD = -1;

    private final Node root = new Node();
    private final int step;

    /** The upper half of the key of each start of an entry, in the direction of {@link #step}. */
    private final BitSet prefixKeys = new BitSet();

    private static final class Node {
        /** The character that leads to each child. */
        private String labels = "";

        private final List<Node> children = new ArrayList<>(1);
        private boolean endsEntry;

        @Nullable
        Node findChild(char label) {
            int index = labels.indexOf(label);
            return index < 0 ? null : children.get(index);
        }

        Node findOrAddChild(char label) {
            Node child = findChild(label);
            if (child == null) {
                child = new Node();
                labels = labels.concat(String.valueOf(label));
                children.add(child);
            }
            return child;
        }
    }

    /** {@code step} is {@link #FORWARD} or {@link #BACKWARD}. */
    AffixTrie(Stream<String> entries, int step) {
        this.step = step;
        entries.flatMap(entry -> Stream.of(NormalizedText.createReadings(entry)))
                .forEach(this::addEntry);
    }

    private void addEntry(NormalizedText entry) {
        Node node = root;
        var prefix = new PhraseHash();
        for (int index = step > 0 ? 0 : entry.length() - 1; index >= 0 && index < entry.length(); index += step) {
            if (!NormalizedText.isGap(entry.charAt(index))) {
                node = node.findOrAddChild(entry.charAt(index));
                prefix.append(entry.charAt(index));
                prefixKeys.set(prefix.getKey(Terms.PARTY) >>> Short.SIZE);
            }
        }
        node.endsEntry = true;
    }

    /** Returns false only if no entry starts with the letters whose {@link PhraseHash} key, as a party, is {@code key}. */
    boolean mayHavePrefix(int key) {
        return prefixKeys.get(key >>> Short.SIZE);
    }

    boolean hasEntry(String phrase) {
        Node node = root;
        for (int index = step > 0 ? 0 : phrase.length() - 1;
                node != null && index >= 0 && index < phrase.length();
                index += step) {
            if (!NormalizedText.isGap(phrase.charAt(index))) {
                node = node.findChild(phrase.charAt(index));
            }
        }
        return node != null && node.endsEntry;
    }

    /** Repeats {@link #skipEntry}, and returns the index of the first character after the last entry's gap. */
    int skipEntries(NormalizedText name, int firstIndex, int limit) {
        int index = firstIndex;
        for (int gap; (gap = skipEntry(name, index, limit)) != index - step; ) {
            index = gap + step;
        }
        return index;
    }

    /**
     * Returns the index past the longest entry that extends from {@code firstIndex} at most to {@code limit}: that of a gap,
     * -1 or the length of {@code name}. Without an entry, it returns the index before {@code firstIndex}.
     */
    int skipEntry(NormalizedText name, int firstIndex, int limit) {
        int entryEnd = firstIndex - step;
        Node node = root;
        for (int index = firstIndex; node != null && step * (limit - index) >= 0; index += step) {
            boolean isOutside = index < 0 || index == name.length();
            if (!isOutside && !NormalizedText.isGap(name.charAt(index))) {
                node = node.findChild(name.charAt(index));
            } else if (node.endsEntry && (isOutside || !name.isInsideAcronym(index))) {
                entryEnd = index;
            }
        }
        return entryEnd;
    }
}
