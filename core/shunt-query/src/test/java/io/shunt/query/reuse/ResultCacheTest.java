package io.shunt.query.reuse;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.RowKey;
import io.shunt.api.RuleMatcher;
import io.shunt.api.Verdict;
import io.shunt.protocol.ScorerSet;
import io.shunt.query.plan.Snapshot;
import io.shunt.rules.DeltaIndex;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResultCacheTest {
    private static final int MAX_BYTES = 1 << 20;
    private static final Snapshot SNAPSHOT = createSnapshot(1, 11, 1);

    private final ResultCache cache = new ResultCache(MAX_BYTES);
    private final SplittableRandom random = new SplittableRandom(1);

    /** With many distinct verdicts, those fill a generation before its rows do. */
    @ParameterizedTest
    @ValueSource(ints = {1, 100_000})
    void staysWithinItsLimitAndKeepsTheNewestRows(int distinctVerdictCount) {
        List<RowKey> keys = IntStream.range(0, 100_000).mapToObj(_ -> drawKey()).toList();
        for (int index = 0; index < keys.size(); index++) {
            cache.putResult(
                    keys.get(index), SNAPSHOT, createResult(SNAPSHOT, index, "r" + index % distinctVerdictCount));
            assertThat(cache.sumHeapBytes()).isLessThan(MAX_BYTES * 101L / 100);
        }

        int retainedCount = (int) cache.countRows();
        assertThat(retainedCount).isGreaterThan(distinctVerdictCount == 1 ? 19_000 : 1_000);
        for (int index = 0; index < keys.size(); index++) {
            RowResult result = cache.findResult(keys.get(index), SNAPSHOT);
            if (index < keys.size() - retainedCount) {
                assertThat(result).isNull();
            } else {
                assertThat(result.scores()).containsExactly(index);
                assertThat(result.verdict().match().match().ruleIds())
                        .containsExactly("r" + index % distinctVerdictCount);
            }
        }
    }

    @Test
    void separatesScorerVersionsWithAnyNumberOfScores() {
        RowKey key = drawKey();
        Snapshot other = createSnapshot(1, 12, 3);
        cache.putResult(key, SNAPSHOT, createResult(SNAPSHOT, 5, "a"));
        assertThat(cache.findResult(key, other)).isNull();

        cache.putResult(key, other, new RowResult(new int[] {1, 2, 3}, null));

        assertThat(cache.findResult(key, SNAPSHOT).scores()).containsExactly(5);
        assertThat(cache.findResult(key, other).scores()).containsExactly(1, 2, 3);
    }

    @Test
    void comparesEveryBitOfAKey() {
        RowKey key = drawKey();
        cache.putResult(key, SNAPSHOT, createResult(SNAPSHOT, 5, "a"));

        for (int bit = 0; bit < Long.SIZE; bit++) {
            assertThat(cache.findResult(new RowKey(key.high() ^ (1L << bit), key.low()), SNAPSHOT))
                    .isNull();
            assertThat(cache.findResult(new RowKey(key.high(), key.low() ^ (1L << bit)), SNAPSHOT))
                    .isNull();
        }
    }

    @Test
    void keepsTheNewestVerdictWithItsOwnScores() {
        RowKey key = drawKey();
        Snapshot newer = createSnapshot(2, 11, 1);
        cache.putResult(key, newer, createResult(newer, 2, "new"));

        cache.putResult(key, SNAPSHOT, createResult(SNAPSHOT, 1, "old"));
        cache.putResult(key, SNAPSHOT, new RowResult(new int[] {3}, null));

        RowResult result = cache.findResult(key, SNAPSHOT);
        assertThat(result.verdict().snapshot()).isEqualTo(newer);
        assertThat(result.scores()).containsExactly(2);
    }

    @Test
    void worksWithALimitBelowOneRow() {
        var tinyCache = new ResultCache(1);
        for (int index = 0; index < 100; index++) {
            RowKey key = drawKey();
            tinyCache.putResult(key, SNAPSHOT, createResult(SNAPSHOT, index, "a"));

            assertThat(tinyCache.findResult(key, SNAPSHOT).scores()).containsExactly(index);
            assertThat(tinyCache.findResult(drawKey(), SNAPSHOT)).isNull();
        }
    }

    private RowKey drawKey() {
        return new RowKey(random.nextLong(), random.nextLong());
    }

    private static Snapshot createSnapshot(long ruleVersion, long scorerDigest, int scorerCount) {
        return new Snapshot(
                ruleVersion,
                ByteString.EMPTY,
                4,
                scorerDigest,
                Collections.nCopies(scorerCount, "risk"),
                ScorerSet.NONE);
    }

    private static RowResult createResult(Snapshot snapshot, int score, String ruleId) {
        return RowResult.create(
                new int[] {score},
                snapshot,
                new DeltaIndex.CountedMatch(new RuleMatcher.Match(Verdict.BLOCK, List.of(ruleId)), 1));
    }
}
