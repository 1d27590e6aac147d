package io.shunt.catalog;

import static io.shunt.catalog.history.CompiledSizes.MAX_VERSION_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.catalog.distribution.RuleSubscription;
import io.shunt.catalog.history.ChangeCache;
import io.shunt.catalog.history.CompiledSizes;
import io.shunt.catalog.history.RuleChanges;
import io.shunt.catalog.history.RuleTable;
import io.shunt.protocol.codec.RuleCodec;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ChangeRules;
import io.shunt.protocol.wire.ForwardedRequest;
import io.shunt.protocol.wire.RuleDelta;
import io.shunt.protocol.wire.StoredVersion;
import io.shunt.rules.CompiledRules;
import io.shunt.rules.MatchingVersion;
import io.shunt.rules.RuleIndex;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CompiledSizesTest {
    private CatalogState state = CatalogState.createEmpty();

    @Test
    void recordsTheSizeOfEachVersionAlsoAfterOneWithoutASize() {
        var random = new Random(1);
        Map<String, Rule> ruleById = new HashMap<>();
        for (int step = 0; step < 200; step++) {
            Rule rule = createRule("r" + random.nextInt(6), random.nextInt(1, 9), random.nextInt(9));
            String deletedId = "r" + random.nextInt(9);
            boolean deletes = !deletedId.equals(rule.id()) && ruleById.remove(deletedId) != null;
            ruleById.put(rule.id(), rule);

            StoredVersion version = createVersion(rule, deletes ? List.of(deletedId) : List.of());

            assertThat(version.getCompiledBytes())
                    .isEqualTo(ruleById.values().stream()
                            .mapToLong(other -> CompiledRules.measureRule(other, MatchingVersion.V5, Long.MAX_VALUE))
                            .sum());
            appendVersion(version, step % 5 == 0 ? 0 : version.getCompiledBytes());
        }
    }

    @Test
    void refusesARuleThatExpandsPastItsLimit() {
        assertThatThrownBy(() -> createVersion(createRule("large", 2_000, 165), List.of()))
                .hasMessageContaining("rule id='large' would take over");
    }

    @Test
    void refusesAChangeEarlyIfItExpandsFarMoreThanOrdinaryRules() {
        var cache = new ChangeCache();
        cache.removeLimit();
        var sizes = new CompiledSizes(new RuleTable(), new CompiledRules(List.of(), 2), cache);
        sizes.addRule(createRule("a", 800, 165), ByteString.copyFromUtf8("a".repeat(400_000)));

        assertThatThrownBy(() -> sizes.addRule(createRule("b", 800, 165), ByteString.copyFromUtf8("b".repeat(400_000))))
                .hasMessageContaining("the changed rules up to id='b'");
    }

    @Test
    void acceptsOnlyASmallChangeIntoAFullCatalog() {
        appendVersion(createVersion(createRule("first", 6_000, 0), List.of()), 0);
        appendVersion(createVersion(createRule("list", 5_000, 0), List.of()), MAX_VERSION_BYTES);

        assertThatThrownBy(() -> createVersion(createRule("other", 5_000, 0), List.of()))
                .hasMessageContaining("the rules would take over");
        assertThat(createVersion(createRule("ban", 3, 0), List.of()).getCompiledBytes())
                .isGreaterThan(MAX_VERSION_BYTES);
        assertThat(createVersion(createRule("list", 5_001, 0), List.of()).getCompiledBytes())
                .isGreaterThan(MAX_VERSION_BYTES);
    }

    @Test
    void rollbackOfAnySizeMayUseTheReserve() {
        var cache = new ChangeCache();
        cache.removeLimit();
        appendVersion(createVersion(createRule("first", 1, 0), List.of()), 0);
        var sizes = new CompiledSizes(new RuleTable().getTable(state, 1), new CompiledRules(List.of(), 1), cache);
        sizes.addRule(createRule("list", 5_000, 0), ByteString.copyFromUtf8("list"));

        assertThat(sizes.checkVersion(MAX_VERSION_BYTES, /* isRollback= */ true))
                .isGreaterThan(MAX_VERSION_BYTES);
        assertThatThrownBy(() -> sizes.checkVersion(MAX_VERSION_BYTES + (32 << 20), /* isRollback= */ true))
                .hasMessageContaining("the rules would take over");
    }

    @Test
    void acceptsASmallChangeOfAStoredVersionFarPastTheLimit() {
        appendVersion(createVersion(createRule("list", 1, 0), List.of()), 2 * MAX_VERSION_BYTES);

        assertThat(createVersion(createRule("ban", 3, 0), List.of()).getInfo().getVersion())
                .isEqualTo(2);
    }

    /** Each version has a copy of the recently changed rules, however small its own change is. */
    @Test
    void workerDropsSupersededIndexesBeforeItBuildsAnother() {
        var cluster = new TestCluster(1, 1);
        RuleSubscription worker = cluster.workerById.values().iterator().next();
        Rule list = createRule("list", 400, 0);
        worker.setMaxHeldBytes(
                2 * RuleIndex.build(List.of(list), List.of("risk")).getHeapBytes());
        cluster.change(List.of(list), List.of());

        for (int step = 0; step < 30; step++) {
            assertThat(cluster.upsert("ban-" + step)).isEqualTo(worker.getNewestVersion());
            assertThat(Long.bitCount(worker.getVersionMask())).isBetween(2, 6);
        }
    }

    private static Rule createRule(String id, int nameCount, int legalFormCount) {
        return new Rule(
                id,
                Action.BLOCK,
                "",
                Conditions.builder()
                        .party(IntStream.range(0, nameCount)
                                .mapToObj(index -> "x" + index + "-co".repeat(legalFormCount))
                                .toArray(String[]::new))
                        .build());
    }

    private StoredVersion createVersion(Rule upsert, List<String> deletedIds) {
        RuleDelta delta = RuleDelta.newBuilder()
                .addUpserts(RuleCodec.encode(upsert).toByteString())
                .addAllDeletedIds(deletedIds)
                .build();
        ForwardedRequest header = ForwardedRequest.newBuilder()
                .setRequest(CatalogRequest.newBuilder().setChangeRules(ChangeRules.getDefaultInstance()))
                .build();
        var request = new Request(header, delta.toByteString());
        request.getChangeCache().removeLimit();
        return RuleChanges.evaluateChange(state, state.headVersion(), new RuleTable(), request, 0)
                .command()
                .getVersions(0);
    }

    private void appendVersion(StoredVersion version, long compiledBytes) {
        state.history()
                .append(version.toBuilder().setCompiledBytes(compiledBytes).build());
        state = new CatalogState(
                state.history(),
                state.headVersion() + 1,
                0,
                false,
                state.topology(),
                state.topologyHash(),
                state.recentChanges(),
                0,
                false,
                state.proposals(),
                state.audit());
    }
}
