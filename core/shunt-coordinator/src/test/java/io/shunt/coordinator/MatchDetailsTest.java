package io.shunt.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.codec.RuleCodec;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.RuleForm;
import io.shunt.protocol.wire.ScreenQuery;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How a coordinator reads the rules for match details. */
class MatchDetailsTest {
    private static final List<EncodedScan> SCANS = TestCluster.createScans(2);

    private final TestCluster cluster = TestCluster.createWarm("adaptive", Map.of());

    @BeforeEach
    void addRule() {
        var rule = new Rule(
                "heavy-1",
                Action.BLOCK,
                "",
                Conditions.builder().minWeightG(1_000L).build());
        cluster.furtherForms.add(RuleForm.newBuilder()
                .setRule(RuleCodec.encode(rule).toByteString())
                .setFirstVersion(1)
                .setLastVersion(2)
                .build());
        cluster.deltaDelayNanos = MILLISECONDS.toNanos(200);
    }

    @Test
    void sharesOneReadAmongConcurrentAndLaterScreens() {
        List<Long> requestIds =
                Stream.generate(this::screenWithDetails).limit(5).toList();

        requestIds.forEach(id -> assertHasDetails(cluster.await(id)));
        assertHasDetails(cluster.await(screenWithDetails()));
        assertThat(cluster.deltaReadCount).isEqualTo(1);
    }

    @Test
    void refusesTheRulesOfAnotherHistoryAndReadsAgain() {
        cluster.deltaHashPrefix = "other-";
        List<Long> requestIds = List.of(screenWithDetails(), screenWithDetails());

        requestIds.forEach(
                id -> assertThat(cluster.await(id).getFailure().getMessage()).contains("another history"));
        cluster.deltaHashPrefix = "hash-";
        assertHasDetails(cluster.await(screenWithDetails()));
    }

    private long screenWithDetails() {
        ScreenQuery.Builder screen = ScreenQuery.newBuilder()
                .setMatchDetails(true)
                .addAllScans(SCANS.stream().map(EncodedScan::payload).toList());
        return cluster.submit(Request.newBuilder().setScreen(screen), 2_000);
    }

    private static void assertHasDetails(Response response) {
        assertThat(TestCluster.decodeRows(response.getResult()))
                .map(row -> row.getDetailsList().stream()
                        .map(detail -> detail.getItem())
                        .toList())
                .containsExactly(List.of(), List.of("min_weight_g=1000"));
    }
}
