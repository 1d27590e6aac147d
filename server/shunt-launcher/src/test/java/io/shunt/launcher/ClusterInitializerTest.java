package io.shunt.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.catalog.TopologyChanges;
import io.shunt.node.config.ClusterFile;
import io.shunt.node.config.GroupConfig;
import io.shunt.protocol.Quorums;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.PublicKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterInitializerTest {
    private static final String FILE = """
            # The operator's comment.
            format: 1
            tls: true
            members:
              - {id: catalog-0, role: catalog, rack: 0, address: "a.example:7001"}
              - {id: mixed-0, role: mixed, rack: 0, address: "a.example:7002"}
              - {id: front, role: coordinator, rack: 0, address: "a.example:7003", client_address: "a.example:7004", http_address: "a.example:7005"}
              - {id: intake-0, role: intake, rack: 0, address: "b.example:7001"}
            """;

    private final List<Path> writtenCertificates = new ArrayList<>();

    @TempDir
    private Path directory;

    @Test
    void initializesTheShippedExample() throws IOException {
        Path path = Files.copy(Path.of("../../deploy/cluster.yaml"), directory.resolve("cluster.yaml"));

        assertThat(initializeFile(path, null).config().replicaGroups())
                .isNotEmpty()
                .allMatch(group -> group.replicas().size() == 4);
    }

    @Test
    void createsGroupsAndPrivateSecretsButNoToken() throws IOException {
        ClusterFile file = initializeFile(Files.writeString(directory.resolve("cluster.yaml"), FILE), null);

        assertThat(file.path()).content().startsWith(FILE);
        assertThat(file.config().replicaGroups())
                .containsExactly(new GroupConfig(0, List.of("intake-0"), List.of("intake-0"), 1, 1));
        assertThat(file.config().localTokens()).isEmpty();
        for (String name : List.of("cluster.secret", "ca.key", "front.key")) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(
                            file.getSecretsDirectory().resolve(name))))
                    .isEqualTo("rw-------");
        }
    }

    @Test
    void onlyIssuesCertificateWhenMemberIsAdded() throws IOException {
        Path path = Files.writeString(directory.resolve("cluster.yaml"), FILE);
        ClusterFile first = initializeFile(path, null);
        String firstKey = Files.readString(first.getSecretsDirectory().resolve("intake-0.key"));
        Files.writeString(
                path,
                Files.readString(path)
                        .replace(
                                "members:\n",
                                "members:\n  - {id: intake-1, role: intake, rack: 1, address: \"c.example:7001\"}\n"));

        ClusterFile second = initializeFile(path, null);

        assertThat(writtenCertificates)
                .containsExactly(second.getSecretsDirectory().resolve("intake-1.pem"));
        assertThat(second.config().replicaGroups()).isEqualTo(first.config().replicaGroups());

        assertThat(second.getSecretsDirectory().resolve("intake-0.key")).hasContent(firstKey);
        assertThat(second.getSecretsDirectory().resolve("intake-1.pem")).exists();
    }

    @Test
    void revokesCertificateAndIssuesAnother() throws IOException {
        ClusterFile file = initializeFile(Files.writeString(directory.resolve("cluster.yaml"), FILE), null);
        Path certificate = file.getSecretsDirectory().resolve("front.pem");
        String revokedCertificate = Files.readString(certificate);

        Path revocationFile = ClusterInitializer.revokeCertificate(file, "front");

        assertThat(certificate).content().isNotEqualTo(revokedCertificate);
        for (String invalidId : List.of("typo", "ca", "../secrets/front")) {
            assertThatThrownBy(() -> ClusterInitializer.revokeCertificate(file, invalidId))
                    .hasMessageContaining("nodeId=\"" + invalidId);
        }
        assertThat(revocationFile).hasContent(revokedCertificate);
    }

    @Test
    void reissuesCertificateForSharedNameOnTheSameKey() throws Exception {
        Path path = Files.writeString(directory.resolve("cluster.yaml"), FILE);
        initializeFile(path, null);
        X509Certificate coordinatorCertificate = readCertificate("front");
        X509Certificate workerCertificate = readCertificate("intake-0");

        initializeFile(Files.writeString(path, "shared_names: [shunt.example]\n", StandardOpenOption.APPEND), null);

        assertThat(readCertificate("front").getSubjectAlternativeNames())
                .map(name -> name.get(1).toString())
                .containsExactly("a.example", "shunt.example");
        assertThat(readCertificate("front").getPublicKey()).isEqualTo(coordinatorCertificate.getPublicKey());
        assertThat(readCertificate("intake-0")).isEqualTo(workerCertificate);
    }

    /** Revocation compares keys, so it also covers the certificate that was deleted. */
    @Test
    void keepsKeyThroughRenewalUntilRevocation() throws Exception {
        ClusterFile file = initializeFile(Files.writeString(directory.resolve("cluster.yaml"), FILE), null);
        PublicKey firstKey = readCertificate("front").getPublicKey();

        Files.delete(directory.resolve("secrets/front.pem"));
        initializeFile(file.path(), null);
        assertThat(readCertificate("front").getPublicKey()).isEqualTo(firstKey);

        ClusterInitializer.revokeCertificate(file, "front");
        assertThat(readCertificate("front").getPublicKey()).isNotEqualTo(firstKey);
    }

    @Test
    void leavesFileUnchangedWhenItCannotAppend() throws IOException {
        Path path = Files.writeString(directory.resolve("cluster.yaml"), FILE + "replica_groups: []\n");

        assertThatThrownBy(() -> initializeFile(path, null)).hasMessageContaining("cannot append");
        assertThat(path).hasContent(FILE + "replica_groups: []\n");
    }

    @Test
    void refusesAWriteQuorumOfOneForSeveralReplicas() throws IOException {
        String content = FILE + "  - {id: intake-1, role: intake, rack: 1, address: \"c.example:7001\"}\n";
        Path path = Files.writeString(directory.resolve("cluster.yaml"), content);

        assertThatThrownBy(() -> initializeFile(path, new Quorums(2, 1, 2))).hasMessageContaining("expected W >= 2");
        assertThat(path).hasContent(content);
    }

    @Test
    void refusesMoreMembersThanACatalogAccepts() throws IOException {
        String content = FILE
                + IntStream.range(0, TopologyChanges.MAX_MEMBER_COUNT)
                        .mapToObj(index -> "  - {id: extra-%d, role: rule, rack: 1, address: \"h%1$d.example:7001\"}\n"
                                .formatted(index))
                        .collect(Collectors.joining());
        Path path = Files.writeString(directory.resolve("cluster.yaml"), content);

        assertThatThrownBy(() -> initializeFile(path, null)).hasMessageContaining("expected at most 4096");
        assertThat(path).hasContent(content);
    }

    private ClusterFile initializeFile(Path path, Quorums quorums) throws IOException {
        writtenCertificates.clear();
        return ClusterInitializer.initialize(path, quorums, writtenCertificates::add);
    }

    private X509Certificate readCertificate(String nodeId) throws Exception {
        try (InputStream input = Files.newInputStream(directory.resolve("secrets/" + nodeId + ".pem"))) {
            return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
        }
    }
}
