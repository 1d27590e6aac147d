package io.shunt.node.server;

import io.shunt.protocol.Topology;
import io.shunt.protocol.file.DurableFiles;
import io.shunt.protocol.file.MarkerFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's data directory, which one process at a time can open, and only under the node id that created it. */
final class DataDirectory implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);
    private static final List<String> ID_FILE_NAMES = List.of("node.id", "node.id.copy");

    private final FileChannel lockFile;
    private final boolean isNew;

    DataDirectory(Path directory, String nodeId) throws IOException {
        isNew = Files.notExists(directory.resolve("node.lock"));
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

    /** Returns whether no process has opened the directory before. */
    boolean isNew() {
        return isNew;
    }

    /** Damage can turn one id into another, so the marker decides unless both files agree. Without a marker, either file suffices. */
    private static void checkOwner(Path directory, String nodeId) throws IOException {
        Map<Path, String> contentByFile = new LinkedHashMap<>();
        ID_FILE_NAMES.stream().map(directory::resolve).forEach(file -> contentByFile.put(file, readIdFile(file)));
        boolean isOwner = contentByFile.values().stream().map(String::strip).anyMatch(nodeId::equals);
        var ownerMarker = new MarkerFile(directory, "node.owner-");
        String markedId = ownerMarker.readValue();
        if (markedId != null && !haveSameIntactId(List.copyOf(contentByFile.values()))) {
            if (!nodeId.equals(markedId)) {
                throw createOwnerException(directory, markedId, nodeId);
            }
            isOwner = true;
        }
        for (Map.Entry<Path, String> entry : contentByFile.entrySet()) {
            String ownerId = entry.getValue().strip();
            // Power loss or a bad disk can leave a file empty, zeroed or truncated. An intact one ends with a line
            // break.
            if (!isOwner && Topology.NAME_PATTERN.matcher(ownerId).matches() && !nodeId.startsWith(entry.getValue())) {
                throw createOwnerException(directory, ownerId, nodeId);
            }
        }
        for (Map.Entry<Path, String> entry : contentByFile.entrySet()) {
            if (!entry.getValue().equals(nodeId + "\n")) {
                try {
                    DurableFiles.replace(entry.getKey(), nodeId + "\n");
                } catch (IOException e) {
                    if (!isOwner) {
                        throw e;
                    }
                    LOG.warn("Cannot write file {}; the next start retries", entry.getKey(), e);
                }
            }
        }
        if (!nodeId.equals(markedId)) {
            try {
                ownerMarker.writeValue(nodeId);
            } catch (IOException e) {
                LOG.warn("Cannot create file {}{}; the next start retries", ownerMarker.prefix(), nodeId, e);
            }
        }
    }

    private static boolean haveSameIntactId(List<String> contents) {
        return contents.getFirst().equals(contents.getLast())
                && contents.getFirst().matches(Topology.NAME_PATTERN.pattern() + "\n");
    }

    private static IOException createOwnerException(Path directory, String ownerId, String nodeId) {
        return new IOException("%s holds the data of node %s, expected %s".formatted(directory, ownerId, nodeId));
    }

    /** Returns the content without zero bytes, or an empty string if the file is missing or unreadable. */
    private static String readIdFile(Path file) {
        try {
            return Files.exists(file) ? Files.readString(file).replace("\0", "") : "";
        } catch (IOException e) {
            LOG.warn("Cannot read file {}", file, e);
            return "";
        }
    }

    @Override
    public void close() throws IOException {
        lockFile.close();
    }
}
