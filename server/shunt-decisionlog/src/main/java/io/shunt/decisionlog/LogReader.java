package io.shunt.decisionlog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.shunt.api.ShuntException;
import io.shunt.json.Rfc3339;
import io.shunt.protocol.RowMatcher;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads one coordinator's log as it was at construction, a block at a time, and reports every time span in which it may
 * lack a record. It keeps no file open between calls. Not thread-safe.
 */
final class LogReader {
    private static final int BLOCK_BYTES = 1 << 20;
    private static final Pattern TIME = Pattern.compile("\\{\"type\":\"\\w+\",\"at\":\"([^\"]*)\"");
    private static final Pattern HEADER =
            Pattern.compile("\\{\"type\":\"header\",\"at\":\"[^\"]*\",\"format\":(?<format>\\d{1,9}),"
                    + "(?:\"matching\":(?<matching>\\d{1,9}),)?"
                    + ".*?(?:\"previous_file_bytes\":(?<previousSize>\\d{1,18}))?}");
    private static final Pattern FORMAT_1_LINE = Pattern.compile("\\{\"type\":\"[^\\x00-\\x1f]*}");

    private static final Pattern GAP =
            Pattern.compile("(?:\"from\":\"(?<from>[^\"]*)\",)?\"reason\":\"(?<reason>[^\"]*)");

    interface Listener {
        /** Gets an intact line as Latin-1 text. A {@link ShuntException} becomes a gap. */
        void onRecord(String line, int matchingVersion);

        /** The bounds are the times of the adjacent intact lines, or null where there is none. */
        void onGap(@Nullable Instant from, @Nullable Instant to, String reason);
    }

    private record LogFile(Path path, long size) {}

    private final Listener listener;
    private final List<LogFile> files = new ArrayList<>();
    private int fileIndex;
    private long offset;
    private long lineNumber;
    private LineChecksums checksums = new LineChecksums();
    private boolean hasChecksums;
    private int matchingVersion = RowMatcher.MATCHING_VERSION;
    private @Nullable Instant firstTime;
    private String lastIntactLine = "";

    /** The first problem since {@link #lastIntactLine}. */
    private @Nullable String gapReason;

    LogReader(Path directory, Listener listener) throws IOException {
        this.listener = listener;
        for (Path file : LogFiles.list(directory)) {
            files.add(new LogFile(file, file.toFile().length()));
        }
        if (files.isEmpty()) {
            gapReason = "there is no decision log file";
        }
    }

    /** Skips the files whose records are all earlier than {@code time}. It must precede the first read. */
    void skipFilesBefore(Instant time) throws IOException {
        while (fileIndex + 1 < files.size()
                && isCreatedBefore(files.get(fileIndex + 1).path(), time)) {
            fileIndex++;
        }
    }

    private static boolean isCreatedBefore(Path file, Instant time) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            Instant headerTime = parseTime(new String(input.readNBytes(256), ISO_8859_1));
            return headerTime != null && headerTime.isBefore(time);
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    /** Reads the next block, and returns whether more follow. */
    boolean readBlock() {
        if (fileIndex < files.size() && !readLines(files.get(fileIndex))) {
            fileIndex++;
            offset = 0;
            lineNumber = 0;
            checksums = new LineChecksums();
            hasChecksums = false;
        }
        if (fileIndex == files.size()) {
            closeGap(null);
        }
        return fileIndex < files.size();
    }

    @Nullable
    Instant getFirstTime() {
        return firstTime;
    }

    @Nullable
    Instant getLastTime() {
        return parseTime(lastIntactLine);
    }

