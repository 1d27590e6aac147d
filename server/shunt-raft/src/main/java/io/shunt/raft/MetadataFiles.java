package io.shunt.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.shunt.protocol.file.DurableFiles;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rolls back failed writes of Ratis's metadata: Ratis 3.3.1 renames its temporary file over the previous version even if
 * the write failed. A hard link retains the last term and vote that the replica acted on, without an additional sync.
 * Not thread-safe.
 */
final class MetadataFiles {
    private static final Logger LOG = LoggerFactory.getLogger(MetadataFiles.class);

    private final Path logDirectory;
    private final Path termFile;
    private final Path backupFile;

    MetadataFiles(Path logDirectory) {
        this.logDirectory = logDirectory;
        termFile = logDirectory.resolve("raft-meta");
        backupFile = logDirectory.resolve("raft-meta.backup");
    }

    /** Keeps a stored term of at least {@code minTerm}, and its vote. */
    void raiseTerm(long minTerm) throws IOException {
        Properties stored = new Properties();
        if (!Files.notExists(termFile)) {
            stored.load(new StringReader(readTermAndVote()));
        }
        if (Long.parseLong(stored.getProperty("term", "0")) < minTerm) {
            DurableFiles.replace(termFile, "#\nterm=" + minTerm + "\nvotedFor=\n");
        }
    }

    String readTermAndVote() throws IOException {
        return Files.readString(termFile, ISO_8859_1);
    }

    /** Returns false, and keeps the previous backup, if the term file is truncated. The caller syncs the directory. */
    boolean backUpTermAndVote() throws IOException {
        return linkIfComplete(termFile, backupFile);
    }

    /** Must not run while a Ratis server has the directory open. */
    void recoverFiles() throws IOException {
        if (!Files.exists(termFile)) {
            return;
        }
        if (!backUpTermAndVote()) {
            restoreTermAndVote();
        }
        // The group's members are fixed, and every start supplies them.
        Files.deleteIfExists(logDirectory.resolve("raft-meta.bootstrap"));
        Path configurationFile = logDirectory.resolve("raft-meta.conf");
        if (Files.exists(configurationFile) && !isConfigurationComplete(configurationFile)) {
            LOG.warn("deleting the truncated file {}", configurationFile);
            Files.delete(configurationFile);
        }
        DurableFiles.sync(logDirectory);
    }

    private void restoreTermAndVote() throws IOException {
        if (Files.exists(backupFile) && linkIfComplete(backupFile, termFile)) {
            LOG.warn("restored the truncated file {} from {}", termFile, backupFile);
            return;
        }
        try (Stream<Path> paths = Files.list(logDirectory)) {
            // The first write failed. Ratis formats an empty directory again.
            if (paths.allMatch(termFile::equals)) {
                Files.delete(termFile);
            }
        }
    }

    /** Validates the link, not {@code source}, which Ratis may replace concurrently. */
    private boolean linkIfComplete(Path source, Path target) throws IOException {
        Path link = logDirectory.resolve("raft-meta.link");
        Files.deleteIfExists(link);
        String content = Files.readString(Files.createLink(link, source), ISO_8859_1);
        boolean isComplete = content.contains("\nterm=") && content.contains("\nvotedFor=") && content.endsWith("\n");
        if (isComplete) {
            Files.move(link, target, ATOMIC_MOVE);
        }
        // A rename between two links to one inode keeps both.
        Files.deleteIfExists(link);
        return isComplete;
    }

    private static boolean isConfigurationComplete(Path file) throws IOException {
        try {
            return LogEntryProto.parseFrom(Files.readAllBytes(file)).hasConfigurationEntry();
        } catch (InvalidProtocolBufferException _) {
            return false;
        }
    }
}
