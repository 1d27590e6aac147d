package io.shunt.node.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.node.config.Address;
import io.shunt.node.config.ClusterConfig;
import io.shunt.node.config.MemberConfig;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Tests whether the other nodes of a starting node's role listen. */
final class PeerProbe {
    private static final int SAMPLE_SIZE = 9;
    private static final int TIMEOUT_MILLIS = 1_000;

    private PeerProbe() {}

    /** Returns the share of a random sample that accepts a connection, or 0 for the only node of a role. */
    static double measureLiveShare(ClusterConfig config, MemberConfig member) {
        List<MemberConfig> peers = new ArrayList<>(config.getMembers(member.role()));
        peers.remove(member);
        Collections.shuffle(peers);
        List<CompletableFuture<Boolean>> probes = peers.stream()
                .limit(SAMPLE_SIZE)
                .map(peer -> CompletableFuture.supplyAsync(
                                () -> acceptsConnection(peer.address()),
                                task -> Thread.ofPlatform()
                                        .name("peer-probe")
                                        .daemon()
                                        .start(task))
                        .completeOnTimeout(false, TIMEOUT_MILLIS, MILLISECONDS))
                .toList();
        return (double) probes.stream().filter(CompletableFuture::join).count() / Math.max(1, probes.size());
    }

    private static boolean acceptsConnection(Address address) {
        try (var socket = new Socket()) {
            socket.connect(new InetSocketAddress(address.host(), address.port()), TIMEOUT_MILLIS);
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
