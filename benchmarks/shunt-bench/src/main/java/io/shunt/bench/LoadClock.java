package io.shunt.bench;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The clock of the first load host, which the other load hosts follow so that the checker can order their events. They
 * read it over UDP throughout the run, and each round trip bounds the difference between the two clocks.
 */
final class LoadClock implements AutoCloseable {
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(100);

    /** Two clocks drift apart by far less than a round trip within one period. */
    private static final long PERIOD_NANOS = SECONDS.toNanos(1);

    /** A probe has its send time, and the reply adds the reference time. */
    private static final int PACKET_BYTES = 2 * Long.BYTES;

    /** Bounds on the reference time minus {@link System#nanoTime}. */
    private record Offset(long lowNanos, long highNanos) {
        Offset intersect(Offset other) {
            return new Offset(Math.max(lowNanos, other.lowNanos), Math.min(highNanos, other.highNanos));
        }
    }

    private final DatagramSocket socket;
    private final boolean isReference;
    private final NavigableMap<Long, Offset> offsetByPeriod = new ConcurrentSkipListMap<>();
    private final long wallOffsetNanos = toEpochNanos(Instant.now()) - System.nanoTime();
    private long appliedOffsetNanos = wallOffsetNanos;

    LoadClock(InetSocketAddress referenceAddress, boolean isReference) throws IOException {
        this.isReference = isReference;
        socket = isReference ? new DatagramSocket(referenceAddress) : new DatagramSocket();
        if (!isReference) {
            socket.connect(referenceAddress);
            socket.setSoTimeout((int) PROBE_INTERVAL.toMillis());
        }
        Thread.ofPlatform().name("load-clock").daemon().start(this::exchangePackets);
    }

    /** Returns the value of {@link System#nanoTime} at {@code startTime}; by the wall clock, if no probe was answered. */
    long alignStart(Instant startTime) {
        offsetByPeriod.descendingMap().values().stream()
                .limit(2)
                .reduce(Offset::intersect)
                .ifPresent(offset ->
                        appliedOffsetNanos = offset.lowNanos() + (offset.highNanos() - offset.lowNanos()) / 2);
        return toEpochNanos(startTime) - appliedOffsetNanos;
    }

    /** Returns the largest error of the alignment between two values of {@link System#nanoTime}, or null if it is unknown. */
    @Nullable
    Long findMaxErrorNanos(long startNanos, long endNanos) {
        long errorNanos = 0;
        for (long period = startNanos / PERIOD_NANOS; !isReference && period <= endNanos / PERIOD_NANOS; period++) {
            Map.Entry<Long, Offset> latest = offsetByPeriod.floorEntry(period);
            if (latest == null || latest.getKey() < period - 1) {
                return null;
            }
            Offset offset = latest.getValue();
            errorNanos = Math.max(
                    errorNanos,
                    Math.max(
                            Math.abs(offset.lowNanos() - appliedOffsetNanos),
                            Math.abs(offset.highNanos() - appliedOffsetNanos)));
        }
        return errorNanos;
    }

    @Override
    public void close() {
        socket.close();
    }

    private void exchangePackets() {
        var packet = new DatagramPacket(new byte[PACKET_BYTES], PACKET_BYTES);
        while (!socket.isClosed()) {
            try {
                if (isReference) {
                    answerProbe(packet);
                } else {
                    sendProbe(packet);
                }
            } catch (IOException _) {
                // A lost probe leaves wider bounds, or none.
            }
        }
    }

    private void answerProbe(DatagramPacket packet) throws IOException {
        socket.receive(packet);
        ByteBuffer.wrap(packet.getData()).putLong(Long.BYTES, System.nanoTime() + wallOffsetNanos);
        socket.send(packet);
    }

    private void sendProbe(DatagramPacket packet) throws IOException {
        LockSupport.parkNanos(PROBE_INTERVAL.toNanos());
        long sentNanos = System.nanoTime();
        ByteBuffer content = ByteBuffer.wrap(packet.getData()).putLong(0, sentNanos);
        socket.send(packet);
        do {
            socket.receive(packet);
        } while (content.getLong(0) != sentNanos);
        long referenceNanos = content.getLong(Long.BYTES);
        offsetByPeriod.merge(
                sentNanos / PERIOD_NANOS,
                new Offset(referenceNanos - System.nanoTime(), referenceNanos - sentNanos),
                Offset::intersect);
    }

    private static long toEpochNanos(Instant time) {
        return Duration.between(Instant.EPOCH, time).toNanos();
    }
}
