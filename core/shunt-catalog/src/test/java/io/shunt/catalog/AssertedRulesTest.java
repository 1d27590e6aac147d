package io.shunt.catalog;

import static io.shunt.catalog.ProposalFixture.ALICE;
import static io.shunt.catalog.ProposalFixture.BOB;
import static io.shunt.catalog.ProposalFixture.createApproval;
import static io.shunt.catalog.ProposalFixture.createDeletion;
import static io.shunt.catalog.ProposalFixture.createRejection;
import static io.shunt.catalog.TestCluster.createRule;
import static io.shunt.catalog.TestCluster.createUpsert;
import static io.shunt.catalog.TestCluster.editOptions;
import static io.shunt.protocol.codec.CatalogCodec.encodeChange;
import static io.shunt.protocol.codec.ProposalCodec.toProposalRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.ErrorCode;
import io.shunt.api.Proposal;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.RuleSet;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ChangeIntent;
import io.shunt.protocol.wire.GetRules;
import io.shunt.protocol.wire.VersionInfo;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** After a change succeeds, every rule that it asserts is active. The catalog starts with admin's rule ivory. */
class AssertedRulesTest {
    private final ProposalFixture fixture = new ProposalFixture();
    private final TestCluster cluster = fixture.cluster;

    @Test
    void pendingImportConflictsWithTheDeletionOfARuleThatItsFileLists() {
        cluster.callSuccessfully(createFeed("a", "b"));
        long firstId = fixture.propose(createFeed("a"), null);
        long secondId = fixture.propose(createFeed("a", "b", "c"), null);
        fixture.reloadSnapshots();
        fixture.approve(firstId);

        assertConflict(createApproval(secondId, ""), "version 3 by alice changed \"b\"");
    }

    @Test
    void olderImportCannotDeleteARuleThatANewerFileOfItsSourceLists() {
        cluster.callSuccessfully(createFeed("a", "b"));
        long olderId = fixture.propose(createFeed("a"), null);
        fixture.approve(fixture.propose(createFeed("a", "b", "c"), null));

        assertConflict(createApproval(olderId, ""), "replaced the rules of source=feed");
    }

    @Test
    void pendingFileWithoutABaseAndPendingRollbackAssertTheirUnchangedRules() {
        cluster.upsert("jade");
        long fileId =
                fixture.propose(encodeChange(RuleChange.replaceSource("", createRules("horn", "ivory", "jade"))), null);
        long rollbackId = fixture.propose(encodeChange(RuleChange.rollBackToVersion(1)), null);
        cluster.callSuccessfully(createDeletion("ivory"));

        assertConflict(createApproval(fileId, ""), "changed \"ivory\"");
        assertConflict(createApproval(rollbackId, ""), "changed \"ivory\"");
    }

    @Test
    void dailyFeedConflictsWithNoProposalOfOtherRulesOrOfOneThatItLeavesUnchanged() {
        cluster.callSuccessfully(createFeed("a", "b"));
        List<Long> ids = Stream.of(
                        createDeletion("a"),
                        encodeChange(RuleChange.replaceSource("other", createRules("x"))),
                        encodeChange(RuleChange.replaceSource("", createRules("horn", "ivory"))),
                        encodeChange(RuleChange.mergeRules(getRules(), createRules("ivory", "jade"))))
                .map(change -> fixture.propose(change, null))
                .toList();
        cluster.callSuccessfully(createFeed("a", "b"));
        cluster.callSuccessfully(createFeed("a", "c"));

        ids.forEach(fixture::approve);

        assertThat(fixture.listRuleIds()).containsExactly("c", "horn", "ivory", "jade", "x");
    }

    @Test
    void unchangedFileIsProposedOnlyIfAPendingProposalContradictsIt() {
        cluster.callSuccessfully(createFeed("a", "b"));
        CatalogRequest.Builder unchanged = toProposalRequest(createFeed("a", "b"), null).toBuilder();
        unchanged.getProposeChangeBuilder().setSkipsEmptyDiff(true);
        fixture.propose(createUpsert("horn"), null);
        assertThat(fixture.callSuccessfully(unchanged.build(), ALICE)
                        .getProposal()
                        .getId())
                .isZero();

        long delistingId = fixture.propose(createFeed("a"), null);
        fixture.approve(
                fixture.callSuccessfully(unchanged.build(), ALICE).getProposal().getId());

        assertConflict(createApproval(delistingId, ""), "source=feed");
    }

