package io.shunt.flink;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.shunt.bench.peer.DelayHandler;
import io.shunt.node.config.Address;
import io.shunt.node.fault.FaultSettings;
import io.shunt.transport.NettyEventLoop;
import io.shunt.transport.Sockets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.flink.connector.base.source.reader.synchronization.FutureCompletingBlockingQueue;
import org.jspecify.annotations.Nullable;

/** A task manager's port for clients. It has connections only while the job runs here and has rules. */
final class ScreenServer {
    private static final int[] NO_SCORES = {};

    /** A full queue stops the reading of sockets, which is how Flink passes back pressure on. */
    private static final int QUEUE_CAPACITY = 1 << 20;

    private final FutureCompletingBlockingQueue<Screen> screens = new FutureCompletingBlockingQueue<>(QUEUE_CAPACITY);
    private final Map<Long, Channel> channelByClientId = new ConcurrentHashMap<>();
    private final AtomicInteger readerCount = new AtomicInteger();
    private final NettyEventLoop loop;
    private final Supplier<FaultSettings> faults;
    private final BooleanSupplier hasRules;

    ScreenServer(NettyEventLoop loop, Supplier<FaultSettings> faults, BooleanSupplier hasRules) {
        this.loop = loop;
        this.faults = faults;
        this.hasRules = hasRules;
    }

    void bind(Address address) {
        var _ = Sockets.createServerBootstrap(loop, channel -> {
                    channel.pipeline().addLast(new DelayHandler(loop, this::drawDelayNanos));
                    Frames.configureChannel(channel, new Connection(channel)::receiveFrame);
                })
                .bind(address.host(), address.port())
                .syncUninterruptibly();
    }

    /** As a coordinator does, a task manager adds the whole round trip of its clients. */
    private long drawDelayNanos() {
        return faults.get().drawSendDelayNanos(loop.random()) + faults.get().crossRackRttNanos();
    }

    /** Returns the queue of arrived screens, and the action that ends this reader. */
    QueueSource.Subscription<Screen> openReader() {
        readerCount.incrementAndGet();
        return new QueueSource.Subscription<>(screens, () -> {
            if (readerCount.decrementAndGet() == 0) {
                loop.execute(() -> channelByClientId.values().forEach(channel -> {
                    var _ = channel.close();
                }));
            }
        });
    }

    boolean hasReader() {
        return readerCount.get() > 0;
    }

    /** Returns whether the next queued screen is from {@code clientId}. */
    boolean hasNextScreenOf(long clientId) {
        Screen next = screens.peek();
        return next != null && next.clientId() == clientId;
    }

    /** Sends responses to one client in one packet, with one hand-off to the event loop. */
    void sendResponses(List<Screen> responses) {
        Channel channel = channelByClientId.get(responses.getFirst().clientId());
        if (channel != null) {
            loop.execute(() -> {
                for (Screen response : responses) {
                    var _ = channel.write(Unpooled.wrappedBuffer(response.message()));
                }
                channel.flush();
            });
        }
    }

    private final class Connection {
        private final Channel channel;
        private @Nullable Long clientId;

        Connection(Channel channel) {
            this.channel = channel;
        }

        void receiveFrame(ByteBuf frame) {
            if (clientId != null) {
                enqueueScreen(new Screen(clientId, frame.readLong(), ByteBufUtil.getBytes(frame), NO_SCORES));
            } else if (hasReader() && hasRules.getAsBoolean()) {
                clientId = frame.readLong();
                channelByClientId.put(clientId, channel);
                var _ = channel.writeAndFlush(Unpooled.EMPTY_BUFFER);
            } else {
                var _ = channel.close();
            }
        }

        private void enqueueScreen(Screen screen) {
            try {
                screens.put(0, screen);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
