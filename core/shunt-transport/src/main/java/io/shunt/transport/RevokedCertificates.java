package io.shunt.transport;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PublicKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.Set;
import java.util.stream.Collectors;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** The certificates that a node refuses. They are compared by key, because one ECDSA signature has several encodings. */
record RevokedCertificates(Set<PublicKey> keys) {
    /** Reads {@link TlsFiles#getRevocationFile}. A malformed file is an error, so that it cannot undo a revocation. */
    static RevokedCertificates read(@Nullable TlsFiles tls) {
        if (tls == null || Files.notExists(tls.getRevocationFile())) {
            return new RevokedCertificates(Set.of());
        }
        Path file = tls.getRevocationFile();
        try (InputStream input = Files.newInputStream(file)) {
            return new RevokedCertificates(CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
                    .map(Certificate::getPublicKey)
                    .collect(Collectors.toSet()));
        } catch (IOException | CertificateException e) {
            throw new UncheckedIOException(
                    "cannot read the certificates in file=" + file + ": " + e.getMessage(), new IOException(e));
        }
    }

    void verifyPeer(SSLSession session) throws SSLPeerUnverifiedException {
        if (keys.contains(session.getPeerCertificates()[0].getPublicKey())) {
            throw new SSLPeerUnverifiedException("the certificate of " + session.getPeerPrincipal() + " is revoked");
        }
    }
}
