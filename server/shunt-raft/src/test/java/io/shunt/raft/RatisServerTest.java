package io.shunt.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.protocol.exceptions.TimeoutIOException;
import org.apache.ratis.util.function.CheckedRunnable;
import org.junit.jupiter.api.Test;

class RatisServerTest {
    @Test
    void repeatsASnapshotRequestOnlyIfAnEarlierRequestsTimerHasFailedIt() throws IOException {
        var requestCount = new AtomicInteger();
        CheckedRunnable<IOException> request = () -> {
            if (requestCount.incrementAndGet() < 3) {
                throw new TimeoutIOException("timeout");
            }
        };

        assertThatThrownBy(() -> RatisServer.repeatAfterEarlyTimeout(request, Duration.ZERO))
                .isInstanceOf(TimeoutIOException.class);
        RatisServer.repeatAfterEarlyTimeout(request, Duration.ofMinutes(1));

        assertThat(requestCount).hasValue(3);
    }
}
