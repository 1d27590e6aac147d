package io.shunt.cli.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.ErrorCode;
import io.shunt.api.Rule;
import io.shunt.api.RuleSet;
import io.shunt.api.ShuntException;
import io.shunt.cli.TestCluster;
import io.shunt.client.ShuntClient;
import io.shunt.client.WireClient;
import io.shunt.node.config.DirectoryTrees;
import io.shunt.node.fault.FaultSettings;
import io.shunt.protocol.wire.AdminRequest;
import io.shunt.protocol.wire.MetricsRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A cluster as production runs it: with TLS, and without fault injection. */
class ProductionClusterIT {
    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster(TestCluster.createSmallSpec().setTls(true), TestCluster.WITHOUT_FAULTS);

    @BeforeAll
    static void publishRule() {
        CheckedTraffic.publishRule(CLUSTER.getClient());
    }

    @Test
    void refusesClientWithoutTls() throws IOException {
        try (ShuntClient client = ShuntClient.connect(
                CLUSTER.getDirectory().getSeedAddresses(),
                CLUSTER.getDirectory().readToken())) {
            assertThatThrownBy(() -> client.getRules(Duration.ofSeconds(1)).join())
                    .hasCauseInstanceOf(ShuntException.class);
        }
    }

    @Test
    void ignoresFaultSettingsAndHasNoControlChannel() throws Exception {
        CLUSTER.getFaults()
                .set(
                        "rule-0",
                        FaultSettings.builder()
                                .dropFrom(Set.of("coordinator-0"))
                                .build());
        CLUSTER.getProcesses().stop(List.of("rule-0"));
        CLUSTER.start("rule-0");

        assertThatThrownBy(() -> CLUSTER.getFaults()
                        .readMetrics("rule-0", TestCluster.TIMEOUT)
                        .join())
                .hasCauseInstanceOf(IOException.class);
        try (var traffic = new CheckedTraffic(CLUSTER.getClient(), List.of("intake-0"))) {
            traffic.awaitRound();
        }
    }

    @Test
    void limitsTokenToItsRolesUntilItIsRevoked(@TempDir Path directory) throws IOException {
        String token = CLUSTER.run("token", "create", "alice", "--role", "analyst")
                .output()
                .strip();
        Path tokenFile = Files.writeString(directory.resolve("token"), token);

        assertThat(CLUSTER.run("token", "list").output())
                .containsPattern("alice +analyst\n")
                .doesNotContain(token);
        assertThat(CLUSTER.run("token", "revoke", "admin", "--token-file", tokenFile.toString())
                        .errors())
                .contains("PERMISSION_DENIED");
        try (ShuntClient client = ShuntClient.connect(
                CLUSTER.getDirectory().getSeedAddresses(),
                token,
                CLUSTER.getDirectory().getCaCertificate())) {
            assertThat(client.getRules(TestCluster.TIMEOUT).join().rules())
                    .extracting(Rule::id)
                    .containsExactly("ivory");
            assertThat(CLUSTER.run("token", "revoke", "alice").exitCode()).isZero();
            assertThatThrownBy(() -> client.getRules(TestCluster.TIMEOUT).join())
                    .cause()
                    .isInstanceOfSatisfying(
                            ShuntException.class,
                            refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.UNAUTHENTICATED));
        }
    }

    @Test
    void reportsExpiryOfEachNodesCertificates() {
        var request =
                AdminRequest.newBuilder().setMetrics(MetricsRequest.newBuilder().setAllNodes(true));

        TestCluster.waitUntilAsserted(() -> assertThat(WireClient.of(CLUSTER.getClient())
                        .callAdmin(request.build(), TestCluster.TIMEOUT)
                        .join()
                        .getMetrics()
                        .getNodesList())
                .hasSize(4)
                .allSatisfy(node -> assertThat(node.getValuesList())
                        .filteredOn(metric -> metric.getName().startsWith("certificate_expiry_timestamp_seconds{"))
                        .map(metric ->
                                Math.round((metric.getValue() - Instant.now().getEpochSecond()) / 86_400))
                        .containsExactlyInAnyOrder(3_650L, 825L)));
    }

    @Test
    void refusesToRestartOrReplaceNodeWithoutRedundancy() {
        assertThat(CLUSTER.run("cluster", "restart").errors())
                .contains("catalog-0 (the catalog's majority)", "--allow-outage");
        assertThat(CLUSTER.run("node", "replace", "intake-0").errors()).contains("--allow-data-loss");
    }

    @Test
    void restoresBackupIntoEmptyCatalog(@TempDir Path directory) throws Exception {
        Path backup = directory.resolve("catalog.backup");
        var rule = new Rule(
                "ivory",
                Action.BLOCK,
                "second version",
                Conditions.builder().keyword("ivory").build());
        TestCluster.publishRules(CLUSTER.getClient(), List.of(rule));
        RuleSet expectedRules =
                CLUSTER.getClient().getRules(TestCluster.TIMEOUT).join();
        assertThat(CLUSTER.run("catalog", "backup", backup.toString()).exitCode())
                .isZero();
        byte[] bytes = Files.readAllBytes(backup);
        Path truncatedBackup = Files.write(directory.resolve("truncated"), Arrays.copyOf(bytes, bytes.length - 1));
        bytes[new String(bytes, ISO_8859_1).indexOf("admin")] ^= 1;
        Path corruptBackup = Files.write(directory.resolve("corrupt"), bytes);

        CLUSTER.getProcesses().stopAll();
        DirectoryTrees.delete(CLUSTER.getDirectory().getDataDirectory("catalog-0"));
        CLUSTER.start(CLUSTER.getDirectory().getNodeIds().toArray(String[]::new));

        assertThat(CLUSTER.run("catalog", "restore", truncatedBackup.toString()).errors())
                .contains("truncated");
        assertThat(CLUSTER.run("catalog", "restore", corruptBackup.toString()).errors())
                .contains("checksum");
        assertThat(CLUSTER.run("catalog", "restore", backup.toString()).errors())
                .isEmpty();
        assertThat(CLUSTER.getClient().getRules(TestCluster.TIMEOUT).join()).isEqualTo(expectedRules);
        assertThat(CLUSTER.getClient()
                        .getRules(1, TestCluster.TIMEOUT)
                        .join()
                        .rules()
                        .getFirst()
                        .note())
                .isEmpty();

        assertThat(CLUSTER.run("catalog", "restore", backup.toString()).exitCode())
                .isZero();
        TestCluster.publishRules(CLUSTER.getClient(), List.of(rule));
        assertThat(CLUSTER.run("catalog", "restore", backup.toString()).errors())
                .contains("VERSION_CONFLICT", "shunt rules rollback " + expectedRules.version());
    }
}
