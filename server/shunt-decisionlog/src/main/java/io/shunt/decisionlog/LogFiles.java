package io.shunt.decisionlog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE_NEW;

import io.shunt.json.JsonBuffer;
import io.shunt.protocol.file.DurableFiles;
import io.shunt.protocol.file.MarkerFile;
import io.shunt.storage.disk.BulkFileWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Appends to numbered files, and deletes the oldest to stay within a size. Not thread-safe. */
final class LogFiles implements Closeable {
    private static final String PREFIX = "decisions-";
    private static final String SUFFIX = ".jsonl";
    private static final int FILES_PER_LOG = 16;

    /** The size of the newest file or 0, and the latest time of a record in any earlier file, deleted ones included. */
    record PreviousFiles(long lastFileBytes, @Nullable Instant endTime) {}

    private final Path directory;
    private final long maxBytes;
    private final Function<PreviousFiles, byte[]> header;
    private final JsonBuffer output = new JsonBuffer();
    private @Nullable BulkFileWriter writer;
    private LineChecksums checksums = new LineChecksums();
    private PreviousFiles previousFiles = new PreviousFiles(0, null);
    private boolean isDirectorySynced;

    /** Of the last file that was created. A reader notices a deleted file only if its number is not reused. */
    private long sequenceNumber = -1;

    private @Nullable Object fileKey;
    private long fileBytes;

    /** {@code header} returns the first line of a file. */
    LogFiles(Path directory, long maxBytes, Function<PreviousFiles, byte[]> header) {
        this.directory = directory;
        this.maxBytes = maxBytes;
        this.header = header;
    }

