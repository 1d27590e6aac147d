package io.shunt.raft;

import io.shunt.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sessions that have joined this replica's log, and the one in which its disk last caught up. Only the event loop calls
 * it. See journal/bugs/old-disk-misses-report.md.
 */
final class SessionIds {
    private static final Logger LOG = LoggerFactory.getLogger(SessionIds.class);
    private static final int MAX_JOINED_COUNT = 64;

    private final Path file;
    private final SequencedSet<Long> joinedIds = new LinkedHashSet<>();

    SessionIds(Path root) {
        file = root.resolve("session.id");
    }

    void onJoined(long sessionId) {
        joinedIds.addLast(sessionId);
        if (joinedIds.size() > MAX_JOINED_COUNT) {
            joinedIds.removeFirst();
        }
    }

    List<Long> listJoinedIds() {
        return List.copyOf(joinedIds);
    }

    void onCaughtUp(long sessionId) {
        if (joinedIds.contains(sessionId)) {
            return;
        }
        onJoined(sessionId);
        try {
            Files.writeString(file, Long.toString(sessionId));
            Thread.startVirtualThread(this::syncFile);
        } catch (IOException e) {
            LOG.warn("cannot write {}", file, e);
        }
    }

    private void syncFile() {
        try {
            DurableFiles.sync(file);
        } catch (IOException e) {
            LOG.warn("cannot sync {}", file, e);
        }
    }

    /** Returns whether this disk last caught up in one of {@code sessionIds}, of an earlier process. */
    boolean containsLastSession(List<Long> sessionIds) {
        try {
            long lastId = Long.parseLong(Files.readString(file));
            return sessionIds.contains(lastId) && !joinedIds.contains(lastId);
        } catch (IOException | NumberFormatException _) {
            return false;
        }
    }

    void deleteLastSession() throws IOException {
        Files.deleteIfExists(file);
    }
}
