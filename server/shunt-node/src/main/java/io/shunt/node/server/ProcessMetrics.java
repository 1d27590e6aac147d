package io.shunt.node.server;

import com.sun.management.OperatingSystemMXBean;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.transport.FileBackedValue;
import io.shunt.transport.TlsContexts;
import io.shunt.transport.TlsFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The gauges that describe a node's process: its JVM, its build and its certificates. */
final class ProcessMetrics {
    private static final Logger LOG = LoggerFactory.getLogger(ProcessMetrics.class);

    private ProcessMetrics() {}

    static void registerGauges(Metrics metrics, @Nullable TlsFiles tls) throws IOException {
        registerJvmGauges(metrics);
        metrics.registerGauge("build_info{build=\"" + BuildId.compute() + "\"}", () -> 1);
        if (tls != null) {
            registerExpiry(
                    metrics, "ca", List.of(tls.caCertificate()), () -> readExpiryEpochSeconds(tls.caCertificate()));
            registerExpiry(metrics, "node", List.of(tls.certificate(), tls.privateKey()), () -> {
                // While this throws, the listeners keep the previous certificate too.
                var _ = TlsContexts.createForHttpListener(tls);
                return readExpiryEpochSeconds(tls.certificate());
            });
        }
    }

    private static void registerJvmGauges(Metrics metrics) {
        var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        metrics.registerGauge("process_cpu_seconds_total", () -> system.getProcessCpuTime() / 1e9);
        metrics.registerGauge(
                "jvm_heap_used_bytes",
                () -> Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory());
        metrics.registerGauge(
                "jvm_compilation_seconds_total",
                () -> ManagementFactory.getCompilationMXBean().getTotalCompilationTime() / 1e3);
        ManagementFactory.getGarbageCollectorMXBeans().forEach(collector -> {
            String label = "{collector=\"" + collector.getName() + "\"}";
            metrics.registerGauge("jvm_gc_collections_total" + label, collector::getCollectionCount);
            metrics.registerGauge("jvm_gc_seconds_total" + label, () -> collector.getCollectionTime() / 1e3);
        });
    }

    private static void registerExpiry(Metrics metrics, String label, List<Path> files, Supplier<Double> loader) {
        var epochSeconds = new FileBackedValue<>(files, loader);
        metrics.registerGauge("certificate_expiry_timestamp_seconds{certificate=\"" + label + "\"}", epochSeconds::get);
    }

    private static double readExpiryEpochSeconds(Path file) {
        try (InputStream input = Files.newInputStream(file)) {
            var certificate =
                    (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
            Instant expiry = certificate.getNotAfter().toInstant();
            if (expiry.isBefore(Instant.now())) {
                LOG.error(
                        "The certificate in file={} expired at {}, so peers refuse it. Renew it with `shunt cluster init`",
                        file,
                        expiry);
            }
            return (double) expiry.getEpochSecond();
        } catch (IOException | CertificateException e) {
            throw new UncheckedIOException("cannot read the certificate in file=" + file, new IOException(e));
        }
    }
}
