package io.shunt.transport;

import java.nio.file.Path;
import java.util.List;

/** The PEM files of one node: the cluster's CA certificate, and the node's certificate and PKCS #8 key. */
public record TlsFiles(Path caCertificate, Path certificate, Path privateKey) {
    public static final String CA_CERTIFICATE_NAME = "ca.pem";

    /** Returns the paths at which {@link CertificateAuthority} writes the files of {@code nodeId}. */
    public static TlsFiles locate(Path directory, String nodeId) {
        return new TlsFiles(
                directory.resolve(CA_CERTIFICATE_NAME),
                directory.resolve(nodeId + ".pem"),
                directory.resolve(nodeId + ".key"));
    }

    List<Path> listPaths() {
        return List.of(caCertificate, certificate, privateKey);
    }

    public Path getRevocationFile() {
        return locateRevocationFile(caCertificate);
    }

    /** Returns the optional PEM file of the certificates that nodes and clients refuse. */
    static Path locateRevocationFile(Path caCertificate) {
        return caCertificate.resolveSibling("ca.revoked");
    }
}
