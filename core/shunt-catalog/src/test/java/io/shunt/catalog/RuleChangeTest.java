package io.shunt.catalog;

import static io.shunt.catalog.TestCluster.createGrant;
import static io.shunt.catalog.TestCluster.createRule;
import static io.shunt.catalog.TestCluster.createRules;
import static io.shunt.catalog.TestCluster.createUpsert;
import static io.shunt.catalog.TestCluster.editOptions;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.ErrorCode;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.RuleSet;
import io.shunt.catalog.distribution.RuleSubscription;
import io.shunt.catalog.history.HistoryLimits;
import io.shunt.catalog.history.RuleChanges;
import io.shunt.catalog.history.RuleTable;
import io.shunt.catalog.history.UpgradeSizes;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.RuleCodec;
import io.shunt.protocol.codec.Sha256;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.CatalogCommand;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ForwardedRequest;
import io.shunt.protocol.wire.GetHistory;
import io.shunt.protocol.wire.GetRules;
import io.shunt.protocol.wire.RuleDelta;
import io.shunt.protocol.wire.RuleRecord;
import io.shunt.protocol.wire.StoredVersion;
import io.shunt.protocol.wire.TokenRole;
import io.shunt.protocol.wire.VersionInfo;
import io.shunt.testkit.VirtualScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RuleChangeTest {
    private final TestCluster cluster = new TestCluster(3, 1);

    @Test
    void refusesAChangePastTheLimitOfVersions() {
        CatalogState state = CatalogState.createEmpty();
        var evaluator = new RequestEvaluator(
                new UpgradeSizes(),
                new RuleTable(),
                cluster.getLoop("catalog-0"),
                HistoryLimits.createForHeap(4L << 30),
                (_, next) -> next.getGeneration());
        Function<Integer, RequestEvaluator.Decision> addRules = ruleCount -> {
            CatalogRequest change =
                    CatalogCodec.encodeChange(RuleChange.of(TestCluster.createRules("rule", ruleCount), List.of()));
            return evaluator.evaluate(
                    state.apply(CatalogState.createCommand()
                            .setTopology(cluster.clusterFile.clone().setEpoch(1))
                            .build()),
                    new Request(
                            ForwardedRequest.newBuilder()
                                    .setRequest(change)
                                    .setTokenHash(TestCluster.ADMIN.getTokenHash())
                                    .build(),
                            change.getPayload()));
        };

        appendVersions(state.history(), 1_000_000);
        assertThat(addRules.apply(1_000).toString()).contains("limit of 1000000 versions");
        assertThat(addRules.apply(1)).isInstanceOf(RequestEvaluator.Decision.Append.class);

        appendVersions(state.history(), 1_010_000);
        assertThat(addRules.apply(1).toString()).contains("limit of 1010000 versions");
    }

    private static void appendVersions(CatalogState.History history, int lastVersion) {
        for (int version = history.size() + 1; version <= lastVersion; version++) {
            history.append(StoredVersion.newBuilder()
                    .setInfo(VersionInfo.newBuilder().setVersion(version))
                    .build());
        }
    }

    @ParameterizedTest
    @CsvSource({"\u0640", "\u3164-"})
    void refusesAnItemOfOnlyFillerLetters(String item) {
        CatalogRequest change = CatalogCodec.encodeChange(RuleChange.of(List.of(createRule("a", item)), List.of()));

        cluster.assertRefused(change, ErrorCode.INVALID_ARGUMENT, "has no letter or digit");
    }

    @Test
    void revertAndRollbackRestoreAnItemThatOnlyAnEarlierReleaseAccepted() {
        ByteString addition = CatalogCodec.encodeChange(RuleChange.of(List.of(createRule("a", "\u0640")), List.of()))
                .getPayload();
        ByteString deletion = RuleDelta.newBuilder().addDeletedIds("a").build().toByteString();
        CatalogCommand.Builder history = CatalogState.createCommand()
                .setTopology(cluster.clusterFile.clone().setEpoch(1));
        for (ByteString delta : List.of(addition, deletion)) {
            history.addVersions(StoredVersion.newBuilder()
                    .setInfo(VersionInfo.newBuilder()
                            .setVersion(history.getVersionsCount() + 1)
                            .setContentHash(Sha256.hash(delta)))
                    .setDelta(delta));
        }
        CatalogState state = CatalogState.createEmpty().apply(history.build());

        for (RuleChange change : List.of(RuleChange.revertVersion(2), RuleChange.rollBackToVersion(1))) {
            var request = new Request(
                    ForwardedRequest.newBuilder()
                            .setRequest(CatalogCodec.encodeChange(change))
                            .build(),
                    ByteString.EMPTY);
            assertThat(RuleChanges.evaluateChange(state, 2, new RuleTable(), request, 0)
                            .command()
                            .getVersions(0)
                            .getDelta())
                    .isEqualTo(addition);
        }
    }

    @Test
    void keepsEveryVersionReadableInOrderOfId() {
        cluster.change(List.of(createRule("b", "ivory"), createRule("a", "horn")), List.of());
        cluster.change(List.of(createRule("b", "tusk"), createRule("c", "fur")), List.of("a"));

        assertThat(cluster.getRules(GetRules.newBuilder()))
                .extracting(RuleSet::version, RuleSet::rules)
                .containsExactly(2L, List.of(createRule("b", "tusk"), createRule("c", "fur")));
        assertThat(cluster.getRules(GetRules.newBuilder().setVersion(1)))
                .extracting(RuleSet::version, RuleSet::rules)
                .containsExactly(1L, List.of(createRule("a", "horn"), createRule("b", "ivory")));
    }

    @Test
    void matchesModelThroughRandomSmallAndLargeChanges() {
        Random random = new Random(1);
        SortedMap<String, Rule> model = new TreeMap<>();
        List<List<Rule>> expectedVersions = new ArrayList<>();
        for (int step = 0; step < 25; step++) {
            List<String> ids = random.ints(1 + random.nextInt(step % 5 == 0 ? 5_000 : 900), 0, 4_000)
                    .distinct()
                    .mapToObj(number -> "id" + number)
                    .toList();
            List<String> deletedIds = ids.stream()
                    .filter(id -> model.containsKey(id) && random.nextBoolean())
                    .toList();
            Set<String> deletedIdSet = Set.copyOf(deletedIds);
            List<Rule> upserts = ids.stream()
                    .filter(id -> !deletedIdSet.contains(id))
                    .map(id -> createRule(id, "word" + random.nextInt(2)))
                    .toList();
            boolean replaceAll = step % 7 == 6;
            cluster.callSuccessfully(CatalogCodec.encodeChange(
                    new RuleChange(upserts, deletedIds, replaceAll, "", (long) step, null, true)));
            model.keySet().removeIf(id -> replaceAll || deletedIdSet.contains(id));
            upserts.forEach(rule -> model.put(rule.id(), rule));
            expectedVersions.add(List.copyOf(model.values()));
        }

        for (VersionInfo info : getHistory(GetHistory.newBuilder())) {
            assertThat(cluster.getRules(GetRules.newBuilder().setVersion(info.getVersion()))
                            .rules())
                    .isEqualTo(expectedVersions.get((int) info.getVersion() - 1))
                    .hasSize(info.getRuleCount());
        }
    }

    @Test
    void findsRulesWhoseIdsHaveEqualHashCodes() {
        List<Rule> rules = new ArrayList<>(createRules("rule", 3_000));
        Stream.of("AaAa", "AaBB", "BBAa").forEach(id -> rules.add(createRule(id, "ivory")));
        cluster.change(rules, List.of());

        assertInvalid(List.of(), List.of("BBBB"), "id='BBBB'");
        cluster.change(List.of(createRule("AaAa", "horn")), List.of("AaBB", "BBAa"));

        assertThat(getHistory(GetHistory.newBuilder()).getFirst())
                .extracting(VersionInfo::getAddedCount, VersionInfo::getModifiedCount, VersionInfo::getDeletedCount)
                .containsExactly(0, 1, 2);
    }

    @Test
    void storesCanonicalEncodingOfRuleWithReorderedFields() {
        RuleRecord rule = RuleCodec.encode(createRule("a", "ivory"));
        ByteString reordered = rule.toBuilder()
                .clearId()
                .build()
                .toByteString()
                .concat(RuleRecord.newBuilder().setId("a").build().toByteString());

        CatalogRequest change = createUpsert("a").toBuilder()
                .setPayload(RuleDelta.newBuilder().addUpserts(reordered).build().toByteString())
                .build();
        cluster.callSuccessfully(change);
        cluster.callSuccessfully(change);

        CatalogResponse read = cluster.callSuccessfully(CatalogRequest.newBuilder()
                .setGetRules(GetRules.getDefaultInstance())
                .build());
        assertThat(CatalogCodec.parse(RuleDelta.parser(), read.getPayload()).getUpsertsList())
                .containsExactly(rule.toByteString());
        assertThat(getHistory(GetHistory.newBuilder()).getFirst().getModifiedCount())
                .isZero();
    }

    @Test
    void mergesIdsInOrderOfUtf16CodeUnits() {
        List<String> prefixes = List.of("z", "é", "\uD7FB", "\uD83D\uDE00", "\uE000", "\uFF21", "é".repeat(200));
        List<Rule> rules = prefixes.stream()
                .flatMap(prefix -> createRules(prefix, 2_100).stream())
                .toList();
        prefixes.reversed().forEach(prefix -> cluster.change(createRules(prefix, 2_100), List.of()));

        cluster.change(rules, List.of());

        assertThat(getHistory(GetHistory.newBuilder()).getFirst().getAddedCount())
                .isZero();
        assertThat(cluster.getRules(GetRules.newBuilder()).rules().stream()
                        .map(Rule::id)
                        .toList())
                .isEqualTo(rules.stream().map(Rule::id).sorted().toList());
    }

    @Test
    void refusesReadOfMissingVersion() {
        CatalogRequest read = CatalogRequest.newBuilder()
                .setGetRules(GetRules.newBuilder().setVersion(2))
                .build();
        cluster.assertRefused(read, ErrorCode.NO_RULE_VERSION, "no rule version");
        cluster.upsert("first");
        cluster.assertRefused(read, ErrorCode.INVALID_ARGUMENT, "version=2, expected 1 to 1");
    }

    @Test
    void importStoresOnlyDifferencesAndRecordsThemInHistory() {
        cluster.change(createRules("rule", 20), List.of());
        List<Rule> imported = new ArrayList<>(createRules("rule", 18));
        imported.set(0, createRule("rule0", "changed"));
        imported.add(createRule("new", "ivory"));
        RuleChange change = new RuleChange(imported, List.of(), true, "weekly list", 1L, null, false);
        cluster.await(cluster.startCall(
                "coordinator-1", CatalogCodec.encodeChange(change), createGrant("maria", TokenRole.ANALYST)));

        List<VersionInfo> history = getHistory(GetHistory.newBuilder());

        assertThat(history).extracting(VersionInfo::getVersion).containsExactly(2L, 1L);
        assertThat(history.getFirst().toBuilder()
                        .clearContentHash()
                        .clearCreatedAtMillis()
                        .build())
                .isEqualTo(VersionInfo.newBuilder()
                        .setVersion(2)
                        .setAuthor("maria")
                        .setComment("weekly list")
                        .setMatchingVersion(6)
                        .setRuleCount(19)
                        .setAddedCount(1)
                        .setModifiedCount(1)
                        .setDeletedCount(2)
                        .build());
        assertThat(history.getFirst().getCreatedAtMillis()).isGreaterThan(VirtualScheduler.START_EPOCH_MILLIS);
        assertThat(getHistory(GetHistory.newBuilder().setBeforeVersion(2))).containsExactly(history.get(1));
        assertThat(getHistory(GetHistory.newBuilder().setLimit(1))).containsExactly(history.get(0));
    }

    @Test
    void repeatedKeyReturnsOriginalVersionBeforeBaseVersionIsChecked() {
        CatalogRequest change = editOptions(
                createUpsert("first"),
                options -> options.setIdempotencyKey("key").setBaseVersion(0));
        cluster.callSuccessfully(change);
        cluster.upsert("second");
        cluster.log.logById.keySet().stream().toList().forEach(cluster::restart);

        assertThat(cluster.await(cluster.startCall("coordinator-1", change, TestCluster.ADMIN))
                        .getVersion())
                .isEqualTo(1);
        cluster.assertRefused(
                editOptions(createUpsert("other"), options -> options.setIdempotencyKey("key")),
                ErrorCode.INVALID_ARGUMENT,
                "used for version 1");
    }

    @Test
    void onlyOneOfConcurrentChangesWithSameBaseVersionSucceeds() {
        cluster.upsert("first");
        List<CompletableFuture<CatalogResponse>> responses = Stream.of("a", "b")
                .map(id -> cluster.startCall(editOptions(createUpsert(id), options -> options.setBaseVersion(1))))
                .toList();

        assertThat(responses.stream()
                        .map(response -> cluster.await(response).getFailure().getCode()))
                .containsExactlyInAnyOrder("", "VERSION_CONFLICT");
    }

    @Test
    void deletionOfOverTenPercentNeedsConfirmation() {
        cluster.change(createRules("rule", 100), List.of());
        CatalogRequest massDeletion = createImport(89);

        cluster.assertRefused(massDeletion, ErrorCode.CONFIRMATION_REQUIRED, "deletes 11 of 100 rules");
        cluster.callSuccessfully(editOptions(massDeletion, options -> options.setAllowMassDelete(true)));
        cluster.change(List.of(), createRules("rule", 88).stream().map(Rule::id).toList());
        cluster.callSuccessfully(createImport(100));
        assertThat(cluster.callSuccessfully(createImport(90)).getVersion()).isEqualTo(5);
    }

    @Test
    void replacementThatOmitsManyOrAllRulesNeedsConfirmation() {
        cluster.change(createRules("rule", 5), List.of());
        cluster.assertRefused(createImport(0), ErrorCode.CONFIRMATION_REQUIRED, "deletes 5 of 5 rules");
        cluster.callSuccessfully(createImport(80));
        cluster.assertRefused(createImport(70), ErrorCode.CONFIRMATION_REQUIRED, "deletes 10 of 80 rules");
        cluster.callSuccessfully(createImport(71));
        cluster.callSuccessfully(createImport(2_000));
        cluster.assertRefused(createImport(1_899), ErrorCode.CONFIRMATION_REQUIRED, "deletes 101 of 2000 rules");
        cluster.callSuccessfully(createImport(1_900));
    }

    @Test
    void refusesInvalidChanges() {
        Rule rule = createRule("a", "ivory");
        assertInvalid(List.of(), List.of(), "first version has no rules");
        cluster.change(List.of(rule), List.of());

        assertInvalid(List.of(rule, rule), List.of(), "more than one rule with id='a'");
        assertInvalid(List.of(rule), List.of("a"), "both upsert and delete");
        assertInvalid(List.of(), List.of("typo"), "id='typo'");
        assertInvalid(
                List.of(new Rule(
                        "b", Action.BLOCK, "", Conditions.builder().origin("XX").build())),
                List.of(),
                "XX");
        cluster.assertRefused(
                createUpsert("b").toBuilder()
                        .setPayload(ByteString.copyFromUtf8("\n~"))
                        .build(),
                ErrorCode.INVALID_ARGUMENT,
                "malformed");
        cluster.assertRefused(
                editOptions(createUpsert("b"), options -> options.setComment("x".repeat(2_001))),
                ErrorCode.INVALID_ARGUMENT,
                "comment has 2001 characters");
        cluster.assertRefused(
                CatalogRequest.getDefaultInstance(), ErrorCode.INVALID_ARGUMENT, "unknown catalog request");
    }

    @ParameterizedTest
    @CsvSource({
        "CONTROLLER, PERMISSION_DENIED, PERMISSION_DENIED, PERMISSION_DENIED",
        "ANALYST, '', '', PERMISSION_DENIED",
        "OPERATOR, PERMISSION_DENIED, '', ''"
    })
    void checksRoles(TokenRole role, String changeCode, String readCode, String topologyCode) {
        cluster.upsert("first");

        assertThat(Stream.of(
                                createUpsert("second"),
                                CatalogRequest.newBuilder()
                                        .setGetRules(GetRules.newBuilder())
                                        .build(),
                                CatalogRequest.newBuilder().setGetTopology(true).build())
                        .map(request ->
                                cluster.await(cluster.startCall("coordinator-0", request, createGrant("user", role))))
                        .map(response -> response.getFailure().getCode()))
                .containsExactly(changeCode, readCode, topologyCode);
    }

    @Test
    void newLeaderActivatesCommittedContentBeforeRetryIsAcknowledged() {
        cluster.upsert("first");
        Cancellable delay = cluster.network.hold((_, _, envelope) -> RuleSubscription.getCarriedVersion(envelope) == 2);
        CatalogRequest change = editOptions(createUpsert("second"), options -> options.setIdempotencyKey("key"));
        var _ = cluster.startCall(change);
        cluster.runUntil(() -> cluster.readMetric("catalog-1", "catalog_head_version") == 2);
        cluster.nodeById.get("catalog-0").crash();
        cluster.restart("coordinator-0");
        cluster.log.setLeader("catalog-1");

        CompletableFuture<CatalogResponse> retry = cluster.startCall(change);
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        assertThat(retry).isNotDone();
        assertThat(cluster.getRules(GetRules.newBuilder()).version()).isEqualTo(1);
        delay.cancel();

        assertThat(cluster.await(retry).getVersion()).isEqualTo(2);
        assertThat(cluster.pin("coordinator-1").ruleVersion()).isEqualTo(2);
    }

    @Test
    void changeWithoutKeyTakesEffectOnceWhenAcknowledgementIsLost() {
        cluster.network.drop((sender, _, envelope) -> sender.equals("catalog-0")
                && envelope.getCatalog().getForwardedReply().hasResponse());
        CompletableFuture<CatalogResponse> response = cluster.startCall(createUpsert("first"));
        cluster.runUntil(() -> cluster.readMetric("catalog-1", "rule_version") == 1);
        cluster.nodeById.get("catalog-0").crash();
        cluster.log.setLeader("catalog-2");

        assertThat(cluster.await(response).getVersion()).isEqualTo(1);
        assertThat(cluster.upsert("second")).isEqualTo(2);
    }

    @Test
    void deposedLeaderDoesNotRefuseFromItsOldState() {
        cluster.upsert("first");
        cluster.scheduler.runFor(Duration.ofMillis(10));
        cluster.getLog(0).holdApply();
        cluster.getLog(0).staleLeaderId = "catalog-0";
        cluster.log.setLeader("catalog-1");
        CatalogRequest change = editOptions(createUpsert("second"), options -> options.setBaseVersion(2));

        CompletableFuture<CatalogResponse> response = cluster.startCall(change);
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        assertThat(response).isNotDone();

        cluster.getLog(0).staleLeaderId = null;
        assertThat(cluster.await(response).getFailure().getCode()).isEqualTo("VERSION_CONFLICT");
    }

    @Test
    void snapshotRestoresVersionsKeysAndTopology() {
        cluster.callSuccessfully(editOptions(createUpsert("first"), options -> options.setIdempotencyKey("key")));
        cluster.callSuccessfully(CatalogRequest.newBuilder()
                .setCreateToken(createGrant("belt", TokenRole.CONTROLLER))
                .build());
        CatalogStateMachine original = (CatalogStateMachine) cluster.getLog(0).getStateMachine();
        CatalogStateMachine restored = new CatalogStateMachine(() -> {});

        restored.restoreSnapshot(original.createSnapshot());

        assertThat(restored.getState().getPosition(0))
                .isEqualTo(original.getState().getPosition(0));
        assertThat(restored.getState().findVersion("client:key"))
                .isEqualTo(original.getState().getVersion(1));
        assertThat(restored.getState().recentChanges().records())
                .hasSize(1)
                .isEqualTo(original.getState().recentChanges().records());
    }

    private CatalogRequest createImport(int ruleCount) {
        long baseVersion = cluster.getRules(GetRules.newBuilder()).version();
        return CatalogCodec.encodeChange(
                new RuleChange(createRules("rule", ruleCount), List.of(), true, "", baseVersion, null, false));
    }

    private List<VersionInfo> getHistory(GetHistory.Builder request) {
        return cluster.callSuccessfully(
                        CatalogRequest.newBuilder().setGetHistory(request).build())
                .getHistory()
                .getVersionsList();
    }

    private void assertInvalid(List<Rule> upserts, List<String> deletedIds, String messagePart) {
        cluster.assertRefused(
                CatalogCodec.encodeChange(RuleChange.of(upserts, deletedIds)), ErrorCode.INVALID_ARGUMENT, messagePart);
    }
}