    @Test
    void proposedImportBeforeTheFinalizationConflictsWithAnyChangeAndStoresNoIntent() {
        var unfinalized = TestCluster.createUnfinalized(1, 1);
        unfinalized.callSuccessfully(createFeed("a", "b"));
        var proposal = unfinalized
                .await(unfinalized.startCall(
                        "coordinator-0", toProposalRequest(createFeed("a", "b", "c"), null), ALICE))
                .getProposal();
        unfinalized.callSuccessfully(createFeed("a"));

        assertThat(unfinalized
                        .call(createApproval(proposal.getId(), ""))
                        .getFailure()
                        .getMessage())
                .contains("changed \"b\"");
        assertThat(proposal.hasIntent()).isFalse();
        assertThat(((CatalogStateMachine) unfinalized.getLog(0).getStateMachine())
                        .getState()
                        .getVersion(2)
                        .hasIntent())
                .isFalse();
    }

    @Test
    void sourceFileWithAnExportsDigestStillAssertsAllItsRules() {
        cluster.callSuccessfully(createFeed("a", "b"));
        String digest = getRules().digest();
        for (List<String> ids : List.of(List.of("a"), List.of("a", "b"))) {
            cluster.callSuccessfully(
                    editOptions(createFeed(ids.toArray(String[]::new)), options -> options.setBaseDigest(digest)));
            assertThat(fixture.listRuleIds())
                    .containsExactlyElementsOf(
                            Stream.concat(ids.stream(), Stream.of("ivory")).toList());
        }

        fixture.callSuccessfully(createFeed("a", "b", "d"), ALICE);
        assertConflict(editOptions(createFeed("a", "b"), options -> options.setBaseDigest(digest)), "changed \"d\"");
    }

    @Test
    void repeatedBanConflictsWithARevertAMergeAndASchedule() {
        long version = cluster.upsert("horn");
        RuleSet export = getRules();
        long id = fixture.schedule(createDeletion("horn"), Duration.ofSeconds(10));
        long sameId = fixture.propose(createUpsert("horn"), null);
        fixture.callSuccessfully(createUpsert("horn"), ALICE);
        fixture.reloadSnapshots();

        assertConflict(encodeChange(RuleChange.revertVersion(version)), "version 3 by alice repeated \"horn\"");
        assertConflict(encodeChange(RuleChange.mergeRules(export, createRules("ivory"))), "repeated \"horn\"");
        cluster.scheduler.runFor(Duration.ofSeconds(12));
        assertThat(fixture.getProposal(id).state()).isEqualTo(Proposal.State.CONFLICTED);
        fixture.approve(sameId);
        assertThat(fixture.listRuleIds()).containsExactly("horn", "ivory");
    }

    @Test
    void largeRepeatedUpsertIsStoredOnceAndAgainAfterEachProposal() {
        List<Rule> rules = TestCluster.createRules("rule", 1_000);
        cluster.change(rules, List.of());

        assertThat(getIntent(cluster.change(rules, List.of())).getUnchangedIds())
                .isNotEmpty();
        assertThat(getIntent(cluster.change(rules, List.of())).getUnchangedIds())
                .isEmpty();
        long id = fixture.propose(createDeletion(rules.getLast().id()), null);
        cluster.change(rules, List.of());
        assertConflict(createApproval(id, ""), "repeated");
    }

    @Test
    void approvalOfAScheduleIsRefusedWhileAnotherWouldInvalidateItOrBeInvalidated() {
        cluster.callSuccessfully(createFeed("a", "b"));
        long suspensionId = fixture.schedule(createFeed("a"), Duration.ofHours(2));
        fixture.schedule(createUpsert("horn"), Duration.ofHours(2));
        long endId =
                fixture.propose(createFeed("a", "b", "c"), fixture.getTime().plus(Duration.ofHours(3)));
        long earlierId = fixture.propose(
                createEdit(createRule("horn", "rhino")), fixture.getTime().plus(Duration.ofHours(1)));

        assertConflict(createApproval(endId, ""), "proposal 1 will have changed \"b\"");
        assertConflict(createApproval(earlierId, ""), "proposal 2 could never be applied");

        fixture.callSuccessfully(createRejection(suspensionId, ""), BOB);
        assertThat(fixture.approve(endId).state()).isEqualTo(Proposal.State.SCHEDULED);
    }

