package io.shunt.cli.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.ErrorCode;
import io.shunt.api.ResultRow;
import io.shunt.api.Scan;
import io.shunt.api.SweepRequest;
import io.shunt.cli.TestCluster;
import io.shunt.client.ShuntClient;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A request that gets a rejection has stored no scan. */
class RejectedWriteIT {
    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster(TestCluster.createSmallSpec().setNodeCounts(1, 1, 0, 2, 1), TestCluster.WITHOUT_FAULTS);

    @BeforeAll
    static void publishRules() {
        TestCluster.publishRules(CLUSTER.getClient(), List.of(TestCluster.IVORY_RULE));
    }

    @Test
    void storesNoScanOfAScreenThatGets503() throws Exception {
        Instant startTime = Instant.now();
        ApiCaller api = ApiCaller.create(CLUSTER, "coordinator-0");
        api.post("/v1/screen", formatScreen("first", 30_000)).assertSuccess();
        List<String> rejectedParcels = new ArrayList<>();

        // The first screens are written under the token lease.
        CLUSTER.getProcesses().pause("catalog-0");
        try {
            TestCluster.waitUntilAsserted(() -> {
                String parcel = "P" + System.nanoTime();
                int status = api.post("/v1/screen", formatScreen(parcel, 300)).status();
                if (status != 504) {
                    rejectedParcels.add(parcel);
                }
                assertThat(status).isEqualTo(503);
            });
        } finally {
            CLUSTER.getProcesses().resume("catalog-0");
        }

        var sweep = new SweepRequest(startTime, Instant.now(), null, null, true, TestCluster.TIMEOUT, false);
        CLUSTER.getClient().getActiveVersion(TestCluster.TIMEOUT).join();
        assertThat(CLUSTER.getClient().sweep(sweep).join().rows())
                .extracting(ResultRow::parcel)
                .contains("first")
                .doesNotContainAnyElementsOf(rejectedParcels);
    }

    /** The paused coordinator holds an attempt, which it would store if the station were added before it resumes. */
    @Test
    void reportsAnUnknownStationAsFinalOnlyIfNoOtherAttemptIsUnanswered() throws Exception {
        List<Scan> scans =
                List.of(Scan.builder("intake-1", "1", Instant.now(), "P").build());
        try (ShuntClient client = CLUSTER.getDirectory().connectClient()) {
            TestCluster.waitUntilAsserted(() -> assertThatThrownBy(client.store(scans, TestCluster.TIMEOUT)::join)
                    .cause()
                    .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_ARGUMENT));

            CLUSTER.getProcesses().pause("coordinator-0");
            CLUSTER.getProcesses().pause("coordinator-1");
            try {
                LongAdder resendCount = client.getMetrics().getCounter("client_attempts_total{reason=\"resend\"}");
                long earlierResendCount = resendCount.sum();
                CompletableFuture<Void> store = client.store(scans, TestCluster.TIMEOUT);
                TestCluster.waitUntilAsserted(
                        () -> assertThat(resendCount.sum()).isGreaterThan(earlierResendCount));
                CLUSTER.getProcesses().resume("coordinator-1");

                assertThatThrownBy(store::join)
                        .cause()
                        .hasFieldOrPropertyWithValue("code", ErrorCode.OUTCOME_UNKNOWN)
                        .hasMessageContaining("intake-1");
            } finally {
                CLUSTER.getProcesses().resume("coordinator-0");
                CLUSTER.getProcesses().resume("coordinator-1");
            }
        }
    }

    private static String formatScreen(String parcel, int deadlineMillis) {
        return """
{"deadline_ms": %d, "scans": [{"station": "intake-0", "id": "1", "scanned_at": "%s", "parcel": "%s"}]}""".formatted(deadlineMillis, Instant.now(), parcel);
    }
}
