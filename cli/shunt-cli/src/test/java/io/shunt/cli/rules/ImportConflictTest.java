package io.shunt.cli.rules;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.RuleSet;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.Sha256;
import io.shunt.protocol.wire.VersionInfo;
import io.shunt.protocol.wire.VersionList;
import io.shunt.rulefile.RuleFile;
import io.shunt.testkit.KnownIssue;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ImportConflictTest {
    private final VersionList.Builder history = VersionList.newBuilder().setCaller("script");
    private final NavigableMap<Long, List<Rule>> rulesByVersion = new TreeMap<>();

    @Test
    void findsAnotherAuthorsItemBehindManyChangesOfTheCaller() {
        publishVersion(1, "script", "A");
        publishVersion(2, "alice", "A", "B");
        for (int version = 3; version < 2_000; version++) {
            publishVersion(version, "script", "A", "B", "C" + version);
        }

        assertThat(listRefusals(null, "A", "D")).containsExactly("version 2 by alice changed \"ban\"");
        assertThat(listRefusals(null, "B", "D")).isEmpty();
    }

    @Test
    void findsAnItemThatAnotherAuthorRemoved() {
        publishVersion(1, "script", "A", "B");
        publishVersion(2, "alice", "A");
        publishVersion(3, "script", "A", "C");

        assertThat(listRefusals(null, "A", "B", "C")).containsExactly("version 2 by alice changed \"ban\"");
    }

    @Test
    void attributesNoChangeOfAnUnlistedVersionToTheCaller() {
        publishVersion(1, "script", "A");
        // The history omits version 2, which a recovery has made ambiguous.
        publishVersion(3, "script", "A", "B");

        assertThat(listRefusals(null, "A")).hasSize(1);
    }

    @Test
    void checksTheFirstVersionOfAnotherAuthor() {
        publishVersion(1, "alice", "A", "B");

        assertThat(listRefusals(null, "A")).containsExactly("version 1 by alice changed \"ban\"");
        assertThat(listRefusals(1L, "A")).isEmpty();
    }

    @Test
    void acceptsAnEditOfTheCallersFirstFileButNoExportOfAnotherCatalog() {
        publishVersion(1, "script", "A", "B");

        assertThat(findConflicts(null, false, "A")).isEmpty();
        assertThat(listRefusals(57L, "A")).hasSize(1);
    }

    @Test
    void takesAnExportFromBeforeANewHistoryAsOlderThanAllOfIt() {
        publishVersion(1_003, "script", "A", "B");

        assertThat(listRefusals(1L, "A")).containsExactly("version 1003 by script changed \"ban\"");
        assertThat(listRefusals(1_003L, "A")).isEmpty();
    }

    @Test
    void warnsOfUndoingTwoOwnChangesToOneRule() {
        publishVersion(1, "script", "A");
        publishVersion(2, "script", "A", "B");
        publishVersion(3, "script", "A", "B", "C");

        assertThat(findConflicts(null, true, "A")).isNotEmpty().allMatch(ImportConflict::isOwn);
        assertThat(findConflicts(null, true, "A", "B", "D")).singleElement().matches(ImportConflict::isOwn);
    }

    @Test
    void warnsOfUndoingAnOwnItemWhileAnotherFieldChanges() {
        publishVersion(1, "script", "A");
        publishVersion(2, "script", "A", "B");
        var edited = new Rule(
                "ban", Action.BLOCK, "reviewed", Conditions.builder().party("A").build());

        assertThat(findConflicts(new RuleFile(List.of(edited), null, null, false, false), true))
                .hasSize(1);
    }

    @Test
    void refusesAnotherClustersExportOfAVersionWithTheSameNumber() {
        publishVersion(1, "script", "A", "B");

        assertThat(findConflicts(createExport(1, List.of("A"), "A", "C"), true))
                .singleElement()
                .matches(conflict -> !conflict.isOwn());
        assertThat(findConflicts(createExport(1, List.of("A", "B"), "A", "C"), true))
                .isEmpty();
    }

    @Test
    void refusesAnOldExportOfAVersionThatThisReleaseCreated() {
        publishVersion(1, "alice", "A", "B");

        assertThat(findConflicts(createOldExport(1, "A"), true)).singleElement().matches(conflict -> !conflict.isOwn());
    }

    @Test
    void acceptsAnOldExportOfAnOldVersion() {
        publishOldVersion(1, "A", "B");

        assertThat(findConflicts(createOldExport(1, "A", "B", "C"), true)).isEmpty();
    }

    @Test
    void refusesAnExportOfASkippedVersion() {
        publishVersion(1, "script", "A", "B");
        publishVersion(1_003, "recovery", "A", "B");

        assertThat(listRefusals(7L, "A")).containsExactly("version 1 by script changed \"ban\"");
    }

    @Test
    void refusesToUndoAChangeOfTheSameTokenAfterItsLastImport() {
        importFile(1, "A");
        publishVersion(2, "script", "A", "B");

        assertThat(listRefusals(null, "A")).containsExactly("version 2 by script changed \"ban\"");
        assertThat(listRefusals(null, "A", "C")).containsExactly("version 2 by script changed \"ban\"");
    }

    @Test
    void replacesTheLastImportAndTheChangesThatItAdopted() {
        importFile(1, "A");
        publishVersion(2, "script", "A", "B");
        importFile(3, "A", "B");
        importFile(4, "A", "B", "C");

        assertThat(listRefusals(null, "D")).isEmpty();
    }

    @Test
    void replacesAllVersionsOfTheTokenWithAnUnrelatedFile() {
        importFile(1, "A");
        publishVersion(2, "script", "A", "B");
        var unrelated = new Rule(
                "other", Action.BLOCK, "", Conditions.builder().party("C").build());

        assertThat(findConflicts(new RuleFile(List.of(unrelated), null, null, false, false), true))
                .isNotEmpty()
                .allMatch(ImportConflict::isOwn);
    }

    @Test
    void knownIssueUndoesAChangeOfTheTokenAtItsFirstImport() {
        publishVersion(1, "script", "A");
        publishVersion(2, "script", "A", "B");

        KnownIssue.expectFailure(
                "refusals",
                () -> assertThat(listRefusals(null, "A")).as("refusals").isNotEmpty());
    }

    @Test
    void knownIssueUndoesAChangeOfTheTokenWithAnUnrelatedFile() {
        importFile(1, "A");
        // A colleague adds a ban over HTTP with the script's token.
        publishVersion(2, "script", "A", "B");
        var unrelated = new Rule(
                "other", Action.BLOCK, "", Conditions.builder().party("C").build());

        List<ImportConflict> conflicts =
                findConflicts(new RuleFile(List.of(unrelated), null, null, false, false), true);

        KnownIssue.expectFailure(
                "refusals", () -> assertThat(conflicts).as("refusals").anyMatch(conflict -> !conflict.isOwn()));
    }

    @Test
    void knownIssueTakesAColleaguesImportWithTheSameTokenForTheScriptsOwn() {
        importFile(1, "A");
        // A colleague imports a copy of the file with the script's token.
        importFile(2, "A", "B");

        KnownIssue.expectFailure(
                "refusals",
                () -> assertThat(listRefusals(null, "A")).as("refusals").isNotEmpty());
    }

    @Test
    void knownIssueTakesAnotherClustersOldExportForThatOfItsOwnOldVersion() {
        publishOldVersion(1, "A", "B");

        KnownIssue.expectFailure(
                "conflicts",
                () -> assertThat(findConflicts(createOldExport(1, "A"), true))
                        .as("conflicts")
                        .isNotEmpty());
    }

    @Test
    void knownIssueTakesAnotherClustersJsonExportWithoutADigestForItsOwn() {
        publishVersion(1, "alice", "A", "B");

        // Release 0.2.0 exported the file from another cluster's version 1, which lacked B.
        KnownIssue.expectFailure(
                "refusals",
                () -> assertThat(listRefusals(1L, "A")).as("refusals").isNotEmpty());
    }

    private void publishVersion(long version, String author, String... parties) {
        history.addVersions(
                0,
                VersionInfo.newBuilder()
                        .setVersion(version)
                        .setAuthor(author)
                        .setIsUnversionedImport(false)
                        .setContentHash(hashParties(List.of(parties))));
        rulesByVersion.put(version, createRules(parties));
    }

    /** Publishes as 0.2.0 did. */
    private void publishOldVersion(long version, String... parties) {
        publishVersion(version, "alice", parties);
        history.getVersionsBuilder(0).clearIsUnversionedImport();
    }

    /** Returns a CSV export of 0.2.0. */
    private static RuleFile createOldExport(long version, String... parties) {
        return new RuleFile(createRules(parties), version, null, true, false);
    }

    private void importFile(long version, String... parties) {
        publishVersion(version, "script", parties);
        history.getVersionsBuilder(0).setIsUnversionedImport(true);
    }

    private static RuleFile createExport(long version, List<String> exportedParties, String... editedParties) {
        return new RuleFile(
                createRules(editedParties),
                version,
                CatalogCodec.formatDigest(hashParties(exportedParties)),
                true,
                false);
    }

    private static ByteString hashParties(List<String> parties) {
        return Sha256.hash(ByteString.copyFromUtf8(parties.toString()));
    }

    private List<String> listRefusals(Long fileVersion, String... parties) {
        return findConflicts(fileVersion, true, parties).stream()
                .filter(conflict -> !conflict.isOwn())
                .map(ImportConflict::describe)
                .toList();
    }

    private List<ImportConflict> findConflicts(Long fileVersion, boolean isUnattended, String... parties) {
        return findConflicts(new RuleFile(createRules(parties), fileVersion, null, false, false), isUnattended);
    }

    private List<ImportConflict> findConflicts(RuleFile file, boolean isUnattended) {
        var active =
                new RuleSet(rulesByVersion.lastKey(), rulesByVersion.lastEntry().getValue());
        return ImportConflict.findAll(history.build(), rulesByVersion::get, active, file, isUnattended);
    }

    private static List<Rule> createRules(String... parties) {
        return List.of(new Rule(
                "ban", Action.BLOCK, "", Conditions.builder().party(parties).build()));
    }
}
