package io.shunt.node.server;

import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.transport.FileBackedValue;
import io.shunt.transport.TlsFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.JarURLConnection;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The gauges that describe a node's process: its JVM, its build and its certificates. */
final class ProcessMetrics {
    private static final Logger LOG = LoggerFactory.getLogger(ProcessMetrics.class);

    private ProcessMetrics() {}

    static void registerGauges(Metrics metrics, @Nullable TlsFiles tls) throws IOException {
        registerJvmGauges(metrics);
        metrics.registerGauge("build_info{build=\"" + computeBuildId() + "\"}", () -> 1);
        if (tls != null) {
            registerExpiry(metrics, "ca", tls.caCertificate());
            registerExpiry(metrics, "node", tls.certificate());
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

    /** Returns the version, and a checksum of the jar's classes that depends neither on their order nor on their times. */
    private static String computeBuildId() throws IOException {
        URL classFile = requireNonNull(ProcessMetrics.class.getResource("ProcessMetrics.class"));
        if (!(classFile.openConnection() instanceof JarURLConnection connection)) {
            return "unpackaged";
        }
        connection.setUseCaches(false);
        try (JarFile jar = connection.getJarFile()) {
            long checksum = jar.stream()
                    .filter(entry -> !entry.getName().startsWith("META-INF/"))
                    .mapToLong(JarEntry::getCrc)
                    .sum();
            return "%s+%08x".formatted(ProcessMetrics.class.getPackage().getImplementationVersion(), (int) checksum);
        }
    }

    private static void registerExpiry(Metrics metrics, String label, Path file) {
        var epochSeconds = new FileBackedValue<>(List.of(file), () -> readExpiryEpochSeconds(file));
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
