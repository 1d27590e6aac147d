package io.shunt.cli.cluster;

import com.google.protobuf.InvalidProtocolBufferException;
import io.shunt.catalog.backup.BackupSections;
import io.shunt.catalog.backup.BackupSummaries;
import io.shunt.catalog.backup.Backups;
import io.shunt.cli.ConnectionOptions;
import io.shunt.client.ShuntClient;
import io.shunt.client.WireClient;
import io.shunt.protocol.KeptScorerVersions;
import io.shunt.protocol.file.DurableFiles;
import io.shunt.protocol.wire.BackupPage;
import io.shunt.protocol.wire.BackupSummary;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.GetBackupPage;
import io.shunt.protocol.wire.RestoreOptions;
import io.shunt.protocol.wire.ScorerVersion;
import io.shunt.protocol.wire.StoredVersion;
import io.shunt.protocol.wire.VersionInfo;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code shunt catalog}. A backup is a sequence of length-delimited {@link BackupPage}s, each with a format version. */
@Command(
        name = "catalog",
        description = "Backs up, restores and recovers the catalog.",
        subcommands = RecoverCommand.class)
public final class CatalogCommand {
    private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(60);

    @Spec
    private CommandSpec spec;

    @Command(
            name = "backup",
            description =
                    "Writes a backup while the cluster runs. An existing file is replaced only by a complete backup.")
    void writeBackup(@Parameters(paramLabel = "FILE") Path file, @Mixin ConnectionOptions connection)
            throws IOException {
        var version = new AtomicLong();
        try (ShuntClient client = connection.createClient()) {
            DurableFiles.replace(
                    DurableFiles.resolveOutputFile(file),
                    temporaryFile -> version.set(writePages(client, temporaryFile)));
        }
        getOut().println("Wrote the catalog up to version " + version + " to " + file);
    }

    /** Returns the backup's newest version. */
    private static long writePages(ShuntClient client, Path file) throws IOException {
        try (OutputStream output = Files.newOutputStream(file)) {
            for (GetBackupPage section : BackupSections.listRequests()) {
                copyPage(client, section, output);
            }
            long version = 0;
            BackupPage page;
            do {
                page = copyPage(
                        client,
                        GetBackupPage.newBuilder().setAfterVersion(version).build(),
                        output);
                version = page.getVersionsList().getLast().getInfo().getVersion();
            } while (!page.getIsLast());
            return version;
        }
    }

    private static BackupPage copyPage(ShuntClient client, GetBackupPage selection, OutputStream output)
            throws IOException {
        BackupPage page = BackupPage.parseFrom(WireClient.of(client)
                .callCatalog(
                        CatalogRequest.newBuilder().setGetBackupPage(selection).build(), PAGE_TIMEOUT)
                .join()
                .getPayload());
        Backups.addChecksum(page).writeDelimitedTo(output);
        return page;
    }

    @Command(
            name = "restore",
            description = {
                "Restores a backup into a catalog that has no rule version yet.",
                "Stations, tokens and the highest version come from the surviving nodes. If none survive, pass --version-floor."
            })
    void restoreBackup(
            @Parameters(paramLabel = "FILE") Path file,
            @Mixin ConnectionOptions connection,
            @Option(
                            names = "--version-floor",
                            paramLabel = "N",
                            description =
                                    "At least the highest version that the backup's cluster ever published. It also replaces every token with a new admin token.")
                    @Nullable
                    Long versionFloor,
            @Option(
                            names = "--new-token-file",
                            paramLabel = "FILE",
                            description =
                                    "With --version-floor: the file to create for the new token. With --dir, the default replaces the directory's token.")
                    @Nullable
                    Path newTokenFile)
            throws IOException, InterruptedException {
        // The first pass refuses a truncated or corrupt file before anything changes.
        BackupSummary.Builder summaryBuilder = BackupSummary.newBuilder();
        readPages(file, page -> BackupSummaries.addPage(summaryBuilder, page));
        BackupSummary summary = summaryBuilder.build();
        if (versionFloor == null) {
            if (newTokenFile != null) {
                throw new IllegalArgumentException("--new-token-file needs --version-floor");
            }
            restorePages(file, summary, connection, RestoreOptions.newBuilder());
        } else {
            TokenReplacement.replaceTokens(
                    "--version-floor",
                    newTokenFile,
                    connection.getDirectory(),
                    getOut(),
                    grant -> restorePages(
                            file,
                            summary,
                            connection,
                            RestoreOptions.newBuilder()
                                    .setVersionFloor(versionFloor)
                                    .setNewToken(grant)));
        }
    }

    @Command(
            name = "accept-loss",
            description =
                    "Permits sweeps and recalls of scans from before a forced recovery. They omit any station that it lost.")
    void acceptLoss(@Mixin ConnectionOptions connection) throws IOException {
        try (ShuntClient client = connection.createClient()) {
            var _ = WireClient.of(client)
                    .callCatalog(CatalogRequest.newBuilder().setAcceptLoss(true).build(), PAGE_TIMEOUT)
                    .join();
        }
        getOut().println("Sweeps and recalls of earlier scans are permitted");
    }

    private void restorePages(
            Path file, BackupSummary summary, ConnectionOptions connection, RestoreOptions.Builder options)
            throws IOException {
        var activeVersion = new AtomicLong();
        var scorers = new AtomicReference<>(ScorerVersion.getDefaultInstance());
        try (ShuntClient client = connection.createClient()) {
            readPages(file, page -> {
                scorers.set(KeptScorerVersions.listVersions(page.getTopology()).getFirst());
                // Only the last page applies the options, and a request with a new token waits for the token leases.
                var request = CatalogRequest.newBuilder()
                        .setRestoreBackupPage(
                                page.getIsLast()
                                        ? options
                                        : options.clone().clearNewToken().setSummary(summary))
                        .setPayload(page.toByteString());
                activeVersion.set(WireClient.of(client)
                        .callCatalog(request.build(), PAGE_TIMEOUT)
                        .join()
                        .getVersion());
            });
        }
        getOut().println("Restored the catalog up to version " + summary.getLastVersion());
        if (activeVersion.get() > summary.getLastVersion()) {
            getOut().println("Any later rule changes are lost. The backup's rules are active as version "
                    + activeVersion);
        }
        if (scorers.get().getIsPublished()) {
            getOut().printf(
                            "The backup lacks the code of its scorer_digest=%s. If shunt scorers status shows it as active on workers that lack it, publish it again%n",
                            KeptScorerVersions.formatDigest(scorers.get().getDigest()));
        }
    }

    private static void readPages(Path file, Consumer<BackupPage> onPage) throws IOException {
        try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
            VersionInfo previous = VersionInfo.getDefaultInstance();
            BackupPage page;
            do {
                page = BackupPage.parseDelimitedFrom(input);
                if (page == null || (page.getVersionsCount() == 0 && !BackupSections.isSection(page))) {
                    throw new IOException(file + " ends before the last page of a backup");
                }
                page = Backups.removeChecksum(page);
                for (StoredVersion stored : page.getVersionsList()) {
                    // Only the catalog can expand a mask.
                    if (page.getDeletionMask().isEmpty()) {
                        Backups.checkFollows(stored, previous);
                    }
                    previous = stored.getInfo();
                }
                onPage.accept(page);

            } while (!page.getIsLast());
        } catch (InvalidProtocolBufferException e) {
            throw new IOException(file + " is truncated or is not a catalog backup", e);
        }
    }

    private PrintWriter getOut() {
        return spec.commandLine().getOut();
    }
}
