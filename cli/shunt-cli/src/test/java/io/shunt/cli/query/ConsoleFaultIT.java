package io.shunt.cli.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.ErrorCode;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.cli.TestCluster;
import io.shunt.node.config.ClusterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The console's overview in a real browser, while its cluster fails step by step. */
class ConsoleFaultIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(new ClusterSpec().setNodeCounts(1, 1, 0, 3, 1));

    @Test
    void reportsStaleAndPartialFiguresAndALostCatalog() throws Exception {
        try (Browser browser = new Browser()) {
            browser.open(ApiCaller.getBaseUrl(CLUSTER, "coordinator-0"));
            browser.submit("#token", CLUSTER.getDirectory().readToken());

            checkEmptyCatalog(browser);
            TestCluster.publishRules(CLUSTER.getClient(), List.of(TestCluster.IVORY_RULE));
            checkParcelOfPausedReplicas(browser);
            checkLossOfAnotherCoordinator(browser);
            checkLossOfOwnCoordinator(browser);
            checkLossOfCatalog(browser);
            assertThat(browser.takeErrors()).allMatch(error -> error.contains("Failed to load resource"));
        }
    }

    private static void checkEmptyCatalog(Browser browser) {
        browser.click("nav a", "Rules");
        browser.waitForText("#history", "no version yet");
        browser.click("#next-matches", "");
        assertThat(browser.getText("#error")).isEmpty();
        assertThat(browser.countElements(".pager [id$=-matches][aria-disabled=true]"))
                .isEqualTo(2);
        browser.click("nav a", "Overview");
    }

    private static void checkParcelOfPausedReplicas(Browser browser) throws Exception {
        CLUSTER.getClient()
                .store(
                        List.of(Scan.builder("intake-0", "1", Instant.now(), "tusk")
                                .build()),
                        Duration.ofSeconds(10))
                .join();
        browser.click("nav a", "Parcels");
        browser.submit("#parcel", " tusk ");
        browser.waitForText("#parcel-scans", "intake-0");
        browser.waitForText("#parcel-decisions", "None within the retention");

        CLUSTER.getProcesses().pause("intake-0");
        try {
            browser.submit("#parcel", "tusk");
            browser.waitForText("#parcel-gaps", "group-0");
            assertThat(browser.getText("#parcel-decisions")).startsWith("Unknown");
            assertThat(browser.getText("#parcel-scans")).startsWith("Unknown");
        } finally {
            CLUSTER.getProcesses().resume("intake-0");
        }
        browser.click("nav a", "Overview");
    }

    private static void checkLossOfAnotherCoordinator(Browser browser) throws Exception {
        ApiCaller.create(CLUSTER, "coordinator-2")
                .post("/v1/screen", "{\"scans\": []}")
                .assertSuccess();
        browser.waitForText("#summary", "0 of 1 queries");

        CLUSTER.getProcesses().kill(List.of("coordinator-2"));

        browser.waitForText("#warnings", "partial for coordinator-2 (unreachable)");
        assertThat(browser.getText("#summary")).contains("0 of 1 queries");
    }

    private static void checkLossOfOwnCoordinator(Browser browser) throws Exception {
        CLUSTER.getProcesses().pause("coordinator-0");
        try {
            browser.waitForText(".stale #warnings", "coordinator-0 has not answered");
            assertThat(browser.getText("#error"))
                    .as("the warning precedes the request's timeout")
                    .isEmpty();
            browser.saveScreenshot("console-stale");
        } finally {
            CLUSTER.getProcesses().resume("coordinator-0");
        }
        browser.waitForNone(".stale");

        CLUSTER.getProcesses().kill(List.of("coordinator-0"));
        browser.click(".stale #warnings a", "coordinator-1");
        browser.submit("#token", CLUSTER.getDirectory().readToken());
        browser.waitForText("#source", "coordinator-1");
    }

    private static void checkLossOfCatalog(Browser browser) throws Exception {
        CLUSTER.getProcesses().kill(List.of("catalog-0"));

        browser.waitForText("#warnings", "The catalog has no majority");
        ApiCaller api = ApiCaller.create(CLUSTER, "coordinator-1");
        api.get("/v1/status").assertError(503, "CATALOG_UNAVAILABLE");
        assertThat(CLUSTER.run("node", "status").output()).contains("catalog-0: stopped", "rule-0: ready");
        assertThat(CLUSTER.run("node", "status", "coordinator-1", "--metrics").output())
                .contains("shunt_running_queries");
        // TimeoutCauseTest covers short deadlines, at which a stalled process causes a plain timeout.
        var screen = CLUSTER.getClient().screen(new ScreenRequest(List.of(), TestCluster.TIMEOUT));
        api.post("/v1/screen", "{\"deadline_ms\": 30000, \"scans\": []}").assertError(503, "CATALOG_UNAVAILABLE");
        assertThatThrownBy(screen::join).cause().hasFieldOrPropertyWithValue("code", ErrorCode.CATALOG_UNAVAILABLE);

        String queryId = api.post("/v1/screen", "{\"deadline_ms\": 0.001, \"scans\": []}")
                .body()
                .get("query_id")
                .asString();
        assertThat(api.post("/v1/screen", "{\"deadline_ms\": 150, \"scans\": []}")
                        .status())
                .isIn(503, 504);
        browser.reload();
        browser.waitForText("#warnings", "The catalog has no majority");
        browser.saveScreenshot("console-no-catalog");

        CLUSTER.start("catalog-0", "coordinator-0");
        browser.waitForText("#source", "coordinator-1");
        browser.submit("#query-id", queryId);
        browser.waitForText("#timeline h2", queryId);
        browser.reload();
        browser.waitForText("#timeline h2", queryId);
    }
}
