package io.shunt.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The event loops of a coordinator verify their peers concurrently, against one set of keys. */
class RevokedCertificatesTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(TestProcess.TIMEOUT_SECONDS);

    @Test
    void doesNotReloadTheKeysWhileAnotherThreadSearchesThem(@TempDir Path directory) throws Exception {
        CertificateAuthority authority = CertificateAuthority.openOrCreate(directory);
        TlsFiles files = authority.issue("lost", List.of());
        Certificate certificate;
        try (InputStream input = Files.newInputStream(files.certificate())) {
            certificate = CertificateFactory.getInstance("X.509").generateCertificate(input);
        }
        var revoked = new RevokedCertificates(files.caCertificate());
        var searchStarted = new CompletableFuture<Void>();
        var searchResumed = new CompletableFuture<Void>();
        FutureTask<Void> search = createVerification(revoked, certificate, () -> {
            searchStarted.complete(null);
            searchResumed.join();
        });
        FutureTask<Void> reload = createVerification(revoked, certificate, () -> {});

        Thread.ofPlatform().daemon().start(search);
        assertThat(searchStarted).succeedsWithin(TIMEOUT);
        authority.revoke("lost");
        Thread reloader = Thread.ofPlatform().daemon().start(reload);
        TestProcess.waitUntil(() -> reload.isDone() || reloader.getState() == Thread.State.BLOCKED);
        searchResumed.complete(null);

        // The search started before the revocation, so it finds the key only in a set that changed under it.
        assertThat(search).succeedsWithin(TIMEOUT);
        assertThat(reload)
                .failsWithin(TIMEOUT)
                .withThrowableThat()
                .withCauseInstanceOf(SSLPeerUnverifiedException.class);
    }

    /** {@code beforeSearch} runs after the revocation file was read. */
    private static FutureTask<Void> createVerification(
            RevokedCertificates revoked, Certificate certificate, Runnable beforeSearch) {
        var session = (SSLSession) Proxy.newProxyInstance(
                RevokedCertificatesTest.class.getClassLoader(), new Class<?>[] {SSLSession.class}, (_, method, _) -> {
                    beforeSearch.run();
                    return method.getName().equals("getPeerCertificates") ? new Certificate[] {certificate} : null;
                });
        return new FutureTask<>(() -> {
            revoked.verifyPeer(session);
            return null;
        });
    }
}
