package io.shunt.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shunt.protocol.StepCounter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Compiled rules in a few primitive arrays, so that a collector has no object per rule to trace or copy. A rule's ordinal
 * is its position. This class decides whether a scan matches; the index only selects candidates. It is thread-safe once
 * the last rule is added.
 */
final class RuleStore {
    // The fields of a rule's record. Each start is also the end of the previous rule's range.
    private static final int FIRST_STRING = 0;
    private static final int FIRST_WORD = 1;
    private static final int FIRST_KEY = 2;
    private static final int PARTY_COUNT = 3;
    private static final int PHRASE_COUNT = 4;
    private static final int FLAGS = 5;
    private static final int ID_HASH = 6;
    private static final int PREFIX_COUNT = 7;
    private static final int RECORD_SIZE = 8;

    // The low bits of the flags are the kinds of the rule's terms.
    private static final int TERM_KINDS = (1 << Terms.KIND_COUNT) - 1;
    private static final int BLOCKS = 1 << Terms.KIND_COUNT;
    private static final int HAS_BOUNDS = BLOCKS << 1;
    private static final int IS_SHADOW = HAS_BOUNDS << 1;

    private static final int MAX_PAIRED_KEY_COUNT = 16;
    private static final int STEPS_PER_INDEXED_PHRASE = 10;

    // The bytes that a rule's parts take in a store and its index, for getCompiledBytes.
    private static final int RULE_BYTES = Integer.BYTES * (RECORD_SIZE + 4);
    private static final int ROOT_KEY_BYTES = Integer.BYTES * 2 * CandidateTree.SLOT_SIZE;
    private static final int FILTER_ENTRY_BYTES = 2;

    /** Ends with a record that has only the starts. */
    private final IntList records;

    /** The strings of a rule are its id, its party and keyword phrases in order of key, and its sorted exemptions. */
    private final ChunkedText text;

    private final IntList stringOffsets;

    /** The words of a rule are its {@link Bounds}, if it has any, and its sorted terms. */
    private final LongList words;

    /** The index key of each list item of a rule, in the order of its phrases and terms. */
    private final IntList keys;

    private final AtomicReferenceArray<@Nullable LatticeIndex> latticeIndexByKind =
            new AtomicReferenceArray<>(Terms.KEYWORD + 1);

    private int size;

    RuleStore(int expectedRuleCount) {
        records = new IntList(RECORD_SIZE * (expectedRuleCount + 1));
        text = new ChunkedText(24 * expectedRuleCount);
        stringOffsets = new IntList(2 * expectedRuleCount);
        words = new LongList(expectedRuleCount);
        keys = new IntList(2 * expectedRuleCount);
        records.reserve(RECORD_SIZE);
        stringOffsets.add(0);
    }

    /** Reads what {@link #encode} returned. */
    RuleStore(ByteBuffer encoded) {
        encoded.order(ByteOrder.LITTLE_ENDIAN);
        records = IntList.readFrom(encoded);
        stringOffsets = IntList.readFrom(encoded);
        words = LongList.readFrom(encoded);
        keys = IntList.readFrom(encoded);
        byte[] textBytes = new byte[encoded.remaining()];
        encoded.get(textBytes);
        text = new ChunkedText(textBytes.length);
        text.append(new String(textBytes, UTF_8));
        size = records.size() / RECORD_SIZE - 1;
    }

    byte[] encode() {
        byte[] textBytes = text.toString().getBytes(UTF_8);
        ByteBuffer encoded = ByteBuffer.allocate(records.getEncodedSize()
                        + stringOffsets.getEncodedSize()
                        + words.getEncodedSize()
                        + keys.getEncodedSize()
                        + textBytes.length)
                .order(ByteOrder.LITTLE_ENDIAN);
        records.writeTo(encoded);
        stringOffsets.writeTo(encoded);
        words.writeTo(encoded);
        keys.writeTo(encoded);
        return encoded.put(textBytes).array();
    }

    static int hashId(String id) {
        long hash = 0;
        for (int index = 0; index < id.length(); index++) {
            hash = Long.rotateLeft((hash + id.charAt(index)) * 0x9E3779B97F4A7C15L, 29);
        }
        return Terms.mix(hash);
    }

