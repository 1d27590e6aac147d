package io.shunt.decisionlog.spool;

import com.google.protobuf.ByteString;
import io.shunt.protocol.file.DurableFiles;
import io.shunt.protocol.file.MarkerFile;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.EventLoop;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The spool files of all event loops of a coordinator, and the marker that tells the next run whether it has all of them. The
 * marker is beside the directory, so that it outlasts the deletion of that. Thread-safe.
 */
public final class SpoolDirectory {
    public static final String NAME = "decisions.spool";

    private static final String SUFFIX = ".frames1";
    /** The time before which all records are confirmed, and after a clean stop the size of the remaining files. */
    private static final Pattern MARKER_VALUE =
            Pattern.compile("(?<confirmed>\\d{1,18})(?:-stopped-(?<bytes>\\d{1,18}))?");

    private static final int MAX_FILE_BYTES = 2 << 20;

    final long maxBytes;
    final int fileBytes;
    final SpoolRun run;
    /** The size of the files that are not mapped. */
    final AtomicLong backlogBytes = new AtomicLong();

    private final Path dataDirectory;
    private final Spool.Leftovers leftovers;

    private final Map<Long, Long> leftoverBytesByFileId = new TreeMap<>();
    /** Files without frames, which give a start on a full disk something to append to. */
    private final Queue<Long> emptyFileIds = new ConcurrentLinkedQueue<>();

    private final AtomicLong lastFileId = new AtomicLong();
    private final List<FileSpool> spools = new CopyOnWriteArrayList<>();
    private int closedCount;
    private long closedBytes;
    private boolean isComplete = true;

    /** {@code isUpgrade} is true if the disk has a log of an earlier release, which reports its own gaps. */
    public SpoolDirectory(Path dataDirectory, long maxBytes, boolean isUpgrade, long nowMillis) throws IOException {
        this.dataDirectory = dataDirectory;
        this.maxBytes = maxBytes;
        this.fileBytes = (int) Math.min(MAX_FILE_BYTES, maxBytes / FileSpool.MAPPED_FILE_COUNT);
        DurableFiles.createDirectories(dataDirectory.resolve(NAME));
        for (Path file : listFiles(dataDirectory)) {
            long id = HexFormat.fromHexDigitsToLong(file.getFileName().toString(), 0, 16);
            lastFileId.set(id);
            if (isEmpty(file)) {
                emptyFileIds.add(id);
            } else {
                leftoverBytesByFileId.put(id, Files.size(file));
                backlogBytes.addAndGet(Files.size(file));
            }
        }
        String runNumber = locateRunMarker(dataDirectory).readValue();
        run = new SpoolRun(runNumber != null && runNumber.matches("\\d{1,18}") ? Long.parseLong(runNumber) : 0);
        Matcher marker = readMarker(dataDirectory);
        Spool.Loss loss;
        long confirmedMillis;
        if (marker.matches()) {
            boolean isIntact = Long.toString(backlogBytes.get()).equals(marker.group("bytes"));
            loss = isIntact ? Spool.Loss.NONE : Spool.Loss.UNCLEAN_STOP;
            confirmedMillis = Long.parseLong(marker.group("confirmed"));
        } else {
            loss = isUpgrade ? Spool.Loss.NONE : Spool.Loss.NEW_DISK;
            confirmedMillis = isUpgrade ? nowMillis : 0;
        }
        leftovers = new Spool.Leftovers(List.copyOf(leftoverBytesByFileId.keySet()), loss, confirmedMillis);
        locateMarker(dataDirectory).writeValue(Long.toString(confirmedMillis));
    }

    /** Makes the next run report a gap, for a run that records nothing. */
    public static void markUnrecordedRun(Path dataDirectory) throws IOException {
        Matcher marker = readMarker(dataDirectory);
        locateMarker(dataDirectory).writeValue(marker.matches() ? marker.group("confirmed") : "0");
    }

    /** Passes every intact frame in the spool of {@code dataDirectory}, if it has one, to {@code consumer}. */
    public static void readFrames(Path dataDirectory, Consumer<ByteString> consumer) throws IOException {
        for (Path file : listFiles(dataDirectory)) {
            readFile(file).forEach(consumer);
        }
    }

    /** Returns the spool of an event loop. The first one gets the leftovers. */
    public FileSpool openSpool(EventLoop loop, BackgroundExecutor executor) {
        boolean isFirst = spools.isEmpty();
        var spool = new FileSpool(
                this,
                loop,
                executor,
                isFirst ? leftovers : Spool.Leftovers.NONE,
                isFirst ? leftoverBytesByFileId : Map.of());
        if (isFirst) {
            spool.scheduleMarker();
        }
        spools.add(spool);
        return spool;
    }

    /** A file that has been deleted has no frames. */
    static List<ByteString> readFile(Path file) throws IOException {
        try {
            return FrameCodec.readFrames(Files.readAllBytes(file));
        } catch (NoSuchFileException _) {
            return List.of();
        }
    }

    Path getPath(long fileId) {
        return dataDirectory.resolve(NAME).resolve(HexFormat.of().toHexDigits(fileId) + SUFFIX);
    }

    /** Also creates the directory again, if that was deleted. */
    long allocateFileId() throws IOException {
        DurableFiles.createDirectories(dataDirectory.resolve(NAME));
        return lastFileId.incrementAndGet();
    }

    @Nullable
    Long takeEmptyFileId() {
        return emptyFileIds.poll();
    }

    synchronized void saveConfirmedTime() throws IOException {
        if (closedCount == 0) {
            locateMarker(dataDirectory).writeValue(Long.toString(getConfirmedMillis()));
        }
    }

    /** Marks the stop as clean once every loop has synced its files, which have {@code byteCount} bytes. */
    synchronized void recordClose(boolean isLoopComplete, long byteCount) throws IOException {
        isComplete &= isLoopComplete;
        closedBytes += byteCount;
        if (++closedCount == spools.size() && isComplete) {
            locateRunMarker(dataDirectory).writeValue(Long.toString(run.getNumber()));
            locateMarker(dataDirectory).writeValue(getConfirmedMillis() + "-stopped-" + closedBytes);
        }
    }

    private long getConfirmedMillis() {
        return spools.stream().mapToLong(FileSpool::getConfirmedMillis).min().orElse(0);
    }

    private static List<Path> listFiles(Path dataDirectory) throws IOException {
        Path directory = dataDirectory.resolve(NAME);
        try (Stream<Path> files = Files.isDirectory(directory) ? Files.list(directory) : Stream.empty()) {
            return files.filter(file -> file.getFileName().toString().matches("[0-9a-f]{16}\\" + SUFFIX))
                    .sorted()
                    .toList();
        }
    }

    /** An unreadable file may have frames, and its replay reports the gap. */
    private static boolean isEmpty(Path file) {
        try (InputStream input = Files.newInputStream(file)) {
            return Arrays.equals(input.readNBytes(FrameCodec.HEADER_BYTES), new byte[FrameCodec.HEADER_BYTES]);
        } catch (IOException _) {
            return false;
        }
    }

    private static Matcher readMarker(Path dataDirectory) throws IOException {
        return MARKER_VALUE.matcher(
                Objects.requireNonNullElse(locateMarker(dataDirectory).readValue(), ""));
    }

    private static MarkerFile locateRunMarker(Path dataDirectory) {
        return new MarkerFile(dataDirectory, "decisions.run-");
    }

    private static MarkerFile locateMarker(Path dataDirectory) {
        return new MarkerFile(dataDirectory, "decisions.confirmed-");
    }
}
