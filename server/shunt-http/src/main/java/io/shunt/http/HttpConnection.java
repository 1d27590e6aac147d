package io.shunt.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.shunt.transport.SocketBacklog;
import io.shunt.transport.Sockets;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the requests of one connection, one at a time. Reading continues while a query runs, so that a disconnect is
 * noticed; it pauses only once a pipelined request is waiting. Only the connection's I/O thread calls it.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
    /** The largest default send buffer, 4 MiB, has this many parts of 64 KiB. */
    private static final int MAX_SEND_EXTENSION_COUNT = 64;

    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

    /** Bounds the pipelined messages and header fields, of about 150 bytes each, that wait for a caller without a token. */
    private static final int MAX_ANONYMOUS_WAITING_OBJECT_COUNT = 512;

    private record ReceivedMessage(HttpObject message, long arrivalNanos, int objectCount) {}

    private final Channel channel;
    private final ServerContext server;
    private final Queue<ReceivedMessage> inbox = new ArrayDeque<>(4);
    private @Nullable Future<?> timer;
    private long timerDueNanos;
    private long timeoutDueNanos;
    private @Nullable Runnable timeoutAction;
    private @Nullable ActiveRequest request;
    private int waitingObjectCount;
    private boolean isAuthenticated;
    private boolean closesAfterRequest;

    HttpConnection(Channel channel, ServerContext server) {
        this.channel = channel;
        this.server = server;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        closeAfter(server.limits().idleTimeout());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (closesAfterRequest) {
            ReferenceCountUtil.release(message);
            return;
        }
        long arrivalNanos = System.nanoTime();
        if (message instanceof HttpRequest) {
            SocketBacklog backlog = SocketBacklog.measureBacklog(channel);
            if (backlog.isAbandoned()) {
                closesAfterRequest = true;
                ReferenceCountUtil.release(message);
                var _ = channel.close();
                return;
            }
            arrivalNanos -= backlog.waitNanos();
        }
        int objectCount = 1 + countFields(message);
        inbox.add(new ReceivedMessage((HttpObject) message, arrivalNanos, objectCount));
        waitingObjectCount += objectCount;
        processInbox();
        if (!isAuthenticated && waitingObjectCount > MAX_ANONYMOUS_WAITING_OBJECT_COUNT) {
            // A caller repeats the pipelined requests that a closed connection has left unanswered.
            closesAfterRequest = true;
            clearInbox();
        }
    }

    private static int countFields(Object message) {
        return switch (message) {
            case HttpRequest head -> head.headers().size();
            case LastHttpContent content -> content.trailingHeaders().size();
            default -> 0;
        };
    }

    private void clearInbox() {
        inbox.forEach(received -> ReferenceCountUtil.release(received.message()));
        inbox.clear();
        waitingObjectCount = 0;
    }

    /** Called when a request has presented a valid token. */
    void markAuthenticated() {
        isAuthenticated = true;
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        unscheduleTimer();
        clearInbox();
        if (request != null) {
            request.abandon();
            request = null;
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // Resets and failed TLS handshakes are routine.
        if (!(cause instanceof IOException || cause instanceof DecoderException)) {
            LOG.error("The HTTP connection from address={} failed", channel.remoteAddress(), cause);
        }
        var _ = channel.close();
    }

    /** Replaces the connection's only timeout. A later one keeps the scheduled timer, because each request sets several. */
    void setTimer(Duration timeout, Runnable onTimeout) {
        timeoutAction = onTimeout;
        timeoutDueNanos = System.nanoTime() + timeout.toNanos();
        if (timer == null || timeoutDueNanos - timerDueNanos < 0) {
            scheduleTimer();
        }
    }

    /** Replaces the timer with one that closes the connection. */
    void closeAfter(Duration timeout) {
        setTimer(timeout, () -> {
            var _ = channel.close();
        });
    }

    /** Replaces the timer with one that closes the connection once its socket has sent nothing for the transfer timeout. */
    void closeAfterSendStall() {
        setTimer(server.limits().transferTimeout(), () -> checkSendProgress(MAX_SEND_EXTENSION_COUNT));
    }

    /** A pending write proves no stall: Linux completes it only once a third of the send buffer is free. */
    private void checkSendProgress(int remainingExtensionCount) {
        Duration idleTime = Sockets.measureSendIdleTime(channel);
        Duration timeout = server.limits().transferTimeout();
        if (idleTime != null && idleTime.compareTo(timeout) < 0 && remainingExtensionCount > 0) {
            setTimer(timeout.minus(idleTime), () -> checkSendProgress(remainingExtensionCount - 1));
        } else {
            var _ = channel.close();
        }
    }

    void cancelTimer() {
        timeoutAction = null;
    }

    private void scheduleTimer() {
        unscheduleTimer();
        timerDueNanos = timeoutDueNanos;
        timer = channel.eventLoop().schedule(this::onTimer, timerDueNanos - System.nanoTime(), NANOSECONDS);
    }

    private void onTimer() {
        timer = null;
        Runnable action = timeoutAction;
        if (action != null && System.nanoTime() - timeoutDueNanos < 0) {
            scheduleTimer();
        } else if (action != null) {
            timeoutAction = null;
            action.run();
        }
    }

    private void unscheduleTimer() {
        if (timer != null) {
            timer.cancel(false);
            timer = null;
        }
    }

    /** Called when the current request was read and its reply was written. */
    void onRequestEnded() {
        request = null;
        if (closesAfterRequest) {
            var _ = channel.close();
            return;
        }
        closeAfter(server.limits().idleTimeout());
        channel.eventLoop().execute(this::processInbox);
    }

    private void processInbox() {
        while (!inbox.isEmpty() && (request == null || !request.isBodyRead())) {
            ReceivedMessage received = inbox.remove();
            waitingObjectCount -= received.objectCount();
            try {
                if (received.message() instanceof HttpRequest head) {
                    request = new ActiveRequest(this, channel, server, head);
                    request.start(received.arrivalNanos());
                } else if (request != null) {
                    request.onContent((HttpContent) received.message());
                }
            } finally {
                ReferenceCountUtil.release(received.message());
            }
        }
        channel.config().setAutoRead(inbox.isEmpty() && !closesAfterRequest);
    }
}