    @Test
    void approvalsEmptyTheCatalogOnlyWithAConfirmation() {
        cluster.upsert("horn");
        RuleSet export = getRules();
        RuleChange withoutIvory = RuleChange.mergeRules(export, createRules("horn"));
        long firstId = fixture.propose(encodeChange(RuleChange.mergeRules(export, createRules("ivory"))), null);
        long secondId = fixture.propose(encodeChange(withoutIvory), null);
        long confirmedId = fixture.propose(encodeChange(withoutIvory.withAllowMassDelete(true)), null);
        fixture.approve(firstId);

        assertConflict(createApproval(secondId, ""), "deletes 1 of 1 rules");
        fixture.approve(confirmedId);
        assertThat(fixture.listRuleIds()).isEmpty();
    }

    @Test
    void emptyFileNeedsAConfirmationAlsoIfItsMergeKeepsALaterRule() {
        RuleSet export = getRules();
        cluster.upsert("horn");

        cluster.assertRefused(
                encodeChange(RuleChange.mergeRules(export, List.of())),
                ErrorCode.CONFIRMATION_REQUIRED,
                "deletes 1 of 2 rules");
    }

    @Test
    void upsertNarrowsAnotherTokensRuleOnlyWithABaseVersion() {
        CatalogRequest narrowing = createEdit(createRule("ivory", "tusk"));
        assertConflict(narrowing, "version 1 by admin changed \"ivory\"");
        fixture.callSuccessfully(editOptions(narrowing, options -> options.setBaseVersion(1)), BOB);

        fixture.callSuccessfully(createEdit(createRule("ivory", "mammoth")), BOB);
        fixture.callSuccessfully(createEdit(createRule("ivory", "tusk"), createRule("moved", "mammoth")), ALICE);
        assertConflict(createEdit(createRule("ivory", "mammoth")), "version 4 by alice");
    }

    @Test
    void sourceImportDropsAnotherTokensManualBanOnlyWithABaseVersion() {
        fixture.callSuccessfully(createFeed("a", "b"), BOB);
        fixture.callSuccessfully(createFeed("a"), BOB);
        fixture.callSuccessfully(createEdit(createRule("manual", "manual").withSource("feed")), ALICE);

        assertConflict(createFeed("a"), "last file: version 4 by alice");
        fixture.callSuccessfully(createFeed("a", "manual"), BOB);
        fixture.callSuccessfully(createFeed("a"), BOB);
        assertThat(fixture.listRuleIds()).containsExactly("a", "ivory");
    }

    @Test
    void feedConflictsWithABanThatAnotherTokensFileAdded() {
        fixture.callSuccessfully(createFeed("a", "b"), BOB);
        fixture.callSuccessfully(createFeed("a", "b", "manual"), ALICE);

        assertConflict(createFeed("a", "b"), "version 3 by alice changed \"manual\"");
        fixture.callSuccessfully(createFeed("a", "manual"), BOB);
    }

    @Test
    void feedsNewTokenDropsEarlierRulesFromItsSecondFile() {
        fixture.callSuccessfully(createFeed("a", "b", "c"), ALICE);

        assertConflict(createFeed("a", "b"), "version 2 by alice changed \"c\"");
        fixture.callSuccessfully(editOptions(createFeed("a", "b"), options -> options.setBaseVersion(2)), BOB);
        fixture.callSuccessfully(createFeed("a"), BOB);
        assertThat(fixture.listRuleIds()).containsExactly("a", "ivory");
    }

