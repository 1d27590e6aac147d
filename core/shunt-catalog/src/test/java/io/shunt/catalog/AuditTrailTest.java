package io.shunt.catalog;

import static io.shunt.catalog.ProposalFixture.ALICE;
import static io.shunt.catalog.ProposalFixture.createSetting;
import static io.shunt.catalog.TestCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.AuditEvent;
import io.shunt.api.AuditPage;
import io.shunt.catalog.audit.AuditLog;
import io.shunt.protocol.codec.ProposalCodec;
import io.shunt.protocol.wire.ActivateScorers;
import io.shunt.protocol.wire.AuditRecord;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.GetAudit;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.SetDraining;
import io.shunt.protocol.wire.SetStationClosed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuditTrailTest {
    private final ProposalFixture fixture = new ProposalFixture();
    private final TestCluster cluster = fixture.cluster;

    @Test
    void listsEachKindOfChangeInOrderWithItsActor() {
        fixture.approve(fixture.propose(createUpsert("horn"), null));
        for (CatalogRequest.Builder request : List.of(
                CatalogRequest.newBuilder().setRevokeToken("alice"),
                CatalogRequest.newBuilder().setAddMember(TestCluster.createMember("rule-9", NodeRole.RULE, 0)),
                CatalogRequest.newBuilder()
                        .setSetDraining(
                                SetDraining.newBuilder().setNodeId("rule-9").setDraining(true)),
                CatalogRequest.newBuilder().setRemoveMember("rule-9"),
                CatalogRequest.newBuilder()
                        .setSetStationClosed(SetStationClosed.newBuilder()
                                .setStation("intake-0")
                                .setClosed(true)),
                CatalogRequest.newBuilder()
                        .setActivateScorers(
                                ActivateScorers.newBuilder().setDigest(7).addNames("risk")),
                createSetting("repair_after_s", "60").toBuilder())) {
            cluster.callSuccessfully(request.build());
        }
        fixture.reloadSnapshots();

        assertThat(fixture.listEvents())
                .containsExactly(
                        "(catalog) catalog_started",
                        "(catalog) token_created admin",
                        "admin rules_changed 1",
                        "admin token_created alice",
                        "alice proposal_created 1",
                        "admin token_created bob",
                        "bob proposal_approved 1",
                        "alice rules_changed 2",
                        "admin token_revoked alice",
                        "admin member_added rule-9",
                        "admin member_changed rule-9",
                        "admin member_removed rule-9",
                        "admin station_closed intake-0",
                        "admin scorers_changed scorer_digest",
                        "admin setting_changed repair_after_s");
        assertThat(fixture.readAuditPage("", 1).events().getFirst().details()).isEqualTo("300 -> 60");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5})
    void pagesRepeatAndOmitNothingWhileEventsAreAdded(int limit) {
        for (int index = 0; index < 3; index++) {
            fixture.approve(fixture.propose(createUpsert("proposed" + index), null));
            cluster.upsert("direct" + index);
        }
        List<AuditEvent> expected = fixture.readAuditPage("", 0).events();

        List<AuditEvent> events = new ArrayList<>();
        for (String cursor = ""; cursor != null; cluster.upsert("later")) {
            AuditPage page = fixture.readAuditPage(cursor, limit);
            events.addAll(page.events());
            cursor = page.cursor();
        }

        assertThat(events).isEqualTo(expected);
    }

    @Test
    void hasOnlyTheRuleChangesFromBeforeTheUpgrade() {
        var upgraded = TestCluster.createWithoutClusterVersion();
        upgraded.upsert("ivory");
        upgraded.callSuccessfully(
                CatalogRequest.newBuilder().setCreateToken(ALICE).build());
        upgraded.finalizeUpgrade();

        AuditPage page = ProposalCodec.decodeAuditPage(upgraded.callSuccessfully(CatalogRequest.newBuilder()
                .setGetAudit(GetAudit.getDefaultInstance())
                .build()));

        assertThat(page.events().getLast().type()).isEqualTo("rules_changed");
        assertThat(page.events().getLast().at()).isBefore(page.completeSince());
        assertThat(page.events()).extracting(AuditEvent::type).doesNotContain("token_created");
    }

    @Test
    void dropsTheOldestRecordsAtItsLimit() {
        AuditRecord event =
                AuditRecord.newBuilder().setDetails("x".repeat(1 << 20)).build();

        AuditLog log = AuditLog.EMPTY.append(Collections.nCopies(31, event), 1).append(List.of(event, event), 2);

        assertThat(log.droppedCount()).isEqualTo(2);
        assertThat(log.getRecord(30).getAfterVersion()).isEqualTo(2);
        assertThat(AuditLog.decode(log.encode())).isEqualTo(log);
    }

    @Test
    void listsAVersionThatWaitsForItsActivationBelowALaterEvent() {
        cluster.network.hold((_, receiverId, _) -> receiverId.startsWith("rule"));
        var change = cluster.startCall(createUpsert("horn"));
        cluster.scheduler.runFor(Duration.ofMillis(100));
        var _ = cluster.startCall(
                CatalogRequest.newBuilder().setCreateToken(ALICE).build());
        cluster.scheduler.runFor(Duration.ofMillis(100));

        assertThat(fixture.listEvents()).endsWith("admin rules_changed 2", "admin token_created alice");
        assertThat(change).isNotDone();
    }
}
