package io.shunt.bench;

import io.shunt.client.ShuntClient;
import io.shunt.node.config.ClusterConfig;
import io.shunt.node.server.LogConfigurator;
import io.shunt.node.server.NodeClasses;
import io.shunt.node.server.WarmUpCluster;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.workload.Workload;
import io.shunt.workload.WorkloadParser;
import io.shunt.workload.generator.ScanGenerator;
import io.shunt.workload.history.RowPredictor;
import io.shunt.workload.load.Caller;
import io.shunt.workload.load.ControlDriver;
import io.shunt.workload.load.LoadDriver;
import io.shunt.workload.load.Session;
import io.shunt.workload.load.TracingCaller;
import io.shunt.workload.profile.LoadRecorder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs the load generator against a private cluster in this process, so that the first seconds of a run measure the
 * nodes. One of its threads does the work of a hundred callers, which its cold code could not.
 */
final class LoadWarmUp {
    private static final Duration PUBLISH_TIMEOUT = Duration.ofSeconds(60);
    private static final String WORKLOAD_JSON = """
            {"name": "warm-up", "seed": 1, "warmup_s": 0, "duration_s": 1, "clients": {"count": 1},
             "cluster": {"intake": 8, "rule": 1, "mixed": 1, "coordinators": 2, "catalog": 1, "racks": 4},
             "scans": {"rate_per_s": 4000, "streams": 160, "stream_zipf": 0.7, "key_zipf": 1.1},
             "rules": {"count": 1000, "hit_rate": 0.01, "change_every_s": 0.25, "rules_per_change": 20},
             "cost": {"score_us": 0, "join_us": 0, "heavy_row_share": 0.003, "heavy_row_factor": 15},
             "queries": [
               {"class": "belt", "type": "screen", "scans_per_query": [1, 3], "deadline_ms": [150, 300]},
               {"class": "sweep", "type": "sweep", "rate_per_s": 50, "intake_nodes": 4, "window_ms": 50,
                "lag_ms": 0, "deadline_ms": [300, 500]}]}""";

    /** The first error or hedge would otherwise discard the compiled code of every reply. */
    private static final List<String> CLASS_PREFIXES = List.of(
            "io/shunt/api/",
            "io/shunt/client/",
            "io/shunt/protocol/",
            "io/shunt/transport/",
            "io/shunt/workload/history/");

    record Counts(long queryCount, int changeCount) {}

    private LoadWarmUp() {}

    /**
     * Sends load for {@code duration}. It changes rules too, because a client's first results take the path of a new
     * version, whose first use would discard the compiled code for all replies.
     */
    static Counts run(ClusterConfig config, Duration duration) throws IOException {
        NodeClasses.initializeClasses(CLASS_PREFIXES);
        Workload workload =
                WorkloadParser.parse(WORKLOAD_JSON, Map.of("duration_s", Double.toString(duration.toMillis() / 1e3)));
        var changeCount = new AtomicInteger();
        var thread = new ClientThread("load-warm-up");
        try (var _ = LogConfigurator.muteLog();
                var cluster = new WarmUpCluster(NodeRole.COORDINATOR, /* enablesFaults= */ false);
                thread) {
            ShuntClient client = thread.connectClient(cluster.start(config));
            long firstVersion = thread.callOnLoop(
                            () -> ControlDriver.publishCatalog(workload, thread.getLoop(), client, PUBLISH_TIMEOUT))
                    .join();
            var generator = new ScanGenerator(workload, Instant.now());
            var predictor = new RowPredictor(generator);
            long originNanos = System.nanoTime();
            Session session = thread.openSession(
                    Path.of("/dev/null"), predictor, originNanos, new LoadRecorder(workload).createObserver());
            var control = new ControlDriver(
                    generator, thread.openSession(Path.of("/dev/null"), predictor, originNanos, _ -> {}), client);
            CompletableFuture<Void> changes =
                    thread.callOnLoop(() -> control.start(firstVersion, (_, _) -> changeCount.incrementAndGet()));
            var caller = new TracingCaller(Caller.of(client), workload.createRandom("traces", 0));
            thread.callOnLoop(new LoadDriver(generator, 0, session, caller)::start)
                    .join();
            changes.join();
        }
        return new Counts(thread.getSentCount(), changeCount.get());
    }
}
