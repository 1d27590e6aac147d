package io.shunt.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.transport.SocketBacklog;
import io.shunt.transport.Sockets;
import io.shunt.transport.ThreadPriority;
import io.shunt.transport.TlsContexts;
import io.shunt.transport.TlsFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves the HTTP API and the console on its own threads, so that no JSON is parsed on a node's event loop. */
public final class HttpServer implements AutoCloseable {
    private static final int MIN_IO_THREAD_COUNT = 2;
    private static final int BULK_THREAD_COUNT = 2;
    private static final int MAX_ACCEPTS_PER_POLL = 1_024;
    private static final int MAX_CHUNK_BYTES = 64 << 10;
    private static final long CLOSE_TIMEOUT_NANOS = SECONDS.toNanos(5);

    private final EventLoopGroup ioThreads;
    // Its queue holds at most one task for each connection.
    private final ExecutorService bulkExecutor =
            Executors.newFixedThreadPool(BULK_THREAD_COUNT, new DefaultThreadFactory("http-bulk", /* daemon= */ true));
    // As does this one's.
    private final ExecutorService encodeExecutor;
    /** Encodes the replies that are no query's, such as the pages of the feed. */
    private final ExecutorService lowPriorityExecutor;

    private final AtomicInteger connectionCount = new AtomicInteger();
    private final Semaphore longLinePermits = new Semaphore(RequestLineLimit.MAX_LONG_LINE_COUNT);
    private final @Nullable Supplier<SslContext> tlsContext;
    private final ServerContext context;
    private final ChannelFuture binding;

    private HttpServer(
            InetSocketAddress address,
            @Nullable Supplier<SslContext> tlsContext,
            Backend backend,
            Metrics metrics,
            HttpLimits limits) {
        this.tlsContext = tlsContext;
        this.ioThreads = new MultiThreadIoEventLoopGroup(
                Math.max(MIN_IO_THREAD_COUNT, backend.getLoopCount()),
                new DefaultThreadFactory("http", /* daemon= */ true),
                Sockets.createIoHandlerFactory());
        int encodeThreadCount = Math.max(MIN_IO_THREAD_COUNT, backend.getLoopCount());
        ThreadFactory encodeThreads = new DefaultThreadFactory("http-encode", /* daemon= */ true);
        this.encodeExecutor = Executors.newFixedThreadPool(encodeThreadCount, encodeThreads);
        this.lowPriorityExecutor = Executors.newFixedThreadPool(
                encodeThreadCount,
                worker -> encodeThreads.newThread(() -> {
                    ThreadPriority.lowerCurrentThread();
                    worker.run();
                }));
        this.context = new ServerContext(
                limits,
                new Router(backend, Router.createRoutes(backend), limits, bulkExecutor),
                new LoadShedder(backend.getExecutor(), System::nanoTime),
                backend.getOutcomeRecorder(),
                new ByteBudget(limits.maxBufferedBytes()),
                new ByteBudget(limits.maxBufferedBytes() / 2),
                reply -> reply.deadlineNanos() == null ? lowPriorityExecutor : encodeExecutor,
                new LongAdder(),
                metrics);
        metrics.registerGauge("http_connections", connectionCount::get);
        this.binding = new ServerBootstrap()
                .group(ioThreads)
                .channelFactory(Sockets::createServerChannel)
                .option(ChannelOption.SO_REUSEADDR, true)
                // An overloaded I/O thread polls rarely. With 16 accepts a poll, new connections would wait for
                // seconds.
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator()
                                .respectMaybeMoreData(false)
                                .maxMessagesPerRead(MAX_ACCEPTS_PER_POLL))
                .handler(new AcceptQueue(
                        channel -> SocketBacklog.measureBacklog(channel).isAbandoned(), System::nanoTime))
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        acceptConnection(channel);
                    }
                })
                .bind(address);
    }

    /**
     * Listens on {@code address}, with HTTPS if {@code tls} is present.
     *
     * @throws IllegalArgumentException if the address is not loopback and there is no TLS
     */
    public static HttpServer start(InetSocketAddress address, @Nullable TlsFiles tls, Backend backend, Metrics metrics)
            throws IOException {
        return start(
                address,
                tls,
                backend,
                metrics,
                HttpLimits.createForHeap(Runtime.getRuntime().maxMemory()));
    }

    static HttpServer start(
            InetSocketAddress address, @Nullable TlsFiles tls, Backend backend, Metrics metrics, HttpLimits limits)
            throws IOException {
        if (tls == null && (address.isUnresolved() || !address.getAddress().isLoopbackAddress())) {
            throw new IllegalArgumentException("HTTP address=" + address + " is not loopback, so it requires TLS");
        }
        Supplier<SslContext> tlsContext = tls == null ? null : TlsContexts.createForHttpListener(tls);
        HttpServer server = new HttpServer(address, tlsContext, backend, metrics, limits);
        Throwable failure = server.binding.awaitUninterruptibly().cause();
        if (failure != null) {
            server.close();
            throw new IOException("cannot listen on HTTP address=" + address + ": " + failure.getMessage(), failure);
        }
        return server;
    }

    public int getPort() {
        return ((InetSocketAddress) binding.channel().localAddress()).getPort();
    }

    /** Stops listening, gives the requests in progress a few seconds to end, and closes every connection. */
    @Override
    public void close() {
        binding.channel().close().awaitUninterruptibly();
        long startNanos = System.nanoTime();
        while (context.activeRequestCount().sum() > 0 && System.nanoTime() - startNanos < CLOSE_TIMEOUT_NANOS) {
            LockSupport.parkNanos(MILLISECONDS.toNanos(5));
        }
        ioThreads.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
        bulkExecutor.shutdownNow();
        encodeExecutor.shutdownNow();
        lowPriorityExecutor.shutdownNow();
    }

    /** Ends each connection after its next reply, so that callers move. Call it when the backend starts to report unready. */
    public void beginStop() {
        context.router().getGracefulStop().beginStop(System.nanoTime());
    }

    /** Follows {@link #beginStop}, and keeps serving until a load balancer, if there is one, sends no more requests. Returns whether it waited. */
    public boolean awaitBalancer() throws InterruptedException {
        boolean hasWaited = false;
        while (!context.router().getGracefulStop().canClose(System.nanoTime())) {
            Thread.sleep(20);
            hasWaited = true;
        }
        return hasWaited;
    }

    private void acceptConnection(Channel channel) {
        var _ = channel.closeFuture().addListener(_ -> connectionCount.decrementAndGet());
        if (connectionCount.incrementAndGet() > context.limits().maxConnectionCount()) {
            var _ = channel.close();
            return;
        }
        if (tlsContext != null) {
            channel.pipeline().addLast(tlsContext.get().newHandler(channel.alloc()));
        }
        HttpDecoderConfig decoderConfig = new HttpDecoderConfig()
                .setMaxInitialLineLength(RequestLineLimit.MAX_FEED_LINE_BYTES)
                .setMaxChunkSize(MAX_CHUNK_BYTES)
                .setHeadersFactory(new BoundedHeadersFactory(DefaultHttpHeadersFactory.headersFactory()))
                .setTrailersFactory(new BoundedHeadersFactory(DefaultHttpHeadersFactory.trailersFactory()));
        var lineLimit = new RequestLineLimit(longLinePermits);
        channel.pipeline()
                .addLast(
                        lineLimit.createHandlerBeforeDecoder(),
                        new HttpServerCodec(decoderConfig),
                        lineLimit.createHandlerAfterDecoder(),
                        new HttpConnection(channel, context));
    }
}
