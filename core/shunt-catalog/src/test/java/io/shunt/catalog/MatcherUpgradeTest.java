package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.ErrorCode;
import io.shunt.api.Rule;
import io.shunt.api.RuleMatcher;
import io.shunt.api.Scan;
import io.shunt.api.Verdict;
import io.shunt.protocol.Pin;
import io.shunt.protocol.ProtocolVersions;
import io.shunt.protocol.RowMatcher;
import io.shunt.protocol.StepCounter;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.codec.ScanFields;
import io.shunt.protocol.wire.CatalogCommand;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.GetDelta;
import io.shunt.protocol.wire.GetRules;
import io.shunt.protocol.wire.VersionDelta;
import io.shunt.rules.CompiledRules;
import io.shunt.rules.DeltaIndex;
import io.shunt.rules.MatchingVersion;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MatcherUpgradeTest {
    private static final int[] SCORES = {0};

    /** Only matching version 4 finds "horn" in it. */
    private static final ScanFields SCAN =
            ScanCodec.locateFields(ScanCodec.encode(Scan.builder("intake-0", "1", Instant.EPOCH, "P")
                    .description("rhino%20horn")
                    .build()));

    private final TestCluster cluster = new TestCluster(3, 4);

    @Test
    void newCatalogStartsWithTheLatestMatcher() {
        cluster.upsert("a");
        cluster.upsert("b");
        cluster.scheduler.runFor(Duration.ofSeconds(5));

        assertThat(cluster.pin("coordinator-0"))
                .extracting(Pin::ruleVersion, Pin::matchingVersion)
                .containsExactly(2L, 6);
    }

    @Test
    void clusterKeepsThePreviousReleasesMatcherUntilItsUpgradeIsFinalized() {
        TestCluster unfinalized = TestCluster.createUnfinalized(3, 1);
        unfinalized.upsert("a");
        unfinalized.scheduler.runFor(Duration.ofSeconds(5));
        assertThat(unfinalized.pin("coordinator-0"))
                .extracting(Pin::ruleVersion, Pin::matchingVersion)
                .containsExactly(1L, 5);

        unfinalized.finalizeUpgrade();
        unfinalized.scheduler.runFor(Duration.ofSeconds(5));

        assertThat(unfinalized.pin("coordinator-0"))
                .extracting(Pin::ruleVersion, Pin::matchingVersion)
                .containsExactly(MatchingVersion.LATEST.getNumber() - 4L, MatchingVersion.LATEST.getNumber());
    }

    @Test
    void eachVersionHasOneVerdictOnEveryWorkerThroughoutTheUpgrade() {
        commitOldVersionAndBlockAppends();
        assertThat(cluster.pin("coordinator-0"))
                .extracting(Pin::ruleVersion, Pin::matchingVersion)
                .containsExactly(1L, 3);
        List<Pin> pins = new ArrayList<>(List.of(cluster.pin("coordinator-0")));
        Map<Long, Set<Verdict>> verdictsByVersion = new TreeMap<>();

        resumeAppends();
        cluster.restart(cluster.workerById.keySet().iterator().next());
        for (int step = 0; step < 500; step++) {
            cluster.scheduler.runFor(Duration.ofMillis(10));
            Pin newestPin = cluster.pin("coordinator-0");
            if (newestPin.ruleVersion() != pins.getLast().ruleVersion()) {
                pins.add(newestPin);
            }
            for (Pin pin : pins) {
                cluster.workerById.values().forEach(worker -> {
                    RowMatcher matcher = worker.findMatcher(pin.ruleVersion(), pin.contentHash());
                    if (matcher != null) {
                        verdictsByVersion
                                .computeIfAbsent(pin.ruleVersion(), _ -> new HashSet<>())
                                .add(matcher.match(SCAN, SCORES).verdict());
                    }
                });
            }
        }

        assertThat(pins).extracting(Pin::matchingVersion).containsExactly(3, 6);
        assertThat(verdictsByVersion).isEqualTo(Map.of(1L, Set.of(Verdict.CLEAR), 2L, Set.of(Verdict.BLOCK)));
        assertThat(cluster.workerById.values()).allMatch(worker -> worker.getNewestVersion() == 2);
        assertThat(cluster.getRules(GetRules.newBuilder()).rules())
                .isEqualTo(cluster.getRules(GetRules.newBuilder().setVersion(1)).rules());
    }

    @Test
    void deltaTranslatesAMatchAcrossTheUpgradeInBothDirections() {
        commitOldVersionAndBlockAppends();
        resumeAppends();
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        assertThat(cluster.change(List.of(TestCluster.createRule("rhino", "rhino")), List.of()))
                .isEqualTo(3);

        ByteString delta = cluster.callSuccessfully(CatalogRequest.newBuilder()
                        .setGetDelta(GetDelta.newBuilder()
                                .setFromVersion(1)
                                .setToVersion(3)
                                .setMaxBytes(1 << 20))
                        .build())
                .getPayload();
        var index = DeltaIndex.compile(
                CatalogCodec.parse(VersionDelta.parser(), delta), List.of("risk"), Long.MAX_VALUE, () -> {});
        List<DeltaIndex.Form> forms = index.findForms(SCAN, SCORES, StepCounter.UNLIMITED);
        var clear = new DeltaIndex.CountedMatch(RuleMatcher.Match.CLEAR, 0);

        assertThat(clear.translate(forms, 1, 2).match().ruleIds()).containsExactly("horn");
        assertThat(clear.translate(forms, 1, 3).match().ruleIds()).containsExactly("horn", "rhino");
        assertThat(clear.translate(forms, 1, 3).translate(forms, 3, 1)).isEqualTo(clear);
    }

    @Test
    void readOfTheRulesNamesTheMatcherOfThatVersion() {
        commitOldVersionAndBlockAppends();
        resumeAppends();
        cluster.scheduler.runFor(Duration.ofSeconds(5));

        assertThat(List.of(1, 2))
                .map(version -> cluster.callSuccessfully(CatalogRequest.newBuilder()
                                .setGetRules(GetRules.newBuilder().setVersion(version))
                                .build())
                        .getMatchingVersion())
                .containsExactly(3, MatchingVersion.LATEST.getNumber());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3_000})
    void refusesTheFinalizationUntilTheRulesFitUnderTheNewMatcher(int nameCount) {
        TestCluster unfinalized = TestCluster.createUnfinalized(3, 1);
        Rule list = createGrowingRule(nameCount);
        unfinalized.change(List.of(list, TestCluster.createRule("ivory", "ivory")), List.of());
        setMaxBytes(unfinalized, 1_000 + CompiledRules.measureRule(list, MatchingVersion.V5, Long.MAX_VALUE));

        unfinalized.assertRefused(
                CatalogRequest.newBuilder()
                        .setFinalizeUpgrade(ProtocolVersions.V0_6)
                        .build(),
                ErrorCode.LIMIT_EXCEEDED,
                "under matching_version=6");

        assertThat(unfinalized.topologyById.values())
                .noneMatch(topology -> topology.getState().getClusterVersion() == ProtocolVersions.V0_6);
        unfinalized.change(List.of(createGrowingRule(0)), List.of());
        unfinalized.finalizeUpgrade();
        assertThat(unfinalized.pin("coordinator-0").matchingVersion()).isEqualTo(6);
    }

    /** A restore, or a change during the finalization, can leave such rules in a finalized cluster. */
    @Test
    void keepsTheOldMatcherWhileTheRulesDoNotFitUnderTheNewOne() {
        setMaxBytes(cluster, 1);
        commitOldVersionAndBlockAppends();
        resumeAppends();
        setMaxBytes(cluster, 1);
        cluster.scheduler.runFor(Duration.ofSeconds(5));

        assertThat(cluster.upsert("ivory")).isEqualTo(2);
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        assertThat(cluster.pin("coordinator-0"))
                .extracting(Pin::ruleVersion, Pin::matchingVersion)
                .containsExactly(2L, 3);
        cluster.assertRefused(
                CatalogRequest.newBuilder()
                        .setFinalizeUpgrade(ProtocolVersions.V0_6)
                        .build(),
                ErrorCode.LIMIT_EXCEEDED,
                "delete rules");

        setMaxBytes(cluster, 1 << 20);
        cluster.upsert("tusk");
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        assertThat(cluster.pin("coordinator-0"))
                .extracting(Pin::ruleVersion, Pin::matchingVersion)
                .containsExactly(4L, 6);
    }

    private static void setMaxBytes(TestCluster target, long maxBytes) {
        target.replicaById
                .values()
                .forEach(replica -> replica.getMatcherUpgrade().getSizes().setMaxBytes(maxBytes));
    }

    /** Matching version 6 indexes more combinations of these words. */
    private static Rule createGrowingRule(int nameCount) {
        Stream<String> names = IntStream.range(0, nameCount).mapToObj(index -> "Osk" + index + " Holding Industries");
        return new Rule(
                "list",
                Action.BLOCK,
                "",
                Conditions.builder()
                        .party(Stream.concat(names, Stream.of("Osk")).toArray(String[]::new))
                        .build());
    }

    /** Commits and activates a first version without a matching version, as 0.3.0 stored it. */
    private void commitOldVersionAndBlockAppends() {
        CatalogCommand.Builder command = CatalogCodec.parse(
                CatalogCommand.parser(), cluster.proposeWithoutCommit(TestCluster.createUpsert("horn")))
                .toBuilder();
        command.setActivatedVersion(1).getVersionsBuilder(0).getInfoBuilder().clearMatchingVersion();
        cluster.getLoop("catalog-0").execute(() -> {
            cluster.getLog(0).append(command.build().toByteString(), _ -> {});
            cluster.log.onUncommitted = _ -> {};
        });
        cluster.runUntil(() -> cluster.workerById.values().stream().allMatch(worker -> worker.getNewestVersion() == 1));
    }

    private void resumeAppends() {
        cluster.log.onUncommitted = null;
        cluster.restart("catalog-0");
    }
}
