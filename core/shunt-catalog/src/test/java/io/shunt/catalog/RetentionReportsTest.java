package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.ClusterSetting;
import io.shunt.protocol.ProtocolVersions;
import io.shunt.protocol.RetentionIncreases;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.ChangeSettings;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.IntakeHealth;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.RetentionReport;
import io.shunt.protocol.wire.SettingValue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetentionReportsTest {
    private static final long PRESENT_MILLIS = 10_000_000;

    private final RetentionReports retentionReports = new RetentionReports();
    private long elapsedMillis;
    private ClusterState state = ClusterState.newBuilder()
            .setEpoch(1)
            .setClusterVersion(ProtocolVersions.V0_6)
            .setRetentionMillis(20_000)
            .addAllMembers(IntStream.range(0, 3)
                    .mapToObj(index -> Member.newBuilder()
                            .setId("intake-" + index)
                            .setRole(NodeRole.INTAKE)
                            .build())
                    .toList())
            .build();

    @ParameterizedTest
    @ValueSource(longs = {-1_000_000, 0, 1_000_000})
    void increaseEndsAtTheLatestPurgeWhateverTheLeadersClock(long leaderErrorMillis) {
        RetentionReport earlierReport = createReport(0, 0);
        increaseRetention(PRESENT_MILLIS + leaderErrorMillis);
        runRound(earlierReport, createReport(0, 0), createReport(9_000_000, 0));
        assertThat(computeExpiredBeforeMillis()).isEqualTo(PRESENT_MILLIS - 20_000);

        runRound(createReport(9_500_000, 0), createReport(0, 0), createReport(9_000_000, 0));

        assertThat(computeExpiredBeforeMillis()).isEqualTo(9_500_000);
    }

    @Test
    void silentNodeCountsAsHavingPurgedAllThatHadExpiredAtTheIncrease() {
        increaseRetention(0);
        for (int round = 0; round < 20; round++) {
            runRound(createReport(0, 0));
            elapsedMillis += 1_000;
        }
        assertThat(state.getRetentionIncrease().hasPending()).isTrue();

        runRound(createReport(0, 0), createReport(0, 0));

        assertThat(state.getRetentionIncrease().hasPending()).isFalse();
        // Of the 20 s since the increase, only 17 rounds of 900 ms are certain.
        assertThat(computeExpiredBeforeMillis()).isEqualTo(PRESENT_MILLIS - 20_000 + (20_000 - 17 * 900));
    }

    @Test
    void silentNodeIsNotTakenToHavePurgedByTheRetentionThatARecoveryHasGuessed() {
        ClusterState.Builder recovered = state.toBuilder();
        RetentionIncreases.markUnconfirmed(recovered);
        state = recovered.build();

        IntStream.range(0, 10).forEach(_ -> runRound(createReport(0, 3_600_000), createReport(0, 3_600_000)));

        assertThat(state.getRetentionIncrease().hasPending()).isFalse();
        assertThat(computeExpiredBeforeMillis()).isEqualTo(PRESENT_MILLIS - 3_600_000);
    }

    @Test
    void unconfirmedRetentionRisesToTheRecordedOneAndIsConfirmedByAllNodes() {
        state = state.toBuilder().setIsRetentionUnconfirmed(true).build();
        SettingValue fileValue = ClusterSetting.RETENTION.encodeValue(state);

        IntStream.range(0, 10).forEach(_ -> runRound(createReport(0, 0), createReport(0, 3_600_000)));
        assertThat(state.getRetentionMillis()).isEqualTo(3_600_000);
        assertThat(state.getPreviousSettingsList()).containsExactly(fileValue);
        assertThat(state.getIsRetentionUnconfirmed()).isTrue();

        runRound(createReport(0, 0), createReport(0, 3_600_000), createReport(0, 0));
        assertThat(state.getIsRetentionUnconfirmed()).isFalse();
    }

    @Test
    void recoveryWithTheLongerRetentionRestoresTheBoundOfTheLostIncrease() {
        ClusterState.Builder recovered = state.toBuilder().setRetentionMillis(3_600_000);
        RetentionIncreases.markUnconfirmed(recovered);
        state = recovered.build();
        RetentionReport report = createReport(9_500_000, 3_600_000).toBuilder()
                .setShortestRetentionMillis(20_000)
                .build();

        runRound(report, report, report);

        assertThat(computeExpiredBeforeMillis()).isEqualTo(9_500_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void operatorConfirmsARetentionOnlyByAllowingDataLoss(boolean allowsDataLoss) {
        ClusterState.Builder next = state.toBuilder().setIsRetentionUnconfirmed(true);

        SettingChanges.applyChange(
                next,
                ChangeSettings.newBuilder()
                        .addValues(
                                SettingValue.newBuilder().setKey("retention_s").setValue("60"))
                        .setAllowDataLoss(allowsDataLoss)
                        .build());

        assertThat(next.getIsRetentionUnconfirmed()).isNotEqualTo(allowsDataLoss);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unpinnedPurgeBecomesTheBoundOnlyIfItPrecededTheIncrease(boolean hasPrecededIncrease) {
        increaseRetention(PRESENT_MILLIS);
        IntStream.range(0, 60).forEach(_ -> {
            elapsedMillis += 1_000;
            runRound(createReport(0, 0));
        });
        long unpinnedMillis = hasPrecededIncrease ? PRESENT_MILLIS - 21_000 : PRESENT_MILLIS + 30_000;
        RetentionReport report = createReport(0, 0).toBuilder()
                .setUnpinnedBeforeMillis(unpinnedMillis)
                .build();

        runRound(createReport(0, 0), report, report);

        assertThat(state.getRetentionIncrease().hasPending()).isFalse();
        assertThat(state.getRetentionIncrease().getExpiredBeforeMillis())
                .isEqualTo(hasPrecededIncrease ? unpinnedMillis : 0);
    }

    @Test
    void diskThatMissedALostIncreaseDoesNotRaiseTheEstimateForASilentNode() {
        ClusterState.Builder recovered = state.toBuilder();
        RetentionIncreases.markUnconfirmed(recovered);
        state = recovered.build();

        IntStream.range(0, 10).forEach(_ -> runRound(createReport(0, 20_000), createReport(0, 3_600_000)));

        assertThat(state.getRetentionIncrease().hasPending()).isFalse();
        assertThat(computeExpiredBeforeMillis()).isEqualTo(PRESENT_MILLIS - 3_600_000);
    }

    private void increaseRetention(long leaderMillis) {
        state = SettingChanges.recordRetentionIncrease(
                state,
                state.toBuilder().setEpoch(2).setRetentionMillis(3_600_000).build(),
                leaderMillis);
    }

    private RetentionReport createReport(long purgedBeforeMillis, long recordedRetentionMillis) {
        return RetentionReport.newBuilder()
                .setTopologyEpoch(state.getEpoch())
                .setPurgedBeforeMillis(purgedBeforeMillis)
                .setExpiredBeforeMillis(computeExpiredBeforeMillis())
                .setRecordedRetentionMillis(recordedRetentionMillis)
                .build();
    }

    private void runRound(RetentionReport... reports) {
        var topology = new Topology(state);
        retentionReports.advanceRound(topology);
        state = retentionReports
                .planNextTopology(
                        topology,
                        Stream.of(reports)
                                .map(report -> IntakeHealth.newBuilder()
                                        .setRetention(report)
                                        .build())
                                .toList())
                .orElse(state);
    }

    private long computeExpiredBeforeMillis() {
        return Topology.computeExpiredBeforeMillis(
                state.getRetentionMillis(), state.getRetentionIncrease(), PRESENT_MILLIS + elapsedMillis);
    }
}
