package io.shunt.cli.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.Proposal;
import io.shunt.api.RuleChange;
import io.shunt.cli.TestCluster;
import io.shunt.client.ProposalClient;
import io.shunt.client.ShuntClient;
import io.shunt.protocol.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Proposals, the audit trail and expiring tokens on real processes, under {@code require_approval}. */
class ApprovalIT {
    private static final String PATH = "/v1/rules/proposals";
    private static final String MARKUP = "<img src=x onerror=alert(1)>";

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(TestCluster.createSmallSpec());

    private static ApiCaller admin;
    private static ApiCaller bob;
    private static String bobToken;

    @BeforeAll
    static void requireApproval() throws IOException {
        TestCluster.publishRules(CLUSTER.getClient(), List.of(TestCluster.IVORY_RULE));
        admin = ApiCaller.create(CLUSTER, "coordinator-0");
        bobToken = CLUSTER.run("token", "create", "bob", "--role", "analyst,controller", "--expires", "30d")
                .output()
                .strip();
        bob = admin.withToken(bobToken);
        assertThat(CLUSTER.run("cluster", "set", "require_approval=true").output())
                .contains("require_approval=true");
    }

    @Test
    void httpProposalIsReviewedAndApproved() {
        String change = formatBan("horn", "");
        admin.post("/v1/rules/changes", change).assertError(403, "PERMISSION_DENIED");
        admin.post("/v1/rules/changes", formatBan("horn", formatSchedule(1))).assertError(400, "INVALID_ARGUMENT");
        String path = propose(change);
        assertThat(screenParcel("horn")).isEqualTo("clear");

        assertThat(bob.get(path).assertSuccess().at("/added/0/id").asString()).isEqualTo("horn");
        assertThat(bob.get(path + "?offset=1").assertSuccess().get("added")).isEmpty();
        assertThat(bob.get(path + "/preview")
                        .assertSuccess()
                        .at("/rows/0/verdict")
                        .asString())
                .isEqualTo("block");
        assertThat(bob.get(PATH + "?state=open")
                        .assertSuccess()
                        .at("/proposals/0/proposer")
                        .asString())
                .isEqualTo("admin");
        admin.post(path + "/approve", "").assertError(403, "PERMISSION_DENIED");
        JsonNode outcome =
                bob.post(path + "/approve", "{\"idempotency_key\": \"key\"}").assertSuccess();

        assertThat(screenParcel("horn")).isEqualTo("block");
        assertThat(bob.post(path + "/approve", "{\"idempotency_key\": \"key\"}").assertSuccess())
                .isEqualTo(outcome);
        bob.post(path + "/approve", "").assertError(409, "VERSION_CONFLICT");
        bob.get(path + "/preview").assertError(409, "VERSION_CONFLICT");
        assertThat(bob.get(path).assertSuccess().get("version")).isEqualTo(outcome.get("version"));
        assertThat(bob.get("/v1/rules/history")
                        .assertSuccess()
                        .at("/versions/0/approver")
                        .asString())
                .isEqualTo("bob");
        assertThat(bob.get("/v1/audit?limit=2")
                        .assertSuccess()
                        .get("events")
                        .valueStream()
                        .map(event -> event.get("actor").asString() + " "
                                + event.get("type").asString()))
                .containsExactly("admin rules_changed", "bob proposal_approved");
        for (String invalid : List.of(
                PATH + "/0",
                PATH + "/x",
                PATH + "/999",
                PATH + "?state=new",
                "/v1/audit?cursor=x",
                "/v1/audit?limit=0")) {
            bob.get(invalid).assertError(400, "INVALID_ARGUMENT");
        }
    }

