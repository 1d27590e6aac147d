package io.shunt.protocol.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** SHA-256 with one digest for each thread. */
public final class Sha256 {
    private static final ThreadLocal<MessageDigest> DIGEST = ThreadLocal.withInitial(Sha256::createDigest);

    private Sha256() {}

    public static ByteString hash(ByteString content) {
        return UnsafeByteOperations.unsafeWrap(hash(content.toByteArray(), content.size()));
    }

    static byte[] hash(byte[] content, int length) {
        MessageDigest digest = DIGEST.get();
        digest.update(content, 0, length);
        return digest.digest();
    }

    public static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform has SHA-256", e);
        }
    }

    public static ByteString hashFile(Path file) throws IOException {
        MessageDigest digest = createDigest();
        Files.copy(file, new DigestOutputStream(OutputStream.nullOutputStream(), digest));
        return ByteString.copyFrom(digest.digest());
    }
}
