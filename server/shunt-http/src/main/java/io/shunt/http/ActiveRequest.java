package io.shunt.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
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

    /** A query's own timeout names its cause, so it gets this long to arrive. */
    private static final long TIMEOUT_MARGIN_NANOS = MILLISECONDS.toNanos(10);

    /** A caller that waits for {@code 100 Continue} never reveals its deadline, so its refusal assumes this one. */
    private static final long ASSUMED_TIMEOUT_NANOS = MILLISECONDS.toNanos(150);

    private static final Reply UNCONFIRMED_OVERLOAD = Reply.ofError(
            ErrorCode.CATALOG_UNAVAILABLE,
            "cause=http: this server is overloaded, and no majority of the catalog replicas answered in time");

    private final HttpConnection connection;
    private final Channel channel;
    private final ServerContext server;
    private final HttpRequest head;
    private @Nullable Exchange exchange;
    private @Nullable GzipDecoder gzipDecoder;

    /** Present from the headers of a query until its outcome is recorded. */
    private @Nullable HttpQuery query;

    private final DeadlineScanner deadlineScanner = new DeadlineScanner();
    private boolean keepAlive;
    private boolean bodyRead;
    private boolean handlerRunning;
    private boolean replyStarted;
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
            case Router.Refused(Reply refusal)
            when expectsContinue -> {
                refuseAndClose(refusal);
                if (query != null) {
                    startRefusalTimer(ASSUMED_TIMEOUT_NANOS);
                }
            }
            case Router.Refused(Reply refusal) -> writeRefusal(refusal);
            case Router.Admitted(Exchange admitted, boolean isCompressed) -> {
                exchange = admitted;
                gzipDecoder = isCompressed ? new GzipDecoder() : null;
                if (admitted.hasToken()) {
                    connection.markAuthenticated();
                }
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
        boolean isLast = content instanceof LastHttpContent;
        if (gzipDecoder == null) {
            onBodyBytes(content.content(), isLast);
            return;
        }
        try {
            while (exchange != null && content.content().isReadable()) {
                gzipDecoder.decompressSlice(content.content(), bytes -> onBodyBytes(bytes, /* isLast= */ false));
            }
            if (exchange != null && isLast) {
                gzipDecoder.checkEnd();
            }
        } catch (ShuntException e) {
            writeRefusal(Reply.ofFailure(e));
        }
        onBodyBytes(Unpooled.EMPTY_BUFFER, isLast);
    }

    private void onBodyBytes(ByteBuf bytes, boolean isLast) {
        bodyRead = isLast;
        boolean hasDeadline = query != null || (exchange != null && exchange.hasScans());
        boolean revealsDeadline = hasDeadline && deadlineScanner.scanContent(bytes, bodyRead) && query != null;
        if (exchange == null) {
            if (revealsDeadline) {
                // The query has a refusal that waits for the majority.
                startRefusalTimer(deadlineScanner.getTimeoutNanos());
            }
            endIfComplete();
            return;
        }
        try {
            exchange.getBody().append(bytes);
        } catch (ShuntException e) {
            writeRefusal(Reply.ofFailure(e));
            return;
        }
        if (bodyRead) {
            connection.cancelTimer();
            startHandler(exchange);
        } else if (revealsDeadline
                && deadlineScanner.getTimeoutNanos()
                        < server.limits().transferTimeout().toNanos()) {
            startDeadlineTimer(exchange);
        }
    }

    /** The query's own timer starts only after its upload, its parsing and its wait for the event loop. */
    private void startDeadlineTimer(Exchange running) {
        long dueNanos = running.getArrivalNanos() + deadlineScanner.getTimeoutNanos() + TIMEOUT_MARGIN_NANOS;
        connection.setTimer(Duration.ofNanos(dueNanos - System.nanoTime()), () -> {
            running.abandon();
            writeReply(Reply.ofError(
                    ErrorCode.DEADLINE_EXCEEDED, "cause=http: the deadline passed " + describeStage(running)));
        });
    }

    private String describeStage(Exchange running) {
        if (!bodyRead) {
            return "before the request body arrived";
        }
        return running.hasStartedCall()
                ? "while the query ran, and this server was too busy or stalled to report what it waited for"
                : "before this server had parsed the request";
    }

    private void startHandler(Exchange complete) {
        if (query != null) {
            Executor parserExecutor = complete.getBody().isLarge() ? complete.getBulkExecutor() : channel.eventLoop();
            if (server.shedder().shouldRefuse(parserExecutor, deadlineScanner.getTimeoutNanos())) {
                writeRefusal(LoadShedder.REFUSAL);
                return;
            }
            startDeadlineTimer(complete);
        }
        handlerRunning = true;
        var _ = complete.start(query == null ? 0 : query.id(), deadlineScanner.getTimeoutNanos())
                .whenCompleteAsync(this::onHandlerFinished, channel.eventLoop());
    }

    /** Called when the connection closes before the request ended. */
    void abandon() {
        if (exchange != null) {
            if (query != null) {
                query.recordDisconnect(deadlineScanner.getTimeoutNanos());
            }
            exchange.abandon();
        }
        releaseExchange();
        markEnded();
    }

    private void onHandlerFinished(@Nullable Reply reply, @Nullable Throwable failure) {
        handlerRunning = false;
        if (ended || replyStarted) {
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
        writeRefusal(refusal);
    }

    /** Refuses a request before its handler starts. A query gets 429 only if the catalog has a majority (P7). */
    private void writeRefusal(Reply refusal) {
        if (query == null || refusal.status() != ErrorCode.OVERLOADED.getHttpStatus()) {
            writeReply(refusal);
            return;
        }
        releaseExchange();
        startRefusalTimer(deadlineScanner.getTimeoutNanos());
        var _ = server.router()
                .getBackend()
                .confirmMajority()
                .thenAcceptAsync(
                        hasMajority -> writePendingRefusal(hasMajority ? refusal : UNCONFIRMED_OVERLOAD),
                        channel.eventLoop());
    }

    /** Waits for the majority for half of the time that is left of {@code timeoutNanos}. */
    private void startRefusalTimer(long timeoutNanos) {
        long remainingNanos = requireNonNull(query).arrivalNanos() + timeoutNanos - System.nanoTime();
        connection.setTimer(
                Duration.ofNanos(Math.min(remainingNanos / 2, MajorityCheck.TIMEOUT.toNanos())),
                () -> writePendingRefusal(UNCONFIRMED_OVERLOAD));
    }

    private void writePendingRefusal(Reply refusal) {
        if (!replyStarted && !ended) {
            writeReply(refusal);
        }
    }

    private void writeReply(Reply reply) {
        releaseExchange();
        ReplyWriter writer = new ReplyWriter(
                channel,
                query == null ? reply : reply.withQueryId(query.id()),
                server.encodeExecutorSelector().apply(reply),
                connection::closeAfterSendStall,
                () -> {
                    replyWritten = true;
                    endIfComplete();
                });
        // The query's own check preceded the hand-off to this thread and the encoding of the first chunk.
        if (reply.deadlineNanos() != null && System.nanoTime() - reply.deadlineNanos() > 0) {
            writeReply(Reply.ofError(
                    ErrorCode.DEADLINE_EXCEEDED, "cause=transfer: the deadline passed before the result was sent"));
            return;
        }
        server.countResponse(reply.status());
        if (query != null) {
            query.recordReply(reply);
            query = null;
        }
        replyStarted = true;
        keepAlive = writer.start(
                head.protocolVersion(),
                keepAlive && !server.router().getGracefulStop().isStopping());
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
        // A running handler still holds the body.
        if (exchange != null && !handlerRunning) {
            exchange.getBody().release();
            exchange = null;
        }
    }

    private void markEnded() {
        if (!ended) {
            ended = true;
            server.activeRequestCount().decrement();
            releaseReplyBytes.run();
            if (gzipDecoder != null) {
                gzipDecoder.close();
            }
        }
    }

    private static Reply describeMalformedMessage(DecoderResult result) {
        return Reply.ofError(
                result.cause() instanceof TooLongFrameException ? ErrorCode.LIMIT_EXCEEDED : ErrorCode.INVALID_ARGUMENT,
                "malformed HTTP request: " + result.cause().getMessage());
    }
}
