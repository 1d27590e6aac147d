package io.shunt.bench;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.IntStream;

/**
 * Lets each host of a run find out by itself whether all are ready. A host opens its barrier only if it is ready
 * {@link #LEAD_TIME} before the start, and then answers the others' probes over UDP. No host becomes ready later, so all
 * reach the same result.
 */
final class StartBarrier implements AutoCloseable {
    static final Duration LEAD_TIME = Duration.ofSeconds(5);

    private static final Duration PROBE_INTERVAL = Duration.ofMillis(100);

    /** A packet has the start time, the index of the probed host, and whether it is the reply. */
    private static final int PACKET_BYTES = Long.BYTES + Integer.BYTES + 1;

    private final List<InetSocketAddress> addresses;
    private final long startEpochMillis;
    private final DatagramSocket socket;
    private final Set<Integer> silentHostIndexes = new ConcurrentSkipListSet<>();

    StartBarrier(List<InetSocketAddress> addresses, int hostIndex, Instant startTime) throws IOException {
        this.addresses = addresses;
        startEpochMillis = startTime.toEpochMilli();
        socket = new DatagramSocket(addresses.get(hostIndex));
        IntStream.range(0, addresses.size()).filter(index -> index != hostIndex).forEach(silentHostIndexes::add);
        Thread.ofPlatform().name("start-barrier").daemon().start(this::receivePackets);
    }

    /** Throws an {@link IOException} that names the hosts that have not answered by {@code deadline}. */
    void awaitHosts(Instant deadline) throws IOException, InterruptedException {
        while (!silentHostIndexes.isEmpty()) {
            if (Instant.now().isAfter(deadline)) {
                throw new IOException("the run is cancelled: host_indexes=" + silentHostIndexes
                        + " are not ready, have another start time, or cannot be reached over UDP");
            }
            for (int index : silentHostIndexes) {
                ByteBuffer probe = ByteBuffer.allocate(PACKET_BYTES)
                        .putLong(startEpochMillis)
                        .putInt(index);
                socket.send(new DatagramPacket(probe.array(), PACKET_BYTES, addresses.get(index)));
            }
            Thread.sleep(PROBE_INTERVAL);
        }
    }

    private void receivePackets() {
        while (!socket.isClosed()) {
            try {
                receivePacket();
            } catch (IOException _) {
                // Probes are repeated.
            }
        }
    }

    private void receivePacket() throws IOException {
        var packet = new DatagramPacket(new byte[PACKET_BYTES], PACKET_BYTES);
        socket.receive(packet);
        ByteBuffer content = ByteBuffer.wrap(packet.getData());
        if (content.getLong() != startEpochMillis) {
            return;
        }
        int hostIndex = content.getInt();
        if (content.get(PACKET_BYTES - 1) == 0) {
            content.put((byte) 1);
            socket.send(packet);
        } else {
            silentHostIndexes.remove(hostIndex);
        }
    }

    @Override
    public void close() {
        socket.close();
    }
}
