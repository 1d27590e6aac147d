package io.shunt.query.execution.result;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.RuleMatcher;
import io.shunt.api.Verdict;
import io.shunt.protocol.codec.MatchCodec;
import io.shunt.protocol.wire.TaskOutput;
import io.shunt.query.admission.HeapBudget;
import io.shunt.query.admission.MemoryBudget;
import io.shunt.query.cost.Lane;
import io.shunt.rules.DeltaIndex;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MatchPoolTest {
    private final MatchPool pool = new MatchPool(null);

    @Test
    void decodesEqualMatchesOnce() {
        DeltaIndex.CountedMatch match = pool.decodeMatch(encodeMatch(1));

        assertThat(match.match()).isEqualTo(new RuleMatcher.Match(Verdict.BLOCK, List.of("horn", "ivory")));
        assertThat(pool.decodeMatch(encodeMatch(1))).isSameAs(match);
        assertThat(pool.decodeMatch(encodeMatch(2)).blockingRuleCount()).isEqualTo(2);
        assertThat(pool.decodeMatch(null).match()).isEqualTo(RuleMatcher.Match.CLEAR);
    }

    @Test
    void createsNoObjectsForTheIdsOfALargeMatch() {
        List<String> ruleIds =
                IntStream.range(0, 20_000).mapToObj(index -> "é" + index).toList();
        var expected = new DeltaIndex.CountedMatch(new RuleMatcher.Match(Verdict.BLOCK, ruleIds), 7);

        DeltaIndex.CountedMatch decoded = pool.decodeMatch(TaskOutput.Match.newBuilder()
                .setBlocked(true)
                .addAllRuleIds(ruleIds)
                .setBlockingRuleCount(7)
                .build()
                .toByteString());

        for (DeltaIndex.CountedMatch match : List.of(decoded, PackedRuleIds.packIfLarge(expected))) {
            assertThat(match).isEqualTo(expected);
            assertThat(match.match().ruleIds()).isInstanceOf(PackedRuleIds.class);
        }
    }

    @Test
    void reservesMemoryForEachDistinctSetOfShadowRules() {
        var budget = new MemoryBudget(new HeapBudget(1L << 30));
        var chargedPool = new MatchPool(budget.createReservation(Lane.SWEEP, 1L));
        chargedPool.replaceMatch(null, createShadowMatch(0));
        long firstBytes = budget.getUsedBytes();

        chargedPool.replaceMatch(null, createShadowMatch(0));
        assertThat(budget.getUsedBytes()).isEqualTo(firstBytes);
        IntStream.range(1, 1_000).forEach(index -> chargedPool.replaceMatch(null, createShadowMatch(index)));

        assertThat(budget.getUsedBytes() - firstBytes).isGreaterThan(999 * 32 * 4);
    }

    @Test
    void retainsABoundedNumberOfEncodingsWithShadowRules() {
        IntStream.range(0, 2_000)
                .forEach(index -> pool.decodeMatch(
                        MatchCodec.encode(createShadowMatch(index), 0).toByteString()));
        ByteString encoding = MatchCodec.encode(createShadowMatch(2_000), 0).toByteString();

        DeltaIndex.CountedMatch first = pool.decodeMatch(encoding);
        DeltaIndex.CountedMatch second = pool.decodeMatch(encoding);

        assertThat(second).isNotSameAs(first);
        assertThat(second.match()).isSameAs(first.match()).isEqualTo(createShadowMatch(2_000));
    }

    private static RuleMatcher.Match createShadowMatch(int firstIndex) {
        List<String> ids = IntStream.range(firstIndex, firstIndex + 32)
                .mapToObj("%040d"::formatted)
                .toList();
        return new RuleMatcher.Match(Verdict.CLEAR, List.of(), ids, /* isShadowTruncated= */ false);
    }

    private static ByteString encodeMatch(int blockingRuleCount) {
        return TaskOutput.Match.newBuilder()
                .setBlocked(true)
                .addAllRuleIds(List.of("horn", "ivory"))
                .setBlockingRuleCount(blockingRuleCount)
                .build()
                .toByteString();
    }
}
