package io.shunt.transport;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.HashSet;
import java.util.Set;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * The certificates that a node or client refuses. They are compared by key, because one ECDSA signature has several
 * encodings. Each check reads the file again if its size has changed. Thread-safe, because event loops share it.
 */
final class RevokedCertificates {
    private final @Nullable Path file;
    private final Set<PublicKey> keys = new HashSet<>();
    private long fileBytes;

    /** Reads the revocation file beside {@code caCertificate}, which is null without TLS. */
    RevokedCertificates(@Nullable Path caCertificate) {
        file = caCertificate == null ? null : TlsFiles.locateRevocationFile(caCertificate);
        readIfChanged();
    }

    static RevokedCertificates openForNode(NodeCredentials node) {
        return new RevokedCertificates(node.tls() == null ? null : node.tls().caCertificate());
    }

    synchronized void verifyPeer(SSLSession session) throws SSLPeerUnverifiedException {
        readIfChanged();
        if (keys.contains(session.getPeerCertificates()[0].getPublicKey())) {
            throw new SSLPeerUnverifiedException("the certificate of " + session.getPeerPrincipal() + " is revoked");
        }
    }

    /** Returns the number of revoked keys, which only grows. */
    synchronized int countKeys() {
        readIfChanged();
        return keys.size();
    }

    /** A malformed file is an error, so that it cannot undo a revocation. */
    private void readIfChanged() {
        long currentBytes = file == null ? 0 : file.toFile().length();
        if (currentBytes == 0 || currentBytes == fileBytes) {
            return;
        }
        try (InputStream input = Files.newInputStream(requireNonNull(file))) {
            CertificateFactory.getInstance("X.509")
                    .generateCertificates(input)
                    .forEach(certificate -> keys.add(certificate.getPublicKey()));
            fileBytes = currentBytes;
        } catch (IOException | CertificateException e) {
            throw new UncheckedIOException(
                    "cannot read the certificates in file=" + file + ": " + e.getMessage(), new IOException(e));
        }
    }
}
