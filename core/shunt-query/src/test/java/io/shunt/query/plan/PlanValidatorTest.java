package io.shunt.query.plan;

import static io.shunt.query.Fixtures.SNAPSHOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Named.named;

import com.google.protobuf.ByteString;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.wire.ConditionsRecord;
import io.shunt.query.plan.PlanNode.Aggregate;
import io.shunt.query.plan.PlanNode.Exchange;
import io.shunt.query.plan.PlanNode.Filter;
import io.shunt.query.plan.PlanNode.RuleJoin;
import io.shunt.query.plan.PlanNode.Score;
import io.shunt.query.plan.PlanNode.Values;
import java.util.List;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PlanValidatorTest {
    private static final PlanNode VALUES = new Values();
    private static final PlanNode SCORED = addScore(addScore(VALUES, 0), 1);

    @Test
    void acceptsEveryScorerFollowedByOneJoin() {
        assertThat(createPlan(addJoin(SCORED))
                        .createFragment(ScorerSet.ofFirst(2), true)
                        .operators())
                .hasSize(3);
    }

    @ParameterizedTest
    @MethodSource("listInvalidTrees")
    void rejectsAnInvalidTree(PlanNode source) {
        assertThatThrownBy(() -> createPlan(source))
                .isInstanceOf(IllegalStateException.class)
                .hasMessageContaining("is invalid");
    }

    static List<Named<PlanNode>> listInvalidTrees() {
        var part = new Exchange.Part("home-0", List.of("a0"));
        return List.of(
                named("no join", SCORED),
                named("two joins", addJoin(addJoin(SCORED))),
                named("missing scorer", addJoin(addScore(VALUES, 0))),
                named("repeated scorer", addJoin(addScore(addScore(VALUES, 0), 0))),
                named("scorers out of order", addJoin(addScore(addScore(VALUES, 1), 0))),
                named("scorer after the join", addScore(addJoin(SCORED), 2)),
                named("other scorer digest", addJoin(new Score(addScore(VALUES, 0), 1, "fraud", 43))),
                named("other rule version", new RuleJoin(SCORED, 8, SNAPSHOT.contentHash())),
                named("other content hash", new RuleJoin(SCORED, SNAPSHOT.ruleVersion(), ByteString.EMPTY)),
                named(
                        "filter of a screen",
                        addJoin(addScore(addScore(new Filter(VALUES, ConditionsRecord.getDefaultInstance()), 0), 1))),
                named(
                        "overlapping parts",
                        new Exchange(List.of(part, new Exchange.Part("home-1", List.of("a1", "a0"))))),
                named("scorer after an exchange", addScore(new Exchange(List.of(part)), 0)),
                named("two aggregates", new Aggregate(addJoin(SCORED), true, false)));
    }

    private static PlanNode addScore(PlanNode source, int scorerIndex) {
        return new Score(source, scorerIndex, "scorer", SNAPSHOT.scorerDigest());
    }

    private static PlanNode addJoin(PlanNode source) {
        return new RuleJoin(source, SNAPSHOT.ruleVersion(), SNAPSHOT.contentHash());
    }

    private static Plan createPlan(PlanNode source) {
        return new Plan(new Aggregate(source, true, false), SNAPSHOT);
    }
}
