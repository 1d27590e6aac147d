package io.shunt.cli.cluster;

import com.google.protobuf.InvalidProtocolBufferException;
import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.cli.ConnectionOptions;
import io.shunt.client.ShuntClient;
import io.shunt.protocol.DurableFiles;
import io.shunt.protocol.wire.BackupPage;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.GetBackupPage;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code shunt catalog}. A backup is a sequence of length-delimited {@link BackupPage}s, each with a format version. */
@Command(name = "catalog", description = "Backs up and restores every rule version.")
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
            DurableFiles.replace(file, temporaryFile -> version.set(writePages(client, temporaryFile)));
        }
        spec.commandLine().getOut().println("Wrote the catalog up to version " + version + " to " + file);
    }

    /** Returns the backup's newest version. */
    private static long writePages(ShuntClient client, Path file) throws IOException {
        try (OutputStream output = Files.newOutputStream(file)) {
            long version = 0;
            BackupPage page;
            do {
                var request = CatalogRequest.newBuilder()
                        .setGetBackupPage(GetBackupPage.newBuilder().setAfterVersion(version));
                CatalogResponse response =
                        client.callCatalog(request.build(), PAGE_TIMEOUT).join();
                page = BackupPage.parseFrom(response.getPayload());
                page.writeDelimitedTo(output);
                version = response.getVersion();
            } while (!page.getIsLast());
            return version;
        }
    }

    @Command(name = "restore", description = "Restores a backup into a catalog that has no rule version yet.")
    void restoreBackup(@Parameters(paramLabel = "FILE") Path file, @Mixin ConnectionOptions connection)
            throws IOException {
        // The first pass refuses a truncated file before anything changes.
        long backupVersion = readPages(file, _ -> {});
        try (ShuntClient client = connection.createClient()) {
            readPages(file, page -> restorePage(client, page, backupVersion));
        }
    }

    private void restorePage(ShuntClient client, BackupPage page, long backupVersion) {
        var request = CatalogRequest.newBuilder().setRestoreBackupPage(true).setPayload(page.toByteString());
        long version = client.callCatalog(request.build(), PAGE_TIMEOUT).join().getVersion();
        if (!page.getIsLast()) {
            return;
        }
        if (version > backupVersion) {
            throw new ShuntException(
                    ErrorCode.VERSION_CONFLICT,
                    "the catalog has version %d, which follows the backup; to return to the backup's rules, run: shunt rules rollback %d"
                            .formatted(version, backupVersion));
        }
        spec.commandLine().getOut().println("Restored the catalog up to version " + version);
    }

    /** Returns the backup's newest version, which is its number of versions. */
    private static long readPages(Path file, Consumer<BackupPage> onPage) throws IOException {
        try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
            long versionCount = 0;
            BackupPage page;
            do {
                page = BackupPage.parseDelimitedFrom(input);
                if (page == null) {
                    throw new IOException(file + " ends before the last page of a backup");
                }
                onPage.accept(page);
                versionCount += page.getVersionsCount();
            } while (!page.getIsLast());
            return versionCount;
        } catch (InvalidProtocolBufferException e) {
            throw new IOException(file + " is truncated or is not a catalog backup", e);
        }
    }
}
