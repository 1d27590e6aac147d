package io.shunt.transport;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.ClockSample;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.HandshakeMessage;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One TCP connection, from before its socket exists until it closes. Messages that are sent before the handshake ends
 * are queued. An accepted connection is its own {@link Peer}.
 */
final class Connection extends ChannelInboundHandlerAdapter implements Peer {
    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
    private static final long HANDSHAKE_TIMEOUT_NANOS = SECONDS.toNanos(10);

    /** A transfer that sends nothing for this long has stalled. */
    private static final Duration MAX_SEND_IDLE_TIME = Duration.ofMillis(500);

    /** A full read with at most this many frames belongs to a few large requests. */
    private static final int MAX_BULK_FRAME_COUNT = 4;

    /** Owns a connection and learns of its state. */
    interface Owner {
        /** Returns the sender that components see. */
        Peer getPeer(Connection connection);

        void onEstablished(Connection connection);

        void onClosed(Connection connection, Throwable cause);
    }

    private final NetworkContext network;
    private final Handshake handshake;
    private final Owner owner;
    private final SendBuffer sendBuffer;
    private final DelayEstimator delayEstimator = new DelayEstimator();
    private final Runnable flushTask = this::flush;
    private final Cancellable handshakeTimeout;
    private @Nullable Channel channel;
    private boolean established;
    private boolean closed;
    private boolean flushScheduled;
    private int readFrameCount;
    private int wireVersion;

    Connection(NetworkContext network, Handshake handshake, Owner owner) {
        this.network = network;
        this.handshake = handshake;
        this.owner = owner;
        sendBuffer = new SendBuffer(network);
        handshakeTimeout = network.loop()
                .schedule(HANDSHAKE_TIMEOUT_NANOS, () -> close(new TimeoutException("the handshake timed out")));
    }

    void attach(Channel newChannel, @Nullable SslHandler tls) {
        channel = newChannel;
        network.loop().getReceiveBuffers().attach(newChannel, this::allowsNextRead);
        if (tls != null) {
            newChannel.pipeline().addLast(configureTls(tls));
        }
        newChannel.pipeline().addLast(new FrameDecoder(network, this));
        if (network.faults() != null) {
            newChannel.pipeline().addLast(new FaultHandler(network.faults(), network.loop(), this));
        }
        newChannel.pipeline().addLast(this);
    }

    static SslHandler configureTls(SslHandler tls) {
        // The event loop has no thread to wait for a close_notify that a dead peer never takes.
        tls.setCloseNotifyFlushTimeoutMillis(1);
        return tls;
    }

    /** Gives up the channel before it has carried a byte, and leaves it open and without handlers. */
    void detach() {
        closed = true;
        handshakeTimeout.cancel();
        network.revocations().removeConnection(this);
        ChannelPipeline pipeline = requireNonNull(channel).pipeline();
        while (pipeline.last() != null) {
            pipeline.removeLast();
        }
    }

    @Override
    public String getId() {
        return handshake.getPeerId();
    }

    @Override
    public @Nullable ByteString getTokenHash() {
        return handshake.getTokenHash();
    }

    @Override
    public void send(Envelope message) {
        if (closed) {
            return;
        }
        long nowNanos = network.loop().nanoTime();
        ClockSample sample = delayEstimator.takeSample(nowNanos);
        Envelope envelope = sample == null
                ? message
                : message.toBuilder().setClockSample(sample).build();
        if (envelope.getSerializedSize() > Frame.MAX_PAYLOAD_BYTES) {
            throw new IllegalArgumentException("envelope has size=%d, expected at most %d"
                    .formatted(envelope.getSerializedSize(), Frame.MAX_PAYLOAD_BYTES));
        }
        if (sendBuffer.add(new Frame(nowNanos, envelope))) {
            scheduleFlush();
        } else {
            network.droppedFrameCount().increment();
            long limitBytes = network.sendBudget().getLimitBytes();
            if (Frame.HEADER_BYTES + envelope.getSerializedSize() > limitBytes) {
                refuseOversized(OversizedMessage.fromEnvelope(envelope), /* isInbound= */ false, limitBytes);
            }
        }
    }

    /** Fails the request of {@code message} at its client, which is either the peer or this process. */
    void refuseOversized(@Nullable OversizedMessage message, boolean isInbound, long limitBytes) {
        if (message == null) {
            return;
        }
        if (message.isRequest() == isInbound) {
            send(message.createRefusal("coordinator", limitBytes));
        } else {
            Envelope refusal = message.createRefusal("client", limitBytes);
            // Deferred, so that no component is entered from within its own send.
            network.loop().execute(() -> network.dispatchMessage(owner.getPeer(this), refusal, 0));
        }
    }

    @Override
    public int getWireVersion() {
        return wireVersion;
    }

    @Override
    public boolean isWritable() {
        return !closed && sendBuffer.isWritable();
    }