    @Test
    void feedConflictsWithABanFromBeforeTheFinalization() {
        var upgraded = new ProposalFixture(TestCluster.createUnfinalized(1, 1));
        upgraded.callSuccessfully(createFeed("a", "b", "c"), BOB);
        upgraded.callSuccessfully(createEdit(createRule("manual", "manual").withSource("feed")), ALICE);

        upgraded.assertFails(createFeed("a", "b", "c"), BOB, ErrorCode.VERSION_CONFLICT, "changed \"manual\"");
        upgraded.callSuccessfully(createFeed("a", "b", "manual"), BOB);
        upgraded.cluster.finalizeUpgrade();
        upgraded.assertFails(createFeed("a", "b"), BOB, ErrorCode.VERSION_CONFLICT, "changed \"manual\"");
        upgraded.callSuccessfully(createFeed("a", "manual"), BOB);
        upgraded.callSuccessfully(createFeed("a"), BOB);
        assertThat(upgraded.listRuleIds()).containsExactly("a", "ivory");
    }

    @Test
    void feedDropsARuleThatItOverwroteBeforeTheFinalization() {
        var upgraded = new ProposalFixture(TestCluster.createUnfinalized(1, 1));
        List<Rule> edited = Stream.of("a", "b", "c")
                .map(id ->
                        new Rule(id, Action.BLOCK, "checked", createRule(id, id).conditions()).withSource("feed"))
                .toList();
        upgraded.callSuccessfully(createFeed("a", "b", "c", "d"), BOB);
        upgraded.callSuccessfully(encodeChange(RuleChange.of(edited, List.of())), ALICE);
        upgraded.callSuccessfully(createFeed("a", "b", "c", "d"), BOB);
        upgraded.callSuccessfully(createEdit(edited.getLast()), ALICE);

        upgraded.assertFails(createFeed("a", "b", "d"), BOB, ErrorCode.VERSION_CONFLICT, "alice changed \"c\"");
        upgraded.callSuccessfully(createFeed("b", "c", "d"), BOB);
        upgraded.cluster.finalizeUpgrade();
        upgraded.callSuccessfully(createFeed("c", "d"), BOB);
        assertThat(upgraded.listRuleIds()).containsExactly("c", "d", "ivory");
    }

    @Test
    void sourceExportConflictsWithEveryLaterBanOfItsOwnToken() {
        fixture.callSuccessfully(createFeed("a"), BOB);
        String digest = getRules().digest();
        CatalogRequest export = editOptions(createFeed("a", "b"), options -> options.setBaseDigest(digest));

        fixture.callSuccessfully(createEdit(createRule("manual", "manual").withSource("feed")), BOB);
        assertConflict(export, "version 3 by bob changed \"manual\"");
        fixture.callSuccessfully(
                editOptions(createFeed("a", "manual", "c"), options -> options.setBaseDigest(digest)), BOB);
        assertConflict(export, "version 4 by bob changed \"c\"");
    }

    @Test
    void manualBanStaysUnseenByAFeedAfterItsOlderProposalAndAfterAnotherTokensExport() {
        fixture.callSuccessfully(createFeed("a"), BOB);
        long id = fixture.propose(createFeed("a", "b"), null);
        cluster.callSuccessfully(createEdit(createRule("manual", "manual").withSource("feed")));
        fixture.approve(id);
        assertConflict(createFeed("a", "b"), "changed \"manual\"");

        String digest = getRules().digest();
        fixture.callSuccessfully(
                editOptions(createFeed("a", "manual"), options -> options.setBaseDigest(digest)), ALICE);
        assertConflict(createFeed("a"), "changed \"manual\"");
    }

    @Test
    void editedRowOfASourcesExportRepeatsItsRule() {
        fixture.callSuccessfully(createFeed("a"), BOB);
        String digest = getRules().digest();
        long version = fixture.callSuccessfully(createFeed("a", "b"), BOB).getVersion();

        fixture.callSuccessfully(editOptions(createFeed("a", "b"), options -> options.setBaseDigest(digest)), ALICE);

        assertConflict(encodeChange(RuleChange.revertVersion(version)), "repeated");
        assertConflict(createFeed("a"), "\"b\"");
        fixture.callSuccessfully(createFeed("b"), BOB);
    }

