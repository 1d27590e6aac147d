package io.shunt.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.testkit.SimulatedEventLoop;
import io.shunt.testkit.VirtualScheduler;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ThreadProcessorTest {
    @Test
    void runsACheapSliceOnTheEventLoopOnlyWhileNoOtherIsOutstanding() {
        var processor = new ThreadProcessor(new SimulatedEventLoop(new VirtualScheduler(1)), 2);
        var firstThread = new CompletableFuture<Thread>();
        var secondThread = new CompletableFuture<Thread>();

        processor.run(() -> firstThread.complete(Thread.currentThread()), 1, () -> {});
        processor.run(() -> secondThread.complete(Thread.currentThread()), 1, () -> {});

        assertThat(firstThread.join()).isSameAs(Thread.currentThread());
        assertThat(secondThread.join()).isNotSameAs(Thread.currentThread());
    }
}
