package io.shunt.rules;

/**
 * A Bloom filter over the phrases, terms and pairs of terms that lead to a rule. It also marks prefixes: the first term of
 * a pair, and a phrase up to a gap or to the end of a block. It fits in the second-level cache, where the tree does not,
 * and it lets a text be searched in about one probe per token.
 *
 * <p>All versions on one base segment share a filter, and each adds its own rules. Bits are only ever set, so a reader of
 * an earlier version needs no lock: it sees at worst another false positive. Writers synchronize on the filter.
 */
final class KeyFilter {
    private static final int ENTRIES_PER_WORD = 4;
    private static final int BITS_PER_ENTRY = 4;
    private static final int MIN_SPARE_ENTRY_COUNT = 1_024;

    /** A key sets one rotation of one pattern, which takes fewer instructions than hashing each of its bits. */
    private static final long[] BIT_PATTERNS = new long[64];

    static {
        for (int index = 0, seed = 0; index < BIT_PATTERNS.length; index++) {
            while (Long.bitCount(BIT_PATTERNS[index]) < BITS_PER_ENTRY) {
                BIT_PATTERNS[index] |= 1L << Terms.mix(++seed);
            }
        }
    }

    private final long[] words;

    /** For each kind, the kinds that follow it in a pair. All of them are greater. */
    private final int[] secondKindMasks = new int[Terms.KIND_COUNT];

    private final TrigramFilter partyTrigrams = new TrigramFilter();
    private final TrigramFilter keywordTrigrams = new TrigramFilter();

    private final FuzzyFilter fuzzyPhrases = new FuzzyFilter();
    private int spareEntryCount;
    private int maxPhraseLength;

    private boolean hasLongName;
    private boolean hasWholeDescription;

    /** A bit for each field that a {@code missing} condition names. */
    private int missingFieldMask;

    /** The kinds of the terms that were added alone or as the first of a pair. */
    private int rootKindMask;

    private KeyFilter(int capacity) {
        words = new long[Math.ceilDiv(capacity, ENTRIES_PER_WORD)];
        spareEntryCount = capacity;
    }

    /** Returns a filter of {@code rules} with spare capacity for later changes. */
    static KeyFilter create(RuleStore rules, Runnable checkpoint) {
        int entryCount = rules.countFilterEntries();
        var filter = new KeyFilter(entryCount + Math.max(MIN_SPARE_ENTRY_COUNT, entryCount / 4));
        filter.add(rules, entryCount, checkpoint);
        return filter;
    }

    /** Returns false, and adds nothing, if {@code rules} exceed the spare capacity. */
    synchronized boolean tryAdd(RuleStore rules, Runnable checkpoint) {
        int entryCount = rules.countFilterEntries();
        if (entryCount > spareEntryCount) {
            return false;
        }
        add(rules, entryCount, checkpoint);
        return true;
    }

    private void add(RuleStore rules, int entryCount, Runnable checkpoint) {
        spareEntryCount -= entryCount;
        for (int ordinal = 0; ordinal < rules.size(); ordinal++) {
            checkpoint.run();
            rules.addToFilter(ordinal, this);
        }
    }

    long getHeapBytes() {
        return (long) Long.BYTES * words.length + 2 * TrigramFilter.TABLE_BYTES + FuzzyFilter.TABLE_BYTES;
    }

    void addTerm(int key) {
        rootKindMask |= 1 << Terms.getKind(key);
        addKey(key);
    }

    void addMissingField(int fieldIndex) {
        missingFieldMask |= 1 << fieldIndex;
    }

    int getMissingFieldMask() {
        return missingFieldMask;
    }

    private void addKey(int key) {
        words[getWordIndex(key)] |= getKeyBits(key);
    }

    private void addPrefix(int key) {
        words[getWordIndex(key)] |= getPrefixBits(key);
    }

