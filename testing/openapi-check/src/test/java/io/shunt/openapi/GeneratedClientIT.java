package io.shunt.openapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.shunt.launcher.LaunchOptions;
import io.shunt.launcher.ProcessFile;
import io.shunt.launcher.TemporaryCluster;
import io.shunt.node.config.ClusterSpec;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.openapitools.client.ApiClient;
import org.openapitools.client.ApiException;
import org.openapitools.client.api.DefaultApi;
import org.openapitools.client.model.Conditions;
import org.openapitools.client.model.Grant;
import org.openapitools.client.model.Items;
import org.openapitools.client.model.ProposalRequest;
import org.openapitools.client.model.ProposalState;
import org.openapitools.client.model.RecallRequest;
import org.openapitools.client.model.Result;
import org.openapitools.client.model.Row;
import org.openapitools.client.model.Rule;
import org.openapitools.client.model.RuleChange;
import org.openapitools.client.model.Scan;
import org.openapitools.client.model.ScreenRequest;
import org.openapitools.client.model.StoreRequest;
import org.openapitools.client.model.SweepRequest;

/** Every request leaves the fields that it does not need at the generated defaults, as a user's program would. */
class GeneratedClientIT {
    private static TemporaryCluster cluster;
    private static DefaultApi api;

    @BeforeAll
    static void startCluster() throws IOException, InterruptedException, ApiException {
        cluster = new TemporaryCluster(
                new ClusterSpec().setNodeCounts(1, 1, 0, 1, 1), LaunchOptions.ATTACHED_WITH_FAULTS);
        List<String> nodeIds = cluster.getDirectory().getNodeIds();
        cluster.getProcesses().start(nodeIds);
        cluster.getProcesses().awaitReady(nodeIds, Duration.ofMinutes(4));
        ProcessFile processes = ProcessFile.read(cluster.getDirectory().getProcessFile());
        var client = new ApiClient()
                .setRequestInterceptor(request -> request.header("Authorization", "Bearer " + processes.token()));
        client.updateBaseUri(processes.processes().stream()
                .map(ProcessFile.Entry::http)
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow());
        api = new DefaultApi(client);
        upsertRule(new Rule().id("ivory").action(Rule.ActionEnum.BLOCK).keyword(new Items("ivory")));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void screensAndSweepsAScan() throws ApiException {
        Scan scan = createScan("LF1").description("ivory figures").valueCents(3_000_000_000L);

        Result screened = api.screenScans(
                new ScreenRequest()
                        .scans(List.of(scan))
                        .deadlineMs(BigDecimal.valueOf(30_000))
                        .explain(true)
                        .matchDetails(true),
                null,
                null);
        Result swept = api.sweepScans(
                new SweepRequest()
                        .from(scan.getScannedAt())
                        .to(scan.getScannedAt().plusSeconds(1))
                        .where(new Conditions().parcel(new Items("LF1")))
                        .includeScans(true),
                null,
                null);

        assertThat(screened.getRows()).extracting(Row::getVerdict).containsExactly(Row.VerdictEnum.BLOCK);
        assertThat(screened.getExplain().getAttempts()).isNotEmpty();
        assertThat(swept.getRows())
                .extracting(row -> row.getScan().getValueCents())
                .containsExactly(3_000_000_000L);
        assertThat(api.findDecisions("LF1", null, null).getDecisions()).isNotEmpty();
    }

    @Test
    void recallsAScanAfterARuleChange() throws ApiException {
        api.storeScans(new StoreRequest().scans(List.of(createScan("LF2").shipper("Norte SA"))));
        long version = upsertRule(new Rule()
                .id("norte")
                .action(Rule.ActionEnum.INSPECT)
                .party(new Items(List.of("Norte SA", "Osk Ltd"))));

        assertThat(api.recallScans(new RecallRequest().sinceVersion(version - 1), null, null)
                        .getRows())
                .extracting(Row::getParcel)
                .containsExactly("LF2");
        assertThat(api.compareRuleVersions(version - 1, version, null).getAdded())
                .extracting(Rule::getId)
                .containsExactly("norte");
        assertThat(api.getRuleHistory(null, null).getVersions().getFirst().getVersion())
                .isEqualTo(version);
    }

    @Test
    void proposesReviewsAndRejectsAChange() throws ApiException {
        Rule rule = new Rule().id("proposed").action(Rule.ActionEnum.BLOCK).keyword(new Items("jade"));
        long id = api.proposeChange(new ProposalRequest().upsert(List.of(rule)), null)
                .getProposalId();

        assertThat(api.getProposal(id, null, null).getAdded())
                .extracting(Rule::getId)
                .containsExactly("proposed");
        assertThat(api.rejectProposal(id, null, null).getState()).isEqualTo(ProposalState.REJECTED);
        assertThat(api.listProposals("rejected").getProposals()).hasSize(1);
        assertThat(api.readAuditTrail(null, 1L).getEvents().getFirst().getType())
                .isEqualTo("proposal_rejected");
    }

    @Test
    void acceptsTheRulesThatItReturnedAsUnchanged() throws ApiException {
        var rules = api.getRules(null);

        long version =
                api.changeRules(new RuleChange().upsert(rules.getRules()), null).getVersion();

        assertThat(api.getRules(version).getRules()).isNotEmpty().isEqualTo(rules.getRules());
        assertThat(api.compareRuleVersions(rules.getVersion(), version, null).getModified())
                .isEmpty();
    }

    @Test
    void readsAndChangesTheCluster() throws ApiException {
        assertThat(api.getStatus().getNodes()).hasSize(4);
        assertThat(api.getTopology().getMembers()).hasSize(4);
        assertThat(api.getMetrics()).contains("shunt_queries_total");
        assertThat(api.createToken(new Grant().name("belt").roles(List.of(Grant.RolesEnum.CONTROLLER)), null)
                        .getToken())
                .isNotEmpty();
    }

    @Test
    void reportsARefusal() {
        assertThatExceptionOfType(ApiException.class)
                .isThrownBy(() -> api.storeScans(
                        new StoreRequest().scans(List.of(createScan("LF3").station("unknown")))))
                .matches(error ->
                        error.getCode() == 400 && error.getResponseBody().contains("INVALID_ARGUMENT"));
    }

    private static long upsertRule(Rule rule) throws ApiException {
        return api.changeRules(new RuleChange().upsert(List.of(rule)), null).getVersion();
    }

    private static Scan createScan(String parcel) {
        return new Scan()
                .station("intake-0")
                .id("1")
                .scannedAt(OffsetDateTime.now(ZoneOffset.UTC))
                .parcel(parcel);
    }
}
