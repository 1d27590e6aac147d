package io.shunt.decisionlog.legacy;

import static io.shunt.decisionlog.legacy.RecordTimes.HEAD_BYTES;
import static io.shunt.decisionlog.legacy.RecordTimes.TAIL_BYTES;
import static io.shunt.decisionlog.legacy.RecordTimes.parseTime;
import static io.shunt.decisionlog.legacy.RecordTimes.parseTimes;
import static io.shunt.decisionlog.legacy.RecordTimes.readText;

import io.shunt.api.ShuntException;
import io.shunt.json.Rfc3339;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one coordinator's log as it was at construction, a block at a time, and reports every time span in which it may
 * lack a record. It keeps no file open between calls. Not thread-safe.
 */
final class LogReader {
    private static final int BLOCK_BYTES = 1 << 20;
    private static final int UNORDERED_FORMAT = 2;
    private static final int LAST_FORMAT = 3;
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

        /** Gets the end of an intact line that exceeds the reader's limit. */
        void onLongRecord(String tail, @Nullable Instant time, long length);

        /** A bound is null where it is unknown. */
        void onGap(@Nullable Instant from, @Nullable Instant to, String reason);
    }

    private record LogFile(
            Path path,
            long size,
            @Nullable Instant headerTime,
            @Nullable Instant firstRecordTime,
            @Nullable Instant previousFilesEnd,
            @Nullable String previousSize,
            boolean isKnownOrdered) {}

    /**
     * What the readers of one log share.
     *
     * @param earliestTimeByFile of the files that may be out of order, once a reader has reached their end
     */
    record Shared(int maxLineBytes, Map<Path, Instant> earliestTimeByFile) {}

    private final Listener listener;
    private final Shared shared;
    private final List<LogFile> files = new ArrayList<>();

    private int fileIndex;
    private long offset;
    private long lineNumber;
    private LineChecksums checksums = new LineChecksums();
    private boolean hasChecksums;

    /** If a file's header is unreadable, that of format 3 is assumed. */
    private int matchingVersion = 3;

    private @Nullable Instant firstTime;
    /** Only its start. */
    private String lastIntactLine = "";

    private Instant earliestTimeOfFile = Instant.MAX;
    private boolean isFileOrdered;
    private boolean isLastLineOrdered;
    private @Nullable Instant runStartTime;

    private Instant startTime = Instant.MIN;
    private boolean maySeek;

    /** Whether an early record of this file can report a loss at later times, so that no seek may skip a gap record. */
    private boolean followsBackwardStep;

    /** Whether {@link #lineNumber} lacks lines that a seek has skipped. */
    private boolean hasSkippedLines;

    /** The first problem since {@link #lastIntactLine}. */
    private @Nullable String gapReason;

    LogReader(Path directory, Shared shared, Listener listener) throws IOException {
        this.shared = shared;
        this.listener = listener;

        for (Path file : LogFiles.list(directory)) {
            String head = readText(file, 0, HEAD_BYTES);
            List<Instant> times = parseTimes(head);
            Matcher header = HEADER.matcher(head.replaceFirst(",\"crc32c\":\"\\w*\"", ""));
            boolean hasHeader = header.lookingAt();
            files.add(new LogFile(
                    file,
                    file.toFile().length(),
                    times.isEmpty() ? null : times.getFirst(),
                    times.size() < 2 ? null : times.get(1),
                    RecordTimes.parsePreviousFilesEnd(head),
                    hasHeader ? header.group("previousSize") : null,
                    hasHeader && Integer.parseInt(header.group("format")) != UNORDERED_FORMAT));
        }
        if (files.isEmpty()) {
            gapReason = "there is no decision log file";
        }
    }

    static boolean isStopRecord(String line) {
        return line.startsWith("{\"type\":\"stop\"");
    }

    /** Reports the deleted records that are later than the next remaining one, and so outside the gap that ends there. */
    void reportLaterDeletedRecords() {
        for (int index = 0; index < files.size(); index++) {
            if (index == 0 || describeLossBefore(index) != null) {
                reportLaterLoss(files.get(index));
            }
        }
    }

    private void reportLaterLoss(LogFile nextFile) {
        Instant from = nextFile.firstRecordTime();
        Instant to = nextFile.previousFilesEnd();
        if (from != null && to != null && to.isAfter(from)) {
            listener.onGap(from, to, "records from before a backward step of the clock were deleted or damaged");
        }
    }

    /** Returns how the previous file differs from what the file at {@code index} followed, or null. */
    private @Nullable String describeLossBefore(int index) {
        LogFile file = files.get(index);
        LogFile previous = files.get(index - 1);
        if (LogFiles.parseSequenceNumber(file.path()) != LogFiles.parseSequenceNumber(previous.path()) + 1) {
            return "the previous file is missing";
        }
        return file.previousSize() == null || Long.parseLong(file.previousSize()) == previous.size()
                ? null
                : "the previous file has %d bytes, expected %s".formatted(previous.size(), file.previousSize());
    }

    /** Skips most of the records that are earlier than {@code time}. It must precede the first read. */
    void skipRecordsBefore(Instant time) {
        startTime = time;
        for (; fileIndex + 1 < files.size(); fileIndex++) {
            Instant endTime = files.get(fileIndex + 1).headerTime();
            if (endTime == null || !endTime.isBefore(time)) {
                return;
            }
            LogFile file = files.get(fileIndex);
            List<Instant> lastTimes =
                    parseTimes(readText(file.path(), Math.max(0, file.size() - TAIL_BYTES), TAIL_BYTES));
            // The clock may have stepped back before the next file.
            if (lastTimes.isEmpty() || Collections.max(lastTimes).isAfter(endTime)) {
                return;
            }
        }
    }

    /** Reads the next block, and returns whether more follow. */
    boolean readBlock() {
        if (fileIndex < files.size() && !readLines(files.get(fileIndex))) {
            LogFile file = files.get(fileIndex);
            if (!file.isKnownOrdered() && offset >= file.size()) {
                shared.earliestTimeByFile().put(file.path(), earliestTimeOfFile);
            }
            earliestTimeOfFile = Instant.MAX;
            fileIndex++;
            offset = 0;
            lineNumber = 0;
            hasSkippedLines = false;
            maySeek = false;
            checksums = new LineChecksums();
            hasChecksums = false;
        } else if (maySeek && gapReason == null) {
            seekInFile(files.get(fileIndex));
        }
        if (fileIndex == files.size()) {
            closeGap(null);
        }
        return fileIndex < files.size();
    }

    /** Both ends of the file are still read, since they show the gaps between files. */
    private void seekInFile(LogFile file) {
        maySeek = false;
        Instant lastTime = getLastTime();
        LineSeeker.Position position = lastTime != null && lastTime.isBefore(startTime)
                ? LineSeeker.findLineBefore(file.path(), offset, file.size() - 1, startTime)
                : null;
        if (position != null && followsBackwardStep) {
            long gapOffset = LineSeeker.findGapRecord(file.path(), offset, position.endOffset());
            if (gapOffset >= 0) {
                position = LineSeeker.findLineBefore(file.path(), offset, gapOffset, startTime);
                maySeek = true;
            }
        }
        if (position != null) {
            offset = position.endOffset();
            hasSkippedLines = true;
            checksums = position.checksums();
            lastIntactLine =
                    position.line().substring(0, Math.min(position.line().length(), HEAD_BYTES));
        }
    }

    @Nullable
    Instant getFirstTime() {
        return firstTime;
    }

    /** Returns a time that no line after the last intact one precedes, unless the clock stepped back, or null. */
    @Nullable
    Instant getLastTime() {
        return isLastLineOrdered ? parseTime(lastIntactLine) : runStartTime;
    }

    /** Returns a time that no unread record precedes, or null. */
    @Nullable
    Instant getUnreadFrom() {
        if (!isLastLineOrdered && !lacksEarliestTimes()) {
            return files.stream()
                    .skip(fileIndex)
                    .flatMap(file -> Stream.ofNullable(
                            file.isKnownOrdered()
                                    ? file.firstRecordTime()
                                    : shared.earliestTimeByFile().get(file.path())))
                    .min(Instant::compareTo)
                    .filter(time -> time.isBefore(Instant.MAX))
                    .orElse(getLastTime());
        }
        Instant lastTime = getLastTime();
        return lastTime == null
                ? null
                : files.stream()
                        .skip(lineNumber == 0 ? fileIndex : fileIndex + 1)
                        .flatMap(file -> Stream.ofNullable(file.firstRecordTime()))
                        .reduce(lastTime, BinaryOperator.minBy(Instant::compareTo));
    }

    /** Returns whether no reader has finished some unread file that may be out of order. */
    boolean lacksEarliestTimes() {
        return files.stream()
                .skip(fileIndex)
                .anyMatch(file ->
                        !file.isKnownOrdered() && !shared.earliestTimeByFile().containsKey(file.path()));
    }

    boolean endsWithStop() {
        return isStopRecord(lastIntactLine);
    }

    /** Returns whether {@code file} has further lines. */
    private boolean readLines(LogFile file) {
        long endOffset = Math.min(file.size(), offset + BLOCK_BYTES);
        try (InputStream input = Files.newInputStream(file.path())) {
            input.skipNBytes(offset);
            var reader = new LineReader(input, shared.maxLineBytes());
            do {
                LineReader.Line line = reader.readLine(checksums::addLineStart);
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

    private void readLine(LineReader.Line input) throws IOException {
        String line = input.tail();
        // The header that states the format can itself be damaged.
        hasChecksums = hasChecksums
                || LineChecksums.hasChecksum(line)
                || (lineNumber == 1 && line.contains("\"previous_file_bytes\":"));
        String tail = hasChecksums ? checksums.verifyLine(line) : verifyFormat1Line(input.head() + line);
        if (tail == null) {
            openGap("the line is damaged, or the line before it is damaged or missing");
            return;
        }
        String record = input.isShortened() ? input.head() : tail;
        if (lineNumber == 1) {
            Matcher header = HEADER.matcher(record);
            // A header bounds no gap, since it is later than the records that follow it in the same write.
            if (header.matches()) {
                readHeader(header);
                return;
            }
        }
        if (gapReason != null) {
            closeGap(findGapEnd(record));
        }
        if (record.startsWith("{\"type\":\"gap\"")) {
            readGap(record);
        }
        if (firstTime == null) {
            firstTime = parseTime(record);
        }
        if (lineNumber == 2) {
            Instant previousTime = parseTime(lastIntactLine);
            Instant recordTime = parseTime(record);
            maySeek = isFileOrdered && hasChecksums && recordTime != null;
            followsBackwardStep = previousTime != null && recordTime != null && recordTime.isBefore(previousTime);
        }
        if (startsRun(record)) {
            runStartTime = parseTime(record);
        }
        Instant time = files.get(fileIndex).isKnownOrdered() ? null : parseTime(record);
        if (time != null && time.isBefore(earliestTimeOfFile)) {
            earliestTimeOfFile = time;
        }
        lastIntactLine = record.substring(0, Math.min(record.length(), HEAD_BYTES));
        isLastLineOrdered = isFileOrdered || isStopRecord(record);
        if (input.isShortened()) {
            listener.onLongRecord(tail, parseTime(record), input.length());
            return;
        }
        try {
            listener.onRecord(record, matchingVersion);
        } catch (ShuntException e) {
            openGap(e.getMessage());
        }
    }

    private boolean startsRun(String record) {
        return lineNumber == 2
                && (record.startsWith("{\"type\":\"start\"")
                        || (record.startsWith("{\"type\":\"gap\"") && record.contains("crashed")));
    }

    /** Returns a time that no line before {@code record} exceeds, or null. A header is later than the file before it. */
    private @Nullable Instant findGapEnd(String record) {
        if (isFileOrdered || startsRun(record)) {
            return parseTime(record);
        }
        return fileIndex + 1 < files.size() ? files.get(fileIndex + 1).headerTime() : null;
    }

    private void readGap(String record) {
        Matcher gap = GAP.matcher(record);
        if (!gap.find()) {
            openGap("the gap record is malformed");
            return;
        }
        // Dropped records can be older than the previous line, so only a crash, which starts a file, is bounded by it.
        Instant defaultFrom = startsRun(record) ? getLastTime() : null;
        reportGap(
                gap.group("from") == null ? defaultFrom : Rfc3339.parseTime(gap.group("from")),
                parseTime(record),
                gap.group("reason"));
    }

    private static @Nullable String verifyFormat1Line(String line) {
        return FORMAT_1_LINE.matcher(line).matches() ? line : null;
    }

    private void readHeader(Matcher header) throws IOException {
        if (Integer.parseInt(header.group("format")) > LAST_FORMAT) {
            throw new IOException("format=%s, expected at most %d".formatted(header.group("format"), LAST_FORMAT));
        }
        isFileOrdered = Integer.parseInt(header.group("format")) != UNORDERED_FORMAT;
        matchingVersion = Integer.parseInt(Objects.requireNonNullElse(header.group("matching"), "1"));
        if (fileIndex == 0) {
            if (LogFiles.parseSequenceNumber(files.getFirst().path()) > 0) {
                openGap("the earlier records were deleted");
            }
            return;
        }
        String loss = describeLossBefore(fileIndex);
        if (loss != null) {
            openGap(loss);
        } else if (gapReason != null) {
            reportLaterLoss(files.get(fileIndex));
        }
    }

    private void openGap(String problem) {
        if (gapReason == null) {
            String location = hasSkippedLines ? ", before byte " + offset : ":" + lineNumber;
            gapReason = files.get(fileIndex).path().getFileName() + location + ": " + problem;
        }
    }

    private void closeGap(@Nullable Instant to) {
        if (gapReason != null) {
            reportGap(getLastTime(), to, gapReason);
            gapReason = null;
        }
    }

    private void reportGap(@Nullable Instant from, @Nullable Instant to, String reason) {
        boolean hasClockSteppedBack = from != null && to != null && to.isBefore(from);
        listener.onGap(hasClockSteppedBack ? to : from, hasClockSteppedBack ? null : to, reason);
    }
}
