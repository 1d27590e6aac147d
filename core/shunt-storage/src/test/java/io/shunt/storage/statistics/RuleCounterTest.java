package io.shunt.storage.statistics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.shunt.protocol.wire.RuleHits;
import io.shunt.protocol.wire.RuleSample;
import io.shunt.protocol.wire.StatisticsQuery;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RuleCounterTest {
    private static final List<Long> KEYS = new Random(1).longs(100_000).boxed().toList();

    private final RuleCounter coordinator = new RuleCounter(4_000);

    @Test
    void sampledCountsOfEqualReplicasAndDisjointGroupsAreExact() {
        for (int replica = 0; replica < 2; replica++) {
            coordinator.addSamples(countKeys(KEYS.subList(0, 70_001), 1 << 20), 2);
            coordinator.addSamples(countKeys(KEYS.subList(70_001, 100_000), 1 << 20), 2);
        }

        assertThat(coordinator.createCounts()).map(RuleSample::getScanCount).containsExactly(100_000L, 3L);
        assertThat(coordinator.isEstimated()).isTrue();
    }

    @Test
    void estimatesTheOverlapOfGroups() {
        coordinator.addSamples(countKeys(KEYS.subList(0, 70_000), 1 << 20), 1);
        coordinator.addSamples(countKeys(KEYS.subList(40_000, 100_000), 1 << 20), 1);

        assertThat(coordinator.createCounts().getFirst().getScanCount()).isCloseTo(100_000, withinPercentage(3));
    }

    @Test
    void replicaBeyondItsBoundEstimatesOnlyItsLargestCounts() {
        List<RuleSample> samples = countKeys(KEYS, 10_000);

        assertThat(samples.getFirst().getScanCount()).isCloseTo(100_000, withinPercentage(4));
        assertThat(samples.getLast().getScanCount()).isEqualTo(3);
        assertThat(samples.stream().mapToInt(RuleSample::getScanKeysCount).sum())
                .isLessThanOrEqualTo(2_000);
    }

    /** Returns the page of a replica that has each key twice for one rule, and three keys for another. */
    private static List<RuleSample> countKeys(List<Long> keys, int maxKeyCount) {
        RuleHits.Builder hits = RuleHits.newBuilder();
        hits.addEntriesBuilder().setRuleId("broad").addAllScanKeys(keys).addAllScanKeys(keys);
        hits.addEntriesBuilder().setRuleId("narrow").addAllScanKeys(KEYS.subList(0, 3));
        var counter = new RuleCounter(maxKeyCount);
        counter.addHits(
                hits.build(), 0, StatisticsQuery.newBuilder().setToMinute(1).build());
        return counter.createSamples(2_000);
    }
}
