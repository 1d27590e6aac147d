package io.shunt.launcher;

import io.shunt.catalog.TopologyChanges;
import io.shunt.node.config.ClusterFile;
import io.shunt.node.config.GroupConfig;
import io.shunt.protocol.Quorums;
import io.shunt.protocol.file.DurableFiles;
import io.shunt.transport.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Completes a cluster file that an operator wrote. A second run changes nothing that the first one created. */
public final class ClusterInitializer {
    private ClusterInitializer() {}

    /** Appends the missing sections, which keeps the operator's comments, and creates the missing secrets. {@code onCertificate} gets each new or renewed one. */
    public static ClusterFile initialize(Path path, @Nullable Quorums quorums, Consumer<Path> onCertificate)
            throws IOException {
        if (quorums != null && quorums.confirmsSingleCopy()) {
            throw new IllegalArgumentException(
                    "N=%d, W=1: expected W >= 2, so that a confirmed scan survives the loss of one disk"
                            .formatted(quorums.replicaCount()));
        }
        ClusterFile file = ClusterFile.read(path);
        if (file.config().members().size() > TopologyChanges.MAX_MEMBER_COUNT) {
            throw new IllegalArgumentException("%s has member_count=%d, expected at most %d"
                    .formatted(path, file.config().members().size(), TopologyChanges.MAX_MEMBER_COUNT));
        }
        Map<String, Object> additions = new TreeMap<>();
        if (file.config().replicaGroups().isEmpty()) {
            additions.put(
                    "replica_groups", GroupConfig.placeStations(file.config().members(), quorums));
        } else if (quorums != null) {
            throw new IllegalArgumentException(path + " already has replica_groups, whose quorums cannot change");
        }
        if (!additions.isEmpty()) {
            appendSections(path, additions);
            file = ClusterFile.read(path);
        }
        Secrets.createMissing(file).forEach(onCertificate);
        return file;
    }

    private static void appendSections(Path path, Map<String, Object> sections) throws IOException {
        DurableFiles.replace(path.toRealPath(), temporaryFile -> {
            Files.copy(path, temporaryFile, StandardCopyOption.REPLACE_EXISTING, StandardCopyOption.COPY_ATTRIBUTES);
            Files.writeString(
                    temporaryFile,
                    "\n# Written by shunt cluster init. Never edit the replica groups.\n"
                            + ClusterFile.formatYaml(sections),
                    StandardOpenOption.APPEND);
            try {
                ClusterFile.read(temporaryFile);
            } catch (IOException e) {
                throw new IOException(
                        "cannot append %s to %s; write it in block style, without these keys"
                                .formatted(sections.keySet(), path),
                        e);
            }
        });
    }

    /** Revokes the certificate of {@code nodeId}, issues another if it is still a member, and returns the revocation file. */
    public static Path revokeCertificate(ClusterFile file, String nodeId) throws IOException {
        if (!file.config().tls()) {
            throw new IllegalArgumentException(file.path() + " has tls=false, so its nodes have no certificates");
        }
        Path revocationFile =
                CertificateAuthority.openOrCreate(file.getSecretsDirectory()).revoke(nodeId);
        Secrets.createMissing(file);
        return revocationFile;
    }
}
