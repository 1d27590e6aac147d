package io.shunt.bench;

import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StartBarrierTest {
    private static final Instant START_TIME = Instant.parse("2027-01-07T10:00:00Z");

    private final List<InetSocketAddress> addresses = new ArrayList<>();

    @BeforeEach
    void chooseAddresses() throws IOException {
        var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        try (var first = new DatagramSocket(anyPort);
                var second = new DatagramSocket(anyPort);
                var third = new DatagramSocket(anyPort)) {
            List.of(first, second, third)
                    .forEach(socket -> addresses.add((InetSocketAddress) socket.getLocalSocketAddress()));
        }
    }

    @Test
    void passesOnEveryHostOnceAllAreReady() throws IOException {
        try (var first = new StartBarrier(addresses, 0, START_TIME);
                var second = new StartBarrier(addresses, 1, START_TIME);
                var third = new StartBarrier(addresses, 2, START_TIME)) {
            for (StartBarrier barrier : List.of(first, second, third)) {
                assertThatNoException()
                        .isThrownBy(() -> barrier.awaitHosts(Instant.now().plusSeconds(60)));
            }
        }
    }

    @Test
    void namesTheHostsThatAreAbsentOrHaveAnotherStartTime() throws IOException {
        try (var first = new StartBarrier(addresses, 0, START_TIME);
                var _ = new StartBarrier(addresses, 1, START_TIME.plusSeconds(1))) {
            assertThatIOException()
                    .isThrownBy(() -> first.awaitHosts(Instant.now().plusMillis(300)))
                    .withMessageContaining("host_indexes=[1, 2]");
        }
    }
}