    /** Returns whether {@code file} has further lines. */
    private boolean readLines(LogFile file) {
        long endOffset = Math.min(file.size(), offset + BLOCK_BYTES);
        try (InputStream input = Files.newInputStream(file.path())) {
            input.skipNBytes(offset);
            var reader = new BufferedReader(new InputStreamReader(input, ISO_8859_1));
            do {
                String line = reader.readLine();
                lineNumber++;
                if (line == null) {
                    openGap("the file is empty or truncated");
                    return false;
                }
                offset += line.length() + 1;
                readLine(line);
            } while (offset < endOffset);
            return offset < file.size();
        } catch (NoSuchFileException _) {
            openGap("the file was deleted during the search");
        } catch (IOException e) {
            openGap("the file cannot be read: " + e.getMessage());
        }
        return false;
    }

    private void readLine(String line) throws IOException {
        // The header that states the format can itself be damaged.
        hasChecksums = hasChecksums
                || LineChecksums.hasChecksum(line)
                || (lineNumber == 1 && line.contains("\"previous_file_bytes\":"));
        String record = hasChecksums ? checksums.verifyLine(line) : verifyFormat1Line(line);
        if (record == null) {
            openGap("the line is damaged, or the line before it is damaged or missing");
            return;
        }
        if (lineNumber == 1) {
            Matcher header = HEADER.matcher(record);
            // A header bounds no gap, since it is later than the records that follow it in the same write.
            if (header.matches()) {
                readHeader(header);
                return;
            }
        }
        if (gapReason != null) {
            closeGap(parseTime(record));
        }
        if (record.startsWith("{\"type\":\"gap\"")) {
            readGap(record);
        }
        if (firstTime == null) {
            firstTime = parseTime(record);
        }
        lastIntactLine = record;
        try {
            listener.onRecord(record, matchingVersion);
        } catch (ShuntException e) {
            openGap(e.getMessage());
        }
    }

    private void readGap(String record) {
        Matcher gap = GAP.matcher(record);
        if (!gap.find()) {
            openGap("the gap record is malformed");
            return;
        }
        // Dropped records can be older than the previous line, so only a crash, which starts a file, is bounded by it.
        Instant defaultFrom = lineNumber == 2 && record.contains("crashed") ? getLastTime() : null;
        listener.onGap(
                gap.group("from") == null ? defaultFrom : Rfc3339.parseTime(gap.group("from")),
                parseTime(record),
                gap.group("reason"));
    }

    private static @Nullable String verifyFormat1Line(String line) {
        return FORMAT_1_LINE.matcher(line).matches() ? line : null;
    }

    private void readHeader(Matcher header) throws IOException {
        if (Integer.parseInt(header.group("format")) > RecordEncoder.FORMAT) {
            throw new IOException(
                    "format=%s, expected at most %d".formatted(header.group("format"), RecordEncoder.FORMAT));
        }
        matchingVersion = Integer.parseInt(Objects.requireNonNullElse(header.group("matching"), "1"));
        long sequenceNumber = LogFiles.parseSequenceNumber(files.get(fileIndex).path());
        if (fileIndex == 0) {
            if (sequenceNumber > 0) {
                openGap("the earlier records were deleted");
            }
            return;
        }
        LogFile previous = files.get(fileIndex - 1);
        String expectedSize = header.group("previousSize");
        if (sequenceNumber != LogFiles.parseSequenceNumber(previous.path()) + 1) {
            openGap("the previous file is missing");
        } else if (expectedSize != null && Long.parseLong(expectedSize) != previous.size()) {
            openGap("the previous file has %d bytes, expected %s".formatted(previous.size(), expectedSize));
        }
    }

    private void openGap(String problem) {
        if (gapReason == null) {
            gapReason = files.get(fileIndex).path().getFileName() + ":" + lineNumber + ": " + problem;
        }
    }

    private void closeGap(@Nullable Instant to) {
        if (gapReason != null) {
            listener.onGap(getLastTime(), to, gapReason);
            gapReason = null;
        }
    }

    private static @Nullable Instant parseTime(String line) {
        Matcher time = TIME.matcher(line);
        return time.lookingAt() ? Rfc3339.parseTime(time.group(1)) : null;
    }
}
