package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.ErrorCode;
import io.shunt.api.Rule;
import io.shunt.api.RuleMatcher;
import io.shunt.api.RuleMode;
import io.shunt.api.Scan;
import io.shunt.catalog.history.RuleTable;
import io.shunt.catalog.history.VersionDeltaBuilder;
import io.shunt.protocol.StepCounter;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.codec.ScanFields;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.GetDelta;
import io.shunt.protocol.wire.GetRules;
import io.shunt.protocol.wire.StoredVersion;
import io.shunt.protocol.wire.VersionDelta;
import io.shunt.protocol.wire.VersionInfo;
import io.shunt.rules.DeltaIndex;
import io.shunt.rules.RuleIndex;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VersionDeltaTest {
    private static final List<String> SCORERS = List.of("risk");
    private static final int[] SCORES = {500};

    private final TestCluster cluster = new TestCluster(3, 1);

    /** Few ids and words make rules change, vanish and return, and make each scan match several. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void translatesAMatchBetweenAnyTwoVersionsAsWholeEvaluationsDo(long seed) {
        var random = new SplittableRandom(seed);
        List<RuleIndex> indexByVersion = new ArrayList<>(List.of(RuleIndex.build(List.of(), SCORERS)));
        Set<String> ruleIds = new HashSet<>();
        for (int version = 1; version <= 40; version++) {
            var rule = new Rule(
                            "r" + random.nextInt(6),
                            random.nextBoolean() ? Action.BLOCK : Action.INSPECT,
                            "",
                            Conditions.builder()
                                    .keyword("w" + random.nextInt(4))
                                    .minScore(random.nextInt(700))
                                    .build())
                    .withMode(random.nextInt(4) == 0 ? RuleMode.SHADOW : RuleMode.ENFORCE);
            List<String> deletedIds = Stream.of("r" + random.nextInt(12))
                    .filter(id -> !id.equals(rule.id()) && ruleIds.remove(id))
                    .toList();
            ruleIds.add(rule.id());
            assertThat(cluster.change(List.of(rule), deletedIds)).isEqualTo(version);
            indexByVersion.add(indexByVersion.getLast().apply(List.of(rule), deletedIds));
            if (random.nextInt(8) == 0) {
                // A read of all rules gives the replica's table a new base.
                cluster.getRules(GetRules.newBuilder());
            }
            int fromVersion = random.nextInt(1, version + 1);
            ByteString delta = cluster.callSuccessfully(createRequest(fromVersion, version, 1 << 20))
                    .getPayload();
            var index = DeltaIndex.compile(
                    CatalogCodec.parse(VersionDelta.parser(), delta), SCORERS, Long.MAX_VALUE, () -> {});
            for (String description : List.of("w0", "w1 w2", "w0 w1 w2 w3")) {
                ScanFields scan =
                        ScanCodec.locateFields(ScanCodec.encode(Scan.builder("intake-0", "1", Instant.EPOCH, "P")
                                .description(description)
                                .build()));
                int source = random.nextInt(fromVersion, version + 1);
                for (int target = fromVersion; target <= version; target++) {
                    assertThat(joinScan(indexByVersion.get(source), scan)
                                    .findMildestVerdict(
                                            index.findForms(scan, SCORES, StepCounter.UNLIMITED),
                                            source,
                                            target,
                                            version))
                            .isEqualTo(Collections.min(indexByVersion.subList(target, version + 1).stream()
                                    .map(rules -> rules.match(scan, SCORES).verdict())
                                    .toList()));
                    assertThat(joinScan(indexByVersion.get(source), scan)
                                    .translate(index.findForms(scan, SCORES, StepCounter.UNLIMITED), source, target))
                            .isEqualTo(joinScan(indexByVersion.get(target), scan));
                }
            }
        }
    }

    @Test
    void refusesAnUnknownVersionAndADeltaPastItsLimit() {
        cluster.upsert("first");
        cluster.change(TestCluster.createRules("rule", 100), List.of());

        cluster.assertRefused(createRequest(1, 3, 1 << 20), ErrorCode.INVALID_ARGUMENT, "to_version=3");
        cluster.assertRefused(createRequest(1, 2, 100), ErrorCode.LIMIT_EXCEEDED, "after version=1");
    }

    @Test
    void deltaOfTheEndVersionsDoesNotGrowWithRepeatedChanges() {
        for (int version = 1; version <= 20; version++) {
            cluster.change(List.of(TestCluster.createRule("rule", "word" + version)), List.of());
        }
        CatalogRequest.Builder request = createRequest(2, 19, 100).toBuilder();
        cluster.assertRefused(request.build(), ErrorCode.LIMIT_EXCEEDED, "after version=2");
        request.getGetDeltaBuilder().setOmitsIntermediateForms(true);

        VersionDelta delta = CatalogCodec.parse(
                VersionDelta.parser(), cluster.callSuccessfully(request.build()).getPayload());

        assertThat(delta.getFormsList())
                .map(form -> CatalogCodec.decodeRule(form.getRule()))
                .containsExactly(TestCluster.createRule("rule", "word2"), TestCluster.createRule("rule", "word19"));
    }

    /** Neither change can be parsed. */
    @Test
    void refusesALargeChangeFromItsSizeAlone() {
        CatalogState empty = CatalogState.createEmpty();
        for (int version = 1; version <= 2; version++) {
            empty.history()
                    .append(StoredVersion.newBuilder()
                            .setInfo(
                                    VersionInfo.newBuilder().setVersion(version).setAddedCount(1))
                            .setDelta(ByteString.copyFrom(new byte[1_000]))
                            .build());
        }
        var state = new CatalogState(
                empty.history(),
                2,
                2,
                false,
                empty.topology(),
                empty.topologyHash(),
                empty.recentChanges(),
                0,
                false,
                empty.proposals(),
                empty.audit());

        assertThatThrownBy(() -> VersionDeltaBuilder.buildDelta(
                        state, new RuleTable(), createRequest(1, 2, 900).getGetDelta(), ByteString.EMPTY))
                .hasMessageContaining("have over 900 bytes");
    }

    private static DeltaIndex.CountedMatch joinScan(RuleIndex index, ScanFields scan) {
        RuleMatcher.Match match = index.match(scan, SCORES);
        return new DeltaIndex.CountedMatch(match, index.countBlockingRules(match.ruleIds()));
    }

    private static CatalogRequest createRequest(long fromVersion, long toVersion, int maxBytes) {
        return CatalogRequest.newBuilder()
                .setGetDelta(GetDelta.newBuilder()
                        .setFromVersion(fromVersion)
                        .setToVersion(toVersion)
                        .setMaxBytes(maxBytes))
                .build();
    }
}
