package io.shunt.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.shunt.protocol.file.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Files that name the nodes that restart commands have drained, because before cluster version 7 the catalog cannot tell these drains from the operator's.
 * A command locks its file, so a file without a lock is that of a command that has ended without undoing its drain.
 */
final class DrainRecords {
    private final Path directory;
    private final String filePrefix;

    DrainRecords(Path directory, long catalogId) {
        this.directory = directory;
        filePrefix = "restart-%016x-".formatted(catalogId);
    }

    /** Closing it only releases the lock. */
    record LockedRecord(Path file, FileChannel channel) implements Closeable {
        @Override
        public void close() throws IOException {
            channel.close();
        }
    }

    /** The record is durable when this returns. Delete its file once the drain is undone. */
    LockedRecord createRecord(List<String> nodeIds) throws IOException {
        Files.createDirectories(directory);
        Path file = directory.resolve(filePrefix + UUID.randomUUID() + ".drains");
        DurableFiles.replace(file, String.join("\n", nodeIds));
        FileChannel channel = FileChannel.open(file, WRITE);
        try {
            channel.lock();
        } catch (IOException e) {
            channel.close();
            throw e;
        }
        return new LockedRecord(file, channel);
    }

    /** Passes each record without a lock to {@code undoDrain}, and deletes it unless that throws. Returns whether a record has a lock. */
    boolean undoAbandonedDrains(Consumer<List<String>> undoDrain) throws IOException {
        if (!Files.isDirectory(directory)) {
            return false;
        }
        boolean hasLockedRecord = false;
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, filePrefix + "*.drains")) {
            for (Path file : files) {
                try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
                    if (channel.tryLock() != null) {
                        byte[] content = Channels.newInputStream(channel).readAllBytes();
                        undoDrain.accept(new String(content, UTF_8).lines().toList());
                        Files.delete(file);
                    } else {
                        hasLockedRecord = true;
                    }
                } catch (OverlappingFileLockException _) {
                    hasLockedRecord = true;
                } catch (NoSuchFileException _) {
                    // The record's command has just ended.
                }
            }
        }
        return hasLockedRecord;
    }
}
