package io.shunt.examples;

import io.shunt.api.Scan;
import io.shunt.api.Scorer;
import java.util.Map;

/**
 * Scores a parcel from 0 to 1000 by its declared value per gram. Like every scorer it is deterministic, thread-safe and
 * free of side effects, because a row can be scored on any worker and more than once.
 */
public final class ValueDensityScorer implements Scorer {
    private static final int MAX_SCORE = 1_000;

    private final double maxCentsPerGram;

    /** Reads the setting {@code max_cents_per_gram}: the density that gets the highest score, 100 by default. */
    public ValueDensityScorer(Map<String, String> settings) {
        maxCentsPerGram = Double.parseDouble(settings.getOrDefault("max_cents_per_gram", "100"));
        if (!(maxCentsPerGram > 0)) {
            throw new IllegalArgumentException("max_cents_per_gram=" + maxCentsPerGram + ", expected more than 0");
        }
    }

    /** Returns 0 if the value or the weight is absent. A rule's {@code missing} condition can match those scans. */
    @Override
    public int score(Scan scan) {
        if (scan.valueCents() == null || scan.weightG() == null) {
            return 0;
        }
        double centsPerGram = (double) scan.valueCents() / Math.max(1, scan.weightG());
        return (int) Math.min(MAX_SCORE, MAX_SCORE * centsPerGram / maxCentsPerGram);
    }
}
