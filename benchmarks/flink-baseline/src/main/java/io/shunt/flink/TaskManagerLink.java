package io.shunt.flink;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.shunt.node.config.MemberConfig;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import io.shunt.transport.NettyEventLoop;
import io.shunt.transport.Sockets;
import java.net.InetSocketAddress;
import java.util.function.Consumer;

/** A client's connection to one task manager, which it reopens until it is closed. Only the event loop calls it. */
final class TaskManagerLink {
    private static final long RECONNECT_DELAY_NANOS = MILLISECONDS.toNanos(100);

    private enum State {
        CONNECTING,
        READY,
        CLOSED
    }

    private final NettyEventLoop loop;
    private final MemberConfig member;
    private final long clientId;
    private final Consumer<Response> onResponse;
    private State state = State.CONNECTING;
    private Channel channel;
    private int outstandingCount;

    TaskManagerLink(NettyEventLoop loop, MemberConfig member, long clientId, Consumer<Response> onResponse) {
        this.loop = loop;
        this.member = member;
        this.clientId = clientId;
        this.onResponse = onResponse;
        channel = connect();
    }

    boolean isReady() {
        return state == State.READY;
    }

    /** Returns a number in proportion to the time that this client's screens, and one more, take here. */
    double estimateBacklog() {
        return (outstandingCount + 1) / FlinkCluster.getCores(member);
    }

    /** The screen leaves with the next {@link #flushScreens}. */
    void writeScreen(Request request, long deadlineMillis) {
        outstandingCount++;
        var _ = channel.write(channel.alloc().buffer().writeLong(deadlineMillis).writeBytes(request.toByteArray()));
    }

    void flushScreens() {
        channel.flush();
    }

    /** Under a rebalancing job, the task manager that answers need not be the one that received the screen. */
    void releaseScreen() {
        outstandingCount--;
    }

    void close() {
        state = State.CLOSED;
        var _ = channel.close();
    }

    private Channel connect() {
        var connection = Sockets.createBootstrap(loop, created -> Frames.configureChannel(created, this::receiveFrame))
                .connect(new InetSocketAddress(
                        member.address().host(), member.address().port()));
        Channel opened = connection.channel();
        var _ = connection.addListener(_ -> {
            var _ = opened.writeAndFlush(Unpooled.copyLong(clientId));
        });
        var _ = opened.closeFuture().addListener(_ -> scheduleReconnection());
        return opened;
    }

    private void scheduleReconnection() {
        if (state != State.CLOSED) {
            state = State.CONNECTING;
            loop.schedule(RECONNECT_DELAY_NANOS, () -> {
                if (state != State.CLOSED) {
                    channel = connect();
                }
            });
        }
    }

    private void receiveFrame(ByteBuf frame) {
        if (frame.isReadable()) {
            onResponse.accept(CatalogCodec.parse(Response.parser(), ByteString.copyFrom(frame.nioBuffer())));
        } else if (state == State.CONNECTING) {
            state = State.READY;
        }
    }
}
