package io.shunt.decisionlog.legacy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.shunt.json.Rfc3339;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads times from the ends of log files, without verifying checksums. */
final class RecordTimes {
    static final int HEAD_BYTES = 1 << 10;
    static final int TAIL_BYTES = 64 << 10;

    private static final Pattern TIME = Pattern.compile("\\{\"type\":\"\\w+\",\"at\":\"([^\"]*)\"");
    private static final Pattern PREVIOUS_FILES_END =
            Pattern.compile("\\{\"type\":\"header\",.*\"previous_files_end\":\"([^\"]*)\"");

    private RecordTimes() {}

    /** Returns the latest time of a record in the files before the one that starts with {@code head}. */
    static @Nullable Instant parsePreviousFilesEnd(String head) {
        Matcher time = PREVIOUS_FILES_END.matcher(head);
        return time.lookingAt() ? Rfc3339.parseTime(time.group(1)) : null;
    }

    static String readText(Path file, long offset, int byteCount) {
        try (InputStream input = Files.newInputStream(file)) {
            input.skipNBytes(offset);
            return new String(input.readNBytes(byteCount), ISO_8859_1);
        } catch (IOException _) {
            // Reading the file's lines reports that as a gap.
            return "";
        }
    }

    /** Returns the times of the lines that start in {@code text}. */
    static List<Instant> parseTimes(String text) {
        return text.lines().flatMap(line -> Stream.ofNullable(parseTime(line))).toList();
    }

    static @Nullable Instant parseTime(String line) {
        Matcher time = TIME.matcher(line);
        return time.lookingAt() ? Rfc3339.parseTime(time.group(1)) : null;
    }
}
