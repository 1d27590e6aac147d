package io.shunt.http;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One request, from its headers until its body was read and its reply was written. These happen in either order: after
 * an early refusal the body is discarded, because closing a socket with unread input resets it and can destroy the
 * refusal. Only the connection's I/O thread calls it.
 */
final class ActiveRequest {
    private static final int SMALL_REPLY_BYTES = 100_000;

    private final HttpConnection connection;
    private final Channel channel;
    private final ServerContext server;
    private final HttpRequest head;
    private @Nullable Exchange exchange;

    /** Present from the headers of a query until its outcome is recorded. */
    private @Nullable HttpQuery query;

    private long timeoutNanos;
    private boolean keepAlive;
    private boolean bodyRead;
    private boolean handlerRunning;
    private boolean replyWritten;
    private boolean ended;
    private Runnable releaseReplyBytes = () -> {};

    ActiveRequest(HttpConnection connection, Channel channel, ServerContext server, HttpRequest head) {
        this.connection = connection;
        this.channel = channel;
        this.server = server;
        this.head = head;
        this.keepAlive = HttpUtil.isKeepAlive(head);
    }

    boolean isBodyRead() {
        return bodyRead;
    }

    void start(long arrivalNanos) {
        server.activeRequestCount().increment();
        if (head.decoderResult().isFailure()) {
            refuseAndClose(describeMalformedMessage(head.decoderResult()));
            return;
        }
        query = HttpQuery.createFor(head, arrivalNanos, server.outcomes());
        boolean expectsContinue = HttpUtil.is100ContinueExpected(head);
        switch (server.router().routeRequest(head, arrivalNanos)) {
            case Router.Refused(Reply refusal) when expectsContinue -> refuseAndClose(refusal);
            case Router.Refused(Reply refusal) -> writeReply(refusal);
            case Router.Admitted(Exchange admitted) -> {
                exchange = admitted;
                Duration timeout = server.limits().transferTimeout();
                connection.setTimer(
                        timeout,
                        () -> refuseAndClose(Reply.ofError(
                                408,
                                "REQUEST_TIMEOUT",
                                "the request body did not arrive within " + timeout.toMillis() + " ms")));
                if (expectsContinue) {
                    var _ = channel.writeAndFlush(
                            new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
                }
            }
        }
    }

    void onContent(HttpContent content) {
        if (content.decoderResult().isFailure()) {
            if (exchange == null) {
                var _ = channel.close();
            } else {
                refuseAndClose(describeMalformedMessage(content.decoderResult()));
            }
            return;
        }
        bodyRead = content instanceof LastHttpContent;
        if (exchange == null) {
            endIfComplete();
            return;
        }
        try {
            exchange.getBody().append(content.content());
        } catch (ShuntException e) {
            writeReply(Reply.ofFailure(e));
            return;
        }
        if (bodyRead) {
            connection.cancelTimer();
            startHandler(exchange);
        }
    }

    private void startHandler(Exchange complete) {
        if (query != null) {
            timeoutNanos = complete.getBody().peekTimeoutNanos();
            Executor parserExecutor = complete.getBody().isLarge() ? complete.getBulkExecutor() : channel.eventLoop();
            if (server.shedder().shouldRefuse(parserExecutor, timeoutNanos)) {
                writeReply(LoadShedder.REFUSAL);
                return;
            }
        }
        handlerRunning = true;
        var _ = complete.start(query == null ? 0 : query.id())
                .whenCompleteAsync(this::onHandlerFinished, channel.eventLoop());
    }

    /** Called when the connection closes before the request ended. */
    void abandon() {
        if (exchange != null) {
            if (query != null) {
                query.recordDisconnect(
                        bodyRead ? timeoutNanos : exchange.getBody().peekTimeoutNanos());
            }
            exchange.abandon();
        }
        // A running handler still holds the body.
        if (!handlerRunning) {
            releaseExchange();
        }
        markEnded();
    }

    private void onHandlerFinished(@Nullable Reply reply, @Nullable Throwable failure) {
        handlerRunning = false;
        if (ended) {
            releaseExchange();
        } else if (reply == null) {
            writeReply(Reply.ofFailure(requireNonNull(failure)));
        } else {
            try {
                reserveReplyBytes(reply);
                writeReply(reply);
            } catch (RuntimeException e) {
                writeReply(Reply.ofFailure(e));
            }
        }
    }

    private void reserveReplyBytes(Reply reply) {
        long heldBytes = reply.heldBytes();
        if (heldBytes <= SMALL_REPLY_BYTES) {
            return;
        }
        // A slow reader of a sweep must not hold parcels.
        boolean isScreen = query != null && !query.isSweep();
        ByteBudget budget = isScreen ? server.screenReplyBudget() : server.replyBudget();
        try {
            budget.replaceReservation(0, heldBytes);
        } catch (ShuntException refusal) {
            // OVERLOADED would promise that the screen stored nothing.
            throw isScreen
                    ? new ShuntException(ErrorCode.DEADLINE_EXCEEDED, "cause=http: " + refusal.getMessage())
                    : refusal;
        }
        releaseReplyBytes = () -> budget.release(heldBytes);
    }

    /** Refuses a request whose body will not arrive, or cannot be told from the next request. */
    private void refuseAndClose(Reply refusal) {
        keepAlive = false;
        bodyRead = true;
        writeReply(refusal);
    }

    private void writeReply(Reply reply) {
        releaseExchange();
        ReplyWriter writer = new ReplyWriter(
                channel,
                query == null ? reply : reply.withQueryId(query.id()),
                () -> connection.closeAfter(server.limits().transferTimeout()),
                () -> {
                    replyWritten = true;
                    endIfComplete();
                });
        // The query's own check preceded the hand-off to this thread and the encoding of the first chunk.
        if (reply.deadlineNanos() != null && System.nanoTime() - reply.deadlineNanos() > 0) {
            writeReply(Reply.ofError(ErrorCode.DEADLINE_EXCEEDED, "the deadline passed before the result was sent"));
            return;
        }
        server.countResponse(reply.status());
        if (query != null) {
            query.recordReply(reply);
            query = null;
        }
        keepAlive = writer.start(head.protocolVersion(), keepAlive);
    }

    private void endIfComplete() {
        if (!replyWritten || ended) {
            return;
        }
        if (!bodyRead) {
            if (!keepAlive && channel instanceof DuplexChannel socket && !socket.isOutputShutdown()) {
                // This caller may read to the end of the stream before it sends any more.
                var _ = socket.shutdownOutput();
            }
            return;
        }
        markEnded();
        if (keepAlive) {
            connection.onRequestEnded();
        } else {
            var _ = channel.close();
        }
    }

    private void releaseExchange() {
        if (exchange != null) {
            exchange.getBody().release();
            exchange = null;
        }
    }

    private void markEnded() {
        if (!ended) {
            ended = true;
            server.activeRequestCount().decrement();
            releaseReplyBytes.run();
        }
    }

    private static Reply describeMalformedMessage(DecoderResult result) {
        return Reply.ofError(
                result.cause() instanceof TooLongFrameException ? ErrorCode.LIMIT_EXCEEDED : ErrorCode.INVALID_ARGUMENT,
                "malformed HTTP request: " + result.cause().getMessage());
    }
}
