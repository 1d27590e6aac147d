package io.shunt.decisionlog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.shunt.api.ShuntException;
import io.shunt.protocol.RowMatcher;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads one coordinator's log, and warns of every position at which it may lack a record. */
final class LogReader {
    private static final Pattern HEADER =
            Pattern.compile("\\{\"type\":\"header\",\"at\":\"(?<at>[^\"]*)\",\"format\":(?<format>\\d{1,9}),"
                    + "(?:\"matching\":(?<matching>\\d{1,9}),)?"
                    + ".*?(?:\"previous_file_bytes\":(?<previousSize>\\d{1,18}))?}");
    private static final Pattern FORMAT_1_LINE = Pattern.compile("\\{\"type\":\"[^\\x00-\\x1f]*}");

    private final Consumer<String> onWarning;
    private final ObjIntConsumer<String> onRecord;
    private long previousSequenceNumber = -1;
    private long previousSize;
    private int matchingVersion = RowMatcher.MATCHING_VERSION;

    private LogReader(Consumer<String> onWarning, ObjIntConsumer<String> onRecord) {
        this.onWarning = onWarning;
        this.onRecord = onRecord;
    }

    /**
     * Passes each intact record to {@code onRecord} as Latin-1 text, with the matching version of the last header. Its
     * {@link ShuntException} becomes a warning.
     */
    static void readRecords(Path directory, Consumer<String> onWarning, ObjIntConsumer<String> onRecord)
            throws IOException {
        List<Path> files = LogFiles.list(directory);
        if (files.isEmpty()) {
            onWarning.accept(directory + ": has no decision log file");
        }
        LogReader reader = new LogReader(onWarning, onRecord);
        for (Path file : files) {
            try {
                reader.readFile(file);
            } catch (NoSuchFileException _) {
                // Rotation deleted the file after it was listed, which the next file's header reveals.
            }
        }
    }

    private void readFile(Path file) throws IOException {
        try (BufferedReader reader = Files.newBufferedReader(file, ISO_8859_1)) {
            LineChecksums checksums = new LineChecksums();
            boolean hasChecksums = false;
            long lineNumber = 0;
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                lineNumber++;
                // The header that states the format can itself be damaged.
                hasChecksums = hasChecksums
                        || LineChecksums.hasChecksum(line)
                        || (lineNumber == 1 && line.contains("\"previous_file_bytes\":"));
                String problem = readRecord(hasChecksums ? checksums.verifyLine(line) : verifyFormat1Line(line), file);
                if (problem != null) {
                    onWarning.accept(file + ":" + lineNumber + ": " + problem);
                }
            }
            if (lineNumber == 0) {
                onWarning.accept(file + ": the file is empty");
            }
        }
        previousSize = Files.size(file);
        previousSequenceNumber = LogFiles.parseSequenceNumber(file);
    }

    private static @Nullable String verifyFormat1Line(String line) {
        return FORMAT_1_LINE.matcher(line).matches() ? line : null;
    }

    /** Returns the problem that {@code record} reveals, if any. */
    private @Nullable String readRecord(@Nullable String record, Path file) throws IOException {
        if (record == null) {
            return "the line is damaged, or the line before it is damaged or missing";
        }
        if (record.startsWith("{\"type\":\"gap\"")) {
            return record;
        }
        Matcher header = HEADER.matcher(record);
        if (header.matches()) {
            matchingVersion = Integer.parseInt(Objects.requireNonNullElse(header.group("matching"), "1"));
            return checkHeader(header, file);
        }
        try {
            onRecord.accept(record, matchingVersion);
            return null;
        } catch (ShuntException e) {
            return e.getMessage();
        }
    }

    private @Nullable String checkHeader(Matcher header, Path file) throws IOException {
        if (Integer.parseInt(header.group("format")) > RecordEncoder.FORMAT) {
            throw new IOException(
                    "%s: format=%s, expected at most %d".formatted(file, header.group("format"), RecordEncoder.FORMAT));
        }
        if (LogFiles.parseSequenceNumber(file) != previousSequenceNumber + 1) {
            return previousSequenceNumber < 0
                    ? "the records before " + header.group("at") + " were deleted"
                    : "the previous file is missing";
        }
        String expectedSize = header.group("previousSize");
        return expectedSize == null || Long.parseLong(expectedSize) == previousSize
                ? null
                : "the previous file has %d bytes, expected %s".formatted(previousSize, expectedSize);
    }
}
