package io.shunt.raft;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.shunt.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.util.SizeInBytes;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks the log's segments against the snapshot before Ratis opens them, because Ratis 3.3.1 accepts any pair. */
final class SegmentFiles {
    /** Ratis 3.3.1 reports an intact segment as corrupt if an entry is over half of this size. */
    static final SizeInBytes MAX_APPEND_SIZE = SizeInBytes.valueOf("1MB");

    private static final Logger LOG = LoggerFactory.getLogger(SegmentFiles.class);

    private static final byte[] HEADER = "RaftLog1".getBytes(US_ASCII);

    /** {@code entries} ends before the first entry that is torn or corrupt, which starts at {@code intactByteCount}. */
    private record Segment(Path path, List<TermIndex> entries, int intactByteCount) {}

    interface ContentReader {
        byte[] readContent(Path file) throws IOException;
    }

    private SegmentFiles() {}

    /**
     * Leaves only durable segments that continue {@code snapshot}, which is {@link TermIndex#INITIAL_VALUE} if there is
     * none. If a segment cannot be read, or entries are missing before the log's end, it throws and changes nothing.
     */
    static void recoverFiles(Path logDirectory, TermIndex snapshot) throws IOException {
        recoverFiles(logDirectory, snapshot, Files::readAllBytes);
    }

    static void recoverFiles(Path logDirectory, TermIndex snapshot, ContentReader reader) throws IOException {
        List<Segment> segments = readSegments(logDirectory, reader);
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
        Files.write(path, Arrays.copyOf(Files.readAllBytes(path), segment.intactByteCount()), WRITE);
        // Ratis refuses a segment with a torn tail.
        try (FileChannel channel = FileChannel.open(path, WRITE)) {
            channel.truncate(segment.intactByteCount());
        }
        DurableFiles.sync(path);
        // A truncation shortens a closed segment before it renames it.
        if (!path.getFileName().toString().startsWith("log_inprogress_")) {
            String name = "log_" + segment.entries().getFirst().getIndex() + "-"
                    + segment.entries().getLast().getIndex();
            Files.move(path, path.resolveSibling(name), ATOMIC_MOVE);
        }
    }

    static boolean hasSegments(Path logDirectory) throws IOException {
        return !listSegments(logDirectory).isEmpty();
    }

    private static List<LogSegmentPath> listSegments(Path logDirectory) throws IOException {
        try (Stream<Path> paths = Files.list(logDirectory)) {
            return paths.filter(Files::isRegularFile)
                    .map(LogSegmentPath::matchLogSegment)
                    .filter(Objects::nonNull)
                    .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
                    .toList();
        }
    }

    private static List<Segment> readSegments(Path logDirectory, ContentReader reader) throws IOException {
        List<Segment> segments = new ArrayList<>();
        for (LogSegmentPath file : listSegments(logDirectory)) {
            segments.add(readSegment(file, reader));
        }
        return segments;
    }

    /** Parses in memory, because Ratis's reader throws the same exception for a failed read and for a torn entry. */
    private static Segment readSegment(LogSegmentPath file, ContentReader reader) throws IOException {
        byte[] content;
        try {
            content = reader.readContent(file.getPath());
        } catch (IOException e) {
            throw new IOException("cannot read %s: %s".formatted(file.getPath(), e), e);
        }
        List<TermIndex> entries = new ArrayList<>();
        int offset = HEADER.length;
        if (Arrays.equals(content, 0, Math.min(offset, content.length), HEADER, 0, offset)) {
            for (ParsedEntry entry = parseEntry(content, offset); entry != null; entry = parseEntry(content, offset)) {
                entries.add(entry.position());
                offset = entry.endOffset();
            }
        }
        return new Segment(file.getPath(), entries, offset);
    }

    private record ParsedEntry(TermIndex position, int endOffset) {}

    /** An entry is a varint length, a message, and the CRC-32C of both. Returns null for padding, and for a torn or corrupt entry. */
    private static @Nullable ParsedEntry parseEntry(byte[] content, int offset) throws IOException {
        CodedInputStream input = CodedInputStream.newInstance(content, offset, content.length - offset);
        try {
            byte[] message = input.readByteArray();
            CRC32C checksum = new CRC32C();
            checksum.update(content, offset, input.getTotalBytesRead());
            return Integer.reverseBytes(input.readFixed32()) == (int) checksum.getValue()
                    ? new ParsedEntry(
                            TermIndex.valueOf(LogEntryProto.parseFrom(message)), offset + input.getTotalBytesRead())
                    : null;
        } catch (InvalidProtocolBufferException _) {
            return null;
        }
    }
}
