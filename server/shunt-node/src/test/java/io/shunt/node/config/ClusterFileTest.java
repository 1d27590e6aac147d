package io.shunt.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterFileTest {
    private static final String MINIMAL_FILE = """
            format: 1
            members:
              - {id: catalog-0, role: catalog, rack: 0, address: "127.0.0.1:7001"}
              - {id: intake-0, role: intake, rack: 0, address: "127.0.0.1:7002"}
              - {id: rule-0, role: rule, rack: 1, address: "127.0.0.1:7003", cores: 0.5}
              - id: coordinator-0
                role: coordinator
                rack: 1
                address: 127.0.0.1:7004
                client_address: 127.0.0.1:7005
                http_address: 127.0.0.1:7006
            """;

    @TempDir
    private Path directory;

    @Test
    void appliesDefaultsToMinimalFile() throws IOException {
        ClusterState state = read(MINIMAL_FILE).toClusterState();

        assertThat(state.getRetentionMillis()).isEqualTo(3_600_000);
        assertThat(state.getScorerNamesList()).containsExactly("risk");
        assertThat(state.getMembers(3).getHttpUrl()).isEqualTo("http://127.0.0.1:7006");
    }

    @Test
    void reusesResultsUnlessTheCacheHasNoMemory() throws IOException {
        assertThat(read(MINIMAL_FILE).reuseCacheMib()).isEqualTo(32);
        assertThat(read(MINIMAL_FILE + "reuse_cache_mib: 0").reuseCacheMib()).isZero();
        assertThatThrownBy(() -> read(MINIMAL_FILE + "reuse_cache_mib: -1")).hasMessageContaining("reuse_cache_mib=-1");
    }

    @Test
    void readsWhatItFormats() throws IOException {
        var nextPort = new AtomicInteger(7_000);
        ClusterConfig config = new ClusterSpec()
                .setTls(true)
                .setZoneCount(3)
                .setRepairAfter(Duration.ZERO)
                .setCores(NodeRole.RULE, 0.5)
                .setStandInCosts(1.5, 200)
                .setPolicy("adaptive", Map.of("tick_ms", "3"))
                .createConfig("token", nodeId -> new Address(nodeId + ".example", nextPort.getAndIncrement()));

        assertThat(read(ClusterFile.formatYaml(config))).isEqualTo(config);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            format: 1       | ~format: 1\nshared_names: ["a:443"]~ | shared_names has "a:443"
            format: 1       | format: 2             | format=2, expected format=1
            cores: 0.5      | cpus: 0.5             | members[2].cpus: unknown field
            cores: 0.5      | cores: 0              | members[2]: cores=0.0
            cores: 0.5      | cores: many           | members[2].cores
            cores: 0.5      | listen: {address: "0.0.0.0:1"} | 0.0.0.0:1 is outside loopback
            cores: 0.5      | listen: {http_address: "127.0.0.1:1"} | only a coordinator may have
            cores: 0.5      | zone: 2               | coordinator-0 has zone=0, but rack=1 is in zone=2
            cores: 0.5      | rack: 2               | Duplicate
            id: rule-0      | id: ../rule-0         | members[2]: id="../rule-0"
            id: rule-0      | id: intake-0          | member "intake-0" appears twice
            role: rule      | role: scorer          | members[2].role
            role: rule      | role: intake          | members has no rule or mixed node
            role: rule      | role: coordinator     | a coordinator needs client_address
            127.0.0.1:7003  | 127.0.0.1:7002        | address "127.0.0.1:7002" appears twice
            127.0.0.1:7003  | 127.0.0.1             | members[2].address: address="127.0.0.1", expected HOST:PORT
            127.0.0.1:7003  | rule-0.example:7003   | requires tls: true
            ~rack: 1, ~     | ~~                    | members[2].rack
            """)
    void namesTheInvalidField(String valid, String invalid, String expectedMessage) {
        assertThatThrownBy(() -> read(MINIMAL_FILE.replace(valid, invalid)))
                .isInstanceOf(IOException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            [intake-0] | [intake-0, rule-0] | 2 | rule-0, which is not an intake member
            [intake-0] | [intake-0]         | 0 | W + R > N
            []         | [intake-0]         | 1 | expected one or more of its replicas
            """)
    void refusesInvalidReplicaGroup(String stations, String replicas, int writeQuorum, String expectedMessage) {
        String groups = "replica_groups: [{id: 0, stations: %s, replicas: %s, write_quorum: %d, read_quorum: 1}]"
                .formatted(stations, replicas, writeQuorum);

        assertThatThrownBy(() -> read(MINIMAL_FILE + groups))
                .isInstanceOf(IOException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void digestDependsOnScorerSettingsButNotOnStandInCost() throws IOException {
        assertThat(computeDigest("stand_in_cost_us: 5")).isEqualTo(computeDigest("stand_in_cost_us: 50"));
        assertThat(computeDigest("class_name: a.B, settings: {model: v1}"))
                .isNotEqualTo(computeDigest("class_name: a.B, settings: {model: v2}"));
    }

    private long computeDigest(String scorerFields) throws IOException {
        return ScorerConfig.computeSettingsDigest(read(MINIMAL_FILE + "scorers: [{name: risk, " + scorerFields + "}]")
                .scorers());
    }

    private ClusterConfig read(String content) throws IOException {
        return ClusterFile.read(Files.writeString(directory.resolve("cluster.yaml"), content))
                .config();
    }

    @Test
    void refusesAnAliasThatWouldPassForAString() throws IOException {
        Path file = Files.writeString(directory.resolve("scorers.yaml"), """
                limits: &limits {max: "5"}
                scorers: [{name: risk, class_name: Model, settings: {<<: *limits}}]
                """);

        assertThatThrownBy(() -> ClusterFile.readScorers(file, "file"))
                .hasMessageContaining("line 2 has the YAML alias *limits");
    }

    /** After a rollback, 0.4.0 refuses any field that a command of this release has added to the file. */
    @Test
    void rewritesFileOfRelease040Unchanged() throws Exception {
        Path path =
                Path.of(ClusterFileTest.class.getResource("release-0.4.0.yaml").toURI());

        assertThat(ClusterFile.formatYaml(ClusterFile.read(path).config())).isEqualTo(Files.readString(path));
    }

    /** The first release wrote the file, after two stations had been added. */
    @Test
    void readsFileOfFirstReleaseAndGrantsNoneOfItsTokens() throws Exception {
        Path path = Path.of(ClusterFileTest.class.getResource("format-1.yaml").toURI());

        assertThat(ClusterFile.formatYaml(ClusterFile.read(path).config()).lines())
                .containsSubsequence(Files.readAllLines(path).stream()
                        .takeWhile(line -> !line.equals("tokens:"))
                        .toList());
        assertThat(ClusterFile.read(path).config().toClusterState().getTokensList())
                .isEmpty();
    }
}
