package io.shunt.protocol;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.ShuntException;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.ClusterStateOrBuilder;
import io.shunt.protocol.wire.SettingValue;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The settings that the catalog owns. The cluster file supplies their first values, and {@code shunt cluster set} changes
 * them. A value travels as the text of its JSON literal, so a new setting needs only a constant here and a field of {@link ClusterState}.
 */
public enum ClusterSetting {
    RETENTION("retention_s") {
        @Override
        public String formatValue(ClusterStateOrBuilder state) {
            return formatSeconds(state.getRetentionMillis());
        }

        @Override
        public void setValue(ClusterState.Builder state, String value) {
            state.setRetentionMillis(parseMillis(value, /* minSeconds= */ 1));
        }
    },
    REPAIR_AFTER("repair_after_s") {
        @Override
        public String formatValue(ClusterStateOrBuilder state) {
            return formatSeconds(getRepairAfter(state).toMillis());
        }

        @Override
        public void setValue(ClusterState.Builder state, String value) {
            state.setRepairAfterMillis(parseMillis(value, /* minSeconds= */ 0));
        }
    },
    REQUIRE_APPROVAL("require_approval") {
        @Override
        public String formatValue(ClusterStateOrBuilder state) {
            return Boolean.toString(state.getRequireApproval());
        }

        @Override
        public void setValue(ClusterState.Builder state, String value) {
            state.setRequireApproval(parseBoolean(value));
        }
    },
    REQUIRE_SECOND_OPERATOR("require_second_operator") {
        @Override
        public String formatValue(ClusterStateOrBuilder state) {
            return Boolean.toString(state.getRequireSecondOperator());
        }

        @Override
        public void setValue(ClusterState.Builder state, String value) {
            state.setRequireSecondOperator(parseBoolean(value));
        }
    };

    public static final Duration DEFAULT_REPAIR_AFTER = Duration.ofMinutes(5);
    public static final Duration MAX_DURATION = Duration.ofDays(366);

    private final String key;

    ClusterSetting(String key) {
        this.key = key;
    }

    /** Throws {@code INVALID_ARGUMENT} for an unknown key. */
    public static ClusterSetting fromKey(String key) {
        return Stream.of(values())
                .filter(setting -> setting.key.equals(key))
                .findFirst()
                .orElseThrow(() -> ShuntException.invalidArgument("setting='%s', expected one of %s"
                        .formatted(
                                key,
                                Stream.of(values()).map(ClusterSetting::getKey).toList())));
    }

    /** Returns the value of every setting by its key. */
    public static Map<String, String> formatValues(ClusterState state) {
        Map<String, String> valueByKey = new LinkedHashMap<>();
        Stream.of(values()).forEach(setting -> valueByKey.put(setting.key, setting.formatValue(state)));
        return Collections.unmodifiableMap(valueByKey);
    }

    static Duration getRepairAfter(ClusterStateOrBuilder state) {
        return state.hasRepairAfterMillis() ? Duration.ofMillis(state.getRepairAfterMillis()) : DEFAULT_REPAIR_AFTER;
    }

    public String getKey() {
        return key;
    }

    /** Equal values have equal texts. */
    public abstract String formatValue(ClusterStateOrBuilder state);

    /** Throws {@code INVALID_ARGUMENT} for an invalid {@code value}. */
    public abstract void setValue(ClusterState.Builder state, String value);

    public SettingValue encodeValue(ClusterStateOrBuilder state) {
        return SettingValue.newBuilder()
                .setKey(key)
                .setValue(formatValue(state))
                .build();
    }

    /** Returns whether the setting belongs to the approval of rule changes, which the cluster file does not configure. */
    public boolean governsApproval() {
        return this == REQUIRE_APPROVAL || this == REQUIRE_SECOND_OPERATOR;
    }

    boolean parseBoolean(String value) {
        return switch (value) {
            case "true" -> true;
            case "false" -> false;
            default -> throw ShuntException.invalidArgument("%s='%s', expected true or false".formatted(key, value));
        };
    }

    long parseMillis(String seconds, long minSeconds) {
        if (seconds.matches("\\d{1,9}(\\.\\d{1,3})?")) {
            long millis = new BigDecimal(seconds).movePointRight(3).longValueExact();
            if (millis >= SECONDS.toMillis(minSeconds) && millis <= MAX_DURATION.toMillis()) {
                return millis;
            }
        }
        throw ShuntException.invalidArgument("%s='%s', expected %d to %d seconds, with at most 3 decimals"
                .formatted(key, seconds, minSeconds, MAX_DURATION.toSeconds()));
    }

    private static String formatSeconds(long millis) {
        return BigDecimal.valueOf(millis, 3).stripTrailingZeros().toPlainString();
    }
}
