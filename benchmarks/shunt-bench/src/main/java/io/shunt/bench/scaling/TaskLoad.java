package io.shunt.bench.scaling;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.api.Scan;
import io.shunt.catalog.CatalogClient;
import io.shunt.launcher.ClusterDirectory;
import io.shunt.node.config.ClusterConfig;
import io.shunt.protocol.Pin;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.ExecutionMessage;
import io.shunt.protocol.wire.Task;
import io.shunt.protocol.wire.TaskOutput;
import io.shunt.transport.NettyEventLoop;
import io.shunt.transport.NettyNetwork;
import io.shunt.transport.NodeCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;

/** Stands in for one coordinator, and keeps {@code rule-0} supplied with batches to score and join. */
final class TaskLoad implements Component {
    // The sizes that a coordinator chooses by default.
    private static final long BATCH_NANOS = MILLISECONDS.toNanos(15);
    private static final int MAX_BATCH_ROW_COUNT = 512;

    private static final int RUNNING_TASK_COUNT = 8;
    private static final long MIN_ROW_NANOS = 1_000;

    private final Peer worker;
    private final List<ByteString> payloads;
    private final CoreScaling.RowCounts counts;
    private final long scoreNanos;
    private final long joinNanos;
    private final int batchRowCount;
    private Task template = Task.getDefaultInstance();
    private long nextTaskId;

    private TaskLoad(Peer worker, ClusterConfig config, List<ByteString> payloads, CoreScaling.RowCounts counts) {
        this.worker = worker;
        this.payloads = payloads;
        this.counts = counts;
        scoreNanos = MIN_ROW_NANOS
                + Math.round(requireNonNull(config.scorers().getFirst().standInCostUs()) * 1_000);
        joinNanos = MIN_ROW_NANOS + Math.round(config.joinCostUs() * 1_000);
        batchRowCount = Math.clamp(BATCH_NANOS / (scoreNanos + joinNanos), 1, MAX_BATCH_ROW_COUNT);
    }

    /** Starts one stand-in for each of the worker's cores. They run until the process ends. */
    static void startLoad(ClusterDirectory directory, List<Scan> scans, int cores, CoreScaling.RowCounts counts)
            throws IOException {
        List<ByteString> payloads = scans.stream().map(ScanCodec::encode).toList();
        var topology = new Topology(directory.getConfig().toClusterState());
        String secret = Files.readString(directory.getClusterFile().getClusterSecretFile())
                .strip();
        for (int index = 0; index < cores; index++) {
            var metrics = new Metrics();
            var loop = new NettyEventLoop("task-load", metrics);
            var credentials = new NodeCredentials("task-load-" + index, secret, null);
            NettyNetwork network = NettyNetwork.createForNode(loop, metrics, credentials, null);
            loop.execute(() -> {
                topology.getLoops().forEach(member -> network.setAddress(member.getId(), member.getAddress()));
                var catalog = new CatalogClient(new NodeContext(credentials.nodeId(), loop, network, metrics), _ -> {});
                var load = new TaskLoad(network.getPeer("rule-0"), directory.getConfig(), payloads, counts);
                network.addComponent(catalog);
                network.addComponent(load);
                catalog.onTopology(topology);
                catalog.requestPin(load::sendFirstTasks);
            });
        }
    }

    private void sendFirstTasks(Pin pin) {
        template = Task.newBuilder()
                .setTimeoutNanos(SECONDS.toNanos(30))
                .setTimeLimitNanos(SECONDS.toNanos(1))
                .setRowScoreWorkNanos(scoreNanos)
                .setRowJoinWorkNanos(joinNanos)
                .addScorerIndexes(0)
                .setScorerDigest(pin.getScorerDigest())
                .setRuleVersion(pin.ruleVersion())
                .setContentHash(pin.contentHash())
                .build();
        for (int count = 0; count < RUNNING_TASK_COUNT; count++) {
            sendTask();
        }
    }

    private void sendTask() {
        int firstIndex = (int) (++nextTaskId * batchRowCount % (payloads.size() - batchRowCount));
        Task.Builder task = template.toBuilder()
                .setId(nextTaskId)
                .addAllPayloads(payloads.subList(firstIndex, firstIndex + batchRowCount));
        worker.send(Envelope.newBuilder()
                .setExecution(ExecutionMessage.newBuilder().setTask(task))
                .build());
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        if (envelope.getExecution().hasOutput()) {
            TaskOutput output = envelope.getExecution().getOutput();
            counts.answered().add(output.getJoinedRowCount());
            counts.failed().add(batchRowCount - output.getJoinedRowCount());
            sendTask();
        }
    }
}
