package io.shunt.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.RowKey;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RowKeySetTest {
    @Test
    void countsEachKeyOnceWhetherItIsAppendedOrAdded() {
        var random = new SplittableRandom(1);
        var keys = new RowKeySet();
        var list = new RowKeyList();
        for (int keyCount : new int[] {40_000, 300}) {
            keys.clear();
            list.clear();
            Set<RowKey> expectedKeys = new HashSet<>();
            for (int index = 0; index < keyCount; index++) {
                var key = new RowKey(random.nextInt(keyCount / 2) * 0x9E3779B97F4A7C15L, random.nextInt(2));
                boolean isNew = expectedKeys.add(key);
                list.append(key.high(), key.low());
                if (random.nextInt(3_000) == 0) {
                    assertThat(keys.add(key.high(), key.low())).isEqualTo(isNew);
                } else {
                    keys.append(key.high(), key.low());
                }
            }

            list.removeRepeats();
            keys.addAll(list.encode());

            assertThat(list.size()).isEqualTo(expectedKeys.size());
            assertThat(list.computeDigest().getKeyHighSum())
                    .isEqualTo(expectedKeys.stream().mapToLong(RowKey::high).sum());
            assertThat(keys.size()).isEqualTo(expectedKeys.size());
        }
    }
}
