package io.shunt.node.server;

import io.shunt.http.HttpWarmUp;
import io.shunt.node.config.Address;
import io.shunt.node.config.ClusterConfig;
import io.shunt.node.config.ClusterFile;
import io.shunt.node.config.ClusterSpec;
import io.shunt.node.config.DirectoryTrees;
import io.shunt.node.fault.FaultSettings;
import io.shunt.protocol.wire.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.LoggerFactory;

/** The run from which the JVM records an AOT cache: what a node does before it listens. */
public final class TrainingMain {
    private static final int WARM_UP_ROUND_COUNT = 20;

    private TrainingMain() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory("shunt-training-");
        try {
            LogConfigurator.configureNode("training", directory.resolve("log"));
            CompilerPacer.pauseProfiling();
            NodeClasses.initializeClasses();
            var nextPort = new AtomicInteger();
            ClusterConfig config = new ClusterSpec()
                    .setTls(true)
                    .createConfig("", _ -> new Address("localhost", nextPort.incrementAndGet()));
            Path clusterFile = Files.writeString(directory.resolve("cluster.yaml"), ClusterFile.formatYaml(config));
            var faultChannel = new FaultChannel(directory.resolve("faults"));
            faultChannel.sendSettings(FaultSettings.NONE);
            faultChannel.serve(_ -> {}, () -> Map.of("ready", 1.0));
            faultChannel.readMetrics();
            int answeredCount = WarmUp.run(
                    ClusterFile.read(clusterFile).config(),
                    NodeRole.COORDINATOR,
                    /* enablesFaults= */ true,
                    WARM_UP_ROUND_COUNT,
                    /* isCancelled= */ () -> false);
            CompilerDirectives.endWarmUp(NodeRole.COORDINATOR);
            HttpWarmUp.run();
            LoggerFactory.getLogger(TrainingMain.class).info("Warmed up with {} queries", answeredCount);
            LogConfigurator.flush();
        } finally {
            DirectoryTrees.delete(directory);
        }
    }
}
