package io.shunt.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.Topology;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.Member;
import io.shunt.transport.BackgroundThread;
import io.shunt.transport.NettyEventLoop;
import io.shunt.transport.NettyNetwork;
import io.shunt.transport.NodeCredentials;
import io.shunt.transport.TransportFaults;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One node in this JVM, with its own event loop and loopback socket. */
final class TestNode implements AutoCloseable {
    final NodeContext context;
    final TransportFaults faults = new TransportFaults();
    final BackgroundThread background;
    private final NettyEventLoop loop;
    private final NettyNetwork network;
    private List<Component> components;

    TestNode(String nodeId) {
        this(nodeId, 0);
    }

    TestNode(String nodeId, long clockOffsetMillis) {
        Metrics metrics = new Metrics();
        loop = new NettyEventLoop(nodeId, metrics);
        background = new BackgroundThread(nodeId + "-background", loop);
        network = NettyNetwork.createForNode(
                loop, metrics, new NodeCredentials(nodeId, "secret-of-the-test-cluster", null), faults);
        EventLoop offsetLoop = (EventLoop) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {EventLoop.class},
                (_, method, arguments) -> method.getName().equals("wallTimeMillis")
                        ? (Object) (loop.wallTimeMillis() + clockOffsetMillis)
                        : method.invoke(loop, arguments));
        context = new NodeContext(nodeId, clockOffsetMillis == 0 ? loop : offsetLoop, network, metrics);
    }

    void start(Topology topology, Component... startedComponents) {
        callOnLoop(() -> {
            components = List.of(startedComponents);
            components.forEach(network::addComponent);
            setTopology(topology);
            components.forEach(Component::start);
            return null;
        });
        Member member = topology.findMember(context.nodeId());
        if (member != null) {
            network.listenForNodes(member.getAddress());
        }
    }

    void setTopology(Topology topology) {
        topology.getState().getMembersList().forEach(member -> network.setAddress(member.getId(), member.getAddress()));
        components.forEach(component -> component.onTopology(topology));
    }

    String getUnreadyReason() {
        return callOnLoop(components.getFirst()::getUnreadyReason);
    }

    double readMetric(String name) {
        return callOnLoop(() -> context.metrics().takeSnapshot().get(name));
    }

    <T> T callOnLoop(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, loop::execute)
                .orTimeout(30, SECONDS)
                .join();
    }

    @Override
    public void close() {
        network.close();
        background.close();
        loop.close();
    }
}
