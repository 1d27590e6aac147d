package io.shunt.rules;

import static io.shunt.protocol.wire.ScanRecord.CONSIGNEE_FIELD_NUMBER;
import static io.shunt.protocol.wire.ScanRecord.DESCRIPTION_FIELD_NUMBER;
import static io.shunt.protocol.wire.ScanRecord.DESTINATION_FIELD_NUMBER;
import static io.shunt.protocol.wire.ScanRecord.HS_CODE_FIELD_NUMBER;
import static io.shunt.protocol.wire.ScanRecord.ORIGIN_FIELD_NUMBER;
import static io.shunt.protocol.wire.ScanRecord.SCANNER_FIELD_NUMBER;
import static io.shunt.protocol.wire.ScanRecord.SHIPPER_FIELD_NUMBER;
import static io.shunt.protocol.wire.ScanRecord.UN_NUMBER_FIELD_NUMBER;

import io.shunt.api.CountryCodes;
import io.shunt.protocol.StepBudget;
import io.shunt.protocol.StepCounter;
import io.shunt.protocol.codec.ScanFields;
import io.shunt.protocol.codec.ScanParser;
import io.shunt.protocol.codec.ValueDictionary;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Divides the enforcing rules of one matching version among 63 bits. The mask of a field's value has the bit of each rule whose
 * condition on that field the value may meet, and of each rule without one. Rules that share a bit only add false positives. Not
 * thread-safe.
 */
final class RuleMasks {
    /** About 10 ms. A replica's filter passes a costlier row, so that only the coordinator tests it in full. */
    static final long MAX_STEP_COUNT = 10L * StepBudget.MAX_STEP_COUNT;

    /** Set for a value that a {@code missing} condition takes as absent. */
    static final long MISSING_BIT = Long.MIN_VALUE;

    private static final int BIT_COUNT = Long.SIZE - 1;
    private static final int MAX_KEY_SLOT_COUNT = 1 << 16;
    private static final int MEMO_ENTRY_BYTES = 48;
    private static final int[] NO_SCORES = {};

    /** The fields that have a mask, in the form of {@link KeyFilter#getMissingFieldMask}. */
    private static final int MASKED_FIELDS =
            ((2 << DESCRIPTION_FIELD_NUMBER) - (1 << SHIPPER_FIELD_NUMBER)) >> SCANNER_FIELD_NUMBER;

    private final KeyFilter filter;
    private final MatchingVersion version;
    private final ScanParser parser = new ScanParser();

    /** A Bloom filter for each bit: a key sets the bits of its rules in two slots. */
    private final long[] bitsByKeySlot;

    private final long[] unconstrainedBitsByKind = new long[Terms.KIND_COUNT];
    private final Memo[] memoByField = new Memo[DESCRIPTION_FIELD_NUMBER + 1];
    /** The masks of each code as an origin and as a destination, or {@link #MISSING_BIT} before their first use. */
    private final long[] maskByCountry = new long[2 * (Terms.getCountryValue('Z', 'Z') + 1)];

    private final LongList hsTerms = new LongList(0);
    private long usedBits;
    /** The kinds of which some rule has a key. */
    private int testedKinds;

    // For each bit, ranges that include the bounds of all its rules.
    private final long[] minWeightsG = new long[BIT_COUNT];
    private final long[] maxWeightsG = new long[BIT_COUNT];
    private final long[] minValuesCents = new long[BIT_COUNT];
    private final long[] maxValuesCents = new long[BIT_COUNT];
    private long unboundedBits;

    /** The masks of the values that earlier blocks had. */
    private static final class Memo {
        final ValueDictionary values = new ValueDictionary();
        long[] masks = new long[16];
    }