    int size() {
        return size;
    }

    /**
     * Returns the rule's compiled size. If that exceeds {@code maxBytes}, it may stop early and return any larger number,
     * and this store must be discarded.
     */
    long add(String id, RuleEffect effect, CompiledConditions conditions, MatchingVersion version, long maxBytes) {
        var expansion = new Phrases(version, conditions.match, maxBytes);
        List<String> partyPhrases = expansion.expand(RuleField.PARTY, conditions.party);
        List<String> keywordPhrases = expansion.expand(RuleField.KEYWORD, conditions.keyword);
        if (expansion.isTooLarge()) {
            return Math.max(1, maxBytes + 1);
        }
        addString(id);
        addPhrases(Terms.PARTY, partyPhrases);
        addToNewRecord(PARTY_COUNT, getField(size, PHRASE_COUNT));
        addPhrases(Terms.KEYWORD, keywordPhrases);
        if (!conditions.exceptParty.isEmpty()) {
            conditions.exceptParty.stream()
                    .map(Exemptions::normalizeName)
                    .sorted()
                    .forEach(this::addString);
        }
        int flags = switch (effect) {
            case INSPECT -> 0;
            case BLOCK -> BLOCKS;
            case SHADOW -> IS_SHADOW;
        };
        if (!conditions.bounds.isUnbounded()) {
            // Only an enforcing rule demands its score.
            boolean mayLackScore = effect == RuleEffect.SHADOW && version.isAtLeast(MatchingVersion.V6);
            (mayLackScore ? conditions.bounds.excludeAbsentScore() : conditions.bounds).writeTo(words);
            flags |= HAS_BOUNDS;
        }
        for (long term : conditions.sortedTerms) {
            words.add(term);
            keys.add(Terms.computeKey(term));
            flags |= 1 << Terms.getKind(term);
        }
        addToNewRecord(FLAGS, flags);
        addToNewRecord(ID_HASH, hashId(id));
        finishRecord();
        return getCompiledBytes(size - 1);
    }

    /** Returns about the heap that a rule adds to an index, apart from the budget of {@link TreeLayout}. */
    private long getCompiledBytes(int ordinal) {
        int firstString = getField(ordinal, FIRST_STRING);
        int endString = getField(ordinal + 1, FIRST_STRING);
        long bytes = RULE_BYTES
                + (long) Character.BYTES * (stringOffsets.get(endString) - stringOffsets.get(firstString))
                + (long) Integer.BYTES * (endString - firstString)
                + (long) Long.BYTES * (getField(ordinal + 1, FIRST_WORD) - getField(ordinal, FIRST_WORD))
                + (long) FILTER_ENTRY_BYTES * (countPairs(ordinal) + getField(ordinal, PREFIX_COUNT));
        for (int index = getKeyStart(ordinal); index < getKeyEnd(ordinal); index++) {
            // The later kinds have few values, whose slots all rules share.
            boolean needsSlot = Terms.getKind(keys.get(index)) <= Terms.HS_PREFIX;
            bytes += Integer.BYTES + FILTER_ENTRY_BYTES + (needsSlot ? ROOT_KEY_BYTES : Integer.BYTES);
        }
        return bytes;
    }

    /** Counts two bytes for each character, although most take one. */
    long getHeapBytes() {
        return records.getHeapBytes()
                + (long) Character.BYTES * text.length()
                + stringOffsets.getHeapBytes()
                + words.getHeapBytes()
                + keys.getHeapBytes();
    }

    void addCopy(RuleStore source, int ordinal) {
        int firstString = source.getField(ordinal, FIRST_STRING);
        int endString = source.getField(ordinal + 1, FIRST_STRING);
        int shift = text.length() - source.stringOffsets.get(firstString);
        text.append(
                source.text.subSequence(source.stringOffsets.get(firstString), source.stringOffsets.get(endString)));
        for (int string = firstString; string < endString; string++) {
            stringOffsets.add(source.stringOffsets.get(string + 1) + shift);
        }
        for (int index = source.getField(ordinal, FIRST_WORD);
                index < source.getField(ordinal + 1, FIRST_WORD);
                index++) {
            words.add(source.words.get(index));
        }
        for (int index = source.getKeyStart(ordinal); index < source.getKeyEnd(ordinal); index++) {
            keys.add(source.getKey(index));
        }
        for (int field = PARTY_COUNT; field < RECORD_SIZE; field++) {
            addToNewRecord(field, source.getField(ordinal, field));
        }
        finishRecord();
    }

