package io.shunt.cli.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.RuleChange;
import io.shunt.api.Scan;
import io.shunt.cli.TestCluster;
import io.shunt.node.config.ClusterSpec;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The console's page of recall jobs in a real browser. */
class ConsoleRecallsIT {
    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster(new ClusterSpec().setNodeCounts(1, 1, 0, 1, 1), TestCluster.WITHOUT_FAULTS);

    @Test
    void startsAJobAndShowsItsRowsOrItsRefusal() throws IOException {
        long firstVersion = changeRules(RuleChange.of(List.of(TestCluster.IVORY_RULE), List.of()));
        Scan scan = Scan.builder("intake-0", "1", Instant.now(), "P1")
                .description("carved ivory")
                .build();
        CLUSTER.getClient().store(List.of(scan), TestCluster.TIMEOUT).join();
        changeRules(RuleChange.of(List.of(), List.of(TestCluster.IVORY_RULE.id())));

        try (Browser browser = new Browser()) {
            browser.open(ApiCaller.getBaseUrl(CLUSTER, "coordinator-0"));
            browser.submit("#token", CLUSTER.getDirectory().readToken());
            browser.click("nav a", "Recalls");
            browser.waitForText("#recall-list", "No recall job yet");

            browser.submit("#recall-version", "99");
            browser.waitForText("#recall-refusal", "since_version=99");
            browser.submit("#recall-version", Long.toString(firstVersion));

            browser.waitForText("#recall-rows", "1 of 1 scans changed");
            assertThat(browser.getText("#recall-rows")).contains("P1");

            browser.evaluateScript("(window.submitCount = 0, addEventListener('submit', () => submitCount++))");
            browser.doubleClick("#recall-start [type=submit]");
            assertThat(browser.evaluateScript("submitCount")).isEqualTo(1L);
            assertThat(browser.takeErrors()).allMatch(error -> error.contains("Failed to load resource"));
        }
    }

    private static long changeRules(RuleChange change) {
        return CLUSTER.getClient().changeRules(change, TestCluster.TIMEOUT).join();
    }
}
