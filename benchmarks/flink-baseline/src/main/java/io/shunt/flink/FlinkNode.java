package io.shunt.flink;

import static java.util.Objects.requireNonNull;

import io.shunt.node.config.ClusterConfig;
import io.shunt.node.config.ClusterFile;
import io.shunt.node.config.MemberConfig;
import io.shunt.node.server.EventLoops;
import io.shunt.node.server.FaultChannel;
import io.shunt.node.server.FaultInjector;
import io.shunt.node.server.LogConfigurator;
import io.shunt.node.server.NodeOptions;
import io.shunt.node.server.StatusFile;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.transport.NettyEventLoop;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.plugin.PluginUtils;
import org.apache.flink.runtime.entrypoint.StandaloneSessionClusterEntrypoint;
import org.apache.flink.runtime.taskexecutor.TaskExecutorResourceUtils;
import org.apache.flink.runtime.taskexecutor.TaskManagerRunner;

/** One process under the benchmark's launcher: the job manager, a task manager, or a member that has no job. */
public final class FlinkNode {
    private FlinkNode() {}

    public static void main(String[] arguments) throws Exception {
        NodeOptions options = NodeOptions.fromSystemProperties();
        LogConfigurator.configureNode(options.nodeId(), options.logFile());
        Thread.ofPlatform().name("parent-monitor").start(FlinkNode::exitWithParent);
        ClusterConfig config = ClusterFile.read(options.clusterFile()).config();
        MemberConfig member = config.getMember(options.nodeId());
        var metrics = new Metrics();
        var loop = new NettyEventLoop("event-loop", metrics);
        var faults = new FaultInjector(config, member, loop);
        new FaultChannel(requireNonNull(options.faultFile()))
                .serve(faults::applySettings, () -> EventLoops.call(loop, metrics::takeSnapshot));
        Configuration configuration =
                FlinkCluster.createConfiguration(config, member, Files.createDirectories(options.dataDirectory()));
        List<MemberConfig> taskManagers = FlinkCluster.listTaskManagers(config);
        if (member.equals(FlinkCluster.getJobManager(config))) {
            new StandaloneSessionClusterEntrypoint(configuration).startCluster();
            ScreenJob.submit(
                    configuration,
                    taskManagers.stream().mapToInt(FlinkCluster::countSlots).sum());
        } else if (taskManagers.contains(member)) {
            TaskResources resources = TaskResources.create(
                    config,
                    member,
                    loop,
                    metrics,
                    faults::getSettings,
                    new RuleLog(requireNonNull(options.clusterFile().getParent())));
            TaskExecutorResourceUtils.adjustForLocalExecution(configuration);
            new TaskManagerRunner(
                            configuration,
                            PluginUtils.createPluginManagerFromRootFolder(configuration),
                            TaskManagerRunner::createTaskExecutorService)
                    .start();
            while (!resources.server().hasReader()) {
                Thread.sleep(100);
            }
        }
        StatusFile.write(requireNonNull(options.statusFile()), StatusFile.READY);
    }

    /** The launcher holds the other end of standard input. */
    private static void exitWithParent() {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            Runtime.getRuntime().halt(0);
        }
    }
}
