package io.shunt.transport;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * The TLS context for each kind of connection. A renewed certificate applies from the next connection. Netty uses
 * BoringSSL if it is on the class path, as it is on a node, and otherwise the JDK.
 */
public final class TlsContexts {
    private static final String TLS_1_3 = "TLSv1.3";

    private TlsContexts() {}

    /** A node is verified by the id in its certificate, so its address can change. */
    static Supplier<SslContext> createForNodeConnector(TlsFiles files) {
        return watchFiles(
                files.listPaths(),
                () -> SslContextBuilder.forClient()
                        .protocols(TLS_1_3)
                        .keyManager(
                                files.certificate().toFile(), files.privateKey().toFile())
                        .trustManager(files.caCertificate().toFile())
                        .endpointIdentificationAlgorithm(null));
    }

    static Supplier<SslContext> createForNodeListener(TlsFiles files) {
        return watchFiles(
                files.listPaths(),
                () -> createServerBuilder(files)
                        .protocols(TLS_1_3)
                        .trustManager(files.caCertificate().toFile())
                        .clientAuth(ClientAuth.REQUIRE));
    }

    /** A client verifies that the certificate names the host that it connects to. */
    static Supplier<SslContext> createForClientConnector(Path caCertificate) {
        return watchFiles(
                List.of(caCertificate),
                () -> SslContextBuilder.forClient()
                        .protocols(TLS_1_3)
                        .trustManager(caCertificate.toFile())
                        .endpointIdentificationAlgorithm("HTTPS"));
    }

    static Supplier<SslContext> createForClientListener(TlsFiles files) {
        return watchFiles(files.listPaths(), () -> createServerBuilder(files).protocols(TLS_1_3));
    }

    /** HTTP callers may also use TLS 1.2. */
    public static Supplier<SslContext> createForHttpListener(TlsFiles files) {
        return watchFiles(files.listPaths(), () -> createServerBuilder(files));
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

    private static Supplier<SslContext> watchFiles(List<Path> files, Supplier<SslContextBuilder> builder) {
        return new FileBackedValue<>(files, () -> {
            try {
                return builder.get().build();
            } catch (SSLException e) {
                throw new UncheckedIOException(e);
            }
        });
    }
}
