package io.shunt.node.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DirectMemoryLimiterTest {
    private long directBytes;
    private int trimCount;
    private final DirectMemoryLimiter limiter = new DirectMemoryLimiter(() -> directBytes, () -> trimCount++);

    @Test
    void collectsAfterALargeResultAndThenTrimsOnce() {
        assertThat(limiter.checkMemory()).isFalse();

        directBytes = 1L << 30;
        assertThat(limiter.checkMemory()).isTrue();
        assertThat(trimCount).isZero();

        directBytes = 0;
        assertThat(limiter.checkMemory()).isFalse();
        assertThat(limiter.checkMemory()).isFalse();
        assertThat(trimCount).isOne();
    }

    @Test
    void collectsLessOftenWhileTheBuffersAreLive() {
        directBytes = 1L << 30;

        assertThat(IntStream.range(0, 30).filter(_ -> limiter.checkMemory())).containsExactly(0, 1, 3, 6, 11, 20);
    }

    @Test
    void trimsTheNativeHeapOfThisProcess() {
        var realLimiter = new DirectMemoryLimiter();
        realLimiter.recordCollection();

        assertThat(realLimiter.checkMemory()).isFalse();
    }
}
