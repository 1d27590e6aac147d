package io.shunt.catalog.history;

import com.google.protobuf.ByteString;
import io.shunt.protocol.codec.Sha256;
import java.security.MessageDigest;

/** The hash chain over rule versions. Its cost depends on the size of a change, not on the size of the catalog. */
public final class ContentHashes {
    private ContentHashes() {}

    /** Returns the SHA-256 of {@code previous} followed by {@code content}. */
    public static ByteString extend(ByteString previous, ByteString content) {
        MessageDigest digest = Sha256.createDigest();
        digest.update(previous.asReadOnlyByteBuffer());
        content.asReadOnlyByteBufferList().forEach(digest::update);
        return ByteString.copyFrom(digest.digest());
    }

    public static long toBlobId(ByteString hash) {
        return hash.asReadOnlyByteBuffer().getLong();
    }
}
