package io.shunt.storage.statistics;

import io.shunt.protocol.wire.RuleHits;
import io.shunt.protocol.wire.RuleSample;
import io.shunt.protocol.wire.StatisticsQuery;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts the distinct scan keys of each rule in bounded memory. Beyond the bound, the rules with the most keys keep only those that
 * start with some zero bits. Every counter then keeps the same keys, so their samples show what they have in common. Not thread-safe.
 */
public final class RuleCounter {
    private record RuleKey(String ruleId, boolean isShadow) {}

    private final Map<RuleKey, KeySample> sampleByRule = new LinkedHashMap<>();
    private final int maxKeyCount;

    /** At least the number of keys in all samples. */
    private long keyCount;

    /** The counts are exact up to {@code maxKeyCount} distinct keys of all rules. The counter holds up to twice as many. */
    public RuleCounter(int maxKeyCount) {
        this.maxKeyCount = maxKeyCount;
    }

    /** Adds the entries of one group within the minutes of {@code query}. */
    public void addHits(RuleHits hits, int groupId, StatisticsQuery query) {
        for (RuleHits.Entry entry : hits.getEntriesList()) {
            if (entry.getGroupId() == groupId
                    && entry.getMinute() >= query.getFromMinute()
                    && entry.getMinute() < query.getToMinute()) {
                KeySample sample = getSample(entry.getRuleId(), entry.getIsShadow());
                for (int index = 0; index < entry.getScanKeysCount(); index++) {
                    keyCount += sample.tryAdd(entry.getScanKeys(index)) ? 1 : 0;
                }
            }
        }
        reduceIfFull();
    }

    /** Adds what {@link #createSamples} of another counter returned. That counter is one of {@code copyCount} with about the same keys. */
    public void addSamples(List<RuleSample> samples, int copyCount) {
        for (RuleSample sample : samples) {
            getSample(sample.getRuleId(), sample.getIsShadow()).merge(sample, copyCount);
            keyCount += sample.getScanKeysCount();
        }
        reduceIfFull();
    }

    /** Returns whether a count is an estimate. */
    public boolean isEstimated() {
        return sampleByRule.values().stream().anyMatch(KeySample::isEstimated);
    }

    /** Returns the count of each rule without keys. */
    public List<RuleSample> createCounts() {
        return sampleByRule.entrySet().stream()
                .map(entry ->
                        encodeRule(entry.getKey(), entry.getValue().countKeys()).build())
                .toList();
    }

    /** Returns the count of each rule, with at most {@code maxSampledCount} keys in all. The counter must not be used afterwards. */
    public List<RuleSample> createSamples(int maxSampledCount) {
        List<RuleSample.Builder> samples = sampleByRule.entrySet().stream()
                .map(entry -> encodeRule(entry.getKey(), entry.getValue().countKeys()))
                .toList();
        reduceKeys(maxSampledCount);
        return samples.stream()
                .map(sample ->
                        getSample(sample.getRuleId(), sample.getIsShadow()).encodeKeys(sample))
                .toList();
    }

    private static RuleSample.Builder encodeRule(RuleKey rule, long scanCount) {
        return RuleSample.newBuilder()
                .setRuleId(rule.ruleId())
                .setIsShadow(rule.isShadow())
                .setScanCount(scanCount);
    }

    private KeySample getSample(String ruleId, boolean isShadow) {
        return sampleByRule.computeIfAbsent(new RuleKey(ruleId, isShadow), _ -> new KeySample());
    }

    private void reduceIfFull() {
        if (keyCount > 2L * maxKeyCount) {
            reduceKeys(maxKeyCount);
        }
    }

    private void reduceKeys(int targetCount) {
        sampleByRule.values().forEach(KeySample::compact);
        keyCount = sampleByRule.values().stream().mapToLong(KeySample::getSize).sum();
        while (keyCount > targetCount) {
            int maxSize = sampleByRule.values().stream()
                    .mapToInt(KeySample::getSize)
                    .max()
                    .orElseThrow();
            for (KeySample sample : sampleByRule.values()) {
                if (sample.getSize() > maxSize / 2) {
                    keyCount -= sample.halve();
                }
            }
        }
    }
}