    /** {@code filter} has {@code rules}. */
    RuleMasks(RuleStore rules, KeyFilter filter, MatchingVersion version) {
        this.filter = filter;
        this.version = version;
        bitsByKeySlot = new long
                [Math.min(MAX_KEY_SLOT_COUNT, 64 * Integer.highestOneBit(Math.min(rules.size(), 1 << 16) + 64))];
        Arrays.setAll(memoByField, _ -> new Memo());
        Arrays.fill(maskByCountry, MISSING_BIT);
        Arrays.fill(minWeightsG, Long.MAX_VALUE);
        Arrays.fill(minValuesCents, Long.MAX_VALUE);
        // A bit is selective only if its rules test the same fields, so each such shape gets bits of its own.
        Map<Integer, Integer> indexByShape = new HashMap<>();
        for (int ordinal = 0; ordinal < rules.size(); ordinal++) {
            indexByShape.putIfAbsent(computeShape(rules, ordinal), indexByShape.size());
        }
        int bitsPerShape = Math.max(1, BIT_COUNT / Math.max(1, indexByShape.size()));
        int[] ruleCounts = new int[indexByShape.size()];
        for (int ordinal = 0; ordinal < rules.size(); ordinal++) {
            if (!rules.isShadow(ordinal)) {
                int shapeIndex = indexByShape.getOrDefault(computeShape(rules, ordinal), 0);
                addRule(
                        rules,
                        ordinal,
                        (shapeIndex * bitsPerShape + ruleCounts[shapeIndex]++ % bitsPerShape) % BIT_COUNT);
            }
        }
        if ((filter.getMissingFieldMask() & ~MASKED_FIELDS) != 0) {
            unconstrainedBitsByKind[Terms.MISSING] = usedBits;
        }
    }

    private static int computeShape(RuleStore rules, int ordinal) {
        Bounds bounds = rules.findBounds(ordinal);
        int weightFlag = bounds == null || bounds.minWeightG() == Long.MIN_VALUE ? 0 : 1;
        int valueFlag = bounds == null || bounds.minValueCents() == Long.MIN_VALUE ? 0 : 2;
        return findKinds(rules, ordinal) | (weightFlag | valueFlag) << Terms.KIND_COUNT;
    }

    private static int findKinds(RuleStore rules, int ordinal) {
        int kinds = 0;
        for (int index = rules.getKeyStart(ordinal); index < rules.getKeyEnd(ordinal); index++) {
            kinds |= 1 << Terms.getKind(rules.getKey(index));
        }
        return kinds;
    }

    private void addRule(RuleStore rules, int ordinal, int bitIndex) {
        long bit = 1L << bitIndex;
        int kinds = findKinds(rules, ordinal);
        usedBits |= bit;
        testedKinds |= kinds;
        for (int kind = 0; kind < Terms.KIND_COUNT; kind++) {
            unconstrainedBitsByKind[kind] |= (kinds & 1 << kind) == 0 ? bit : 0;
        }
        for (int index = rules.getKeyStart(ordinal); index < rules.getKeyEnd(ordinal); index++) {
            bitsByKeySlot[getKeySlot(rules.getKey(index))] |= bit;
            bitsByKeySlot[getKeySlot(Terms.mix(rules.getKey(index)))] |= bit;
        }
        Bounds bounds = rules.findBounds(ordinal);
        if (bounds == null) {
            unboundedBits |= bit;
            return;
        }
        minWeightsG[bitIndex] = Math.min(minWeightsG[bitIndex], bounds.minWeightG());
        maxWeightsG[bitIndex] = Math.max(maxWeightsG[bitIndex], bounds.maxWeightG());
        minValuesCents[bitIndex] = Math.min(minValuesCents[bitIndex], bounds.minValueCents());
        maxValuesCents[bitIndex] = Math.max(maxValuesCents[bitIndex], bounds.maxValueCents());
    }

    private long findKeyBits(int key) {
        long bits = bitsByKeySlot[getKeySlot(key)];
        return bits == 0 ? 0 : bits & bitsByKeySlot[getKeySlot(Terms.mix(key))];
    }

