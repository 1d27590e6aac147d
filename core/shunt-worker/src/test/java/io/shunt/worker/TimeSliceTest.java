package io.shunt.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TimeSliceTest {
    @BeforeEach
    void requireTimeSlices() {
        assumeTrue(TimeSlice.readCurrentNanos() > 0, "needs Linux 6.12 or later");
    }

    @Test
    void shortSliceIsNotInherited() {
        List<Long> sliceNanos = callOnNewThread(() -> {
            TimeSlice.SHORT.applyToCurrentThread();
            return List.of(TimeSlice.readCurrentNanos(), callOnNewThread(TimeSlice::readCurrentNanos));
        });

        assertThat(sliceNanos.getFirst()).isEqualTo(500_000);
        assertThat(sliceNanos.getLast()).isGreaterThan(500_000);
    }

    @Test
    void scorerThreadHasALongSlice() {
        var sliceNanos = CompletableFuture.supplyAsync(
                TimeSlice::readCurrentNanos, task -> new SuspendableThread(task, "scorer").start());

        assertThat(sliceNanos.join()).isEqualTo(4_000_000);
    }

    private static <T> T callOnNewThread(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, Thread.ofPlatform()::start).join();
    }
}