    String getId(int ordinal) {
        return getString(getField(ordinal, FIRST_STRING));
    }

    int getIdHash(int ordinal) {
        return getField(ordinal, ID_HASH);
    }

    boolean isBlocking(int ordinal) {
        return (getField(ordinal, FLAGS) & BLOCKS) != 0;
    }

    boolean isShadow(int ordinal) {
        return (getField(ordinal, FLAGS) & IS_SHADOW) != 0;
    }

    @Nullable
    Bounds findBounds(int ordinal) {
        return (getField(ordinal, FLAGS) & HAS_BOUNDS) == 0
                ? null
                : Bounds.readFrom(words, getField(ordinal, FIRST_WORD));
    }

    /** Returns the index of a rule's first key, for {@link #getKey}. */
    int getKeyStart(int ordinal) {
        return getField(ordinal, FIRST_KEY);
    }

    int getKeyEnd(int ordinal) {
        return getField(ordinal + 1, FIRST_KEY);
    }

    int getKey(int index) {
        return keys.get(index);
    }

    /** Returns at least the number of entries that {@link #addToFilter} adds for all rules. */
    int countFilterEntries() {
        int entryCount = keys.size();
        for (int ordinal = 0; ordinal < size; ordinal++) {
            entryCount += countPairs(ordinal) + getField(ordinal, PREFIX_COUNT);
        }
        return entryCount;
    }

    /** Adds a rule's phrases or, if it has none, its terms of the first kind, which are its keys at the tree's root. */
    void addToFilter(int ordinal, KeyFilter filter) {
        int firstPhrase = getField(ordinal, FIRST_STRING) + 1;
        int phraseCount = getField(ordinal, PHRASE_COUNT);
        for (int index = 0; index < phraseCount; index++) {
            filter.addPhrase(
                    Terms.getKind(keys.get(getKeyStart(ordinal) + index)),
                    text,
                    stringOffsets.get(firstPhrase + index),
                    stringOffsets.get(firstPhrase + index + 1));
        }
        if (phraseCount == 0) {
            addTermsToFilter(ordinal, filter);
        }
        for (int index = getTermStart(ordinal); index < getField(ordinal + 1, FIRST_WORD); index++) {
            if (Terms.getKind(words.get(index)) == Terms.MISSING) {
                filter.addMissingField((int) Terms.getValue(words.get(index)));
            }
        }
    }

    private void addTermsToFilter(int ordinal, KeyFilter filter) {
        int start = getKeyStart(ordinal);
        int end = getKeyEnd(ordinal);
        int kinds = getField(ordinal, FLAGS) & TERM_KINDS;
        int firstKind = Integer.numberOfTrailingZeros(kinds);
        int secondKind = Integer.numberOfTrailingZeros(kinds & (kinds - 1));
        boolean addsPairs = countPairs(ordinal) > 0;
        for (int first = start; first < end; first++) {
            if (Terms.getKind(keys.get(first)) != firstKind) {
                continue;
            }
            if (!addsPairs) {
                filter.addTerm(keys.get(first));
            }
            for (int second = start; addsPairs && second < end; second++) {
                if (Terms.getKind(keys.get(second)) == secondKind) {
                    filter.addPair(keys.get(first), keys.get(second));
                }
            }
        }
    }

    /** Returns at least the number of a rule's pairs of terms, or 0 if the filter holds its terms singly. */
    private int countPairs(int ordinal) {
        int keyCount = getKeyEnd(ordinal) - getKeyStart(ordinal);
        boolean hasTwoKinds = Integer.bitCount(getField(ordinal, FLAGS) & TERM_KINDS) >= 2;
        return hasTwoKinds && keyCount <= MAX_PAIRED_KEY_COUNT ? keyCount * keyCount / 4 : 0;
    }