    /** Adds the phrase in a range of {@code phrases}, and its prefixes. */
    void addPhrase(int kind, CharSequence phrases, int start, int end) {
        NameScope scope = NameScope.of(phrases.charAt(start));
        if (scope.hasOwnKey()) {
            addKey(scope.computeKey(phrases, start, end));
            if (scope == NameScope.TRUNCATED) {
                hasLongName = true;
                partyTrigrams.addPhrase(
                        phrases,
                        start,
                        NameScope.skipLetters(phrases, start, end, NameScope.MIN_TRUNCATED_LETTER_COUNT));
            } else {
                fuzzyPhrases.addPhrase(phrases, start, end);
                FuzzySearch.forEachBlockKey(phrases, start, end, this::addPrefix);
            }
            return;
        }
        getTrigrams(kind).addPhrase(phrases, start, end);
        var hash = new PhraseHash();
        for (int index = start; index < end; index++) {
            char character = phrases.charAt(index);
            if (NormalizedText.isGap(character)) {
                addPrefix(hash.getKey(kind));
            } else if (PhraseHash.completesBlock(hash.getLength(), PhraseHash.countSymbols(character))) {
                addPrefix(hash.getBlockKey(kind, character));
            }
            hash.append(character);
        }
        addKey(hash.getPhraseKey(kind, scope));
        hasWholeDescription |= scope.isWholeDescription(kind);
        maxPhraseLength = Math.max(maxPhraseLength, hash.getLength());
    }

    /** Returns whether a phrase has the scope {@link NameScope#TRUNCATED}. */
    boolean hasLongName() {
        return hasLongName;
    }

    /** Returns whether {@link NameScope#isWholeDescription} holds for a phrase. */
    boolean hasWholeDescription() {
        return hasWholeDescription;
    }

    /** Returns the most letters of a phrase that {@link FuzzySearch} finds, or 0 if there is none. */
    int getMaxFuzzyLength() {
        return fuzzyPhrases.getMaxLength();
    }

    FuzzyFilter getFuzzyPhrases() {
        return fuzzyPhrases;
    }

    /** Adds {@code key} to {@code keys} if a phrase may have it. */
    void probeKey(int key, IntList keys) {
        if (hasKey(getWord(key), key)) {
            keys.add(key);
        }
    }

    TrigramFilter getTrigrams(int kind) {
        return kind == Terms.PARTY ? partyTrigrams : keywordTrigrams;
    }

    /** Adds the keys of two terms that a rule needs together. */
    void addPair(int firstKey, int secondKey) {
        rootKindMask |= 1 << Terms.getKind(firstKey);
        addPrefix(firstKey);
        secondKindMasks[Terms.getKind(firstKey)] |= 1 << Terms.getKind(secondKey);
        addKey(combineKeys(firstKey, secondKey));
    }

    /** Returns whether a rule may need the term key at {@code index}, alone or together with a later one. */
    boolean hasTerm(IntList keys, int index) {
        int key = keys.get(index);
        if ((rootKindMask & (1 << Terms.getKind(key))) == 0) {
            return false;
        }
        long word = getWord(key);
        if (hasKey(word, key)) {
            return true;
        }
        if (getPrefixFlag(word, key) == 0) {
            return false;
        }
        int kindMask = secondKindMasks[Terms.getKind(key)];
        for (int later = keys.size() - 1; (kindMask & ((2 << Terms.getKind(keys.get(later))) - 1)) != 0; later--) {
            int pairKey = combineKeys(key, keys.get(later));
            if ((kindMask & (1 << Terms.getKind(keys.get(later)))) != 0 && hasKey(getWord(pairKey), pairKey)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the length of the longest phrase, in the symbols of {@link PhraseHash}. */
    int getMaxPhraseLength() {
        return maxPhraseLength;
    }

    /** Returns the word to pass to {@link #hasKey} and {@link #getPrefixFlag}. */
    long getWord(int key) {
        return words[getWordIndex(key)];
    }

    static boolean hasKey(long word, int key) {
        return (~word & getKeyBits(key)) == 0;
    }

    boolean hasPrefix(int key) {
        return getPrefixFlag(getWord(key), key) != 0;
    }

    /** Returns 1 if the key may be a prefix, and otherwise 0. It has no branch. */
    static int getPrefixFlag(long word, int key) {
        long absentBits = ~word & getPrefixBits(key);
        return (int) (~(absentBits | -absentBits) >>> (Long.SIZE - 1));
    }

    private static int combineKeys(int firstKey, int secondKey) {
        return firstKey ^ Integer.rotateLeft(secondKey, 13);
    }

    private int getWordIndex(int key) {
        return (int) ((Integer.toUnsignedLong(key) * words.length) >>> Integer.SIZE);
    }

    private static long getKeyBits(int key) {
        // The lowest bits are the kind, and the highest select the word.
        return Long.rotateLeft(BIT_PATTERNS[(key >>> 9) & (BIT_PATTERNS.length - 1)], key >>> 3);
    }

    private static long getPrefixBits(int key) {
        return Long.rotateLeft(getKeyBits(key), 23);
    }
}
