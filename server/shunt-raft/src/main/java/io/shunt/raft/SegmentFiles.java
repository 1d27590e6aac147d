package io.shunt.raft;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.shunt.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.util.SizeInBytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks the log's segments against the snapshot before Ratis opens them, because Ratis 3.3.1 accepts any pair. */
final class SegmentFiles {
    /** Ratis 3.3.1 reports an intact segment as corrupt if an entry is over half of this size. */
    static final SizeInBytes MAX_APPEND_SIZE = SizeInBytes.valueOf("1MB");

    private static final Logger LOG = LoggerFactory.getLogger(SegmentFiles.class);

    /** {@code entries} ends before the first entry that is torn or corrupt. */
    private record Segment(Path path, List<TermIndex> entries) {}

    private SegmentFiles() {}

    /**
     * Leaves only durable segments that continue {@code snapshot}, which is {@link TermIndex#INITIAL_VALUE} if there is
     * none. If entries are missing before the log's end, it throws and changes nothing.
     */
    static void recoverFiles(Path logDirectory, TermIndex snapshot) throws IOException {
        List<Segment> segments = readSegments(logDirectory);
        boolean contradictsSnapshot = segments.stream()
                .flatMap(segment -> segment.entries().stream())
                .anyMatch(entry -> entry.getIndex() == snapshot.getIndex() && entry.getTerm() != snapshot.getTerm());
        if (contradictsSnapshot) {
            LOG.warn("discarding the log in {}, which contradicts the snapshot at {}", logDirectory, snapshot);
        }
        List<Segment> retained = segments.stream()
                .filter(segment -> !contradictsSnapshot
                        && !segment.entries().isEmpty()
                        && segment.entries().getLast().getIndex() > snapshot.getIndex())
                .toList();
        long nextIndex = snapshot.getIndex() + 1;
        for (Segment segment : retained) {
            if (segment.entries().getFirst().getIndex() > nextIndex) {
                throw new IOException("the log entries from index=%d up to %s are corrupt or missing"
                        .formatted(nextIndex, segment.path()));
            }
            nextIndex = segment.entries().getLast().getIndex() + 1;
        }
        // From the end, so that a contradiction is still visible after a crash.
        for (Segment segment : segments.reversed()) {
            if (!retained.contains(segment)) {
                Files.delete(segment.path());
                DurableFiles.sync(logDirectory);
            }
        }
        if (!retained.isEmpty()) {
            repairLastSegment(retained.getLast());
            DurableFiles.sync(logDirectory);
        }
    }

    private static void repairLastSegment(Segment segment) throws IOException {
        // Ratis takes what it can read for flushed. After a kill the pages may be dirty, and after a failed fsync they
        // are clean but not stored, so a sync alone would skip them.
        Path path = segment.path();
        DurableFiles.sync(Files.write(path, Files.readAllBytes(path), WRITE));
        // A truncation shortens a closed segment before it renames it.
        if (!path.getFileName().toString().startsWith("log_inprogress_")) {
            String name = "log_" + segment.entries().getFirst().getIndex() + "-"
                    + segment.entries().getLast().getIndex();
            Files.move(path, path.resolveSibling(name), ATOMIC_MOVE);
        }
    }

    private static List<Segment> readSegments(Path logDirectory) throws IOException {
        List<LogSegmentPath> files;
        try (Stream<Path> paths = Files.list(logDirectory)) {
            files = paths.filter(Files::isRegularFile)
                    .map(LogSegmentPath::matchLogSegment)
                    .filter(Objects::nonNull)
                    .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
                    .toList();
        }
        List<Segment> segments = new ArrayList<>();
        for (LogSegmentPath file : files) {
            List<TermIndex> entries = new ArrayList<>();
            LogSegment.readSegmentFile(
                    file.getPath().toFile(),
                    file.getStartEnd(),
                    MAX_APPEND_SIZE,
                    CorruptionPolicy.WARN_AND_RETURN,
                    null,
                    entry -> entries.add(TermIndex.valueOf(entry)));
            segments.add(new Segment(file.getPath(), entries));
        }
        return segments;
    }
}
