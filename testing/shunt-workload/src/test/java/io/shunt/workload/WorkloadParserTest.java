package io.shunt.workload;

import static io.shunt.workload.TestWorkloads.MILLISECOND;
import static io.shunt.workload.TestWorkloads.SECOND;
import static io.shunt.workload.TestWorkloads.createWorkload;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.node.config.Address;
import io.shunt.protocol.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadParserTest {
    private static final Path WORKLOADS = Path.of("../..", "workloads");

    private int lastPort;

    @Test
    void parsesEveryPublicWorkloadAndItsOwnJson() throws IOException {
        try (Stream<Path> files = Files.walk(WORKLOADS)) {
            for (Path file :
                    files.filter(path -> path.toString().endsWith(".json")).toList()) {
                Workload workload = WorkloadParser.parse(file);
                assertThat(file).hasFileName(workload.name() + ".json");
                assertThat(WorkloadParser.parse(workload.json(), Map.of())).isEqualTo(workload);
            }
        }
        assertThat(WorkloadParser.parse(WORKLOADS.resolve("larkspur.json"))
                        .cluster()
                        .getNodes())
                .hasSize(805);
    }

    @Test
    void convertsEachUnitToNanoseconds() {
        Workload workload = createWorkload("duration_s=1.5", "cluster.rtt_ms={'same_rack': 0.2}");
        assertThat(workload.durationNanos()).isEqualTo(1_500 * MILLISECOND);
        assertThat(workload.cluster().sameRackRttNanos()).isEqualTo(200_000);
        assertThat(workload.cost().joinNanos()).isEqualTo(400_000);
        assertThat(workload.queries().getFirst().deadlineNanos()).isEqualTo(new Range(150e6, 300e6));
    }

    @Test
    void drawsARangeOnceWhereOneValueIsNeeded() {
        long durationNanos = createWorkload("duration_s=[10, 20]").durationNanos();
        assertThat(durationNanos).isBetween(10 * SECOND, 20 * SECOND);
        assertThat(createWorkload("duration_s=[10, 20]").durationNanos()).isEqualTo(durationNanos);
        assertThat(createWorkload("duration_s=[10, 20]", "seed=6").durationNanos())
                .isNotEqualTo(durationNanos);
    }

    @Test
    void defaultsToOneJavaClientForEachIntakeNode() {
        assertThat(createWorkload().clients()).isEqualTo(new Workload.Clients(8, Workload.ClientInterface.JAVA));
        assertThat(createWorkload("clients.count=3", "clients.interface=http").clients())
                .isEqualTo(new Workload.Clients(3, Workload.ClientInterface.HTTP));
    }

    @Test
    void readsTheCostsAndFaultsOfRealScorers() throws IOException {
        Workload workload = WorkloadParser.parse(WORKLOADS.resolve("real-scorers.json"));
        assertThat(workload.cost().scoreWaitNanos()).isEqualTo(800_000);
        assertThat(workload.cost().poisonRows()).isEqualTo(new Workload.PoisonRows(Range.of(15e9), Range.of(10e9)));
        assertThat(workload.faults())
                .extracting(Fault::effect)
                .endsWith(
                        new Fault.SlowInstructions(Range.of(10), Range.ZERO),
                        new Fault.ScorerError(),
                        new Fault.ConnectionStall(Range.of(0.02), Range.of(200e6)));
    }

    @Test
    void passesZonesAndTheRepairDelayToTheCluster() {
        var topology =
                new Topology(WorkloadClusters.createSpec(createWorkload("cluster.zones=3", "cluster.repair_after_s=5"))
                        .createConfig("token", _ -> new Address("localhost", ++lastPort))
                        .toClusterState());

        assertThat(topology.getRepairAfter()).hasSeconds(5);
        assertThat(topology.getState().getMembersList()).allMatch(member -> member.getZone() == member.getRack() % 3);
    }

    @Test
    void selectsTheRacksOfAZone() {
        Workload workload = createWorkload(
                "cluster.zones=3", "faults=[{'kind': 'pause', 'target': {'zone': 0, 'role': 'intake'}, 'at_s': 1}]");

        assertThat(workload.faults().getFirst().target().candidates())
                .extracting(Node::id)
                .containsExactly("intake-0", "intake-3", "intake-4", "intake-7");
    }

    @Test
    void removesAListItemThatIsSetToNull() {
        assertThat(createWorkload("queries[0]=null").queries())
                .extracting(Workload.QueryClass::name)
                .containsExactly("sweep");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
                    scans.rate=5 | unknown field scans.rate, expected one of: rate_per_s
                    queries[0].window_ms=5 | unknown field queries[0].window_ms
                    clients.count=0 | clients.count=0, expected 1 to
                    clients.interface=grpc | clients.interface="grpc", expected one of: java, gateway, http
                    cost.poison_rows={'every_s': 1} | cost.poison_rows.block_s is missing
                    cost.second_scorer={'score_us': 1} | cost.second_scorer.needed_share is missing
                    cost.second_scorer={'needed_share': [0, 2]} | cost.second_scorer.needed_share[1]=2, expected 0 to 1
                    cluster.zones=5 | cluster.zones=5, expected 1 to 4
                    faults=[{'kind': 'pause', 'target': {'zone': 1}, 'at_s': 1}] | faults[0].target.zone=1, expected 0 to 0
                    duration_s=null | duration_s is missing
                    seed=1.5 | seed=1.5, expected a 64-bit integer
                    rules.hit_rate=2 | rules.hit_rate=2, expected 0 to 1
                    scans.rate_per_s=fast | scans.rate_per_s="fast", expected a number
                    scans.rate_per_s=1e999 | scans.rate_per_s=
                    cluster.intake=2.5 | cluster.intake=2.5, expected an integer
                    cluster=[] | cluster=[], expected an object
                    queries[1].deadline_ms=[5, 1] | queries[1].deadline_ms=[5,1], expected low <= high
                    queries[1].class=belt | a distinct class
                    scans.reshuffle_at_s=[1, -2] | scans.reshuffle_at_s[1]=-2, expected at least 0
                    queries[7].type=sweep | cannot set path=queries[7].type
                    faults=[{'kind': 'melt'}] | faults[0].kind="melt", expected one of: pause
                    faults=[{'kind': 'pause', 'target': {}}] | faults[0].at_s is missing, expected either at_s or time_share
                    faults=[{'kind': 'pause', 'target': {}, 'at_s': 1, 'factor': 2}] | unknown field faults[0].factor
                    faults=[{'kind': 'pause', 'target': {'rack': 4}, 'at_s': 1}] | faults[0].target.rack=4, expected 0 to 3
                    faults=[{'kind': 'pause', 'target': {'role': ['rule', 'x']}, 'at_s': 1}] | faults[0].target.role[1]="x"
                    faults=[{'kind': 'pause', 'target': {'role': 'mixed', 'rack': 3}, 'at_s': 1}] | select at least 1 process
                    faults=[{'kind': 'kill', 'target': {}, 'at_s': 1, 'disk': 'old'}] | faults[0].disk_age_s is missing
                    """)
    void namesTheInvalidField(String override, String expectedMessage) {
        assertThatThrownBy(() -> createWorkload(override))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "[]", "{\"name\": ", "{\"seed\": 1, \"seed\": 2}", "{} {}"})
    void refusesTextThatIsNotOneJsonObject(String json) {
        assertThatThrownBy(() -> WorkloadParser.parse(json, Map.of()))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageMatching("(?s)invalid JSON.*|workload=.*expected an object");
    }
}
