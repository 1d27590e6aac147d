package io.shunt.transport;

import static io.shunt.transport.TestProcess.waitUntil;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class HostResolverTest {
    private static final List<InetAddress> OLD_ADDRESSES = List.of(InetAddress.ofLiteral("127.0.0.1"));
    private static final List<InetAddress> NEW_ADDRESSES = List.of(InetAddress.ofLiteral("127.0.0.2"));

    @Test
    void returnsTheLastAddressesWhileALookupBlocks() throws Exception {
        var isFirstLookup = new AtomicBoolean(true);
        var answer = new CompletableFuture<List<InetAddress>>();
        var resolver = new HostResolver(_ -> isFirstLookup.getAndSet(false) ? OLD_ADDRESSES : answer.join());

        try {
            for (int count = 0; count < 3; count++) {
                assertThat(resolver.resolveHost("node").get(30, SECONDS)).isEqualTo(OLD_ADDRESSES);
            }
        } finally {
            answer.complete(NEW_ADDRESSES);
        }

        waitUntil(() -> resolver.resolveHost("node").join().equals(NEW_ADDRESSES));
    }
}