    /** {@code scan} must have been loaded with a filter that has this rule. */
    boolean matches(int ordinal, ScanFeatures scan) {
        Bounds bounds = findBounds(ordinal);
        int partyCount = getField(ordinal, PARTY_COUNT);
        int phraseCount = getField(ordinal, PHRASE_COUNT);
        return (bounds == null || scan.isWithin(bounds))
                && hasTermOfEachKind(ordinal, scan.terms)
                && (partyCount == 0 || isParty(ordinal, scan, scan.shipper) || isParty(ordinal, scan, scan.consignee))
                && (partyCount == phraseCount || containsAny(ordinal, partyCount, phraseCount, scan, scan.description));
    }

    /** Returns the index of a rule's first term in {@link #words}. */
    private int getTermStart(int ordinal) {
        return getField(ordinal, FIRST_WORD) + ((getField(ordinal, FLAGS) & HAS_BOUNDS) == 0 ? 0 : Bounds.WORD_COUNT);
    }

    private boolean hasTermOfEachKind(int ordinal, LongList terms) {
        int start = getTermStart(ordinal);
        int unmatchedKinds = getField(ordinal, FLAGS) & TERM_KINDS;
        for (int index = 0; unmatchedKinds != 0 && index < terms.size(); index++) {
            int kindBit = 1 << Terms.getKind(terms.get(index));
            if ((unmatchedKinds & kindBit) != 0
                    && words.contains(start, getField(ordinal + 1, FIRST_WORD), terms.get(index))) {
                unmatchedKinds &= ~kindBit;
            }
        }
        return unmatchedKinds == 0;
    }

    boolean isParty(int ordinal, ScanFeatures scan, FieldText field) {
        return containsAny(ordinal, 0, getField(ordinal, PARTY_COUNT), scan, field) && !isExempt(ordinal, scan, field);
    }