    @Override
    public boolean isSendingLargeMessage(long maxStallNanos) {
        if (!established || !sendBuffer.hasLargeFrame()) {
            return false;
        }
        Duration idleTime = Sockets.measureSendIdleTime(requireNonNull(channel));
        return idleTime != null
                && idleTime.compareTo(MAX_SEND_IDLE_TIME) < 0
                && Sockets.measureStallTime(channel).toNanos() < maxStallNanos;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) throws SSLException {
        if (findTlsSession() == null) {
            handshake.start(this);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws SSLException {
        if (event instanceof SslHandshakeCompletionEvent completion && completion.isSuccess()) {
            handshake.start(this);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message)
            throws GeneralSecurityException, SSLException {
        if (closed) {
            return;
        }
        readFrameCount++;
        Frame frame = (Frame) message;
        long nowNanos = network.loop().nanoTime();
        if (frame.payload() instanceof Envelope envelope && envelope.hasClockSample()) {
            delayEstimator.recordSample(envelope.getClockSample(), nowNanos);
        }
        long delayNanos = delayEstimator.estimateDelayNanos(frame.sentNanos(), nowNanos);
        if (frame.payload() instanceof Envelope envelope) {
            if (!envelope.hasClockSample()) {
                dispatchEnvelope(envelope, delayNanos);
            } else if (envelope.getKindCase() != Envelope.KindCase.KIND_NOT_SET) {
                dispatchEnvelope(envelope.toBuilder().clearClockSample().build(), delayNanos);
            }
        } else if (!established) {
            handshake.onMessage(this, (HandshakeMessage) frame.payload());
        }
    }

    private void dispatchEnvelope(Envelope envelope, long delayNanos) throws GeneralSecurityException {
        if (getTokenHash() != null && !envelope.hasClient()) {
            throw new GeneralSecurityException("a client sent kind=" + envelope.getKindCase() + ", expected CLIENT");
        }
        network.dispatchMessage(owner.getPeer(this), envelope, delayNanos);
        if (delayEstimator.isSampleUrgent()) {
            send(Envelope.getDefaultInstance());
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        close(new IOException("the peer closed the connection"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        Throwable cause = error instanceof DecoderException && error.getCause() != null ? error.getCause() : error;
        if (cause instanceof Error) {
            network.loop().reportError(cause);
        } else if (established
                && (!(cause instanceof IOException) || cause instanceof InvalidProtocolBufferException)) {
            LOG.warn("Closing the connection with peer={}: {}", getId(), cause.toString());
        }
        close(cause);
    }

    boolean isEstablished() {
        return established;
    }

    InetSocketAddress getRemoteAddress() {
        return (InetSocketAddress) requireNonNull(channel).remoteAddress();
    }

    boolean isClosed() {
        return closed;
    }

    /** Returns the id of the peer, or the one that {@code handshakeFrame} claims if that is not known yet. */
    String getClaimedId(Frame handshakeFrame) {
        return getId().isEmpty() ? ((HandshakeMessage) handshakeFrame.payload()).getSenderId() : getId();
    }

    @Nullable
    SSLSession findTlsSession() {
        SslHandler tls = requireNonNull(channel).pipeline().get(SslHandler.class);
        return tls == null ? null : tls.engine().getSession();
    }

    void sendHandshake(HandshakeMessage message) {
        var _ = writeHandshake(message);
    }

    /** Tells the peer why its handshake failed, and closes the connection. */
    void refuse(Failure refusal) {
        var _ = writeHandshake(getVersions().createMessage().setRefusal(refusal).build())
                .addListener(_ -> close(Failures.toException(refusal)));
    }

    VersionNegotiator getVersions() {
        return network.versions();
    }

    void establish(int negotiatedVersion) {
        wireVersion = negotiatedVersion;
        established = true;
        handshakeTimeout.cancel();
        owner.onEstablished(this);
        scheduleFlush();
    }

    /** Throws if the peer's certificate is revoked, and closes this connection if it is revoked later. */
    void requireUnrevoked(RevokedCertificates revoked, SSLSession session) throws SSLPeerUnverifiedException {
        revoked.verifyPeer(session);
        network.revocations().addConnection(this, revoked, session);
    }

    void close(Throwable cause) {
        if (closed) {
            return;
        }
        closed = true;
        handshakeTimeout.cancel();
        network.revocations().removeConnection(this);
        sendBuffer.clear();
        getVersions().removeConnection(this);
        if (channel != null) {
            var _ = channel.close();
        }
        owner.onClosed(this, cause);
    }

    private ChannelFuture writeHandshake(HandshakeMessage message) {
        Frame frame = new Frame(network.loop().nanoTime(), message);
        ByteBuf buffer = Sockets.ALLOCATOR.directBuffer(frame.getSize());
        frame.writeTo(buffer, network.scratch().array());
        return requireNonNull(channel).writeAndFlush(buffer);
    }

    /** A backlog of requests is read in parts, so that the replies which finish earlier queries can pass it. */
    private boolean allowsNextRead() {
        boolean isBacklog = getTokenHash() != null && readFrameCount > MAX_BULK_FRAME_COUNT;
        readFrameCount = 0;
        return !isBacklog;
    }

    private void scheduleFlush() {
        if (established && !flushScheduled) {
            flushScheduled = true;
            network.loop().scheduleFlush(flushTask);
        }
    }

    private void flush() {
        flushScheduled = false;
        sendBuffer.flushTo(requireNonNull(channel));
    }
}
