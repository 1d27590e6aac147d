package io.shunt.query.plan;

import static io.shunt.query.Fixtures.SNAPSHOT;
import static io.shunt.query.Fixtures.createTopology;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.shunt.api.Conditions;
import io.shunt.api.ShuntException;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.RuleCodec;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.protocol.wire.SweepQuery;
import io.shunt.protocol.wire.Task;
import io.shunt.query.plan.PlanNode.Exchange;
import io.shunt.query.plan.PlanNode.QuorumScan;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlannerTest {
    private final Topology topology = createTopology(4, 1, 2);

    @Test
    void givesEachScorerAStageThatCanRunByItself() {
        Plan plan = Planner.planScreen(SNAPSHOT);

        assertThat(plan).hasToString("Values -> Score(risk) -> Score(fraud) -> RuleJoin(version=7) -> Aggregate");
        assertThat(List.of(
                        plan.createFragment(ScorerSet.of(0), false),
                        plan.createFragment(ScorerSet.of(1), false),
                        plan.createFragment(ScorerSet.NONE, true)))
                .map(fragment -> fragment.createTask().build())
                .extracting(Task::getScorerIndexesList, Task::getRuleVersion)
                .containsExactly(tuple(List.of(0), 0L), tuple(List.of(1), 0L), tuple(List.of(), 7L));
    }

    @Test
    void fusesConsecutiveStagesIntoOneTask() {
        Fragment fragment = Planner.planScreen(SNAPSHOT).createFragment(ScorerSet.of(1), true);

        assertThat(fragment.getLabel()).isEqualTo("score_join");
        assertThat(fragment.createTask().build())
                .isEqualTo(Task.newBuilder()
                        .addScorerIndexes(1)
                        .setScorerDigest(SNAPSHOT.scorerDigest())
                        .setRuleVersion(7)
                        .setContentHash(SNAPSHOT.contentHash())
                        .build());
    }

    @Test
    void coversEachStationInThePartOfItsHome() {
        assertThat(planParts(SweepQuery.newBuilder().setAllStations(true)))
                .containsExactly(
                        new Exchange.Part("home-0", List.of("a0", "b0", "a2", "b2")),
                        new Exchange.Part("home-1", List.of("a1", "b1", "a3", "b3")));
    }

    @Test
    void plansARepeatedStationOnceAndNoPartForAnUnselectedHome() {
        assertThat(planParts(SweepQuery.newBuilder().addAllStations(List.of("a3", "b1", "a3"))))
                .containsExactly(new Exchange.Part("home-1", List.of("b1", "a3")));
    }

    @Test
    void refusesAnUnknownStation() {
        assertThatThrownBy(() ->
                        planParts(SweepQuery.newBuilder().addStations("a0").addStations("z9")))
                .isInstanceOf(ShuntException.class)
                .hasMessageContaining("z9");
    }

    @Test
    void readsEachGroupOfAPartWithTheFilterAtTheReplica() {
        SweepQuery query = SweepQuery.newBuilder()
                .addAllStations(List.of("a0", "a2", "b0"))
                .setTo(ScanCodec.encodeTime(Instant.ofEpochSecond(5)))
                .setWhere(RuleCodec.encode(Conditions.builder().keyword("ivory").build()))
                .build();

        Plan plan = Planner.planPart(query, SNAPSHOT, topology);

        assertThat(((QuorumScan) plan.getLeaf()).ranges())
                .extracting(ScanRange::getGroupId, range -> List.copyOf(range.getStationsList()), ScanRange::getTo)
                .containsExactly(tuple(0, List.of("a0", "b0"), query.getTo()), tuple(2, List.of("a2"), query.getTo()));
        assertThat(plan.createReadFragment(ScorerSet.NONE).createTask().getWhere())
                .isEqualTo(query.getWhere().toBuilder().setMatchingVersion(4).build());
        assertThat(plan.createReadFragment(ScorerSet.ofFirst(2)).createTask().getScorerIndexesList())
                .containsExactly(0, 1);
    }

    private List<Exchange.Part> planParts(SweepQuery.Builder query) {
        return ((Exchange) Planner.planSweep(
                                query.build(),
                                SNAPSHOT,
                                topology,
                                station ->
                                        "home-" + topology.requireGroup(station).getId() % 2)
                        .getLeaf())
                .parts();
    }
}
