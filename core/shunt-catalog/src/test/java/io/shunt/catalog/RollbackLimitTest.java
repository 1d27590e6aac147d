package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.RuleCodec;
import io.shunt.protocol.wire.CatalogRequest;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RollbackLimitTest {
    /** Short rules reach the limit of their count, and long ones that of their bytes. */
    @ParameterizedTest
    @ValueSource(ints = {0, 4_000})
    void rollbackReturnsToAVersionThatUsedTheReserveButNoRevertExceedsIt(int noteLength) {
        TestCluster cluster = new TestCluster(1, 0);
        Conditions conditions = Conditions.builder().minWeightG(1L).build();
        String note = "n".repeat(noteLength);
        IntFunction<Rule> createRule = index -> new Rule("r" + (1_000_000 + index), Action.BLOCK, note, conditions);
        int ruleCount = Math.min(
                Limits.MAX_RULE_COUNT,
                (60 << 20) / RuleCodec.encode(createRule.apply(0)).getSerializedSize());
        List<Rule> rules =
                IntStream.range(0, ruleCount + 10_001).mapToObj(createRule).toList();
        cluster.change(rules.subList(0, ruleCount), List.of());
        cluster.change(List.of(rules.get(ruleCount)), List.of());
        List<Rule> deletedRules = rules.subList(0, 10_001);
        cluster.callSuccessfully(encodeConfirmed(
                RuleChange.of(List.of(), deletedRules.stream().map(Rule::id).toList())));

        assertThat(cluster.callSuccessfully(encodeConfirmed(RuleChange.rollBackToVersion(2)))
                        .getVersion())
                .isEqualTo(4);

        cluster.callSuccessfully(encodeConfirmed(RuleChange.revertVersion(4)));
        cluster.change(rules.subList(ruleCount + 1, ruleCount + 10_001), List.of());
        cluster.assertRefused(
                encodeConfirmed(RuleChange.revertVersion(5)), ErrorCode.LIMIT_EXCEEDED, "expected at most");
    }

    private static CatalogRequest encodeConfirmed(RuleChange change) {
        return CatalogCodec.encodeChange(change.withAllowMassDelete(true));
    }
}
