package io.shunt.cli.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.NameMatch;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.RuleMode;
import io.shunt.cli.TestCluster;
import io.shunt.http.CoordinatorBackend;
import io.shunt.http.HttpServer;
import io.shunt.protocol.Topology;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.AdminResponse;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.FleetStatus;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.NodeStatus.Health;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.transport.NettyEventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.openqa.selenium.Keys;

/** The web console in a real browser. Each case leaves a screenshot in {@code target}. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleIT {
    private static final String MARKUP = "<img src=x onerror=alert(1)>";

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(TestCluster.createSmallSpec());

    private static Browser browser;

    @BeforeAll
    static void publishRulesAndStartBrowser() {
        browser = new Browser();
        Rule ivory = new Rule(
                "ivory",
                Action.INSPECT,
                MARKUP,
                Conditions.builder().keyword("ivory").build());
        Rule heavy = new Rule(
                "heavy",
                Action.INSPECT,
                "",
                Conditions.builder().minWeightG(30_000L).build());
        Rule trial = new Rule(
                        "trial",
                        Action.BLOCK,
                        "",
                        Conditions.builder()
                                .party("Quorvane")
                                .match(NameMatch.FUZZY)
                                .build())
                .withMode(RuleMode.SHADOW);
        Rule blockedIvory = new Rule("ivory", Action.BLOCK, MARKUP, ivory.conditions());
        List<Rule> firstVersion = new ArrayList<>(List.of(ivory, heavy, trial, createPartyRule("aliases", 0, 300)));
        IntStream.range(100, 250)
                .forEach(number -> firstVersion.add(createPartyRule("party-" + number, number, number + 1)));
        for (List<Rule> upserts : List.of(firstVersion, List.of(blockedIvory, createPartyRule("aliases", 1, 300)))) {
            CLUSTER.getClient()
                    .changeRules(
                            new RuleChange(upserts, List.of(), false, MARKUP, null, null, false), TestCluster.TIMEOUT)
                    .join();
        }
    }

    @AfterAll
    static void closeBrowser() {
        if (browser != null) {
            browser.close();
        }
    }

    @AfterEach
    void signOut() {
        browser.click("#sign-out", "");
        browser.waitForText("#sign-in", "Sign in");
        assertThat(browser.takeErrors()).isEmpty();
    }

    @Test
    void showsAPausedNodeAndTheTimelineOfTheQueryThatItMadeMiss() throws Exception {
        browser.open(ApiCaller.getBaseUrl(CLUSTER, "coordinator-0"));
        browser.submit("#token", "wrong");
        browser.waitForText("#error", "UNAUTHENTICATED");
        assertThat(browser.takeErrors()).allMatch(error -> error.contains("401"));
        browser.submit("#token", CLUSTER.getDirectory().readToken());
        browser.waitForText("#summary", "catalog-0");

        CLUSTER.getProcesses().pause("rule-0");
        try {
            String scan = "{\"station\": \"intake-0\", \"id\": \"1\", \"scanned_at\": \"%s\", \"parcel\": \"P\"}"
                    .formatted(Instant.now());
            assertThat(ApiCaller.create(CLUSTER, "coordinator-0")
                            .post("/v1/screen", "{\"deadline_ms\": 1000, \"scans\": [" + scan + "]}")
                            .status())
                    .isNotEqualTo(200);
            browser.click(".node.unreachable", "rule-0");
            browser.waitForText("#node-detail", "unreachable");
        } finally {
            CLUSTER.getProcesses().resume("rule-0");
        }

        browser.waitForText("#summary", "1 of 1 queries");
        browser.click("#queries tbody tr", "screen");
        browser.waitForText("#timeline", "initial");
        browser.waitForText("#timeline .attempt", "rule-0");
        browser.waitForText("#timeline .facts", "RuleJoin(version=");
        assertThat(browser.getText("#timeline"))
                .containsIgnoringCase("validity range")
                .contains("pool of scoring before the join", "join_pool (", "intake_pool (", "join_utilization = ")
                .doesNotContain("undefined", "NaN");
        browser.saveScreenshot("console-overview");
    }

    @Test
    void searchesAndComparesRulesAndShowsMarkupAsText() throws IOException {
        browser.open(ApiCaller.getBaseUrl(CLUSTER, "coordinator-0"));
        browser.submit("#token", CLUSTER.getDirectory().readToken());
        browser.click("nav a", "Rules");

        browser.waitForText("#history", MARKUP);
        browser.waitForText("#diff del", "inspect");
        browser.waitForText("#diff ins", "block");
        browser.submit("#search-text", "IVORY");
        browser.waitForText("#match-count", "1 of 1 in version 2");
        browser.waitForText("#matches", MARKUP);
        browser.submit("#search-text", "Qorvane");
        browser.waitForText("#matches", "shadow block");
        browser.waitForText("#matches", "fuzzy");
        browser.submit("#from-version", "0");
        browser.waitForText("#diff", "heavy");
        assertThat(browser.countElements("main img")).isZero();
        browser.saveScreenshot("console-rules");
    }

    /** It runs last, because another case counts the cluster's queries. */
    @Test
    @Order(Integer.MAX_VALUE)
    void showsWhatMatchedAParcelAndCountsTheScansOfEachRule() throws IOException {
        String scan = """
                {"station": "intake-0", "id": "2", "scanned_at": "%s", "parcel": "tusk", "shipper": "Qorvane", "description": "Ivory"}
                """.formatted(Instant.now());
        ApiCaller.create(CLUSTER, "coordinator-0")
                .post("/v1/screen", "{\"deadline_ms\": 20000, \"scans\": [" + scan + "]}")
                .assertSuccess();
        browser.open(ApiCaller.getBaseUrl(CLUSTER, "coordinator-0"));
        browser.submit("#token", CLUSTER.getDirectory().readToken());

        browser.click("nav a", "Parcels");
        browser.submit("#parcel", "tusk");
        browser.waitForText("#parcel-decisions", "trial");
        for (String table : List.of("#parcel-decisions", "#parcel-scans")) {
            assertThat(browser.getText(table)).containsPattern("intake-0\\s+2\\s");
        }
        browser.submit("#parcel-from", Instant.now().plusSeconds(60).toString());
        browser.waitForText("#parcel-scans", "None within");
        browser.submit("#parcel-from", "");
        browser.waitForText("#parcel-decisions", "trial");
        browser.click("#match-parcel", "");
        browser.waitForText("#parcel-matches", "ivory: description has ivory");
        browser.waitForText("#parcel-matches", "trial");
        browser.saveScreenshot("console-parcel");

        browser.click("nav a", "Rules");
        browser.submit("#search-text", "ivory");
        browser.waitForText("#match-count", "1 of 1");
        browser.click("#statistics button", "Count");
        browser.waitForText("#matched-rules", "trial");
        browser.waitForText("#unmatched-rules", "heavy");
        assertThat(browser.getText("#unmatched-rules")).doesNotContain("ivory", "trial");
        browser.saveScreenshot("console-statistics");
    }

    @Test
    void discardsDataOfRevokedToken() throws IOException {
        String token = CLUSTER.run("token", "create", "former", "--role", "operator")
                .output()
                .strip();
        browser.open(ApiCaller.getBaseUrl(CLUSTER, "coordinator-0"));
        browser.submit("#token", token);
        browser.click("nav a", "Rules");
        browser.waitForText("#history", MARKUP);
        browser.click("nav a", "Overview");
        browser.waitForText("#summary", "catalog-0");

        CLUSTER.run("token", "revoke", "former");

        browser.waitForText("#error", "UNAUTHENTICATED");
        assertThat(browser.countElements("#history td, #diff ins, .node")).isZero();
        assertThat(browser.takeErrors()).allMatch(error -> error.contains("401"));
        browser.submit("#token", CLUSTER.getDirectory().readToken());
    }

    @Test
    void takesAnAnalystToTheRulesAndPagesASearch() throws IOException {
        String token = CLUSTER.run("token", "create", "ana", "--role", "analyst")
                .output()
                .strip();
        browser.open(ApiCaller.getBaseUrl(CLUSTER, "coordinator-0"));
        browser.submit("#token", "“" + token + "”");
        browser.waitForText("#error", "This token is wrong");
        browser.submit("#token", token);

        browser.waitForText("#diff", "299 unchanged");
        assertThat(browser.getText("#diff del")).isEqualTo("Müller 0 d.o.o.");
        assertThat(browser.getText("#error")).isEmpty();
        browser.submit("#search-text", "Muller");
        browser.waitForText("#match-count", "100 of 151");
        browser.click("#next-matches", "");
        browser.waitForText("#match-count", "101 to 151 of 151");
        browser.waitForText("#matches", "party-249");
        browser.submit("#search-text", "MULLER 120 DOO");
        browser.waitForText("#match-count", "2 of 2");
        browser.submit("#search-version", "999");
        browser.waitForText("#error", "INVALID_ARGUMENT");
        assertThat(browser.getText("#matches")).isEqualTo(browser.getText("#error"));
        assertThat(browser.getText("#match-count")).isEmpty();
        assertThat(browser.takeErrors()).allMatch(error -> error.contains("403") || error.contains("400"));
    }

    @Test
    void repeatsFailedLoadsAfterRecovery() throws IOException {
        browser.open(ApiCaller.getBaseUrl(CLUSTER, "coordinator-0"));
        browser.submit("#token", CLUSTER.getDirectory().readToken());
        try {
            browser.blockUrls("*query_id=*", "*/v1/rules/*");
            browser.submit("#query-id", "0000000000000007");
            browser.waitForText("#timeline", "does not answer");
            browser.blockUrls("*/v1/rules/*");
            browser.waitForText("#timeline", "No reachable coordinator has query");

            browser.click("nav a", "Rules");
            browser.waitForText("#error", "does not answer");
            browser.blockUrls("*/v1/rules/diff*", "*/v1/rules/search*");
            browser.waitForText("#history", MARKUP);
            browser.waitForText("#diff", "does not answer");
            browser.waitForText("#matches", "does not answer");
        } finally {
            browser.blockUrls();
        }

        browser.waitForText("#diff ins", "block");
        browser.waitForText("#matches", "ivory");
        browser.waitForNone("#error");

        checkRepeatedLoad("Audit", "#audit-events", MARKUP);
        checkRepeatedLoad("Proposals", "#proposal-list", "no such proposal");
        assertThat(browser.takeErrors()).allMatch(error -> error.contains("Failed to load resource"));
    }

    private static void checkRepeatedLoad(String page, String selector, String expectedText) {
        try {
            browser.blockUrls("*/v1/*");
            browser.click("nav a", page);
            browser.waitForText("#error", "does not answer");
        } finally {
            browser.blockUrls();
        }
        browser.waitForText(selector, expectedText);
        browser.waitForNone("#error");
    }

    @Test
    void fitsANarrowScreenAndKeepsTheKeyboardFocus() throws IOException {
        String overflow = "document.documentElement.scrollWidth - document.documentElement.clientWidth";
        browser.open(ApiCaller.getBaseUrl(CLUSTER, "coordinator-0"));
        browser.setViewportWidth(390);
        try {
            browser.submit("#token", CLUSTER.getDirectory().readToken());
            browser.waitForText("#summary", "catalog-0");
            assertThat(browser.evaluateScript(overflow)).isEqualTo(0L);
            browser.saveScreenshot("console-narrow-overview");

            browser.waitForText(":focus", "Overview");
            browser.pressKey(Keys.TAB);
            browser.pressKey(Keys.ENTER);
            browser.waitForText("#matches", "ivory");
            assertThat(browser.evaluateScript(overflow)).isEqualTo(0L);
            browser.click("#history td", "2");
            browser.pressKey(Keys.TAB);
            browser.pressKey(Keys.ENTER);
            browser.waitForText("#diff", "heavy");
            assertThat(browser.getText(":focus[aria-selected=true] td")).isEqualTo("1");
            browser.saveScreenshot("console-narrow-rules");

            browser.click("nav a", "Proposals");
            browser.waitForText("#proposal-list", "no such proposal");
            assertThat(browser.evaluateScript(overflow)).isEqualTo(0L);
            browser.click("nav a", "Audit");
            browser.waitForText("#audit-events", MARKUP);
            assertThat(browser.evaluateScript(overflow)).isEqualTo(0L);
            browser.saveScreenshot("console-narrow-audit");
        } finally {
            browser.setViewportWidth(0);
        }
    }

    /** The status is synthetic, because the test machine cannot hold 800 processes. */
    @Test
    void showsEachOf800Nodes() throws IOException {
        FleetStatus.Builder status =
                FleetStatus.newBuilder().setRuleVersion(9).setCollectedAtMillis(System.currentTimeMillis());
        for (int index = 0; index < 800; index++) {
            status.addNodesBuilder()
                    .setId("node-" + index)
                    .setRole(index < 400 ? NodeRole.INTAKE : NodeRole.RULE)
                    .setRack(index % 20)
                    .setLoad(index % 7 / 7.0)
                    .setRuleVersion(index % 100 == 5 ? 8 : 9)
                    .setHealth(index == 777 ? Health.UNREACHABLE : index % 20 == 3 ? Health.SLOW : Health.READY);
        }
        status.getNodesBuilder(3).setHealth(Health.NOT_SCORING).setScorerProblem("lacks the active scorers");
        Metrics metrics = new Metrics();
        try (NettyEventLoop loop = new NettyEventLoop("console-test", metrics)) {
            CoordinatorBackend backend =
                    new CoordinatorBackend(loop, metrics, new StatusSource(status.build()), _ -> true, () -> null);
            backend.onTopology(new Topology(ClusterState.newBuilder()
                    .addTokens(TokenGrant.newBuilder().setTokenHash(Tokens.hashToken("token")))
                    .build()));
            try (HttpServer server = HttpServer.start(
                    new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), null, backend, metrics)) {
                browser.open("http://127.0.0.1:" + server.getPort());
                browser.submit("#token", "token");

                browser.waitForText("#summary", "759 / 800");
                browser.click(".node.unreachable", "");
                browser.waitForText("#node-detail", "node-777");
                assertThat(browser.countElements(".node")).isEqualTo(800);
                assertThat(browser.countElements(".node.lagging")).isEqualTo(8);
                browser.click(".node.not_scoring", "");
                browser.waitForText("#node-detail", "lacks the active scorers");
                assertThat(browser.evaluateScript(
                                "getComputedStyle(document.querySelector('.node.not_scoring')).backgroundColor"))
                        .isNotEqualTo("rgba(0, 0, 0, 0)");
                browser.saveScreenshot("console-800-nodes");
                // Leaves this server before it closes.
                browser.open(ApiCaller.getBaseUrl(CLUSTER, "coordinator-0"));
                browser.submit("#token", CLUSTER.getDirectory().readToken());
            }
        }
    }

    private static Rule createPartyRule(String id, int firstNumber, int endNumber) {
        String[] names = IntStream.range(firstNumber, endNumber)
                .mapToObj(number -> "Müller " + number + " d.o.o.")
                .toArray(String[]::new);
        return new Rule(id, Action.BLOCK, "", Conditions.builder().party(names).build());
    }

    /** Answers every request with one status. */
    private record StatusSource(FleetStatus status) implements Component {
        @Override
        public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
            Response.Builder response = Response.newBuilder()
                    .setRequestId(envelope.getClient().getRequest().getId())
                    .setAdmin(AdminResponse.newBuilder().setStatus(status));
            sender.send(Envelope.newBuilder()
                    .setClient(ClientMessage.newBuilder().setResponse(response))
                    .build());
        }
    }
}
