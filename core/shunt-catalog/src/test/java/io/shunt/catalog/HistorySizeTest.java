package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.catalog.history.ContentHashes;
import io.shunt.catalog.history.HistoryLimits;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.RuleCodec;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.GetBackupPage;
import io.shunt.protocol.wire.RestoreOptions;
import io.shunt.testkit.KnownIssue;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistorySizeTest {
    private static final long SMALL_HEAP_BYTES = 4 << 20;
    private static final RestoreOptions WITHOUT_SURVIVORS = RestoreOptions.newBuilder()
            .setVersionFloor(1_000)
            .setNewToken(TestCluster.ADMIN)
            .build();

    @Test
    void refusesLargeChangesWhileSmallOnesStillFit() {
        TestCluster cluster = createCluster(SMALL_HEAP_BYTES);
        CatalogRequest change = null;
        int versionCount = 0;
        for (; versionCount < 400; versionCount++) {
            change = createReplacement("rule" + versionCount, 20);
            if (cluster.call(change).hasFailure()) {
                break;
            }
        }

        cluster.assertRefused(change, ErrorCode.LIMIT_EXCEEDED, "start a new history");
        assertThat(versionCount).isBetween(150, 200);
        for (int index = 0; index < 100; index++) {
            cluster.upsert("urgent" + index);
        }
        List<CatalogRequest> restore = createRestore(cluster);
        restore.forEach(createCluster(SMALL_HEAP_BYTES)::callSuccessfully);
        createCluster(SMALL_HEAP_BYTES / 2).assertRefused(restore.getFirst(), ErrorCode.LIMIT_EXCEEDED, "heap");
    }

    @Test
    void smallEditsLeaveRoomForBans() {
        TestCluster cluster = createCluster(SMALL_HEAP_BYTES / 4);
        CatalogResponse response = CatalogResponse.getDefaultInstance();
        for (int index = 0; !response.hasFailure(); index++) {
            response = cluster.call(CatalogCodec.encodeChange(
                    RuleChange.of(List.of(TestCluster.createRule("edited", "word" + index)), List.of())));
        }

        assertThat(response.getFailure().getMessage()).contains("start a new history");
        for (int index = 0; index < 15; index++) {
            cluster.upsert("urgent" + index);
        }
    }

    /** Short rules reach the limit of their count, and long ones that of their bytes. */
    @ParameterizedTest
    @ValueSource(ints = {0, 4_000})
    void smallChangesFitIntoAFullVersion(int noteLength) {
        TestCluster cluster = new TestCluster(1, 0);
        Conditions conditions = Conditions.builder().minWeightG(1L).build();
        String note = "n".repeat(noteLength);
        IntFunction<Rule> createRule = index -> new Rule("r" + (1_000_000 + index), Action.BLOCK, note, conditions);
        int ruleCount = Math.min(
                Limits.MAX_RULE_COUNT,
                (60 << 20) / RuleCodec.encode(createRule.apply(0)).getSerializedSize());
        cluster.change(IntStream.range(0, ruleCount).mapToObj(createRule).toList(), List.of());
        List<Rule> furtherRules = IntStream.range(ruleCount + 1, ruleCount + 400)
                .mapToObj(createRule)
                .toList();

        cluster.change(List.of(createRule.apply(ruleCount)), List.of());
        cluster.upsert("urgent");

        cluster.assertRefused(
                CatalogCodec.encodeChange(RuleChange.of(furtherRules, List.of())),
                ErrorCode.LIMIT_EXCEEDED,
                "expected at most");
        // A large change that does not grow the version.
        cluster.change(
                furtherRules,
                IntStream.range(0, furtherRules.size())
                        .mapToObj(createRule)
                        .map(Rule::id)
                        .toList());
    }

    @Test
    void smallChangeAlwaysFits() {
        TestCluster cluster = createCluster(SMALL_HEAP_BYTES / 64);
        List<String> codes = IntStream.range(0, 50)
                .mapToObj(index -> cluster.call(TestCluster.createUpsert("urgent" + index))
                        .getFailure()
                        .getCode())
                .toList();

        KnownIssue.expectFailure("LIMIT_EXCEEDED", () -> assertThat(codes).containsOnly(""));
    }

    @Test
    void snapshotStaysBelowTwoGibibytesOnAnyHeap() {
        assertThat(HistoryLimits.createForHeap(64L << 30).maxBytes()).isLessThan(Integer.MAX_VALUE);
    }

    @Test
    void installingASnapshotCopiesOnlyTheDeltasThatTheReplicaLacks() {
        TestCluster cluster = new TestCluster(3, 0);
        cluster.upsert("ivory");
        cluster.getLog(2).holdApply();
        cluster.upsert("coral");
        List<ByteString> records = cluster.getLog(0).getStateMachine().createSnapshot();
        List<Integer> readIndexes = new ArrayList<>();

        cluster.getLog(2).getStateMachine().restoreSnapshot(new AbstractList<>() {
            @Override
            public ByteString get(int index) {
                readIndexes.add(index);
                return records.get(index);
            }

            @Override
            public int size() {
                return records.size();
            }
        });

        assertThat(readIndexes).containsExactly(0, 1, 3, 4);
        assertThat(cluster.getLog(2).getStateMachine().createSnapshot()).isEqualTo(records);
    }

    @Test
    void backsUpAndRestoresADeltaThatExceedsAMessage() {
        TestCluster cluster = new TestCluster(1, 0);
        cluster.callSuccessfully(createReplacement("spring", 130_000));
        cluster.callSuccessfully(createReplacement("autumn", 130_000));
        ByteString contentHash = cluster.pin("coordinator-0").contentHash();
        assertThat(cluster.log.commands).anyMatch(command -> command.size() > Limits.MAX_REQUEST_BYTES);
        List<CatalogRequest> restore = createRestore(cluster);

        cluster = new TestCluster(1, 0);
        restore.forEach(cluster::callSuccessfully);

        // The restore publishes the rules again, with an empty delta.
        assertThat(cluster.pin("coordinator-0").contentHash())
                .isEqualTo(ContentHashes.extend(contentHash, ByteString.EMPTY));
    }

    private static TestCluster createCluster(long heapBytes) {
        TestCluster cluster = new TestCluster(1, 0);
        cluster.replicaHeapBytes = heapBytes;
        cluster.restart("catalog-0");
        return cluster;
    }

    /** Each id has 250 characters, and one rule stays. */
    private static CatalogRequest createReplacement(String idPrefix, int ruleCount) {
        Conditions conditions = Conditions.builder().minWeightG(1L).build();
        List<Rule> rules = IntStream.range(0, ruleCount)
                .mapToObj(index -> index == 0 ? "kept" : idPrefix + "-" + index)
                .map(id -> new Rule(id + "x".repeat(250 - id.length()), Action.BLOCK, "note", conditions))
                .toList();
        return TestCluster.editOptions(
                CatalogCodec.encodeChange(RuleChange.of(rules, List.of())),
                options -> options.setReplaceAll(true).setAllowMassDelete(true));
    }

    /** Backs {@code cluster} up, and returns the requests that restore it. */
    private static List<CatalogRequest> createRestore(TestCluster cluster) {
        List<CatalogRequest> requests = new ArrayList<>();
        long lastVersion = cluster.pin("coordinator-0").ruleVersion();
        for (long version = 0; version < lastVersion; ) {
            CatalogResponse response = cluster.callSuccessfully(CatalogRequest.newBuilder()
                    .setGetBackupPage(GetBackupPage.newBuilder().setAfterVersion(version))
                    .build());
            requests.add(CatalogRequest.newBuilder()
                    .setRestoreBackupPage(WITHOUT_SURVIVORS)
                    .setPayload(response.getPayload())
                    .build());
            version = response.getVersion();
        }
        return requests;
    }
}
