package io.shunt.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.RowKey;
import io.shunt.storage.row.RowKeySet;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RowKeySetTest {
    /** Many keys have one half, or the XOR of both halves, in common. */
    @Test
    void agreesWithAHashSet() {
        var random = new SplittableRandom(1);
        var keys = new RowKeySet();
        Set<RowKey> expectedKeys = new HashSet<>();

        for (int count = 0; count < 50_000; count++) {
            var key = new RowKey(random.nextLong(1, 20_000), random.nextLong(4));
            assertThat(keys.contains(key)).isEqualTo(expectedKeys.contains(key));
            assertThat(keys.add(key)).isEqualTo(expectedKeys.add(key));
        }

        assertThat(keys.getSize()).isEqualTo(expectedKeys.size());
        assertThat(keys.contains(new RowKey(0, 0))).isFalse();
    }
}
