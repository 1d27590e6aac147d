package io.shunt.decisionlog.legacy;

import static io.shunt.decisionlog.legacy.RecordTimes.TAIL_BYTES;

import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** A binary search by time in a file whose lines have checksums and are in order. */
final class LineSeeker {
    /** An intact line, and the state in which a reader continues after it. */
    record Position(String line, Instant time, long endOffset, LineChecksums checksums) {}

    private static final String GAP_START = "{\"type\":\"gap\"";
    private static final int SCAN_BYTES = 256 << 10;

    private LineSeeker() {}

    /** Returns the offset of the first gap record or unreadable part between the offsets, or -1. It parses and verifies no line. */
    static long findGapRecord(Path file, long startOffset, long endOffset) {
        for (long offset = startOffset; offset < endOffset; offset += SCAN_BYTES) {
            String text = RecordTimes.readText(
                    file, offset, (int) Math.min(SCAN_BYTES + GAP_START.length(), endOffset - offset));
            int index = text.isEmpty() ? 0 : text.indexOf(GAP_START);
            if (index >= 0) {
                return offset + index;
            }
        }
        return -1;
    }

    /** Returns a line that is earlier than {@code time} and lies between the offsets, as late as it can find, or null. */
    static @Nullable Position findLineBefore(Path file, long startOffset, long endOffset, Instant time) {
        Position latest = null;
        for (long low = startOffset, high = endOffset; high - low > 2L * TAIL_BYTES; ) {
            long middle = (low + high) >>> 1;
            Position position = readIntactLine(file, middle);
            if (position != null && position.time().isBefore(time)) {
                latest = position;
                low = position.endOffset();
            } else {
                high = middle;
            }
        }
        return latest;
    }

    /** Returns the second line that starts after {@code offset}, whose checksum depends on the first, or null. */
    private static @Nullable Position readIntactLine(Path file, long offset) {
        String[] lines = RecordTimes.readText(file, offset, TAIL_BYTES).split("\n", 4);
        if (lines.length < 4) {
            return null;
        }
        var checksums = new LineChecksums();
        var _ = checksums.verifyLine(lines[1]);
        String line = checksums.verifyLine(lines[2]);
        Instant time = line == null ? null : RecordTimes.parseTime(line);
        if (line == null || time == null) {
            return null;
        }
        return new Position(
                line, time, offset + lines[0].length() + lines[1].length() + lines[2].length() + 3, checksums);
    }
}
