package io.shunt.rules;

import static io.shunt.protocol.wire.ScanRecord.CONSIGNEE_FIELD_NUMBER;
import static io.shunt.protocol.wire.ScanRecord.DESCRIPTION_FIELD_NUMBER;
import static io.shunt.protocol.wire.ScanRecord.SHIPPER_FIELD_NUMBER;

import io.shunt.protocol.ScoreRanges;
import io.shunt.protocol.StepCounter;
import io.shunt.protocol.codec.ScanFields;

/**
 * A scan in the form that the index and the conditions test. It normalizes a field on first use. Each thread reuses one
 * instance, so that a scan without a candidate rule allocates nothing.
 */
final class ScanFeatures {
    private static final int MAX_UNSORTED_KEY_COUNT = 16;
    private static final ThreadLocal<ScanFeatures> INSTANCES = new ThreadLocal<>();

    final LongList terms = new LongList(0);

    /** The keys of the phrases that may occur and, after {@link #prepareSearch}, of all terms. */
    final IntList keys = new IntList();

    /** The keys that passed the filter. */
    final IntList rootKeys = new IntList();

    final IntList candidateOrdinals = new IntList();
    int[] point = {};
    /** Narrowed by each comparison of a score. */
    ScoreRanges scoreRanges = ScoreRanges.UNBOUNDED;

    final FieldText shipper = new FieldText(SHIPPER_FIELD_NUMBER, Terms.PARTY);
    final FieldText consignee = new FieldText(CONSIGNEE_FIELD_NUMBER, Terms.PARTY);
    final FieldText description = new FieldText(DESCRIPTION_FIELD_NUMBER, Terms.KEYWORD);
    final FieldText[] texts = {shipper, consignee, description};
    ScanFields fields;
    StepCounter steps = StepCounter.UNLIMITED;

    private final PhraseSearch phrases = new PhraseSearch();
    private final FuzzySearch fuzzyNames = new FuzzySearch();
    private int[] scores;

    private ScanFeatures(ScanFields fields, int[] scores) {
        this.fields = fields;
        this.scores = scores;
    }

    /** Returns the features of {@code scan} for the rules of {@code filter}. They are valid until this thread's next call. */
    static ScanFeatures load(ScanFields scan, int[] scores, KeyFilter filter, MatchingVersion version) {
        return load(scan, scores, filter, version, StepCounter.UNLIMITED);
    }

    /** {@code steps} gets the work on {@code scan} until this thread's next call. */
    static ScanFeatures load(
            ScanFields scan, int[] scores, KeyFilter filter, MatchingVersion version, StepCounter steps) {
        ScanFeatures features = loadTexts(scan, scores, filter, version, steps);
        ScanTerms.extract(scan, filter.getMissingFieldMask(), version, features.terms, steps);
        return features;
    }

    /** Like {@link #load}, without {@link #terms}. */
    static ScanFeatures loadTexts(
            ScanFields scan, int[] scores, KeyFilter filter, MatchingVersion version, StepCounter steps) {
        ScanFeatures features = INSTANCES.get();
        if (features == null) {
            features = new ScanFeatures(scan, scores);
            INSTANCES.set(features);
        }
        features.fields = scan;
        features.scores = scores;
        features.scoreRanges = ScoreRanges.UNBOUNDED;
        features.steps = steps;
        features.shipper.reset(version, steps);
        features.consignee.reset(version, steps);
        features.description.reset(version, steps);
        features.terms.truncate(0);
        features.keys.clear();
        if (filter.getMaxPhraseLength() > 0) {
            features.collectPhraseKeys(filter);
        }
        return features;
    }

    /** Adds the terms to {@link #keys}, and computes {@link #rootKeys} and {@link #point}. */
    void prepareSearch(KeyFilter filter, int dimensionCount) {
        rootKeys.clear();
        rootKeys.addAll(keys);
        // The filter pairs a term only with later ones, so one pass from the last computes and tests the keys.
        int firstTerm = keys.reserve(terms.size());
        for (int index = terms.size() - 1; index >= 0; index--) {
            int key = Terms.computeKey(terms.get(index));
            keys.set(firstTerm + index, key);
            if (filter.hasTerm(keys, firstTerm + index)) {
                rootKeys.add(key);
            }
        }
        // A repeated key only repeats work, which matters when a long field repeats one word or number.
        if (keys.size() > MAX_UNSORTED_KEY_COUNT) {
            keys.sortAndDeduplicate();
            rootKeys.sortAndDeduplicate();
        }
        if (point.length != dimensionCount) {
            point = new int[dimensionCount];
        }
        Bounds.computePoint(fields, scores, point);
    }

    boolean isWithin(Bounds bounds) {
        return bounds.containsMeasures(fields)
                && (bounds.scorerIndex() < 0
                        || compareScore(bounds.scorerIndex(), scores[bounds.scorerIndex()], bounds.minScore()));
    }

    /** Returns whether {@code score} reaches {@code threshold}. Every test of a score must use it. */
    boolean compareScore(int scorerIndex, int score, int threshold) {
        scoreRanges = scoreRanges.addComparison(scorerIndex, score, threshold);
        return score >= threshold;
    }

    private void collectFuzzyKeys(FieldText name, KeyFilter filter) {
        fuzzyNames.collectKeys(name.getReadings(fields), filter, name.phraseKeys, steps);
    }

    private void collectPhraseKeys(KeyFilter filter) {
        phrases.collectKeys(fields, texts, filter);
        if (filter.getMaxFuzzyLength() > 0) {
            collectFuzzyKeys(shipper, filter);
            collectFuzzyKeys(consignee, filter);
        }
        if ((shipper.phraseKeys.size() | consignee.phraseKeys.size() | description.phraseKeys.size()) != 0) {
            for (FieldText text : texts) {
                text.phraseKeys.sortAndDeduplicate();
                keys.addAll(text.phraseKeys);
            }
        }
    }
}
