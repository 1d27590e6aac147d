package io.shunt.cli.cluster;

import io.shunt.api.ScorerVersionStatus;
import io.shunt.cli.ConnectionOptions;
import io.shunt.cli.TextTable;
import io.shunt.client.ScorerAdmin;
import io.shunt.client.ShuntClient;
import io.shunt.node.FileScorerArchive;
import io.shunt.node.ScorerPackages;
import io.shunt.node.config.ClusterFile;
import io.shunt.node.config.DirectoryTrees;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code shunt scorers}. */
@Command(name = "scorers", description = "Publishes, activates and removes versions of the scorers.")
public final class ScorersCommand {
    private static final Duration TIMEOUT = Duration.ofSeconds(15);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    @Spec
    private CommandSpec spec;

    @Command(name = "status", description = "Prints each version of the scorers, with the workers that hold it.")
    void printStatus(@Mixin ConnectionOptions connection) throws IOException {
        try (ShuntClient client = connection.createClient()) {
            List<ScorerVersionStatus> versions =
                    client.getAdmin().getScorers().listVersions(TIMEOUT).join();
            TextTable table = new TextTable("DIGEST", "STATE", "HELD BY", "CONFIGURED ON", "SCORERS");
            versions.forEach(version -> table.addRow(
                    version.digest(),
                    describeState(version),
                    describeHolders(version),
                    version.configuredWorkerIds().size(),
                    describeScorers(version)));
            PrintWriter output = spec.commandLine().getOut();
            output.println(table.format().stripTrailing());
            versions.stream()
                    .filter(version -> !version.errorByWorkerId().isEmpty())
                    .forEach(version -> output.println(describeErrors(version)));
        }
    }

    @Command(
            name = "publish",
            description =
                    "Sends a version of the scorers to every worker, and waits until they have loaded it. It changes no score.")
    void publishScorers(
            @Parameters(
                            paramLabel = "FILE",
                            description =
                                    "A YAML file with a scorers list, such as the cluster file; or a package, whose name ends in .zip.")
                    Path file,
            @Option(
                            names = "--timeout-s",
                            paramLabel = "SECONDS",
                            defaultValue = "600",
                            description = "For the upload and the loading together. Default: ${DEFAULT-VALUE}.")
                    long timeoutSeconds,
            @Mixin ConnectionOptions connection)
            throws IOException, InterruptedException {
        Duration timeout = Duration.ofSeconds(
                Math.clamp(timeoutSeconds, 0, Duration.ofDays(1).toSeconds()));
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        Path directory = Files.createTempDirectory("shunt-scorers-");
        try (ShuntClient client = connection.createClient()) {
            ScorerAdmin admin = client.getAdmin().getScorers();
            Path packageFile = file.toString().endsWith(".zip") ? file : createPackage(file, directory);
            String digest = admin.publishVersion(packageFile, timeout).join();
            ScorerVersionStatus version = waitUntilLoaded(admin, digest, deadlineNanos);
            spec.commandLine()
                    .getOut()
                    .printf(
                            "Scorer digest %s is published, and held by %s: %s%n%s%n",
                            digest,
                            describeHolders(version),
                            describeScorers(version),
                            version.active()
                                    ? "It was active already, so the workers keep their copy of it."
                                    : "Try it with: shunt sweep --from 1h --scorer-digest %1$s%nActivate it with: shunt scorers activate %1$s"
                                            .formatted(digest));
        } finally {
            DirectoryTrees.delete(directory);
        }
    }

    private static Path createPackage(Path yamlFile, Path directory) throws IOException {
        Path packageFile = directory.resolve("package.zip");
        ScorerPackages.writePackage(
                new FileScorerArchive(directory)
                        .addVersion(
                                ClusterFile.readScorers(yamlFile, yamlFile.toString()),
                                yamlFile.toAbsolutePath().resolveSibling("")),
                packageFile);
        return packageFile;
    }

