package io.shunt.catalog;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.ClusterSetting;
import io.shunt.protocol.FeatureGate;
import io.shunt.protocol.RetentionIncreases;
import io.shunt.protocol.wire.ChangeSettings;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.RetentionIncrease;
import io.shunt.protocol.wire.SettingValue;
import java.util.List;
import java.util.Set;

/** Changes the {@linkplain ClusterSetting settings} of a topology. A refusal is a {@link ShuntException}. */
public final class SettingChanges {
    private static final int MAX_PREVIOUS_VALUE_COUNT = 32;

    /** The time for an increase to reach the intake nodes of release 0.5.0, which purge by the previous retention until then. */
    private static final long PROPAGATION_MARGIN_MILLIS = 60_000;

    private SettingChanges() {}

    static void applyChange(ClusterState.Builder topology, ChangeSettings request) {
        List<String> keys =
                request.getValuesList().stream().map(SettingValue::getKey).toList();
        if (keys.isEmpty() || Set.copyOf(keys).size() < keys.size()) {
            throw ShuntException.invalidArgument("settings=%s, expected one or more distinct keys".formatted(keys));
        }
        long previousRetentionMillis = topology.getRetentionMillis();
        for (SettingValue value : request.getValuesList()) {
            ClusterSetting setting = ClusterSetting.fromKey(value.getKey());
            recordPreviousValue(topology, setting.encodeValue(topology));
            setting.setValue(topology, value.getValue());
            if (setting == ClusterSetting.RETENTION && request.getAllowDataLoss()) {
                topology.clearIsRetentionUnconfirmed();
            }
        }
        if (topology.getRetentionMillis() < previousRetentionMillis && !request.getAllowDataLoss()) {
            throw new ShuntException(
                    ErrorCode.CONFIRMATION_REQUIRED,
                    "retention_s=%s shortens the retention, which deletes older scans; confirm with --allow-data-loss, or allow_data_loss in the APIs"
                            .formatted(ClusterSetting.RETENTION.formatValue(topology)));
        }
    }

    /**
     * Returns {@code next} with the backup's value of each setting that the cluster file supplies, if {@code next} has one that the backup's
     * catalog had replaced. The retention never falls.
     */
    public static ClusterState restoreSettings(
            ClusterState previous, ClusterState next, ClusterState backup, long wallTimeMillis) {
        ClusterState.Builder topology = next.toBuilder();
        for (ClusterSetting setting : List.of(ClusterSetting.RETENTION, ClusterSetting.REPAIR_AFTER)) {
            boolean losesScans =
                    setting == ClusterSetting.RETENTION && backup.getRetentionMillis() < next.getRetentionMillis();
            if (!losesScans && backup.getPreviousSettingsList().contains(setting.encodeValue(next))) {
                backup.getPreviousSettingsList().stream()
                        .filter(value -> value.getKey().equals(setting.getKey()))
                        .forEach(value -> recordPreviousValue(topology, value));
                setting.setValue(topology, setting.formatValue(backup));
            }
        }
        return recordRetentionIncrease(previous, topology.build(), wallTimeMillis);
    }

    /** Keeps a setting's first value, which an unedited cluster file has, and its newest ones. */
    static void recordPreviousValue(ClusterState.Builder topology, SettingValue value) {
        List<SettingValue> recordedValues = topology.getPreviousSettingsList().stream()
                .filter(other -> other.getKey().equals(value.getKey()))
                .toList();
        if (!recordedValues.contains(value)) {
            if (recordedValues.size() == MAX_PREVIOUS_VALUE_COUNT) {
                topology.removePreviousSettings(
                        topology.getPreviousSettingsList().indexOf(recordedValues.get(1)));
            }
            topology.addPreviousSettings(value);
        }
    }

    /** Returns {@code next} with the time, if it turns {@code require_approval} off. */
    static ClusterState recordEndOfApproval(ClusterState previous, ClusterState next, long wallTimeMillis) {
        return previous.getRequireApproval() && !next.getRequireApproval()
                ? next.toBuilder().setApprovalDisabledAtMillis(wallTimeMillis).build()
                : next;
    }

    /** Returns {@code next} with a record of what has expired, if its retention exceeds that of {@code previous}. */
    static ClusterState recordRetentionIncrease(ClusterState previous, ClusterState next, long wallTimeMillis) {
        long retentionMillis = previous.getRetentionMillis();
        if (next.getRetentionMillis() <= retentionMillis) {
            return next;
        }
        if (FeatureGate.V0_6.isOpen(next)) {
            return next.toBuilder()
                    .setRetentionIncrease(RetentionIncreases.startIncrease(previous))
                    .build();
        }
        RetentionIncrease earlier = previous.getRetentionIncrease();
        return next.toBuilder()
                .setRetentionIncrease(RetentionIncrease.newBuilder()
                        .setExpiredBeforeMillis(Math.max(
                                earlier.getExpiredBeforeMillis(),
                                wallTimeMillis + PROPAGATION_MARGIN_MILLIS - retentionMillis))
                        .setShortestRetentionMillis(
                                previous.hasRetentionIncrease()
                                        ? Math.min(earlier.getShortestRetentionMillis(), retentionMillis)
                                        : retentionMillis))
                .build();
    }
}