    /** Returns the log's files, oldest first. */
    static List<Path> list(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.getFileName().toString().matches(PREFIX + "\\d{10}\\" + SUFFIX))
                    .sorted()
                    .toList();
        }
    }

    static long parseSequenceNumber(Path file) {
        String name = file.getFileName().toString();
        return Long.parseLong(name, PREFIX.length(), name.length() - SUFFIX.length(), 10);
    }

    /** Returns the last complete or partial line of the newest file, or null if there is no file. */
    static @Nullable String readLastLine(Path directory) throws IOException {
        List<Path> files = list(directory);
        if (files.isEmpty()) {
            return null;
        }
        try (FileChannel file = FileChannel.open(files.getLast())) {
            ByteBuffer tail = ByteBuffer.allocate((int) Math.min(file.size(), 256));
            file.read(tail, file.size() - tail.capacity());
            return new String(tail.array(), ISO_8859_1).lines().reduce("", (_, line) -> line);
        }
    }

    /** Returns whether the file with the last run's stop record was deleted, and no later one exists. */
    static boolean lacksLastFile(Path directory) throws IOException {
        long lastNumber = readLastSequenceNumber(directory);
        return list(directory).stream().allMatch(file -> parseSequenceNumber(file) < lastNumber);
    }

    /** Returns whether no run has left a file or a file number. */
    static boolean isNew(Path directory) {
        try {
            return readLastSequenceNumber(directory) < 0
                    && (!Files.isDirectory(directory) || list(directory).isEmpty());
        } catch (IOException _) {
            // Only a directory that exists can be unreadable.
            return false;
        }
    }

    /** Returns the number of {@link #saveLastSequenceNumber}, or -1. */
    private static long readLastSequenceNumber(Path directory) throws IOException {
        MarkerFile marker = locateLastFileMarker(directory);
        String digits = Files.isReadable(marker.directory()) ? marker.readValue() : null;
        return digits != null && digits.matches("\\d{1,10}") ? Long.parseLong(digits) : -1;
    }

    /** It is beside the directory, so that it outlasts the deletion of that too. */
    private static MarkerFile locateLastFileMarker(Path directory) {
        Path path = directory.toAbsolutePath().normalize();
        return new MarkerFile(path.resolveSibling("."), path.getFileName() + ".last-");
    }

    /** Keeps the next run from reusing the current file's number. */
    void saveLastSequenceNumber() throws IOException {
        locateLastFileMarker(directory).writeValue(Long.toString(sequenceNumber));
    }

    /** Appends all of {@code lines}, or throws and appends none. */
    void append(ByteBuffer lines) throws IOException {
        replaceChangedFile();
        if (writer != null
                && writer.getChannel().size() > 0
                && writer.getChannel().size() + LineChecksums.computeMaxSize(lines) > maxBytes / FILES_PER_LOG) {
            close();
        }
        write(writer == null ? createFile() : writer, lines);
    }

    /** Makes the next line the first record of a file. */
    void startFile() throws IOException {
        if (fileBytes > 0) {
            close();
        }
    }

    /** Makes the appended lines survive a power loss. Here and in {@link #append}, {@link SyncFailedException} means that they may be lost. */
    void sync() throws IOException {
        replaceChangedFile();
        if (writer != null) {
            forceChannel(writer);
        }
    }

    /** Starts another file if the current one was deleted, replaced or truncated. */
    private void replaceChangedFile() throws IOException {
        if (writer != null && isFileChanged()) {
            close();
            write(createFile(), ByteBuffer.allocate(0));
        }
    }

    private boolean isFileChanged() throws IOException {
        try {
            BasicFileAttributes attributes = readAttributes();
            return attributes.size() < fileBytes || !Objects.equals(attributes.fileKey(), fileKey);
        } catch (NoSuchFileException _) {
            return true;
        }
    }

    private BasicFileAttributes readAttributes() throws IOException {
        return Files.readAttributes(getPath(sequenceNumber), BasicFileAttributes.class);
    }

    private Path getPath(long number) {
        String digits = Long.toString(number);
        return directory.resolve(PREFIX + "0".repeat(10 - digits.length()) + digits + SUFFIX);
    }

    private void forceChannel(BulkFileWriter target) throws SyncFailedException {
        try {
            target.getChannel().force(false);
            if (!isDirectorySynced) {
                DurableFiles.sync(directory);
                isDirectorySynced = true;
            }
        } catch (IOException e) {
            throw new SyncFailedException(e.toString());
        }
    }

    private void write(BulkFileWriter target, ByteBuffer lines) throws IOException {
        long validSize = target.getChannel().size();
        LineChecksums extended = new LineChecksums(checksums);
        output.clear();
        if (validSize == 0) {
            extended.addChecksums(ByteBuffer.wrap(header.apply(previousFiles)), output);
        }
        extended.addChecksums(lines, output);
        try {
            target.write(output.asByteBuffer(), validSize);
            checksums = extended;
            fileBytes = target.getChannel().size();
        } catch (IOException e) {
            target.getChannel().truncate(validSize);
            throw e;
        }
    }

    private BulkFileWriter createFile() throws IOException {
        DurableFiles.createDirectories(directory);
        isDirectorySynced = false;
        List<Path> files = list(directory);
        long lastFileBytes = Math.max(fileBytes, files.isEmpty() ? 0 : Files.size(files.getLast()));
        previousFiles = new PreviousFiles(lastFileBytes, RecordTimes.findLatestTime(files));
        long totalBytes = maxBytes / FILES_PER_LOG;
        for (Path file : files.reversed()) {
            totalBytes += Files.size(file);
            if (totalBytes > maxBytes) {
                Files.delete(file);
            }
        }
        sequenceNumber = Math.max(sequenceNumber, readLastSequenceNumber(directory));
        long nextNumber = Math.max(sequenceNumber, files.isEmpty() ? -1 : parseSequenceNumber(files.getLast())) + 1;
        checksums = new LineChecksums();
        writer = new BulkFileWriter(getPath(nextNumber), CREATE_NEW);
        sequenceNumber = nextNumber;
        fileBytes = 0;
        fileKey = readAttributes().fileKey();
        return writer;
    }

    /** Syncs and closes the current file. The next append starts another. */
    @Override
    public void close() throws IOException {
        try (BulkFileWriter closing = writer) {
            writer = null;
            if (closing != null) {
                forceChannel(closing);
            }
        }
    }
}
