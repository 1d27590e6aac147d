package io.shunt.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class GracefulStopTest {
    private final GracefulStop stop = new GracefulStop(0);

    @Test
    void serverWithoutProbesClosesAtOnce() {
        beginStopAfterProbes(60);

        assertThat(canCloseAt(60)).isTrue();
    }

    @Test
    void probesThatHaveEndedDelayNothing() {
        beginStopAfterProbes(60, 1, 2, 3);

        assertThat(canCloseAt(60)).isTrue();
    }

    @Test
    void waitsForThreePeriodsOfSeveralBalancers() {
        beginStopAfterProbes(60, 55, 55, 57, 57, 59, 59);

        assertThat(canCloseAt(66)).isFalse();
        assertThat(canCloseAt(67)).isTrue();
    }

    @Test
    void requestsProlongTheWaitUpToItsLimit() {
        beginStopAfterProbes(60, 57, 58, 59);

        stop.recordRequest(SECONDS.toNanos(74));
        assertThat(canCloseAt(74)).isFalse();
        stop.recordRequest(SECONDS.toNanos(75));
        assertThat(canCloseAt(75)).isTrue();
    }

    @Test
    void stoppingServerAnswersAndThenEndsTheConnection() throws IOException {
        try (var server = new TestServer(TestServer.LIMITS, null);
                var socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
            socket.setSoTimeout(30_000);
            server.beginStop();

            socket.getOutputStream().write("GET /health/ready HTTP/1.1\r\n\r\n".getBytes(UTF_8));

            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .startsWith("HTTP/1.1 200")
                    .containsIgnoringCase("connection: close");
        }
    }

    private void beginStopAfterProbes(long stopSecond, long... probeSeconds) {
        Arrays.stream(probeSeconds).map(SECONDS::toNanos).forEach(stop::recordProbe);
        stop.beginStop(SECONDS.toNanos(stopSecond));
    }

    private boolean canCloseAt(long second) {
        return stop.canClose(SECONDS.toNanos(second));
    }
}