    @Test
    void scheduleSurvivesACrashOfTheCatalog() throws Exception {
        String path = propose(formatBan("jade", formatSchedule(3)));
        String cancelledPath = propose(formatBan("coral", formatSchedule(3_600)));
        bob.post(path + "/approve", "").assertSuccess();
        assertThat(bob.post(cancelledPath + "/approve", "{}").assertSuccess()).hasToString("{\"state\":\"scheduled\"}");

        CLUSTER.getProcesses().kill(List.of("catalog-0"));
        CLUSTER.start("catalog-0");

        TestCluster.waitUntilAsserted(
                () -> assertThat(bob.get(path).assertSuccess().get("state").asString())
                        .isEqualTo("applied"));
        assertThat(screenParcel("jade")).isEqualTo("block");
        assertThat(admin.post(cancelledPath + "/reject", "{\"reason\": \"withdrawn\"}")
                        .assertSuccess())
                .hasToString("{\"state\":\"rejected\"}");
    }

    @Test
    void importAndRevertCreateProposalsWhichJavaApproves(@TempDir Path directory) throws IOException {
        String file = Files.writeString(directory.resolve("feed.csv"), "id,action,keyword\nfeed-1,block,amber\n")
                .toString();
        screenParcel("amber");
        long id = findProposalId(
                CLUSTER.run("rules", "import", file, "--source", "feed").output());
        assertThat(CLUSTER.run("rules", "proposals").output()).contains("open", "import of feed.csv");
        assertThat(CLUSTER.run("rules", "proposals", Long.toString(id)).output())
                .contains("+ feed-1", "clear   block (feed-1)");
        assertThat(CLUSTER.run("rules", "approve", Long.toString(id)).errors()).contains("another token must approve");

        String address = new Topology(CLUSTER.getDirectory().getConfig().toClusterState())
                .findMember("coordinator-0")
                .getClientAddress();
        try (ShuntClient client = ShuntClient.connect(List.of(address), bobToken)) {
            ProposalClient proposals = client.getProposals();
            long version = proposals
                    .approveProposal(id, null, TestCluster.TIMEOUT)
                    .join()
                    .version();
            assertThat(CLUSTER.run("rules", "import", file, "--source", "feed").output())
                    .contains("nothing was proposed");
            long revertId = findProposalId(
                    CLUSTER.run("rules", "revert", Long.toString(version)).output());
            assertThat(proposals.getChange(revertId, TestCluster.TIMEOUT).join().delete())
                    .containsExactly("feed-1");
            assertThat(CLUSTER.run("rules", "reject", Long.toString(revertId), "--reason", "a mistake")
                            .exitCode())
                    .isZero();
            assertThat(screenParcel("amber")).isEqualTo("block");

            Proposal own = proposals
                    .proposeChange(RuleChange.revertVersion(version), null, TestCluster.TIMEOUT)
                    .join();
            assertThat(CLUSTER.run("rules", "approve", Long.toString(own.id())).output())
                    .contains("- feed-1", "Published version");
        }
        assertThat(screenParcel("amber")).isEqualTo("clear");
        assertThat(CLUSTER.run("audit").output()).contains("proposal_rejected", "a mistake");
        assertThat(CLUSTER.run("audit", "--json", "--limit", "0").output()).contains("\"type\":\"token_created\"");
    }

    @Test
    void expiredTokenIsRefusedOnOpenConnections() {
        Instant expiresAt = Instant.now().plusSeconds(8).truncatedTo(ChronoUnit.SECONDS);
        String token = admin.post(
                        "/v1/tokens/create",
                        "{\"name\": \"brief\", \"roles\": [\"analyst\"], \"expires_at\": \"%s\"}".formatted(expiresAt))
                .assertSuccess()
                .get("token")
                .asString();
        assertThat(admin.get("/v1/topology").assertSuccess().toString()).contains(expiresAt.toString());
        String address = new Topology(CLUSTER.getDirectory().getConfig().toClusterState())
                .findMember("coordinator-0")
                .getClientAddress();
        try (ShuntClient client = ShuntClient.connect(List.of(address), token)) {
            assertThat(client.getActiveVersion(TestCluster.TIMEOUT).join()).isPositive();

            TestCluster.waitUntilAsserted(
                    () -> admin.withToken(token).get("/v1/rules").assertError(401, "UNAUTHENTICATED"));

            assertThatThrownBy(client.getActiveVersion(TestCluster.TIMEOUT)::join)
                    .hasMessageContaining("expired at " + expiresAt);
        }
        assertThat(CLUSTER.run("token", "list").output()).contains("expired " + expiresAt);
    }

