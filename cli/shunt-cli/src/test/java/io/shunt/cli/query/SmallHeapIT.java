package io.shunt.cli.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.ErrorCode;
import io.shunt.api.Rule;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.api.ShuntException;
import io.shunt.cli.TestCluster;
import io.shunt.protocol.wire.NodeRole;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A coordinator with a heap of 96 MiB refuses requests that are within the stated limits but do not fit. */
class SmallHeapIT {
    private static final int RULE_COUNT = 1_000;

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(
            TestCluster.createSmallSpec(),
            TestCluster.createLaunchOptions(member -> member.role() == NodeRole.COORDINATOR
                    ? List.of("env", "_JAVA_OPTIONS=-Xms96m -Xmx96m -Xmn16m")
                    : List.of()));

    @BeforeAll
    static void publishRules() {
        Conditions conditions = Conditions.builder().minWeightG(1L).build();
        List<Rule> rules = IntStream.range(0, RULE_COUNT)
                .mapToObj(index -> new Rule("%0200d".formatted(index), Action.BLOCK, "", conditions))
                .toList();
        TestCluster.publishRules(CLUSTER.getClient(), rules);
    }

    /** 18 MB fits the receive buffer but not the heap once it is decoded; 30 MB fits neither. */
    @ParameterizedTest
    @ValueSource(ints = {9_000, 15_000})
    void refusesLargeRequestAndAnswersTheNextOne(int scanCount) {
        List<Scan> scans = createScans(scanCount);

        assertLimitExceeded(CLUSTER.getClient().screen(new ScreenRequest(scans, TestCluster.TIMEOUT)));
        assertLimitExceeded(CLUSTER.getClient().store(scans, TestCluster.TIMEOUT));

        assertAnswersLargeScreen();
    }

    private static void assertAnswersLargeScreen() {
        var request = new ScreenRequest(createScans(2_000), TestCluster.TIMEOUT);
        assertThat(CLUSTER.getClient().screen(request).join().result().rows()).hasSize(2_000);
    }

    /** Each scan has 200 kB of rule ids. The 150 scans exceed one message of this coordinator, and the 2,000 its heap. */
    @Test
    void refusesScreenWhoseMatchesDoNotFitAndPagesOneWhoseMatchesDo() throws IOException {
        Instant now = Instant.now();
        List<Scan> scans = IntStream.range(0, 2_000)
                .mapToObj(index -> Scan.builder("intake-0", "1", now, "parcel-" + index)
                        .weightG(1L)
                        .build())
                .toList();

        assertLimitExceeded(CLUSTER.getClient().screen(new ScreenRequest(scans, TestCluster.TIMEOUT)));

        var request = new ScreenRequest(scans.subList(0, 150), TestCluster.TIMEOUT);
        assertThat(CLUSTER.getClient().screen(request).join().result().rows())
                .hasSize(150)
                .allMatch(row -> row.ruleIds().size() == RULE_COUNT);

        assertAnswersLargeScreen();
    }

    private static List<Scan> createScans(int count) {
        Instant now = Instant.now();
        String description = "x".repeat(2_000) + "€";
        return IntStream.range(0, count)
                .mapToObj(index -> Scan.builder("intake-0", "1", now, "parcel-" + index)
                        .description(description)
                        .build())
                .toList();
    }

    private static void assertLimitExceeded(CompletableFuture<?> outcome) {
        assertThat(outcome.handle((_, failure) -> failure).join())
                .isInstanceOfSatisfying(
                        ShuntException.class,
                        failure -> assertThat(failure.getCode())
                                .as(failure.getMessage())
                                .isEqualTo(ErrorCode.LIMIT_EXCEEDED));
    }
}
