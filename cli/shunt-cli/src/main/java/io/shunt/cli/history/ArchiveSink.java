package io.shunt.cli.history;

import io.shunt.api.DecisionPage;
import io.shunt.protocol.file.DurableFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the feed to numbered gzip files, with whole gzip members for each page. The state file has the cursor and the length of the open
 * file, so a restart cuts off what a crash left after that, and repeats no page.
 */
final class ArchiveSink implements FeedSink {
    private static final String OPEN_SUFFIX = ".open";
    private static final Pattern STATE = Pattern.compile("(?<number>\\d{1,10}) (?<bytes>\\d{1,18}) (?<cursor>\\S*)\n");

    private final Path directory;
    private final long maxFileBytes;
    private final Duration maxFileAge;
    private final Duration saveInterval;
    private final FileChannel lockFile;
    private long saveNanos = System.nanoTime();
    private long fileNumber = 1;
    private long fileBytes;
    private long fileStartNanos;
    private String cursor = "";

    /** A save takes three syncs, so there is one for each {@code saveInterval} while the consumer is behind. */
    ArchiveSink(Path directory, long maxFileBytes, Duration maxFileAge, Duration saveInterval) throws IOException {
        this.saveInterval = saveInterval;
        this.directory = directory;
        this.maxFileBytes = maxFileBytes;
        this.maxFileAge = maxFileAge;
        DurableFiles.createDirectories(directory);
        lockFile = FileChannel.open(directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            if (lockFile.tryLock() == null) {
                throw new IOException("another consumer is writing to output_directory=" + directory);
            }
            restoreState();
        } catch (IOException e) {
            lockFile.close();
            throw e;
        }
    }

    private void restoreState() throws IOException {
        if (Files.exists(getStateFile())) {
            Matcher state = STATE.matcher(Files.readString(getStateFile()));
            if (!state.matches()) {
                throw new IOException("file=" + getStateFile() + " is damaged");
            }
            fileNumber = Long.parseLong(state.group("number"));
            fileBytes = Long.parseLong(state.group("bytes"));
            cursor = state.group("cursor");
        }
        // A rotation saves the next number before it renames the file.
        publishFile(fileNumber - 1);
        if (Files.exists(getFile(fileNumber, ""))) {
            throw new IOException("file=%s exists, but file=%s does not account for it"
                    .formatted(getFile(fileNumber, ""), getStateFile()));
        }
        Path openFile = getFile(fileNumber, OPEN_SUFFIX);
        if (fileBytes == 0) {
            Files.deleteIfExists(openFile);
            return;
        }
        try (FileChannel channel = FileChannel.open(openFile, StandardOpenOption.WRITE)) {
            if (channel.size() < fileBytes) {
                throw new IOException("file=%s has size_bytes=%d, expected at least %d"
                        .formatted(openFile, channel.size(), fileBytes));
            }
            channel.truncate(fileBytes).force(true);
        }
        rotateFile();
    }

    @Override
    public @Nullable String findCursor() {
        return cursor.isEmpty() ? null : cursor;
    }

    @Override
    public PageWrite encodePage(DecisionPage page) {
        var members = new ByteArrayOutputStream();
        FeedLines.encodeParts(page, ArchiveSink::compressLines).forEach(members::writeBytes);
        return () -> writeMembers(members.toByteArray(), page.cursor(), page.isCaughtUp());
    }

    private void writeMembers(byte[] members, String newCursor, boolean isCaughtUp) throws IOException {
        if (members.length > 0) {
            appendMembers(members);
        }
        cursor = newCursor;
        if (isCaughtUp || System.nanoTime() - saveNanos >= saveInterval.toNanos()) {
            syncOpenFile();
            saveState();
        }
        if (fileBytes >= maxFileBytes || System.nanoTime() - fileStartNanos >= maxFileAge.toNanos()) {
            rotateFile();
        }
    }

    @Override
    public void close() throws IOException {
        lockFile.close();
    }

    /** Gives the open file its final name, if it has a page. */
    @Override
    public void finish() throws IOException {
        rotateFile();
    }

    private static byte[] compressLines(byte[] lines) {
        var member = new ByteArrayOutputStream();
        try (var output = new GZIPOutputStream(member, 64 << 10) {
            {
                def.setLevel(Deflater.BEST_SPEED);
            }
        }) {
            output.write(lines);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return member.toByteArray();
    }

    private void appendMembers(byte[] members) throws IOException {
        Path file = getFile(fileNumber, OPEN_SUFFIX);
        if (fileBytes == 0) {
            fileStartNanos = System.nanoTime();
            Files.createFile(file);
            DurableFiles.sync(directory);
        }
        Files.write(file, members, StandardOpenOption.APPEND);
        fileBytes += members.length;
    }

    private void rotateFile() throws IOException {
        if (fileBytes > 0) {
            syncOpenFile();
            fileNumber++;
            fileBytes = 0;
            saveState();
            publishFile(fileNumber - 1);
        }
    }

    private void publishFile(long number) throws IOException {
        if (Files.exists(getFile(number, OPEN_SUFFIX))) {
            Files.move(getFile(number, OPEN_SUFFIX), getFile(number, ""));
            DurableFiles.sync(directory);
        }
    }

    private void syncOpenFile() throws IOException {
        if (fileBytes > 0) {
            DurableFiles.sync(getFile(fileNumber, OPEN_SUFFIX));
        }
    }

    private void saveState() throws IOException {
        saveNanos = System.nanoTime();
        DurableFiles.replace(getStateFile(), fileNumber + " " + fileBytes + " " + cursor + "\n");
    }

    private Path getStateFile() {
        return directory.resolve("state");
    }

    private Path getFile(long number, String suffix) {
        return directory.resolve(String.format(Locale.ROOT, "decisions-%010d.jsonl.gz%s", number, suffix));
    }
}
