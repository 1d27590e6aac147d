package io.shunt.protocol.codec;

import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.ShuntException;
import io.shunt.protocol.wire.PackageChunk;

/** The limits of the chunks in which a scorer package travels. */
public final class PackageChunks {
    /** A connection's other messages wait behind a chunk. */
    public static final int MAX_DATA_BYTES = 256 << 10;

    private static final int SHA256_BYTES = 32;

    private PackageChunks() {}

    /** Throws {@link ShuntException} unless the chunk lies within a package of a permitted size. */
    public static void validateChunk(PackageChunk chunk) {
        checkPackageSize(chunk.getByteCount());
        if (chunk.getSha256().size() != SHA256_BYTES) {
            throw ShuntException.invalidArgument("sha256 has %d bytes, expected %d"
                    .formatted(chunk.getSha256().size(), SHA256_BYTES));
        }
        int dataBytes = chunk.getData().size();
        if (dataBytes > MAX_DATA_BYTES
                || chunk.getOffset() < 0
                || chunk.getOffset() > chunk.getByteCount() - dataBytes) {
            throw ShuntException.invalidArgument(
                    "a chunk has %d bytes at offset=%d, expected at most %d within byte_count=%d"
                            .formatted(dataBytes, chunk.getOffset(), MAX_DATA_BYTES, chunk.getByteCount()));
        }
    }

    public static void checkPackageSize(long byteCount) {
        if (byteCount <= 0) {
            throw ShuntException.invalidArgument("the scorer package is empty");
        }
        if (byteCount > Limits.MAX_SCORER_PACKAGE_BYTES) {
            throw new ShuntException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the scorer package has byte_count=%d, expected at most %d"
                            .formatted(byteCount, Limits.MAX_SCORER_PACKAGE_BYTES));
        }
    }
}
