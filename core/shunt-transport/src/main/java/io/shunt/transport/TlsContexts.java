package io.shunt.transport;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/** TLS 1.3 for each kind of connection. Netty uses BoringSSL if it is on the class path, as it is on a node, and otherwise the JDK. */
final class TlsContexts {
    private TlsContexts() {}

    /** A node is verified by the id in its certificate, so its address can change. */
    static SslContext createForNodeConnector(TlsFiles files) {
        return build(SslContextBuilder.forClient()
                .keyManager(files.certificate().toFile(), files.privateKey().toFile())
                .trustManager(files.caCertificate().toFile())
                .endpointIdentificationAlgorithm(null));
    }

    static SslContext createForNodeListener(TlsFiles files) {
        return build(createServerBuilder(files)
                .trustManager(files.caCertificate().toFile())
                .clientAuth(ClientAuth.REQUIRE));
    }

    /** A client verifies that the certificate names the host that it connects to. */
    static SslContext createForClientConnector(Path caCertificate) {
        return build(SslContextBuilder.forClient()
                .trustManager(caCertificate.toFile())
                .endpointIdentificationAlgorithm("HTTPS"));
    }

    static SslContext createForClientListener(TlsFiles files) {
        return build(createServerBuilder(files));
    }

    /** Returns the subject of the certificate of {@code nodeId}. */
    static String formatSubject(String nodeId) {
        return "CN=" + nodeId;
    }

    static void verifyNodeId(SSLSession session, String nodeId) throws SSLPeerUnverifiedException {
        String subject = ((X509Certificate) session.getPeerCertificates()[0])
                .getSubjectX500Principal()
                .getName();
        if (!subject.equals(formatSubject(nodeId))) {
            throw new SSLPeerUnverifiedException("the certificate has subject=" + subject + ", expected CN=" + nodeId);
        }
    }

    private static SslContextBuilder createServerBuilder(TlsFiles files) {
        return SslContextBuilder.forServer(
                files.certificate().toFile(), files.privateKey().toFile());
    }

    private static SslContext build(SslContextBuilder builder) {
        try {
            return builder.protocols("TLSv1.3").build();
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
    }
}
