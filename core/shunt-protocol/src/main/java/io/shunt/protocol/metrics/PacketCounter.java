package io.shunt.protocol.metrics;

import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Envelope;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** Counts the packets that a node sends, in total and by the kind of their first message. Not thread-safe. */
public final class PacketCounter {
    private final Metrics metrics;
    private final LongAdder totalCount;
    private final Map<Enum<?>, LongAdder> countByKind = new HashMap<>();

    public PacketCounter(Metrics metrics) {
        this.metrics = metrics;
        totalCount = metrics.getCounter("transport_flushes_total");
    }

    public void countPacket(Envelope firstMessage) {
        totalCount.increment();
        Enum<?> kind = getKind(firstMessage);
        LongAdder count = countByKind.get(kind);
        if (count == null) {
            String purpose = (firstMessage.getKindCase() + "." + kind).toLowerCase(Locale.ROOT);
            count = metrics.getCounter("transport_packets_total{purpose=\"" + purpose + "\"}");
            countByKind.put(kind, count);
        }
        count.increment();
    }

    private static Enum<?> getClientKind(ClientMessage message) {
        return switch (message.getKindCase()) {
            case REQUEST -> message.getRequest().getKindCase();
            // The reply to a ping has only a status.
            case KIND_NOT_SET -> ClientMessage.KindCase.PING;
            default -> message.getKindCase();
        };
    }

    private static Enum<?> getKind(Envelope envelope) {
        return switch (envelope.getKindCase()) {
            case CLIENT -> getClientKind(envelope.getClient());
            case EXECUTION -> envelope.getExecution().getKindCase();
            case STORAGE -> envelope.getStorage().getKindCase();
            case CATALOG -> envelope.getCatalog().getKindCase();
            case ADMIN -> envelope.getAdmin().getKindCase();
            default -> envelope.getKindCase();
        };
    }
}
