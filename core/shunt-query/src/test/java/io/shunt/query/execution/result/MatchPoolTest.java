package io.shunt.query.execution.result;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.RuleMatcher;
import io.shunt.api.Verdict;
import io.shunt.protocol.wire.TaskOutput;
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

    private static ByteString encodeMatch(int blockingRuleCount) {
        return TaskOutput.Match.newBuilder()
                .setBlocked(true)
                .addAllRuleIds(List.of("horn", "ivory"))
                .setBlockingRuleCount(blockingRuleCount)
                .build()
                .toByteString();
    }
}
