package io.shunt.storage.store;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A file that holds the rows of the segments from {@code firstId} to {@code lastId}: one segment as it was written, or a {@link Table}. */
record SegmentFile(int firstId, int lastId, boolean isTable) {
    private static final Pattern TABLE_NAME = Pattern.compile("(0\\d{9})-(0\\d{9})\\.table");

    static SegmentFile ofSegment(int id) {
        return new SegmentFile(id, id, false);
    }

    /** Returns the segments and tables among {@code fileNames}, in order of their last id. */
    static List<SegmentFile> parseNames(List<String> fileNames) {
        Stream<SegmentFile> tables = fileNames.stream()
                .map(TABLE_NAME::matcher)
                .filter(Matcher::matches)
                .map(name -> new SegmentFile(Integer.parseInt(name.group(1)), Integer.parseInt(name.group(2)), true));
        return Stream.concat(Segment.parseIds(fileNames).stream().map(SegmentFile::ofSegment), tables)
                .sorted(Comparator.comparingInt(SegmentFile::lastId))
                .toList();
    }

    String formatName() {
        return isTable
                ? String.format(Locale.ROOT, "%010d-%010d.table", firstId, lastId)
                : Segment.formatFileName(lastId);
    }

    IntStream streamIds() {
        return IntStream.rangeClosed(firstId, lastId);
    }
}
