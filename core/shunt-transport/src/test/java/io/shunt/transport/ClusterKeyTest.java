package io.shunt.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

/** The event loops of a coordinator run their handshakes concurrently, with the same key. */
class ClusterKeyTest {
    private static final int THREAD_COUNT = 4;

    @Test
    void computesTheSameProofOnEveryThread() throws Exception {
        var key = new ClusterKey(TestProcess.SECRET);
        ByteString nonce = key.createNonce();
        ByteString expected = key.computeProof(nonce, new VersionNegotiator().createMessage());

        runConcurrently(() -> {
            for (int count = 0; count < 50_000; count++) {
                assertThat(key.computeProof(nonce, new VersionNegotiator().createMessage()))
                        .isEqualTo(expected);
            }
        });
    }

    private static void runConcurrently(Runnable check) throws Exception {
        var barrier = new CyclicBarrier(THREAD_COUNT);
        Callable<Void> task = () -> {
            barrier.await();
            check.run();
            return null;
        };
        try (var pool = Executors.newFixedThreadPool(THREAD_COUNT)) {
            for (var result : pool.invokeAll(Collections.nCopies(THREAD_COUNT, task))) {
                result.get();
            }
        }
    }
}
