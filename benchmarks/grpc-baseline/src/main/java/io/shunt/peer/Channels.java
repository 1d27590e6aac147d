package io.shunt.peer;

import static java.util.Objects.requireNonNull;

import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.shunt.bench.peer.DelayHandler;
import io.shunt.node.config.Address;
import io.shunt.transport.NettyEventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/** Creates gRPC channels and servers. All run on one event loop with direct executors, so no call changes threads. */
final class Channels {
    /** A fixed window also turns off the pings that estimate one. */
    private static final int FLOW_CONTROL_WINDOW_BYTES = 16 << 20;

    private static final int MAX_MESSAGE_BYTES = 256 << 20;
    private static final double MAX_ATTEMPT_COUNT = 5;
    private static final double MAX_EJECTION_PERCENT = 25;

    /** Fewer backends cannot spare the capacity of one. */
    private static final int MIN_EJECTION_BACKEND_COUNT = 8;

    private final NettyEventLoop loop;
    private final ToLongFunction<SocketAddress> requestDelayNanos;

    /** {@code requestDelayNanos} returns the injected delay of what this process sends to a server's address. */
    Channels(NettyEventLoop loop, ToLongFunction<SocketAddress> requestDelayNanos) {
        this.loop = loop;
        this.requestDelayNanos = requestDelayNanos;
    }

    static SocketAddress resolveAddress(Address address) {
        return new InetSocketAddress(address.host(), address.port());
    }

    ManagedChannel connect(Address address) {
        return build(NettyChannelBuilder.forAddress(resolveAddress(address)).disableRetry());
    }

    /** Returns a channel that balances by least requests, ejects outliers, and hedges each method after its delay. */
    ManagedChannel connectBalanced(List<Address> addresses, Map<MethodDescriptor<?, ?>, PeerTuning> hedgeDelays) {
        List<Object> methodConfigs = new ArrayList<>();
        hedgeDelays.forEach((method, delay) -> methodConfigs.add(Map.of(
                "name",
                List.of(Map.of("service", Methods.SERVICE_NAME, "method", requireNonNull(method.getBareMethodName()))),
                "hedgingPolicy",
                Map.of(
                        "maxAttempts",
                        MAX_ATTEMPT_COUNT,
                        "hedgingDelay",
                        formatDuration(delay),
                        "nonFatalStatusCodes",
                        List.of("UNAVAILABLE")))));
        var balancer = Map.of(
                "least_request_experimental", Map.of("choiceCount", (double) PeerTuning.CHOICE_COUNT.getValue()));
        // An attempt that loses to a hedge is cancelled, which outlier detection counts as a failure.
        var outlierDetection = Map.of(
                "outlier_detection_experimental",
                Map.of(
                        "interval", "0.25s",
                        "baseEjectionTime", formatDuration(PeerTuning.EJECTION_MS),
                        "maxEjectionTime", formatDuration(PeerTuning.EJECTION_MS),
                        "maxEjectionPercent", MAX_EJECTION_PERCENT,
                        "failurePercentageEjection", Map.of("minimumHosts", 1.0, "requestVolume", 1.0),
                        "childPolicy", List.of(balancer)));
        return build(NettyChannelBuilder.forTarget(StaticResolver.register(addresses))
                .enableRetry()
                .defaultServiceConfig(Map.of(
                        "methodConfig",
                        methodConfigs,
                        "loadBalancingConfig",
                        List.of(addresses.size() < MIN_EJECTION_BACKEND_COUNT ? balancer : outlierDetection))));
    }

    private static String formatDuration(PeerTuning millis) {
        return millis.getValue() / 1e3 + "s";
    }

    private ManagedChannel build(NettyChannelBuilder builder) {
        ManagedChannel channel = builder.usePlaintext()
                .directExecutor()
                .eventLoopGroup(loop.getIoLoop())
                .channelFactory(() -> {
                    io.netty.channel.Channel socket =
                            Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
                    socket.pipeline()
                            .addFirst(new DelayHandler(
                                    loop, () -> requestDelayNanos.applyAsLong(socket.remoteAddress())));
                    return socket;
                })
                .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
                .maxInboundMessageSize(MAX_MESSAGE_BYTES)
                .build();
        channel.getState(/* requestConnection= */ true);
        return channel;
    }

    /** Blocks until it listens, so the event loop must not call it. */
    void serve(Address address, ServerServiceDefinition service, LongSupplier responseDelayNanos) throws IOException {
        NettyServerBuilder.forAddress(resolveAddress(address))
                .directExecutor()
                .bossEventLoopGroup(loop.getIoLoop())
                .workerEventLoopGroup(loop.getIoLoop())
                .channelFactory(() -> {
                    io.netty.channel.ServerChannel listener =
                            Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
                    listener.pipeline().addFirst(new ChannelInboundHandlerAdapter() {
                        @Override
                        public void channelRead(ChannelHandlerContext context, Object socket) {
                            ((io.netty.channel.Channel) socket)
                                    .pipeline()
                                    .addFirst(new DelayHandler(loop, responseDelayNanos));
                            context.fireChannelRead(socket);
                        }
                    });
                    return listener;
                })
                .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
                .maxInboundMessageSize(MAX_MESSAGE_BYTES)
                .addService(service)
                .build()
                .start();
    }
}