    private int getKeySlot(int key) {
        return (int) ((Integer.toUnsignedLong(key) * bitsByKeySlot.length) >>> Integer.SIZE);
    }

    long getHeapBytes() {
        return (long) Long.BYTES * (bitsByKeySlot.length + maskByCountry.length);
    }

    long getUsedBits() {
        return usedBits;
    }

    /** Returns the bits that have a rule without a condition of {@code kind}. */
    long getUnconstrainedBits(int kind) {
        return unconstrainedBitsByKind[kind];
    }

    boolean testsField(int field) {
        return (testedKinds & 1 << getKind(field)) != 0 || testsAbsence(field);
    }

    boolean testsAbsence(int field) {
        return (filter.getMissingFieldMask() & 1 << (field - SCANNER_FIELD_NUMBER)) != 0;
    }

    /** Returns whether the bounds of a rule with a bit of {@code mask} may hold. */
    boolean hasBoundsFor(long mask, long weightG, long valueCents) {
        if ((mask & unboundedBits) != 0) {
            return true;
        }
        for (long rest = mask; rest != 0; rest &= rest - 1) {
            int index = Long.numberOfTrailingZeros(rest);
            if (weightG >= minWeightsG[index]
                    && weightG <= maxWeightsG[index]
                    && valueCents >= minValuesCents[index]
                    && valueCents <= maxValuesCents[index]) {
                return true;
            }
        }
        return false;
    }

    /** Replaces the largest memo by an empty one if all together exceed {@code maxBytes}. */
    void limitMemos(long maxBytes) {
        long totalBytes = 0;
        int largestField = 0;
        for (int field = 0; field < memoByField.length; field++) {
            totalBytes += getMemoBytes(field);
            largestField = getMemoBytes(field) > getMemoBytes(largestField) ? field : largestField;
        }
        if (totalBytes > maxBytes) {
            memoByField[largestField] = new Memo();
        }
    }

    private long getMemoBytes(int field) {
        ValueDictionary values = memoByField[field].values;
        return (long) MEMO_ENTRY_BYTES * values.size() + values.getByteCount();
    }

    /** Returns the mask of the UTF-8 text in a range of {@code bytes}. */
    long getValueMask(int field, byte[] bytes, int start, int end) {
        return switch (field) {
            case ORIGIN_FIELD_NUMBER, DESTINATION_FIELD_NUMBER -> getCountryMask(field, bytes, start, end);
            case HS_CODE_FIELD_NUMBER -> getHsCodeMask(bytes, start, end);
            case UN_NUMBER_FIELD_NUMBER -> lookUpMask(field, bytes, start, end);
            default -> getTextMask(field, bytes, start, end);
        };
    }

    private long getCountryMask(int field, byte[] bytes, int start, int end) {
        if (end != start + 2 || !CountryCodes.isAssigned((char) bytes[start], (char) bytes[start + 1])) {
            return lookUpMask(field, bytes, start, end);
        }
        int index = 2 * Terms.getCountryValue(bytes[start], bytes[start + 1]) + field - ORIGIN_FIELD_NUMBER;
        if (maskByCountry[index] == MISSING_BIT) {
            maskByCountry[index] = lookUpMask(field, bytes, start, end);
        }
        return maskByCountry[index];
    }

    /** There are so many codes that a regular one is parsed faster than it is looked up. */
    private long getHsCodeMask(byte[] bytes, int start, int end) {
        hsTerms.truncate(0);
        if (!ScanTerms.tryAddHsCode(bytes, start, end, version, hsTerms) || hsTerms.size() == 0) {
            return lookUpMask(HS_CODE_FIELD_NUMBER, bytes, start, end);
        }
        return computeTermMask(Terms.HS_PREFIX, hsTerms);
    }