    @Test
    void consoleReviewsApprovesAndCreatesProposals() throws IOException {
        try (var browser = new Browser()) {
            propose(formatBan("tusk", ", \"comment\": \"" + MARKUP + "\""));
            screenParcel("tusk");
            browser.open(ApiCaller.getBaseUrl(CLUSTER, "coordinator-0"));
            browser.submit("#token", bobToken);
            browser.waitForText("#history", "admin");
            browser.click("nav a", "Proposals");
            browser.waitForText("#proposal-facts", MARKUP);
            browser.waitForText("#proposal-diff", "tusk");
            browser.click("#preview-proposal", "");
            browser.waitForText("#proposal-effect", "parcel-tusk");
            browser.saveScreenshot("console-proposals");
            browser.click("#approve-proposal", "");
            browser.waitForText("#proposal-facts", "applied");
            assertThat(screenParcel("tusk")).isEqualTo("block");

            browser.submit("#draft-change", "{\"delete\": [\"tusk\"]}");
            browser.submit("#draft-comment", "lift the ban");
            browser.waitForText("#proposal-diff", "deleted");
            browser.click("#approve-proposal", "");
            browser.waitForText("#error", "another token must approve");
            browser.evaluateScript("(document.body.style.minHeight = '300vh', scrollTo(0, innerHeight))");
            assertThat(browser.evaluateScript(
                            "scrollY > 0 && document.querySelector('#error').getBoundingClientRect().top >= 0"))
                    .as("the refusal stays on screen")
                    .isEqualTo(true);
            browser.evaluateScript("scrollTo(0, 0)");
            browser.click("#reject-proposal[aria-disabled=false]", "");
            browser.waitForText("#proposal-facts", "rejected");

            propose(formatBan("horn", ", \"comment\": \"from another page\""));
            browser.click("#proposal-list tbody tr", "from another page");
            browser.waitForText("#proposal-facts", "open");
            String proposalId = browser.getText("#proposal-facts dd");
            CLUSTER.getClient()
                    .getProposals()
                    .rejectProposal(Long.parseLong(proposalId), "withdrawn", null, TestCluster.TIMEOUT)
                    .join();
            browser.waitForText("#proposal-facts", "withdrawn");

            browser.click("nav a", "Audit");
            browser.waitForText("#audit-events", "proposal_rejected");
            browser.waitForText("#audit-events", MARKUP);
            browser.saveScreenshot("console-audit");
            assertThat(browser.takeErrors()).allMatch(error -> error.contains("403"));
        }
    }

    private static String propose(String body) {
        return PATH + "/"
                + admin.post(PATH, body).assertSuccess().get("proposal_id").asLong();
    }

    private static long findProposalId(String output) {
        assertThat(output).startsWith("Created proposal ");
        return Long.parseLong(output.split("[ :]", -1)[2]);
    }

    private static String formatBan(String keyword, String extraFields) {
        return "{\"upsert\": [{\"id\": \"%1$s\", \"action\": \"block\", \"keyword\": \"%1$s\"}]%2$s}"
                .formatted(keyword, extraFields);
    }

    private static String formatSchedule(int delaySeconds) {
        return ", \"activate_at\": \"%s\"".formatted(Instant.now().plusSeconds(delaySeconds));
    }

    private static String screenParcel(String description) {
        String scan =
                "{\"station\": \"intake-0\", \"id\": \"1\", \"scanned_at\": \"%1$s\", \"parcel\": \"parcel-%2$s\", \"description\": \"%2$s\"}"
                        .formatted(Instant.now(), description);
        return admin.post("/v1/screen", "{\"deadline_ms\": 20000, \"scans\": [" + scan + "]}")
                .assertSuccess()
                .at("/rows/0/verdict")
                .asString();
    }
}
