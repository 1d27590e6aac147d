package io.shunt.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.wire.ClockSample;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The delay estimators at both ends of a connection, whose clocks run at different rates. */
class ClockSlewTest {
    private final Endpoint client = new Endpoint(SECONDS.toNanos(86_400));
    private final Endpoint server = new Endpoint(SECONDS.toNanos(5));

    private static final class Endpoint {
        final DelayEstimator estimator = new DelayEstimator();
        long nowNanos;
        double clockRate = 1;

        Endpoint(long nowNanos) {
            this.nowNanos = nowNanos;
        }
    }

    @ParameterizedTest
    @CsvSource({"0.917, 1", "1.083, 1", "0.917, 1000", "1.083, 1000", "0.917, 60000", "1.083, 60000"})
    void reportsNoDelayDuringOrAfterASlew(double clockRate, long requestIntervalMillis) {
        for (double rate : new double[] {1, clockRate, 1}) {
            client.clockRate = rate;
            for (int count = 0; count < 2_000; count++) {
                advanceClocks(requestIntervalMillis);
                assertThat(sendFrame(client, server, 1)).isLessThan(3);
                assertThat(sendFrame(server, client, 1)).isLessThan(3);
            }
        }
    }

    @Test
    void recoversFromAStoppedClockAfterOneUnsolicitedSample() {
        exchangeFrames(10, 1);
        assertThat(server.estimator.isSampleUrgent()).isFalse();
        server.nowNanos += SECONDS.toNanos(30);

        assertThat(sendFrame(client, server, 1)).isGreaterThan(29_000);
        assertThat(server.estimator.isSampleUrgent()).isTrue();
        sendFrame(server, client, 1);
        advanceClocks(10);

        assertThat(sendFrame(client, server, 1)).isLessThan(3);
    }

    @Test
    void keepsReportingABacklogAfterASlew() {
        client.clockRate = 0.917;
        exchangeFrames(3_000, 1);
        client.clockRate = 1;

        exchangeFrames(100, 201);

        assertThat(sendFrame(client, server, 201)).isBetween(190.0, 203.0);
    }

    private void exchangeFrames(int count, long requestTransitMillis) {
        for (int index = 0; index < count; index++) {
            sendFrame(client, server, requestTransitMillis);
            sendFrame(server, client, 1);
        }
    }

    /** Returns the estimated delay in milliseconds. */
    private double sendFrame(Endpoint sender, Endpoint receiver, long transitMillis) {
        long sentNanos = sender.nowNanos;
        ClockSample sample = sender.estimator.takeSample(sentNanos);
        advanceClocks(transitMillis);
        if (sample != null) {
            receiver.estimator.recordSample(sample, receiver.nowNanos);
        }
        return receiver.estimator.estimateDelayNanos(sentNanos, receiver.nowNanos) / 1e6;
    }

    private void advanceClocks(long millis) {
        client.nowNanos += Math.round(MILLISECONDS.toNanos(millis) * client.clockRate);
        server.nowNanos += Math.round(MILLISECONDS.toNanos(millis) * server.clockRate);
    }
}
