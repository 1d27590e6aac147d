package io.shunt.decisionlog.history;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.shunt.protocol.wire.FeedCursor;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * The short form of a cursor with many groups. It has about 5 bytes for each group that is behind, and less for the others.
 *
 * <pre>
 * int8 0 | deflated: the FeedCursor without its maps, and for each map: count | key differences | value differences
 * </pre>
 */
final class PackedCursors {
    /** No protobuf message starts with it. */
    static final byte MARKER = 0;

    private static final int MAX_INFLATED_BYTES = 1 << 20;

    private record GroupMap(
            Function<FeedCursor, Map<Integer, Long>> getter,
            Consumer<FeedCursor.Builder> clearer,
            BiConsumer<FeedCursor.Builder, Map<Integer, Long>> setter) {}

    /** Cursors are saved, so this list never changes. */
    private static final List<GroupMap> MAPS = List.of(
            new GroupMap(
                    FeedCursor::getPositionNanosByGroupIdMap,
                    FeedCursor.Builder::clearPositionNanosByGroupId,
                    FeedCursor.Builder::putAllPositionNanosByGroupId),
            new GroupMap(
                    FeedCursor::getFutureNanosByGroupIdMap,
                    FeedCursor.Builder::clearFutureNanosByGroupId,
                    FeedCursor.Builder::putAllFutureNanosByGroupId),
            new GroupMap(
                    FeedCursor::getGenerationByGroupIdMap,
                    FeedCursor.Builder::clearGenerationByGroupId,
                    FeedCursor.Builder::putAllGenerationByGroupId),
            new GroupMap(
                    FeedCursor::getAcceptedLossNanosByGroupIdMap,
                    FeedCursor.Builder::clearAcceptedLossNanosByGroupId,
                    FeedCursor.Builder::putAllAcceptedLossNanosByGroupId),
            new GroupMap(
                    FeedCursor::getFutureRowsLoadedNanosByGroupIdMap,
                    FeedCursor.Builder::clearFutureRowsLoadedNanosByGroupId,
                    FeedCursor.Builder::putAllFutureRowsLoadedNanosByGroupId));

    private PackedCursors() {}

    static byte[] pack(FeedCursor cursor) {
        FeedCursor.Builder otherFields = cursor.toBuilder();
        MAPS.forEach(map -> map.clearer().accept(otherFields));
        var content = new ByteArrayOutputStream();
        content.write(MARKER);
        try (var deflater = new DeflaterOutputStream(content)) {
            CodedOutputStream output = CodedOutputStream.newInstance(deflater);
            output.writeMessageNoTag(otherFields.build());
            for (GroupMap map : MAPS) {
                var entries = new TreeMap<>(map.getter().apply(cursor));
                output.writeUInt32NoTag(entries.size());
                writeDifferences(entries.keySet(), output);
                writeDifferences(entries.values(), output);
            }
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return content.toByteArray();
    }

    static FeedCursor unpack(byte[] content) throws IOException {
        try (var inflater = new InflaterInputStream(new ByteArrayInputStream(content, 1, content.length - 1))) {
            CodedInputStream input = CodedInputStream.newInstance(inflater.readNBytes(MAX_INFLATED_BYTES));
            FeedCursor.Builder cursor = FeedCursor.parseFrom(input.readBytes()).toBuilder();
            for (GroupMap map : MAPS) {
                int entryCount = input.readUInt32();
                List<Long> keys = readDifferences(entryCount, input);
                List<Long> values = readDifferences(entryCount, input);
                Map<Integer, Long> entries = new LinkedHashMap<>();
                for (int index = 0; index < entryCount; index++) {
                    entries.put(keys.get(index).intValue(), values.get(index));
                }
                map.setter().accept(cursor, entries);
            }
            return cursor.build();
        }
    }

    private static void writeDifferences(Collection<? extends Number> numbers, CodedOutputStream output)
            throws IOException {
        long previous = 0;
        for (Number number : numbers) {
            output.writeSInt64NoTag(number.longValue() - previous);
            previous = number.longValue();
        }
    }

    private static List<Long> readDifferences(int count, CodedInputStream input) throws IOException {
        List<Long> numbers = new ArrayList<>();
        for (long number = 0; numbers.size() < count; ) {
            number += input.readSInt64();
            numbers.add(number);
        }
        return numbers;
    }
}
