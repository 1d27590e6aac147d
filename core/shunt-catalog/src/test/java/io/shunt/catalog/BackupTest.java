package io.shunt.catalog;

import static io.shunt.catalog.TestCluster.createGrant;
import static io.shunt.catalog.TestCluster.createUpsert;
import static io.shunt.catalog.TestCluster.editOptions;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.ErrorCode;
import io.shunt.api.Rule;
import io.shunt.catalog.backup.BackupSummaries;
import io.shunt.protocol.Pin;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.ActivateScorers;
import io.shunt.protocol.wire.BackupPage;
import io.shunt.protocol.wire.BackupSummary;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.GetBackupPage;
import io.shunt.protocol.wire.GetRules;
import io.shunt.protocol.wire.RestoreOptions;
import io.shunt.protocol.wire.ScorerVersion;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import io.shunt.testkit.VirtualScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupTest {
    private static final RestoreOptions WITHOUT_SURVIVORS = RestoreOptions.newBuilder()
            .setVersionFloor(3)
            .setNewToken(TestCluster.ADMIN)
            .build();
    private static final TokenGrant GRANT = createGrant("belt", TokenRole.CONTROLLER);
    private static final CatalogRequest KEYED_CHANGE =
            editOptions(createUpsert("ivory"), options -> options.setIdempotencyKey("key"));
    private static final List<ByteString> PAGES = new ArrayList<>();
    private static Pin originalPin;

    private final TestCluster cluster = new TestCluster(3, 1, 2);

    @BeforeAll
    static void createBackup() {
        TestCluster original = new TestCluster(1, 0);
        original.callSuccessfully(KEYED_CHANGE);
        original.callSuccessfully(
                CatalogRequest.newBuilder().setCreateToken(GRANT).build());
        for (String note : List.of("a", "b")) {
            original.change(
                    TestCluster.createRules("rule", 3_000).stream()
                            .map(rule -> new Rule(rule.id(), rule.action(), note.repeat(900), rule.conditions()))
                            .toList(),
                    List.of());
        }
        for (long version = 0; version < 3; ) {
            CatalogResponse response = original.callSuccessfully(CatalogRequest.newBuilder()
                    .setGetBackupPage(GetBackupPage.newBuilder().setAfterVersion(version))
                    .build());
            PAGES.add(response.getPayload());
            version = response.getVersion();
        }
        assertThat(PAGES).hasSize(2);
        originalPin = original.pin("coordinator-0");
    }

    @Test
    void restoresVersionsAndKeysButNoTokens() {
        PAGES.forEach(page -> cluster.callSuccessfully(createRestore(page)));

        Pin pin = cluster.pin("coordinator-1");
        assertThat(pin.ruleVersion()).isEqualTo(3);
        assertThat(pin.contentHash()).isEqualTo(originalPin.contentHash());
        assertThat(pin.topology().findGrant(GRANT.getTokenHash())).isNull();
        assertThat(cluster.callSuccessfully(KEYED_CHANGE).getVersion()).isEqualTo(1);
        cluster.runUntil(() -> cluster.workerById.get("rule-0").findMatcher(3, pin.contentHash()) != null);
        assertThat(cluster.upsert("next")).isEqualTo(assertClockFloor(pin) + 1);
    }

    @Test
    void interruptedRestoreServesNothingAndCanBeRepeated() {
        cluster.callSuccessfully(createRestore(PAGES.getFirst()));
        cluster.scheduler.runFor(Duration.ofSeconds(15));
        assertThat(cluster.pin("coordinator-1").ruleVersion()).isZero();
        cluster.assertRefused(createUpsert("other"), ErrorCode.CATALOG_UNAVAILABLE, "restore is incomplete");

        PAGES.forEach(page -> cluster.callSuccessfully(createRestore(page)));

        assertThat(cluster.pin("coordinator-1").ruleVersion()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void olderBackupReplacesAnIncompleteRestore(int versionCount) {
        cluster.callSuccessfully(createRestore(PAGES.getFirst()));
        assertThat(cluster.getLog(0)
                        .getStateMachine()
                        .createWitnessRequest()
                        .getHead()
                        .getId()
                        .getVersion())
                .as("the version that witnesses record")
                .isZero();
        BackupPage page = CatalogCodec.parse(BackupPage.parser(), PAGES.getFirst());

        cluster.callSuccessfully(createRestore(page.toBuilder()
                .clearVersions()
                .addAllVersions(page.getVersionsList().subList(0, versionCount))
                .setIsLast(true)
                .build()
                .toByteString()));

        Pin pin = cluster.pin("coordinator-1");
        assertThat(pin.ruleVersion()).isEqualTo(assertClockFloor(pin) + 1);
        assertThat(cluster.getRules(GetRules.newBuilder()).rules()).hasSize(versionCount == 1 ? 1 : 3_001);
    }

    /** Returns the version floor, which a restore has taken from the clock. */
    private long assertClockFloor(Pin pin) {
        long floor = pin.topology().getState().getLineage().getVersionFloor();
        assertThat(floor)
                .isBetween(
                        VirtualScheduler.START_EPOCH_MILLIS,
                        cluster.getLoop("catalog-0").wallTimeMillis());
        return floor;
    }

    @Test
    void continuesAboveTheGivenFloorIfTheClockIsBehindIt() {
        for (ByteString page : PAGES) {
            CatalogRequest.Builder request = createRestore(page).toBuilder();
            request.getRestoreBackupPageBuilder().setVersionFloor(2_000_000_000_000L);
            cluster.callSuccessfully(request.build());
        }

        assertThat(cluster.pin("coordinator-1").ruleVersion()).isEqualTo(2_000_000_001_001L);
        assertThat(cluster.upsert("next")).isEqualTo(2_000_000_001_002L);
    }

    @Test
    void acceptsTheSummaryOfAValidRestoreRepeatedly() {
        for (int attempt = 0; attempt < 2; attempt++) {
            cluster.callSuccessfully(createFirstRequest(PAGES, 3));
            cluster.callSuccessfully(createRestore(PAGES.getLast()));
        }

        assertThat(cluster.pin("coordinator-1").ruleVersion()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(longs = {2, Long.MAX_VALUE})
    void refusesAnInvalidFloorAtTheFirstPage(long versionFloor) {
        cluster.assertRefused(
                createFirstRequest(PAGES, versionFloor), ErrorCode.INVALID_ARGUMENT, "backup's version 3");

        assertThat(cluster.upsert("ban")).isEqualTo(1);
    }

    @Test
    void refusesAnOversizedHistoryAtTheFirstPage() {
        TestCluster target = new TestCluster(1, 0);
        target.replicaHeapBytes = 8 << 20;
        target.restart("catalog-0");

        target.assertRefused(createFirstRequest(PAGES, 3), ErrorCode.LIMIT_EXCEEDED, "the backup's history");

        assertThat(target.upsert("ban")).isEqualTo(1);
    }

    @Test
    void refusesAMissingScorerAtTheFirstPage() {
        TestCluster original = new TestCluster(1, 0);
        original.callSuccessfully(CatalogRequest.newBuilder()
                .setActivateScorers(
                        ActivateScorers.newBuilder().setDigest(7).addAllNames(List.of("risk", "unused", "density")))
                .build());
        original.upsert("ivory");
        Conditions conditions =
                Conditions.builder().scorer("density").minScore(500).build();
        ByteString firstPage =
                readPage(original, 0).toBuilder().setIsLast(false).build().toByteString();
        original.change(List.of(new Rule("dense", Action.BLOCK, "", conditions)), List.of());
        List<ByteString> pages = List.of(firstPage, readPage(original, 1).toByteString());
        activateScorers(cluster, 8);

        cluster.assertRefused(
                createFirstRequest(pages, 2),
                ErrorCode.INVALID_ARGUMENT,
                "lacks scorer=density, which the rule id='dense' of version=2 uses");

        assertThat(cluster.upsert("ban")).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void activatesTheScorersThatReplacedThoseOfTheClusterFile(boolean isPublished) {
        TestCluster original = new TestCluster(1, 0);
        if (isPublished) {
            activateScorers(original, 6);
            original.callSuccessfully(CatalogRequest.newBuilder()
                    .setPublishScorers(ScorerVersion.newBuilder().setDigest(7).addNames("risk"))
                    .build());
        }
        activateScorers(original, 7);
        original.upsert("ivory");

        cluster.callSuccessfully(createRestore(readPage(original, 0).toByteString()));

        assertThat(cluster.pin("coordinator-1").getScorerDigest()).isEqualTo(7);
        activateScorers(cluster, 0);
        assertThat(cluster.pin("coordinator-1").getScorerDigest()).isZero();
    }

    @Test
    void activatesAnAppendedScorerThatTheRulesUse() {
        cluster.callSuccessfully(
                createRestore(readPage(createClusterWithAppendedScorer(), 0).toByteString()));

        Pin pin = cluster.pin("coordinator-1");
        assertThat(pin.getScorerDigest()).isEqualTo(7);
        assertThat(pin.topology().getState().getScorerNamesList()).containsExactly("risk", "density");
    }

    @Test
    void refusesAnAppendedScorerThatAnActivationDuringTheRestoreOmits() {
        TestCluster original = createClusterWithAppendedScorer();
        ByteString firstPage =
                readPage(original, 0).toBuilder().setIsLast(false).build().toByteString();
        original.upsert("ivory");
        cluster.callSuccessfully(createRestore(firstPage));

        activateScorers(cluster, 8);

        cluster.assertRefused(
                createRestore(readPage(original, 1).toByteString()),
                ErrorCode.INVALID_ARGUMENT,
                "lacks scorer=density");
    }

    private static TestCluster createClusterWithAppendedScorer() {
        TestCluster original = new TestCluster(1, 0);
        List<String> names = List.of("risk", "density");
        original.callSuccessfully(CatalogRequest.newBuilder()
                .setPublishScorers(ScorerVersion.newBuilder().setDigest(7).addAllNames(names))
                .build());
        original.callSuccessfully(CatalogRequest.newBuilder()
                .setActivateScorers(ActivateScorers.newBuilder().setDigest(7).addAllNames(names))
                .build());
        Conditions conditions =
                Conditions.builder().scorer("density").minScore(500).build();
        original.change(List.of(new Rule("dense", Action.BLOCK, "", conditions)), List.of());
        return original;
    }

    private static void activateScorers(TestCluster target, long digest) {
        target.callSuccessfully(CatalogRequest.newBuilder()
                .setActivateScorers(
                        ActivateScorers.newBuilder().setDigest(digest).addNames("risk"))
                .build());
    }

    @Test
    void usesNoLostVersionNumberAlthoughTheFloorIsTooLow() {
        TestCluster original = new TestCluster(1, 0);
        original.upsert("ivory");
        ByteString page = readPage(original, 0).toByteString();
        TestCluster lost = new TestCluster(1, 0);
        lost.callSuccessfully(createRestore(page));
        long lostVersion = lost.upsert("coral");
        cluster.scheduler.runFor(Duration.ofMinutes(1));

        cluster.callSuccessfully(createRestore(page));

        assertThat(cluster.pin("coordinator-1").ruleVersion()).isGreaterThan(lostVersion);
    }

    @Test
    void refusesCatalogThatHasVersions() {
        cluster.upsert("other");

        cluster.assertRefused(createRestore(PAGES.getFirst()), ErrorCode.VERSION_CONFLICT, "needs a new catalog");
    }

    @Test
    void refusesCorruptMissingAndUnknownPages() {
        BackupPage page = CatalogCodec.parse(BackupPage.parser(), PAGES.getFirst());
        BackupPage.Builder corrupt = page.toBuilder();
        corrupt.getVersionsBuilder(1).clearDelta();

        cluster.assertRefused(createRestore(corrupt.build().toByteString()), ErrorCode.INVALID_ARGUMENT, "version=2");
        cluster.assertRefused(createRestore(PAGES.getLast()), ErrorCode.INVALID_ARGUMENT, "does not follow version 0");
        cluster.assertRefused(
                createRestore(page.toBuilder().setFormatVersion(99).build().toByteString()),
                ErrorCode.INVALID_ARGUMENT,
                "format_version=99");
    }

    private static BackupPage readPage(TestCluster source, long afterVersion) {
        CatalogResponse response = source.callSuccessfully(CatalogRequest.newBuilder()
                .setGetBackupPage(GetBackupPage.newBuilder().setAfterVersion(afterVersion))
                .build());
        return CatalogCodec.parse(BackupPage.parser(), response.getPayload());
    }

    private static CatalogRequest createFirstRequest(List<ByteString> pages, long versionFloor) {
        BackupSummary.Builder summary = BackupSummary.newBuilder();
        pages.forEach(page -> BackupSummaries.addPage(summary, CatalogCodec.parse(BackupPage.parser(), page)));
        return CatalogRequest.newBuilder()
                .setRestoreBackupPage(RestoreOptions.newBuilder()
                        .setVersionFloor(versionFloor)
                        .setSummary(summary))
                .setPayload(pages.getFirst())
                .build();
    }

    private static CatalogRequest createRestore(ByteString page) {
        return CatalogRequest.newBuilder()
                .setRestoreBackupPage(WITHOUT_SURVIVORS)
                .setPayload(page)
                .build();
    }
}
