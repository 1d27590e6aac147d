package io.shunt.workload.generator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZipfTest {
    @ParameterizedTest
    @CsvSource({"1, 1.1", "4, 0", "640, 0.7", "50000, 1.1"})
    void drawsTheRankWhoseIntervalContainsTheRandomShare(int size, double exponent) {
        var zipf = new Zipf(size, exponent);
        for (long seed = 0; seed < 500; seed++) {
            double remainingShare = new SplittableRandom(seed).nextDouble();
            int expectedRank = 0;
            while (remainingShare > zipf.getShare(expectedRank)) {
                remainingShare -= zipf.getShare(expectedRank++);
            }

            assertThat(zipf.drawRank(new SplittableRandom(seed))).isEqualTo(expectedRank);
        }
    }
}
