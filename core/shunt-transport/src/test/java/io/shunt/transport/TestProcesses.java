package io.shunt.transport;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Starts processes, and closes them after each test. */
final class TestProcesses implements AfterEachCallback {
    private final List<TestProcess> processes = new ArrayList<>();

    /** Makes {@code listener} accept nodes, and tells {@code connector} its address. Returns the port. */
    static int link(TestProcess connector, TestProcess listener, String listenerId) {
        int port = listener.network.listenForNodes(TestProcess.ANY_PORT);
        connector.setPort(listenerId, port);
        return port;
    }

    TestProcess startNode(String nodeId) {
        return startNode(new NodeCredentials(nodeId, TestProcess.SECRET, null));
    }

    TestProcess startNode(NodeCredentials credentials) {
        return start(process -> NettyNetwork.createForNode(process.loop, process.metrics, credentials, null));
    }

    TestProcess startNodeWithFaults(String nodeId) {
        return startNodeWithBufferLimit(nodeId, 64 << 20);
    }

    TestProcess startNodeWithBufferLimit(String nodeId, long bufferLimitBytes) {
        return start(process -> NettyNetwork.createForNode(
                NetworkContext.create(process.loop, process.metrics, process.faults, bufferLimitBytes),
                new NodeCredentials(nodeId, TestProcess.SECRET, null)));
    }

    TestProcess startNodeWithResolver(String nodeId, HostResolver.Lookup lookup) {
        return start(process -> NettyNetwork.createForNode(
                NetworkContext.create(
                        process.loop,
                        process.metrics,
                        null,
                        new HostResolver(lookup),
                        new MemoryBudget(64 << 20),
                        new MemoryBudget(64 << 20)),
                new NodeCredentials(nodeId, TestProcess.SECRET, null)));
    }

    TestProcess addLoop(TestProcess first) {
        return start(process -> first.network.addLoop(process.loop, process.metrics, null));
    }

    TestProcess startClient(String token, Path caCertificate) {
        return start(process -> NettyNetwork.createForClient(process.loop, process.metrics, token, caCertificate));
    }

    @Override
    public void afterEach(ExtensionContext context) {
        processes.forEach(TestProcess::close);
    }

    private TestProcess start(Function<TestProcess, NettyNetwork> networkFactory) {
        TestProcess process = new TestProcess(networkFactory);
        processes.add(process);
        return process;
    }
}
