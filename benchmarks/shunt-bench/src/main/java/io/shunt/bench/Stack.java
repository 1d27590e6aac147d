package io.shunt.bench;

import io.shunt.client.ClientEngine;
import io.shunt.launcher.ClusterDirectory;
import io.shunt.node.server.NodeMain;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.transport.NettyEventLoop;
import io.shunt.transport.NettyNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The system that a benchmark measures. The default methods are Shunt's, and a system for comparison overrides them. */
public interface Stack {
    Stack SHUNT = new Stack() {};

    /** A started client engine, and the action that closes its sockets. */
    record Connection(ClientEngine engine, Runnable close) {}

    /** Returns the plan to run, or throws {@link IllegalArgumentException} if this system cannot run it. */
    default RunPlan adaptPlan(RunPlan plan) {
        return plan;
    }

    default Class<?> getNodeMainClass() {
        return NodeMain.class;
    }

    default Connection connect(NettyEventLoop loop, Metrics metrics, ClusterDirectory directory) throws IOException {
        return connectShunt(
                loop, metrics, directory.getSeedAddresses(), directory.readToken(), directory.getCaCertificate());
    }

    static Connection connectShunt(
            NettyEventLoop loop,
            Metrics metrics,
            List<String> seedAddresses,
            String token,
            @Nullable Path caCertificate) {
        var network = NettyNetwork.createForClient(loop, metrics, token, caCertificate);
        ClientEngine engine = ClientEngine.createForCluster(loop, network, metrics, seedAddresses);
        loop.execute(() -> {
            network.addComponent(engine);
            engine.start();
        });
        return new Connection(engine, network::close);
    }
}
