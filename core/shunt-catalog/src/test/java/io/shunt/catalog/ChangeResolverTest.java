package io.shunt.catalog;

import static io.shunt.catalog.TestCluster.createRule;
import static io.shunt.catalog.TestCluster.createRules;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.ErrorCode;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.RuleChangePreview;
import io.shunt.api.RuleMode;
import io.shunt.api.RuleSet;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.GetRules;
import io.shunt.protocol.wire.TokenRole;
import io.shunt.rules.RuleDiff;
import io.shunt.testkit.KnownIssue;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ChangeResolverTest {
    private static final Rule HORN = createRule("horn", "horn");
    private static final Rule IVORY = createRule("ivory", "ivory");
    private static final Rule TUSK = createRule("ivory", "tusk");
    private static final Rule URGENT = createRule("urgent", "fentanyl");
    private static final Rule LISTED = createRule("listed", "velmatek").withSource("ofac");

    private final TestCluster cluster = new TestCluster(1, 1);
    private RuleSet export;

    @BeforeEach
    void publishFirstVersion() {
        upsertRules(HORN, IVORY);
        export = getRules();
    }

    @Test
    void replacementWithoutABaseMayAddAndRenameButNotRemoveOrNarrow() {
        Rule renamed = createRule("renamed", "IVORY");
        assertThat(publishChange(createReplacement(HORN, renamed, URGENT))).containsExactly(HORN, renamed, URGENT);

        assertConflict(createReplacement(HORN, createRule("renamed", "tusk"), URGENT), "changed \"renamed\"");
        assertThat(confirmConflict(createReplacement(HORN, renamed), "version 2 by admin changed \"urgent\""))
                .containsExactly(HORN, renamed);
    }

    @Test
    void confirmationExpiresWithTheNextVersion() {
        RuleChange change = createReplacement(HORN);
        RuleChangePreview preview = previewChange(change);
        upsertRules(URGENT);

        assertConflict(change.withBaseVersion(preview.baseVersion()), "base_version=1, but the newest version is 2");
    }

    @Test
    void mergeKeepsLaterAdditionsModificationsAndDeletions() {
        Rule fur = createRule("fur", "fur");
        upsertRules(fur);
        RuleSet base = getRules();
        cluster.change(List.of(TUSK, URGENT), List.of("fur"));
        Rule amber = createRule("amber", "amber");

        assertThat(publishChange(RuleChange.mergeRules(base, List.of(amber, fur, IVORY))))
                .containsExactly(amber, TUSK, URGENT);
    }

    @Test
    void mergeConflictsOnlyWhereBothSidesChangedARuleDifferently() {
        upsertRules(TUSK, URGENT);
        Rule mammoth = createRule("ivory", "mammoth");

        assertThat(publishChange(RuleChange.mergeRules(export, List.of(HORN, TUSK))))
                .containsExactly(HORN, TUSK, URGENT);
        assertConflict(RuleChange.mergeRules(export, List.of(HORN)), "version 2 by admin changed \"ivory\"");
        assertConflict(
                RuleChange.mergeRules(export, List.of(HORN, IVORY, createRule("urgent", "other"))),
                "changed \"urgent\"");
        assertThat(confirmConflict(RuleChange.mergeRules(export, List.of(HORN, mammoth)), "changed \"ivory\""))
                .containsExactly(HORN, mammoth, URGENT);
    }

    @Test
    void repeatedMergeConflictsWithAVersionThatRestoredItsRules() {
        RuleChange change = RuleChange.mergeRules(export, List.of(TUSK));
        publishChange(change);
        publishChange(RuleChange.revertVersion(2));

        assertThat(confirmConflict(change, "version 3 by admin changed \"horn\", \"ivory\""))
                .containsExactly(TUSK);
    }

    @Test
    void digestOfAnotherHistoryIsNoBase() {
        var foreignExport = new RuleSet(1, List.of(HORN), "f".repeat(16));

        assertConflict(RuleChange.mergeRules(foreignExport, List.of(HORN)), "is not of this catalog's history");
    }

    @Test
    void replacementIgnoresWhitespaceAroundValues() {
        assertThat(publishChange(createReplacement(HORN, createRule("ivory", " ivory "))))
                .containsExactly(HORN, IVORY);
    }

    @Test
    void localImportReplacesOnlyTheRulesThatNoOtherTokenHasWritten() {
        cluster.await(cluster.startCall(
                "coordinator-0",
                CatalogCodec.encodeChange(RuleChange.of(List.of(URGENT), List.of())),
                TestCluster.createGrant("analyst", TokenRole.ANALYST)));
        upsertRules(new Rule("urgent", Action.BLOCK, "reviewed", URGENT.conditions()));

        cluster.assertRefused(createLocalImport(HORN), ErrorCode.VERSION_CONFLICT, "changed \"urgent\"");
        cluster.callSuccessfully(createLocalImport(HORN, URGENT));
        assertThat(getRules().rules()).containsExactly(HORN, URGENT);

        cluster.change(List.of(), List.of("urgent"));
        upsertRules(URGENT);
        cluster.callSuccessfully(createLocalImport(HORN));
        assertThat(getRules().rules()).containsExactly(HORN);
    }

    @Test
    void localImportUnderASharedTokenDeletesAColleaguesBan() {
        upsertRules(URGENT);

        cluster.call(createLocalImport(HORN, IVORY));

        KnownIssue.expectFailure("urgent", () -> assertThat(getRules().rules()).contains(URGENT));
    }

    @Test
    void scriptsThatShareATokenKeepEachOthersBansUnderTheirOwnSources() {
        publishChange(RuleChange.replaceSource("second", List.of(URGENT)));
        publishChange(RuleChange.replaceSource("first", List.of(createRule("jade", "jade"))));

        cluster.callSuccessfully(createLocalImport(HORN, IVORY));

        assertThat(getRules().rules()).extracting(Rule::id).containsExactly("horn", "ivory", "jade", "urgent");
    }

    @Test
    void longListShrinksOnlyWithAConfirmation() {
        upsertRules(createList("list", "Velmatek", 4_000));
        Rule truncated = createList("renamed", "VELMATEK", 2_000);

        assertConflict(RuleChange.mergeRules(getRules(), List.of(truncated)), "spreadsheet loses items: \"list\"");
        cluster.assertRefused(createLocalImport(truncated), ErrorCode.VERSION_CONFLICT, "spreadsheet loses items");
        Rule complete = createList("renamed", "VELMATEK", 4_000);
        assertThat(publishChange(RuleChange.mergeRules(getRules(), List.of(complete))))
                .containsExactly(complete);
        assertThat(confirmConflict(RuleChange.mergeRules(getRules(), List.of(truncated)), "spreadsheet"))
                .containsExactly(truncated);

        publishChange(RuleChange.replaceSource("ofac", List.of(createList("feed", "Quorvane", 4_000))));
        assertConflict(RuleChange.replaceSource("ofac", List.of(createList("feed", "Quorvane", 3_999))), "spreadsheet");
    }

    @Test
    void longListLosesItemsThatOnlyAShadowOrMilderRuleKeeps() {
        upsertRules(createList("list", "Velmatek", 4_000));
        Rule copy = createList("copy", "Velmatek", 4_000);

        for (Rule weaker :
                List.of(copy.withMode(RuleMode.SHADOW), new Rule("copy", Action.INSPECT, "", copy.conditions()))) {
            assertConflict(
                    RuleChange.mergeRules(
                            getRules(), List.of(HORN, IVORY, createList("list", "Velmatek", 2_000), weaker)),
                    "spreadsheet loses items: \"list\"");
        }
    }

    @Test
    void naAndIdNumbersNeedTheFinalization() {
        var rule = new Rule(
                "goods",
                Action.BLOCK,
                "",
                Conditions.builder().unNumber("NA1993", "id 8000").build());
        CatalogRequest change = CatalogCodec.encodeChange(RuleChange.of(List.of(rule), List.of()));
        var unfinalized = TestCluster.createUnfinalized(1, 1);

        unfinalized.assertRefused(change, ErrorCode.VERSION_CONFLICT, "finalize-upgrade");
        unfinalized.finalizeUpgrade();
        unfinalized.callSuccessfully(change);
        assertThat(unfinalized.getRules(GetRules.newBuilder()).rules()).containsExactly(rule);
    }

    @Test
    void limitsCountCodePointsFromTheFinalization() {
        String letter = Character.toString(0x20BB7);
        Rule rule = createRule(letter.repeat(256), letter.repeat(512));
        CatalogRequest change = CatalogCodec.encodeChange(RuleChange.of(List.of(rule), List.of()));
        var unfinalized = TestCluster.createUnfinalized(1, 1);

        unfinalized.assertRefused(change, ErrorCode.VERSION_CONFLICT, "finalize-upgrade");
        unfinalized.finalizeUpgrade();
        unfinalized.callSuccessfully(change);
        assertThat(unfinalized.getRules(GetRules.newBuilder()).rules()).containsExactly(rule);
        assertRefused(
                RuleChange.of(List.of(createRule("long", letter.repeat(513))), List.of()),
                ErrorCode.INVALID_ARGUMENT,
                "length=513");
    }

    @Test
    void truncatedListNeedsAConfirmationAlsoAfterAnEdit() {
        Rule list = createList("list", "Velmatek", 4_000);
        upsertRules(list);
        List<String> names = list.conditions().party();
        List<String> editedItems = List.of("Added", "Velmatek", "Velmatek 39", names.getFirst(), names.getLast());

        for (int keptCount : new int[] {2_000, names.size() - 2}) {
            for (String item : editedItems) {
                String[] parties = Stream.concat(names.stream().limit(keptCount), Stream.of(item))
                        .toArray(String[]::new);
                var truncated = new Rule(
                        "list",
                        Action.BLOCK,
                        "",
                        Conditions.builder().party(parties).build());

                assertConflict(RuleChange.mergeRules(getRules(), List.of(truncated)), "spreadsheet loses items");
            }
        }
    }

    @Test
    void previewRefusesAnItemOfOnlyFillerLetters() {
        CatalogRequest change =
                CatalogCodec.encodeChange(createReplacement(HORN, IVORY, createRule("filler", "\u0640")));

        cluster.assertRefused(
                CatalogCodec.toPreviewRequest(change), ErrorCode.INVALID_ARGUMENT, "has no letter or digit");
    }

    @Test
    void sourceReplacesOnlyItsOwnRulesWithoutABase() {
        publishChange(RuleChange.replaceSource("eu", List.of(URGENT)));
        publishChange(RuleChange.replaceSource("ofac", List.of(createRule("delisted", "brindle"))));

        assertThat(publishChange(RuleChange.replaceSource("ofac", List.of(LISTED))))
                .containsExactly(HORN, IVORY, LISTED, URGENT.withSource("eu"));
        assertConflict(
                RuleChange.replaceSource("ofac", List.of(LISTED, URGENT)), "another source, or to none: \"urgent\"");
        assertThat(confirmConflict(RuleChange.replaceSource("ofac", List.of(IVORY, LISTED)), "or to none: \"ivory\""))
                .containsExactly(HORN, IVORY.withSource("ofac"), LISTED, URGENT.withSource("eu"));
    }

    @Test
    void replacementWithoutASourceKeepsTheRulesOfSources() {
        upsertRules(LISTED);
        RuleSet base = getRules();

        assertThat(publishChange(createReplacement(HORN, IVORY).withBaseVersion(2L)))
                .containsExactly(HORN, IVORY, LISTED);
        for (Rule edited : List.of(
                LISTED.withSource(""), createRule("listed", "other").withSource("ofac"), URGENT.withSource("ofac"))) {
            assertConflict(RuleChange.mergeRules(base, List.of(HORN, IVORY, edited)), "names no source");
        }
        assertConflict(createReplacement(HORN, createRule("copy", "ivory").withSource("ofac")), "changed \"ivory\"");

        publishChange(RuleChange.replaceSource("ofac", List.of(URGENT)));
        assertThat(publishChange(RuleChange.mergeRules(base, List.of(HORN, LISTED))))
                .containsExactly(HORN, URGENT.withSource("ofac"));
    }

    @Test
    void firstVersionTakesAnExportWithSources() {
        var newCluster = new TestCluster(1, 1);

        newCluster.callSuccessfully(CatalogCodec.encodeChange(RuleChange.mergeRules(export, List.of(HORN, LISTED))));

        assertThat(newCluster.getRules(GetRules.newBuilder()).rules()).containsExactly(HORN, LISTED);
    }

    @Test
    void massDeletionLimitsCountWithinEachSource() {
        cluster.change(createRules("manual", 2_000), List.of());
        publishChange(RuleChange.replaceSource("ofac", createRules("ofac", 100)));
        publishChange(RuleChange.replaceSource("eu", List.of(URGENT)));
        RuleChange shortFeed = RuleChange.replaceSource("ofac", createRules("ofac", 89));
        RuleChange deletion = RuleChange.of(
                List.of(), createRules("ofac", 11).stream().map(Rule::id).toList());

        assertRefused(shortFeed, ErrorCode.CONFIRMATION_REQUIRED, "deletes 11 of 100 rules of source=ofac");
        assertRefused(deletion, ErrorCode.CONFIRMATION_REQUIRED, "deletes 11 of 100 rules of source=ofac");
        assertRefused(RuleChange.revertVersion(3), ErrorCode.CONFIRMATION_REQUIRED, "deletes 100 of 100 rules");
        assertRefused(
                RuleChange.replaceSource("eu", List.of()), ErrorCode.CONFIRMATION_REQUIRED, "deletes 1 of 1 rules");
        assertThat(publishChange(shortFeed.withAllowMassDelete(true))).hasSize(2_092);
    }

    @Test
    void revertUndoesOneVersionAndKeepsLaterOnes() {
        cluster.change(List.of(TUSK, LISTED), List.of("horn"));
        upsertRules(URGENT);

        assertThat(publishChange(RuleChange.revertVersion(2))).containsExactly(HORN, IVORY, URGENT);
    }

    @Test
    void revertConflictsWithALaterChangeOfTheSameRule() {
        upsertRules(URGENT);
        upsertRules(createRule("urgent", "carfentanil"));

        assertConflict(RuleChange.revertVersion(2).withBaseVersion(3L), "version 3 by admin changed \"urgent\"");

        upsertRules(URGENT);
        assertThat(confirmConflict(RuleChange.revertVersion(2), "version 4 by admin"))
                .containsExactly(HORN, IVORY);
    }

    @Test
    void rollbackNeedsAConfirmationToUndoMoreThanTheActiveVersion() {
        upsertRules(HORN);
        cluster.change(List.of(TUSK, LISTED), List.of("horn"));
        assertThat(publishChange(RuleChange.rollBackToVersion(1))).containsExactly(HORN, IVORY);

        upsertRules(TUSK);
        upsertRules(URGENT);
        assertThat(confirmConflict(RuleChange.rollBackToVersion(4), "version 6 by admin changed \"urgent\"; version 5"))
                .containsExactly(HORN, IVORY);
    }

    @Test
    void repeatedRevertReturnsItsOriginalVersion() {
        upsertRules(URGENT);
        CatalogRequest revert =
                CatalogCodec.encodeChange(RuleChange.revertVersion(2).withIdempotencyKey("key"));
        cluster.callSuccessfully(revert);

        assertThat(cluster.callSuccessfully(revert).getVersion()).isEqualTo(3);
        assertRefused(
                RuleChange.revertVersion(3).withIdempotencyKey("key"), ErrorCode.INVALID_ARGUMENT, "other content");
    }

    @Test
    void refusesInvalidRequests() {
        assertRefused(RuleChange.revertVersion(2), ErrorCode.INVALID_ARGUMENT, "version=2, expected 1 to 1");
        assertRefused(RuleChange.rollBackToVersion(0), ErrorCode.INVALID_ARGUMENT, "version=0, expected 1 to 1");
        assertRefused(
                new RuleChange(List.of(HORN), List.of(), new RuleChange.Revert(1), "", null, null, false),
                ErrorCode.INVALID_ARGUMENT,
                "takes no upsert");
        assertRefused(RuleChange.replaceSource("a b", List.of()), ErrorCode.INVALID_ARGUMENT, "source=\"a b\"");
        assertRefused(
                RuleChange.of(List.of(URGENT.withSource("=1")), List.of()),
                ErrorCode.INVALID_ARGUMENT,
                "source=\"=1\"");
    }

    /** Checks that {@code change} is refused, and that its confirmation publishes the previewed diff. Returns the new rules. */
    private List<Rule> confirmConflict(RuleChange change, String messagePart) {
        RuleSet before = getRules();
        assertConflict(change, messagePart);
        RuleChangePreview preview = previewChange(change);
        assertThat(preview.refusals())
                .extracting(RuleChangePreview.Refusal::code)
                .containsExactly(ErrorCode.VERSION_CONFLICT);
        assertThat(getRules()).isEqualTo(before);

        List<Rule> rules = publishChange(change.withBaseVersion(preview.baseVersion()));
        RuleDiff diff = RuleDiff.compute(before.rules(), rules);
        assertThat(diff.getUpserts()).containsExactlyInAnyOrderElementsOf(preview.upsert());
        assertThat(diff.getDeletedIds()).isEqualTo(preview.delete());
        return rules;
    }

    private List<Rule> publishChange(RuleChange change) {
        cluster.callSuccessfully(CatalogCodec.encodeChange(change));
        return getRules().rules();
    }

    private RuleChangePreview previewChange(RuleChange change) {
        return CatalogCodec.decodePreview(
                cluster.callSuccessfully(CatalogCodec.toPreviewRequest(CatalogCodec.encodeChange(change))));
    }

    private void upsertRules(Rule... rules) {
        cluster.change(List.of(rules), List.of());
    }

    private RuleSet getRules() {
        return cluster.getRules(GetRules.newBuilder());
    }

    private void assertConflict(RuleChange change, String messagePart) {
        assertRefused(change, ErrorCode.VERSION_CONFLICT, messagePart);
    }

    private void assertRefused(RuleChange change, ErrorCode code, String messagePart) {
        cluster.assertRefused(CatalogCodec.encodeChange(change), code, messagePart);
    }

    private static RuleChange createReplacement(Rule... rules) {
        return RuleChange.replaceSource("", List.of(rules));
    }

    private static CatalogRequest createLocalImport(Rule... rules) {
        return TestCluster.editOptions(
                CatalogCodec.encodeChange(createReplacement(rules)), options -> options.setReplacesOwnRules(true));
    }

    private static Rule createList(String id, String namePrefix, int itemCount) {
        String[] parties = IntStream.range(0, itemCount)
                .mapToObj(index -> namePrefix + " " + index)
                .toArray(String[]::new);
        return new Rule(
                id, Action.BLOCK, "", Conditions.builder().party(parties).build());
    }
}