    private static ScorerVersionStatus waitUntilLoaded(ScorerAdmin admin, String digest, long deadlineNanos)
            throws IOException, InterruptedException {
        while (true) {
            // A status from just before the publication can lack the version.
            ScorerVersionStatus version = admin.listVersions(TIMEOUT).join().stream()
                    .filter(other -> other.digest().equals(digest) && other.published())
                    .findFirst()
                    .orElse(null);
            if (version != null && version.lackingWorkerIds().isEmpty()) {
                return version;
            }
            if (version != null && !version.errorByWorkerId().isEmpty()) {
                throw new IOException("%s%nThe workers keep trying. To stop that, run: shunt scorers remove %s"
                        .formatted(describeErrors(version), digest));
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IOException(
                        "digest=%s is published, but not every worker has loaded it; see: shunt scorers status"
                                .formatted(digest));
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    @Command(name = "activate", description = "Makes every later query use a version of the scorers.")
    void activateScorers(
            @Parameters(
                            paramLabel = "DIGEST",
                            arity = "0..1",
                            description =
                                    "From shunt scorers status. Default: the only new one that is published, or else configured on a worker.")
                    @Nullable
                    String requestedDigest,
            @Option(
                            names = "--allow-partial",
                            description =
                                    "Activate although some running workers lack it. They stop scoring until they have it.")
                    boolean allowsPartial,
            @Mixin ConnectionOptions connection)
            throws IOException {
        try (ShuntClient client = connection.createClient()) {
            ScorerAdmin admin = client.getAdmin().getScorers();
            List<ScorerVersionStatus> versions = admin.listVersions(TIMEOUT).join();
            String digest = requestedDigest != null ? requestedDigest : findNewDigest(versions);
            admin.activateVersion(digest, allowsPartial, TIMEOUT).join();
            spec.commandLine()
                    .getOut()
                    .println("Scorer digest " + digest + " is active"
                            + versions.stream()
                                    .filter(version -> version.digest().equalsIgnoreCase(digest))
                                    .map(version -> ": " + describeScorers(version))
                                    .collect(Collectors.joining()));
        }
    }

    @Command(name = "remove", description = "Makes the workers unload and delete an inactive version of the scorers.")
    void removeScorers(
            @Parameters(paramLabel = "DIGEST", description = "From shunt scorers status.") String digest,
            @Mixin ConnectionOptions connection)
            throws IOException {
        try (ShuntClient client = connection.createClient()) {
            client.getAdmin().getScorers().removeVersion(digest, TIMEOUT).join();
            spec.commandLine()
                    .getOut()
                    .println("Scorer digest " + digest
                            + " is removed. The workers unload it once no query can be using it.");
        }
    }

    /** Returns the digest that an operator means to activate, which is never one that is known to have been active. */
    static String findNewDigest(List<ScorerVersionStatus> versions) {
        ScorerVersionStatus active = versions.getFirst();
        List<ScorerVersionStatus> candidates = versions.stream()
                .filter(version -> version.published() && !version.hasBeenActive())
                .toList();
        // After a publication, the workers' cluster files are usually out of date.
        if (candidates.isEmpty() && !active.published()) {
            candidates = versions.stream()
                    .filter(version ->
                            !version.active() && !version.configuredWorkerIds().isEmpty())
                    .toList();
        }
        if (candidates.size() != 1) {
            throw new IllegalArgumentException(
                    candidates.isEmpty()
                            ? "no new version is published or configured; run shunt scorers publish first, or name a digest"
                            : "the workers have several inactive digests; name one of "
                                    + candidates.stream()
                                            .map(ScorerVersionStatus::digest)
                                            .toList());
        }
        ScorerVersionStatus version = candidates.getFirst();
        // A worker holds other scorers than its configured ones only if they have been active or published.
        if (version.hasBeenActive()
                || (!version.published()
                        && active.configuredWorkerIds().stream().anyMatch(version.holdingWorkerIds()::contains))) {
            throw new IllegalArgumentException(
                    "digest=%s was active earlier; restart the workers that are still configured with it, or name it to go back"
                            .formatted(version.digest()));
        }
        return version.digest();
    }

    private static String describeState(ScorerVersionStatus version) {
        if (version.active()) {
            return "active";
        }
        return version.published() ? "published" : version.kept() ? "previous" : "inactive";
    }

    private static String describeHolders(ScorerVersionStatus version) {
        int holderCount = version.holdingWorkerIds().size();
        return "%d of %d running workers"
                .formatted(holderCount, holderCount + version.lackingWorkerIds().size());
    }

    private static String describeErrors(ScorerVersionStatus version) {
        Map.Entry<String, String> first =
                version.errorByWorkerId().entrySet().iterator().next();
        return "digest=%s has failed on worker_count=%d, such as %s: %s"
                .formatted(
                        version.digest(),
                        version.errorByWorkerId().size(),
                        first.getKey(),
                        TextTable.escapeText(first.getValue()));
    }

    private static String describeScorers(ScorerVersionStatus version) {
        return version.names().stream()
                .map(name -> version.onDemandNames().contains(name) ? name + " (on_demand)" : name)
                .collect(Collectors.joining(", "));
    }
}
