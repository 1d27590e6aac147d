package io.shunt.decisionlog.history;

import io.shunt.api.ShuntException;
import io.shunt.protocol.wire.FeedCursor;
import io.shunt.protocol.wire.FeedFilter;
import io.shunt.protocol.wire.FeedRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The text form of a {@link FeedCursor}. It ends with a checksum, because a damaged position would skip records. */
public final class FeedCursors {
    private static final int MAX_LENGTH = 1 << 20;
    private static final int MAX_UNPACKED_BYTES = 512;

    private FeedCursors() {}

    /** 0.5.0 refuses a packed cursor. */
    public static String encode(FeedCursor cursor, boolean mayPack) {
        byte[] content = mayPack && cursor.getSerializedSize() > MAX_UNPACKED_BYTES
                ? PackedCursors.pack(cursor)
                : cursor.toByteArray();
        return Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString(ByteBuffer.allocate(content.length + Integer.BYTES)
                        .put(content)
                        .putInt(computeChecksum(content))
                        .array());
    }

    /** Throws {@link ShuntException} unless the request's cursor is empty, or was returned for the request's partition. */
    static FeedCursor decode(FeedRequest request) {
        FeedFilter filter = request.getFilter();
        if (request.getCursor().isEmpty()) {
            return FeedCursor.newBuilder()
                    .setPartitionIndex(filter.getPartitionIndex())
                    .setPartitionCount(filter.getPartitionCount())
                    .build();
        }
        FeedCursor cursor = parse(request.getCursor());
        if (cursor == null) {
            throw ShuntException.invalidArgument("cursor is malformed, expected one that the feed has returned");
        }
        // Each part of the whole feed can continue from the whole feed's position.
        if (cursor.getPartitionCount() > 1
                && (cursor.getPartitionIndex() != filter.getPartitionIndex()
                        || cursor.getPartitionCount() != filter.getPartitionCount())) {
            throw ShuntException.invalidArgument(
                    "cursor belongs to partition=%d/%d, but the request has partition=%d/%d"
                            .formatted(
                                    cursor.getPartitionIndex(),
                                    cursor.getPartitionCount(),
                                    filter.getPartitionIndex(),
                                    filter.getPartitionCount()));
        }
        return cursor.toBuilder()
                .setPartitionIndex(filter.getPartitionIndex())
                .setPartitionCount(filter.getPartitionCount())
                .build();
    }

    private static @Nullable FeedCursor parse(String text) {
        try {
            byte[] bytes = text.length() > MAX_LENGTH
                    ? new byte[0]
                    : Base64.getUrlDecoder().decode(text);
            byte[] content = Arrays.copyOf(bytes, Math.max(0, bytes.length - Integer.BYTES));
            boolean isIntact =
                    content.length > 0 && ByteBuffer.wrap(bytes).getInt(content.length) == computeChecksum(content);
            if (!isIntact) {
                return null;
            }
            return content[0] == PackedCursors.MARKER ? PackedCursors.unpack(content) : FeedCursor.parseFrom(content);
        } catch (IllegalArgumentException | IOException _) {
            return null;
        }
    }

    static int computeChecksum(byte[] content) {
        var checksum = new CRC32C();
        checksum.update(content);
        return (int) checksum.getValue();
    }
}