    private boolean isExempt(int ordinal, ScanFeatures scan, FieldText field) {
        int low = getField(ordinal, FIRST_STRING) + 1 + getField(ordinal, PHRASE_COUNT);
        for (int high = getField(ordinal + 1, FIRST_STRING); low < high; ) {
            int middle = (low + high) >>> 1;
            int order = getString(middle).compareTo(field.getExemptionName(scan.fields));
            if (order == 0) {
                return true;
            } else if (order < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return false;
    }

    /** Of a range of a rule's phrases, it compares with the readings only those whose key the field has. */
    private boolean containsAny(int ordinal, int firstPhrase, int endPhrase, ScanFeatures scan, FieldText field) {
        int start = getKeyStart(ordinal) + firstPhrase;
        int end = getKeyStart(ordinal) + endPhrase;
        scan.steps.addSteps(field.phraseKeys.size());
        int stringShift = getField(ordinal, FIRST_STRING) + 1 - getKeyStart(ordinal);
        for (int fieldKeyIndex = 0; fieldKeyIndex < field.phraseKeys.size(); fieldKeyIndex++) {
            int key = field.phraseKeys.get(fieldKeyIndex);
            for (int index = keys.findLowerBound(start, end, key); index < end && keys.get(index) == key; index++) {
                int string = index + stringShift;
                if (field.contains(scan.fields, text, stringOffsets.get(string), stringOffsets.get(string + 1))) {
                    return true;
                }
            }
        }
        Lattice lattice = field.findLattice();
        if (lattice == null) {
            return false;
        }
        int match = findLatticeMatches(lattice, field).nextSetBit(start + stringShift);
        return match >= 0 && match < end + stringShift;
    }

    /** Adds each rule with a phrase that matches the lattice of {@code field}, which has no keys to look up. */
    void collectLatticeMatches(Lattice lattice, FieldText field, IntList ordinals) {
        BitSet strings = findLatticeMatches(lattice, field);
        int ordinal = 0;
        for (int string = strings.nextSetBit(0);
                string >= 0;
                string = strings.nextSetBit(getField(ordinal + 1, FIRST_STRING))) {
            ordinal = findOrdinalOfString(ordinal, string);
            ordinals.add(ordinal);
        }
    }

    private int findOrdinalOfString(int minOrdinal, int string) {
        int low = minOrdinal;
        for (int high = size - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            if (getField(middle, FIRST_STRING) <= string) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    /** Returns the indexes of the strings that are phrases of the field's kind and match its lattice. */
    private BitSet findLatticeMatches(Lattice lattice, FieldText field) {
        return lattice.matchesByStore.computeIfAbsent(this, _ -> {
            BitSet strings = getLatticeIndex(field.kind, field.getSteps()).findCandidates(lattice);
            for (int string = strings.nextSetBit(0); string >= 0; string = strings.nextSetBit(string + 1)) {
                strings.set(
                        string, field.matchesLattice(text, stringOffsets.get(string), stringOffsets.get(string + 1)));
            }
            return strings;
        });
    }

    /** Most stores never meet a lattice, so its first search builds the index. A race only repeats that. */
    private LatticeIndex getLatticeIndex(int kind, StepCounter steps) {
        LatticeIndex index = latticeIndexByKind.get(kind);
        if (index == null) {
            LongStream.Builder entries = LongStream.builder();
            for (int ordinal = 0; ordinal < size; ordinal++) {
                int firstString = getField(ordinal, FIRST_STRING) + 1;
                int start = firstString + (kind == Terms.PARTY ? 0 : getField(ordinal, PARTY_COUNT));
                int end = firstString + getField(ordinal, kind == Terms.PARTY ? PARTY_COUNT : PHRASE_COUNT);
                steps.addSteps(1 + STEPS_PER_INDEXED_PHRASE * (end - start));
                for (int string = start; string < end; string++) {
                    if (!NameScope.isCopy(text, stringOffsets.get(string))) {
                        entries.add(LatticeIndex.createEntry(
                                string, text, stringOffsets.get(string), stringOffsets.get(string + 1)));
                    }
                }
            }
            index = new LatticeIndex(entries.build().toArray());
            latticeIndexByKind.set(kind, index);
        }
        return index;
    }

    private String getString(int string) {
        return text.subSequence(stringOffsets.get(string), stringOffsets.get(string + 1));
    }

    private int getField(int ordinal, int field) {
        return records.get(ordinal * RECORD_SIZE + field);
    }

    private void addString(String string) {
        text.append(string);
        stringOffsets.add(text.length());
    }

    private void addPhrases(int kind, List<String> phrases) {
        if (phrases.isEmpty()) {
            return;
        }
        long[] keysAndIndexes = new long[phrases.size()];
        for (int index = 0; index < phrases.size(); index++) {
            String phrase = phrases.get(index);
            int key;
            NameScope scope = NameScope.of(phrase.charAt(0));
            if (scope.hasOwnKey()) {
                key = scope.computeKey(phrase, 0, phrase.length());
            } else {
                var hash = PhraseHash.of(phrase);
                addToNewRecord(PREFIX_COUNT, hash.countPrefixes());
                key = hash.getPhraseKey(kind, scope);
            }
            keysAndIndexes[index] = ((long) key << Integer.SIZE) | index;
        }
        if (keysAndIndexes.length > 1) {
            Arrays.sort(keysAndIndexes);
        }
        for (long keyAndIndex : keysAndIndexes) {
            addString(phrases.get((int) keyAndIndex));
            keys.add((int) (keyAndIndex >> Integer.SIZE));
        }
        addToNewRecord(PHRASE_COUNT, phrases.size());
    }

    /** Adds {@code value} to a field of the rule that is being added. The fields after the starts are initially 0. */
    private void addToNewRecord(int field, int value) {
        records.set(size * RECORD_SIZE + field, getField(size, field) + value);
    }

    private void finishRecord() {
        size++;
        int next = records.reserve(RECORD_SIZE);
        records.set(next + FIRST_STRING, stringOffsets.size() - 1);
        records.set(next + FIRST_WORD, words.size());
        records.set(next + FIRST_KEY, keys.size());
    }
}
