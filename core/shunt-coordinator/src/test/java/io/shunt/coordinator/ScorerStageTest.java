package io.shunt.coordinator;

import static io.shunt.coordinator.TestCluster.createScans;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.RowVerdict;
import io.shunt.protocol.wire.Task;
import io.shunt.query.cost.SchedulerConfig;
import io.shunt.query.cost.Tuning;
import io.shunt.testkit.SimulatedNode;
import io.shunt.testkit.TimerProcessor;
import io.shunt.worker.StandInScorer;
import io.shunt.worker.Worker;
import io.shunt.worker.WorkerSettings;
import io.shunt.worker.scoring.LoadedScorer;
import io.shunt.worker.scoring.ScorerAdapter;
import io.shunt.worker.scoring.ScorerLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Screens on workers that have three scorers. */
class ScorerStageTest {
    private static final List<String> SCORER_NAMES = List.of("risk", "fraud", "origin");

    /** Two such calls do not fit into a batch. */
    private static final long COSTLY_SCORER_NANOS = new SchedulerConfig(new Tuning(Map.of())).maxBatchNanos * 6 / 10;

    private final TestCluster cluster = new TestCluster(1, "adaptive", Map.of());
    private final List<Task> tasks = new ArrayList<>();
    private final Map<String, SimulatedNode> nodeById = new HashMap<>();

    @Test
    void fusesCheapScorers() {
        startWorkers(10_000);
        assertScreenHasEveryScore(1);

        assertThat(tasks).map(Task::getScorerIndexesList).containsExactly(List.of(0, 1, 2));
    }

    @Test
    void runsEachCostlyScorerByItselfAndRepeatsOnlyTheOneThatWasLost() {
        startWorkers(COSTLY_SCORER_NANOS);
        cluster.network.observe((_, receiverId, envelope) -> {
            if (tasks.size() == 2 && envelope.getExecution().hasTask()) {
                nodeById.get(receiverId).getLoop().pause();
            }
        });
        assertScreenHasEveryScore(1);

        assertThat(tasks)
                .map(Task::getScorerIndexesList)
                .containsExactly(List.of(0), List.of(1), List.of(1), List.of(2));
    }

    @Test
    void keepsScoresInOrderWhenMessagesAreLostDuplicatedAndReordered() {
        startWorkers(COSTLY_SCORER_NANOS * 2 / 3);
        var random = new SplittableRandom(1);
        cluster.network.drop((_, _, envelope) -> envelope.hasExecution() && random.nextInt(10) == 0);
        cluster.network.setDuplicationProbability(0.2);
        cluster.network.setReordering(0.2, Duration.ofMillis(30));

        for (int count = 0; count < 20; count++) {
            assertScreenHasEveryScore(30);
        }
    }

    private void startWorkers(long scorerCostNanos) {
        ClusterState.Builder state = cluster.topology.getState().toBuilder()
                .setEpoch(1)
                .setScorerDigest(3)
                .clearScorerNames()
                .addAllScorerNames(SCORER_NAMES)
                .clearMembers()
                .addMembers(cluster.topology.findMember("coordinator-0"));
        for (int index = 0; index < 6; index++) {
            SimulatedNode node = cluster.network.addNode("worker-" + index);
            nodeById.put(node.getId(), node);
            state.addMembers(
                    Member.newBuilder().setId(node.getId()).setRole(index < 3 ? NodeRole.INTAKE : NodeRole.RULE));
            var processor = new TimerProcessor(cluster.scheduler, node.getLoop());
            List<LoadedScorer> scorers = SCORER_NAMES.stream()
                    .map(name -> LoadedScorer.createInWorker(
                            name,
                            new ScorerAdapter(new StandInScorer(name, scorerCostNanos, processor)),
                            ScorerLimits.UNDECLARED,
                            processor))
                    .toList();
            node.start(
                    cluster.topology,
                    new Worker(
                            node.getContext(),
                            new WorkerSettings(_ -> scorers, 400_000, 1),
                            processor,
                            null,
                            new TestCluster.TestWorker()));
        }
        cluster.topology = new Topology(state.build());
        cluster.await(cluster.screen(createScans(100), 10_000));
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        cluster.network.observe((_, _, envelope) -> {
            if (envelope.getExecution().getTask().getScorerIndexesCount() > 0) {
                tasks.add(envelope.getExecution().getTask());
            }
        });
    }

    private void assertScreenHasEveryScore(int scanCount) {
        List<EncodedScan> scans = createScans(scanCount);
        Response response = cluster.await(cluster.screen(scans, 10_000));

        assertThat(response.getFailure().getMessage()).isEmpty();
        assertThat(TestCluster.decodeRows(response.getResult()))
                .map(RowVerdict::getScoresList)
                .isEqualTo(scans.stream()
                        .map(scan -> SCORER_NAMES.stream()
                                .map(name -> new StandInScorer(name, 0, null).score(ScanCodec.decode(scan.payload())))
                                .toList())
                        .toList());
    }
}
