package io.shunt.rules;

import static io.shunt.protocol.wire.ScanRecord.CONSIGNEE_FIELD_NUMBER;
import static io.shunt.protocol.wire.ScanRecord.DESCRIPTION_FIELD_NUMBER;
import static io.shunt.protocol.wire.ScanRecord.SHIPPER_FIELD_NUMBER;

import io.shunt.protocol.ScanFields;
import org.jspecify.annotations.Nullable;

/**
 * A scan in the form that the index and the conditions test. It normalizes a field on first use. Each thread reuses one
 * instance, so that a scan without a candidate rule allocates nothing.
 */
final class ScanFeatures {
    private static final int MAX_UNSORTED_KEY_COUNT = 16;
    private static final ThreadLocal<ScanFeatures> INSTANCES = new ThreadLocal<>();

    final LongList terms = new LongList(0);

    /** The keys of all terms, and of the phrases that may occur. */
    final IntList keys = new IntList();

    /** The keys that passed the filter. */
    final IntList rootKeys = new IntList();

    final IntList candidateOrdinals = new IntList();
    int[] point = {};

    private final PhraseSearch phrases = new PhraseSearch();
    private ScanFields scan;
    private int[] scores;
    private @Nullable NormalizedText shipper;
    private @Nullable NormalizedText consignee;
    private @Nullable NormalizedText description;

    private ScanFeatures(ScanFields scan, int[] scores) {
        this.scan = scan;
        this.scores = scores;
    }

    /** Returns the features of {@code scan}, which are valid until this thread's next call. */
    static ScanFeatures load(ScanFields scan, int[] scores) {
        ScanFeatures features = INSTANCES.get();
        if (features == null) {
            features = new ScanFeatures(scan, scores);
            INSTANCES.set(features);
        }
        features.scan = scan;
        features.scores = scores;
        features.shipper = null;
        features.consignee = null;
        features.description = null;
        features.terms.clear();
        Terms.extract(scan, features.terms);
        return features;
    }

    /** Computes {@link #keys}, {@link #rootKeys} and {@link #point}. */
    void prepareSearch(KeyFilter filter, int dimensionCount) {
        rootKeys.clear();
        keys.clear();
        phrases.collectKeys(scan, filter, keys);
        int phraseKeyCount = keys.size();
        for (int index = 0; index < terms.size(); index++) {
            keys.add(Terms.computeKey(terms.get(index)));
        }
        for (int index = 0; index < keys.size(); index++) {
            if (index < phraseKeyCount || filter.hasTerm(keys, index)) {
                rootKeys.add(keys.get(index));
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
        Bounds.computePoint(scan, scores, point);
    }

    boolean isWithin(Bounds bounds) {
        return bounds.contains(scan, scores);
    }

    NormalizedText getShipper() {
        if (shipper == null) {
            shipper = new NormalizedText(scan.getText(SHIPPER_FIELD_NUMBER));
        }
        return shipper;
    }

    NormalizedText getConsignee() {
        if (consignee == null) {
            consignee = new NormalizedText(scan.getText(CONSIGNEE_FIELD_NUMBER));
        }
        return consignee;
    }

    NormalizedText getDescription() {
        if (description == null) {
            description = new NormalizedText(scan.getText(DESCRIPTION_FIELD_NUMBER));
        }
        return description;
    }
}
