package io.shunt.decisionlog;

import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a record. It is the last field before a line's checksum, so a line that has it is complete.
 *
 * @param runId drawn at random when the coordinator starts
 * @param sequenceNumber increases in the order of the run's lines, and skips values
 */
record DecisionId(long runId, long sequenceNumber) {
    private static final Pattern LINE_END =
            Pattern.compile("\"decision_id\":\"(\\p{XDigit}{16})(\\p{XDigit}{16})\",\"crc32c\":\"\\w{8}\"}");

    private static final int MAX_SEARCHED_BLOCK_COUNT = 512;

    DecisionId plus(int recordCount) {
        return new DecisionId(runId, sequenceNumber + recordCount);
    }

    /** Returns the id of the last complete record in {@code files}, or null if none is near their end. */
    static @Nullable DecisionId findLastId(List<Path> files) {
        int blockCount = 0;
        for (Path file : files.reversed()) {
            for (long endOffset = file.toFile().length();
                    endOffset > 0 && blockCount++ < MAX_SEARCHED_BLOCK_COUNT;
                    endOffset -= RecordTimes.TAIL_BYTES) {
                String text = RecordTimes.readText(
                        file,
                        Math.max(0, endOffset - RecordTimes.TAIL_BYTES),
                        RecordTimes.TAIL_BYTES + RecordTimes.HEAD_BYTES);
                DecisionId lastId = null;
                for (Matcher id = LINE_END.matcher(text); id.find(); ) {
                    lastId = new DecisionId(
                            HexFormat.fromHexDigitsToLong(id.group(1)), HexFormat.fromHexDigitsToLong(id.group(2)));
                }
                if (lastId != null) {
                    return lastId;
                }
            }
        }
        return null;
    }
}
