package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.ErrorCode;
import io.shunt.protocol.ClusterSetting;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ChangeSettings;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.SettingValue;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingChangesTest {
    private final TestCluster cluster = new TestCluster(3, 1);

    @Test
    void everyNodeLearnsTheSettings() {
        assertThat(cluster.pin("coordinator-0").topology().getRepairAfter()).hasSeconds(300);

        cluster.callSuccessfully(createChange(false, "retention_s=86400", "repair_after_s=0"));
        cluster.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(cluster.topologyById.values()).allSatisfy(topology -> {
            assertThat(topology.getState().getRetentionMillis()).isEqualTo(86_400_000);
            assertThat(topology.getRepairAfter()).isZero();
        });
    }

    @Test
    void shorterRetentionNeedsConfirmation() {
        cluster.callSuccessfully(createChange(false, "retention_s=86400"));

        cluster.assertRefused(
                createChange(false, "repair_after_s=1", "retention_s=1.5"),
                ErrorCode.CONFIRMATION_REQUIRED,
                "--allow-data-loss");
        assertThat(ClusterSetting.formatValues(pinState()))
                .isEqualTo(Map.of(
                        "retention_s",
                        "86400",
                        "repair_after_s",
                        "300",
                        "require_approval",
                        "false",
                        "require_second_operator",
                        "false"));

        cluster.callSuccessfully(createChange(true, "retention_s=1.5"));
        assertThat(pinState().getRetentionMillis()).isEqualTo(1_500);
    }

    @Test
    void increaseRecordsWhatHasExpiredAndALaterOneNeverLowersThat() {
        ClusterState first = ClusterState.newBuilder().setRetentionMillis(1_000).build();

        ClusterState second = SettingChanges.recordRetentionIncrease(
                first, first.toBuilder().setRetentionMillis(50_000).build(), 100_000);
        ClusterState third = SettingChanges.recordRetentionIncrease(
                second, second.toBuilder().setRetentionMillis(90_000).build(), 110_000);

        assertThat(second.getRetentionIncrease().getExpiredBeforeMillis()).isEqualTo(159_000);
        assertThat(third.getRetentionIncrease()).isEqualTo(second.getRetentionIncrease());
    }

    @Test
    void keepsTheFirstValueAndTheNewestOnes() {
        ClusterState state = ClusterState.getDefaultInstance();
        for (int seconds = 0; seconds <= 100; seconds++) {
            state = TopologyChanges.apply(state, createChange(false, "repair_after_s=" + seconds));
        }

        assertThat(state.getPreviousSettingsList())
                .extracting(SettingValue::getValue)
                .hasSize(32)
                .startsWith("300")
                .endsWith("98", "99");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            retention_s=0                       | expected 1 to 31622400 seconds
            retention_s=31622401                | expected 1 to 31622400 seconds
            retention_s=1h                      | expected 1 to 31622400 seconds
            repair_after_s=-1                   | expected 0 to 31622400 seconds
            repair_after_s=0.0001               | at most 3 decimals
            retention=60                        | expected one of [retention_s, repair_after_s, require_approval
            repair_after_s=1 repair_after_s=2   | distinct keys
            """)
    void refusesInvalidSetting(String assignments, String expectedMessage) {
        cluster.assertRefused(
                createChange(true, assignments.split(" ", -1)), ErrorCode.INVALID_ARGUMENT, expectedMessage);
    }

    private ClusterState pinState() {
        return cluster.pin("coordinator-0").topology().getState();
    }

    private static CatalogRequest createChange(boolean allowsDataLoss, String... assignments) {
        ChangeSettings.Builder change = ChangeSettings.newBuilder().setAllowDataLoss(allowsDataLoss);
        for (String assignment : assignments) {
            String[] parts = assignment.split("=", 2);
            change.addValuesBuilder().setKey(parts[0]).setValue(parts[1]);
        }
        return CatalogRequest.newBuilder().setChangeSettings(change).build();
    }
}
