package io.shunt.launcher;

import static java.util.Objects.requireNonNull;

import io.shunt.node.config.Address;
import io.shunt.node.config.ClusterFile;
import io.shunt.node.config.MemberConfig;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.file.DurableFiles;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.transport.CertificateAuthority;
import io.shunt.transport.TlsFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Generates the secrets of a cluster. */
final class Secrets {

    private Secrets() {}

    /** Returns the token in this file, which it first creates if that is missing. */
    static String readOrCreateToken(Path file) throws IOException {
        if (!Files.exists(file)) {
            DurableFiles.createDirectories(requireNonNull(file.getParent()));
            DurableFiles.replace(file, Tokens.generateToken() + "\n");
        }
        return Files.readString(file).strip();
    }

    /** Creates the cluster secret and, with TLS, the authority and each member's certificate, unless they are current. Returns the certificates that it has written. */
    static List<Path> createMissing(ClusterFile file) throws IOException {
        List<Path> certificates = new ArrayList<>();
        readOrCreateToken(file.getClusterSecretFile());
        if (file.config().tls()) {
            CertificateAuthority authority = CertificateAuthority.openOrCreate(file.getSecretsDirectory());
            if (authority.renewOwnCertificateIfDue()) {
                certificates.add(file.getSecretsDirectory().resolve(TlsFiles.CA_CERTIFICATE_NAME));
            }
            for (MemberConfig member : file.config().members()) {
                Stream<String> sharedNames =
                        member.role() == NodeRole.COORDINATOR ? file.config().sharedNames().stream() : Stream.empty();
                List<String> hosts = Stream.concat(member.listAddresses().map(Address::host), sharedNames)
                        .distinct()
                        .toList();
                if (!authority.hasCurrentCertificate(member.id(), hosts)) {
                    authority.issue(member.id(), hosts);
                    certificates.add(TlsFiles.locate(file.getSecretsDirectory(), member.id())
                            .certificate());
                }
            }
        }
        return certificates;
    }
}
