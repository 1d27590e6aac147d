package io.shunt.catalog.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

class ChangeCacheTest {
    @Test
    void keepsTheChecksOnlyOfAnEqualDiff() {
        var cache = new ChangeCache();
        cache.getDiffChecks(createChange("first")).areUpsertsValid = true;

        assertThat(cache.getDiffChecks(createChange("first")).areUpsertsValid).isTrue();
        assertThat(cache.getDiffChecks(createChange("second")).areUpsertsValid).isFalse();
    }

    private static ResolvedChange createChange(String content) {
        var change = new ResolvedChange(new RuleTable());
        change.putRule("ivory", ByteString.copyFromUtf8(content));
        return change;
    }
}