    /** Most text is ruled out faster than it is looked up. Text that starts with a visible ASCII character is not blank. */
    private long getTextMask(int field, byte[] bytes, int start, int end) {
        int kind = getKind(field);
        if (start == end || bytes[start] <= ' ' || (kind == Terms.PARTY && filter.getMaxFuzzyLength() > 0)) {
            return lookUpMask(field, bytes, start, end);
        }
        if (!filter.getTrigrams(kind).mayOccur(bytes, start, end)) {
            return unconstrainedBitsByKind[kind];
        }
        // With many phrases, all text gets here, and only that which needs a normalization repays a lookup.
        return isAscii(bytes, start, end)
                ? computePhraseMask(
                        kind,
                        ScanFeatures.loadTexts(
                                parser.createSingleField(field, bytes, start, end),
                                NO_SCORES,
                                filter,
                                version,
                                StepCounter.UNLIMITED))
                : lookUpMask(field, bytes, start, end);
    }

    private static boolean isAscii(byte[] bytes, int start, int end) {
        int allBits = 0;
        for (int index = start; index < end; index++) {
            allBits |= bytes[index];
        }
        return allBits >= 0;
    }

    private long lookUpMask(int field, byte[] bytes, int start, int end) {
        Memo memo = memoByField[field];
        int previousCount = memo.values.size();
        int index = memo.values.addValue(bytes, start, end);
        if (index == previousCount) {
            if (index == memo.masks.length) {
                memo.masks = Arrays.copyOf(memo.masks, 2 * index);
            }
            // An exception must not leave an entry that rules rows out.
            memo.masks[index] = -1;
            try {
                memo.masks[index] = computeMask(field, parser.createSingleField(field, bytes, start, end));
            } catch (StepCounter.AbortException _) {
                // The value rules no row out.
            }
        }
        return memo.masks[index];
    }

    /** {@code scan} has no other field, so the matcher itself extracts the keys of the value. */
    private long computeMask(int field, ScanFields scan) {
        ScanFeatures features = ScanFeatures.load(scan, NO_SCORES, filter, version, new StepBudget(MAX_STEP_COUNT));
        int kind = getKind(field);
        long mask = computeTermMask(kind, features.terms) | computePhraseMask(kind, features);
        long missingTerm = Terms.create(Terms.MISSING, field - SCANNER_FIELD_NUMBER);
        for (int index = 0; index < features.terms.size(); index++) {
            mask |= features.terms.get(index) == missingTerm ? MISSING_BIT : 0;
        }
        return mask;
    }

    private long computePhraseMask(int kind, ScanFeatures features) {
        long mask = unconstrainedBitsByKind[kind];
        for (FieldText text : features.texts) {
            mask |= text.findLattice() == null ? 0 : usedBits;
        }
        for (int index = 0; index < features.keys.size(); index++) {
            mask |= findKeyBits(features.keys.get(index));
        }
        return mask;
    }

    private long computeTermMask(int kind, LongList terms) {
        long mask = unconstrainedBitsByKind[kind];
        for (int index = 0; index < terms.size(); index++) {
            long term = terms.get(index);
            mask |= Terms.getKind(term) == kind ? findKeyBits(Terms.computeKey(term)) : 0;
        }
        return mask;
    }

    private static int getKind(int field) {
        return switch (field) {
            case SHIPPER_FIELD_NUMBER, CONSIGNEE_FIELD_NUMBER -> Terms.PARTY;
            case ORIGIN_FIELD_NUMBER -> Terms.ORIGIN;
            case DESTINATION_FIELD_NUMBER -> Terms.DESTINATION;
            case HS_CODE_FIELD_NUMBER -> Terms.HS_PREFIX;
            case UN_NUMBER_FIELD_NUMBER -> Terms.UN_NUMBER;
            case DESCRIPTION_FIELD_NUMBER -> Terms.KEYWORD;
            default -> throw new IllegalArgumentException("field=" + field + " has no mask");
        };
    }
}
