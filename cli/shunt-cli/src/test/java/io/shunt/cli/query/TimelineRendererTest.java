package io.shunt.cli.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Explanation;
import io.shunt.api.Explanation.Attempt;
import io.shunt.api.Explanation.Revision;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimelineRendererTest {
    private static final Revision INITIAL = new Revision(0, 0, "initial", "", List.of(), List.of(), 0);

    @Test
    void drawsAReplacedAttemptAndItsSuccessor() {
        var cost = new Explanation.Cost(500, 30, 200, 1_100);
        Explanation explanation = new Explanation(
                "coordinator-0",
                "Score -> RuleJoin",
                150,
                1,
                32,
                List.of(
                        INITIAL,
                        new Revision(1, 20, "time", "rule-0 is silent", List.of("move to rule-1"), List.of(0), 1)),
                List.of(
                        new Attempt(0, 0, "join", "rule-0", 3, 1, 0, 4, 20, 5, 3, 1, "superseded"),
                        new Attempt(1, 1, "join", "rule-1", 2, 2, 22, 30, 32, 4, 2, 2, "completed")),
                new Explanation.Reuse(7, 5, 3, 1),
                List.of(new Explanation.PhysicalPlan(
                        "coordinator-0",
                        0,
                        0,
                        List.of("Score -> RuleJoin on join_pool"),
                        cost,
                        List.of(new Explanation.Choice(
                                "order",
                                new Explanation.Alternative("score_first", cost),
                                List.of(new Explanation.Alternative("join_first", null)),
                                "needed_share",
                                1,
                                0.9,
                                1)),
                        "needed_share=0.5")));

        assertThat(TimelineRenderer.renderTimeline(explanation)).isEqualTo("""
                Plan: Score -> RuleJoin
                Reused verdicts: 7 cached, 5 rebased, 3 from running queries; scores alone: 1
                Ran on coordinator-0 for 32.0 of 150 ms; rule version pinned at 1.0 ms

                #  OPERATOR  NODE    ROWS  0 to 32.0 ms                        MS/EST    CPU/EST  OUTCOME
                0  join      rule-0  1/3   [----=================           ]  20.0/5.0  1.0/3.0  superseded
                1  join      rule-1  2/2   [                    | --------==]  10.0/4.0  2.0/2.0  completed
                (- waiting, = replying, | replan; ROWS is committed/assigned)

                Revision 0 at 0.0 ms, initial
                Revision 1 at 20.0 ms, time: rule-0 is silent
                  move to rule-1
                  replaced attempts [0], kept 1 finished rows

                Physical plan on coordinator-0 from 0.0 ms; a row takes 500 us of CPU, 30 us of waiting and 200 bytes
                  Score -> RuleJoin on join_pool
                  * order: score_first (cost 1100.0), not join_first (infeasible); needed_share=1.000, valid from 0.900 to 1.000
                  Ended by: needed_share=0.5
                """);
    }

    @Test
    void keepsTheLastAttemptsOfAWideQuery() {
        List<Attempt> attempts = IntStream.range(0, 200)
                .mapToObj(id -> new Attempt(id, 0, "read", "intake-" + id, 1, 1, 0, id, id, 1, 1, 1, "completed"))
                .toList();

        assertThat(TimelineRenderer.renderTimeline(new Explanation(
                        "c", "p", 400, 1, 200, List.of(INITIAL), attempts, Explanation.Reuse.NONE, List.of())))
                .contains("intake-199", "188 more attempts")
                .doesNotContain("intake-187");
    }
}