    @Test
    void exportOfTheFeedsTokenIsNotTheFeedsFile() {
        fixture.callSuccessfully(createFeed("a"), BOB);
        fixture.callSuccessfully(createEdit(createRule("manual", "manual").withSource("feed")), ALICE);
        String digest = getRules().digest();

        fixture.callSuccessfully(
                editOptions(createFeed("a", "manual", "c"), options -> options.setBaseDigest(digest)), BOB);

        assertConflict(createFeed("a"), "changed \"manual\"");
    }

    @Test
    void exportOfAnotherCatalogDropsOnlyWhatFilesListed() {
        fixture.callSuccessfully(createFeed("a"), BOB);
        fixture.callSuccessfully(createForeignExport("a", "b"), ALICE);
        assertConflict(createFeed("a"), "changed \"b\"");

        fixture.callSuccessfully(createForeignExport("a", "b", "c"), BOB);
        fixture.callSuccessfully(createForeignExport("a", "b"), BOB);
        fixture.callSuccessfully(createEdit(createRule("manual", "manual").withSource("feed")), BOB);
        assertConflict(createForeignExport("a", "b"), "changed \"manual\"");
    }

    @Test
    void exportOfALostVersionConflictsWithABanThatTheFeedAddedSince() {
        fixture.callSuccessfully(createFeed("a", "b", "c"), BOB);
        assertConflict(createForeignExport("a", "b"), "changed \"c\"");

        fixture.callSuccessfully(createForeignExport("a", "b", "c"), BOB);
        fixture.callSuccessfully(createFeed("a", "b", "c", "d"), BOB);
        assertConflict(createForeignExport("a", "b", "c"), "changed \"d\"");
        fixture.callSuccessfully(createForeignExport("a", "d"), BOB);
    }

    @Test
    void proposedFeedFileWithoutADiffAdoptsARestoredRule() {
        cluster.callSuccessfully(createFeed("a", "b"));
        long version = cluster.callSuccessfully(createFeed("a")).getVersion();
        fixture.callSuccessfully(encodeChange(RuleChange.revertVersion(version)), BOB);

        fixture.approve(fixture.propose(createFeed("a", "b"), null));
        fixture.approve(fixture.propose(createFeed("a", "c"), null));

        assertThat(getRules().rules()).extracting(Rule::id).contains("c").doesNotContain("b");
    }

    @Test
    void feedConflictsWithABanThatAnotherTokenRestored() {
        fixture.callSuccessfully(createFeed("a", "b"), BOB);
        long version = fixture.callSuccessfully(createFeed("a"), BOB).getVersion();
        fixture.callSuccessfully(encodeChange(RuleChange.revertVersion(version)), ALICE);

        assertConflict(createFeed("a"), "version 4 by alice changed \"b\"");
    }

    @Test
    void largeRepeatedUpsertConflictsWithAnEarlierExportAndAFeedButNotWithALaterExport() {
        List<Rule> rules = TestCluster.createRules("rule", 1_000).stream()
                .map(rule -> rule.withSource("feed"))
                .toList();
        cluster.change(rules, List.of());
        cluster.change(rules, List.of());
        fixture.callSuccessfully(encodeChange(RuleChange.replaceSource("feed", rules)), BOB);
        RuleSet export = getRules();
        long version = cluster.change(rules, List.of());
        CatalogRequest shortened = encodeChange(RuleChange.replaceSource("feed", rules.subList(1, rules.size())));
        List<Rule> edited = Stream.concat(Stream.of(createRule("rule", "x")), export.rules().stream())
                .toList();

        assertThat(getInfo(version).getHasRepeatedRules()).isTrue();
        assertConflict(shortened, "repeated");
        assertConflict(editOptions(shortened, options -> options.setBaseDigest(export.digest())), "repeated");
        fixture.callSuccessfully(encodeChange(RuleChange.mergeRules(export, edited)), BOB);
        String digest = getRules().digest();
        fixture.callSuccessfully(editOptions(shortened, options -> options.setBaseDigest(digest)), BOB);
    }

