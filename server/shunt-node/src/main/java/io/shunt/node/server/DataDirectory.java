package io.shunt.node.server;

import io.shunt.protocol.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A node's data directory, which one process at a time can open, and only under the node id that created it. */
final class DataDirectory implements AutoCloseable {
    private final FileChannel lockFile;

    DataDirectory(Path directory, String nodeId) throws IOException {
        DurableFiles.createDirectories(directory);
        lockFile =
                FileChannel.open(directory.resolve("node.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            if (lockFile.tryLock() == null) {
                throw new IOException(directory + " is in use by another process");
            }
            checkOwner(directory, nodeId);
        } catch (IOException e) {
            lockFile.close();
            throw e;
        }
    }

    private static void checkOwner(Path directory, String nodeId) throws IOException {
        Path idFile = directory.resolve("node.id");
        String content = Files.exists(idFile) ? Files.readString(idFile).replace("\0", "") : "";
        String ownerId = content.strip();
        // Power loss or a bad disk can leave the file empty, zeroed or truncated. An intact one ends with a line break.
        if (ownerId.isEmpty() || nodeId.startsWith(content)) {
            DurableFiles.replace(idFile, nodeId + "\n");
        } else if (!ownerId.equals(nodeId)) {
            throw new IOException("%s holds the data of node %s, expected %s".formatted(directory, ownerId, nodeId));
        }
    }

    @Override
    public void close() throws IOException {
        lockFile.close();
    }
}