    @Test
    void largeRepeatedUpsertConflictsWithAnEarlierMerge() {
        List<Rule> rules = TestCluster.createRules("rule", 1_000);
        cluster.change(rules, List.of());
        cluster.change(rules, List.of());
        RuleSet export = getRules();
        cluster.change(rules, List.of());
        List<Rule> shortened = export.rules().subList(0, rules.size());

        assertConflict(encodeChange(RuleChange.mergeRules(export, shortened)), "version 4 by admin may have repeated");
        fixture.callSuccessfully(encodeChange(RuleChange.mergeRules(getRules(), shortened)), BOB);
    }

    @Test
    void exportThatRepeatsAnotherTokensBanIsProposedOnce() {
        RuleSet export = getRules();
        long version = cluster.upsert("horn");
        CatalogRequest.Builder request =
                toProposalRequest(encodeChange(RuleChange.mergeRules(export, createRules("horn", "ivory"))), null)
                        .toBuilder();
        request.getProposeChangeBuilder().setSkipsEmptyDiff(true);

        fixture.approve(
                fixture.callSuccessfully(request.build(), ALICE).getProposal().getId());

        assertConflict(encodeChange(RuleChange.revertVersion(version)), "version 3 by alice repeated \"horn\"");
        assertThat(fixture.callSuccessfully(request.build(), ALICE)
                        .getProposal()
                        .getId())
                .isZero();
    }

    @Test
    void schedulesFromBeforeTheFinalizationMayShareAnUnchangedUpsertThatIsThenRepeated() {
        var upgraded = new ProposalFixture(TestCluster.createUnfinalized(1, 1));
        for (String id : List.of("horn", "jade")) {
            upgraded.schedule(createEdit(createRule("ivory", "ivory"), createRule(id, id)), Duration.ofSeconds(30));
        }
        upgraded.cluster.finalizeUpgrade();
        upgraded.cluster.upsert("ivory");
        upgraded.cluster.scheduler.runFor(Duration.ofSeconds(35));

        assertThat(upgraded.listRuleIds()).containsExactly("horn", "ivory", "jade");
    }

    @Test
    void catalogThatLostItsRulesStartsANewHistoryOnlyWithBaseVersionZero() {
        fixture.loseCatalog(/* keepsWitnesses= */ true);
        RuleChange file = RuleChange.replaceSource("", createRules("horn"));

        cluster.assertRefused(encodeChange(file), ErrorCode.NO_RULE_VERSION, "--base-version 0");
        cluster.assertRefused(toProposalRequest(encodeChange(file), null), ErrorCode.NO_RULE_VERSION, "has lost");
        cluster.callSuccessfully(encodeChange(file.withBaseVersion(0L)));
        assertThat(fixture.listRuleIds()).containsExactly("horn");
    }

    @Test
    void refusesARepeatedIdInDelete() {
        cluster.assertRefused(
                encodeChange(RuleChange.of(List.of(), List.of("ivory", "ivory"))),
                ErrorCode.INVALID_ARGUMENT,
                "more than once");
    }

    private void assertConflict(CatalogRequest request, String messagePart) {
        fixture.assertFails(request, BOB, ErrorCode.VERSION_CONFLICT, messagePart);
    }

    private RuleSet getRules() {
        return cluster.getRules(GetRules.newBuilder());
    }

    private VersionInfo getInfo(long version) {
        return cluster.callSuccessfully(CatalogCodec.encodeHistoryRequest(version + 1, 1))
                .getHistory()
                .getVersions(0);
    }

    private ChangeIntent getIntent(long version) {
        return ((CatalogStateMachine) cluster.getLog(0).getStateMachine())
                .getState()
                .getVersion(version)
                .getIntent();
    }

    private static CatalogRequest createEdit(Rule... rules) {
        return encodeChange(RuleChange.of(List.of(rules), List.of()));
    }

    private static CatalogRequest createFeed(String... ids) {
        return encodeChange(RuleChange.replaceSource("feed", createRules(ids)));
    }

    private static CatalogRequest createForeignExport(String... ids) {
        return editOptions(createFeed(ids), options -> options.setBaseDigest("0123456789abcdef"));
    }

    private static List<Rule> createRules(String... ids) {
        return Stream.of(ids).map(id -> createRule(id, id)).toList();
    }
}
