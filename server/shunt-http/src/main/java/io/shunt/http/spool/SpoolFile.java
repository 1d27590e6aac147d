package io.shunt.http.spool;

import io.shunt.api.Scan;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.codec.ScanParser;
import io.shunt.protocol.wire.StoreRequest;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The scans of one screen. The file has a big-endian CRC32C of the rest, which is a {@link StoreRequest}. Its name starts
 * with a hash of the first scan's station, and its suffix gives the format.
 *
 * @param diskBytes the size, rounded up to whole blocks
 */
record SpoolFile(Path path, long diskBytes) {
    private static final String SUFFIX = ".scans1";
    private static final int BLOCK_BYTES = 4 << 10;

    static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.toString().endsWith(SUFFIX))
                    .sorted()
                    .toList();
        }
    }

    static SpoolFile open(Path path) throws IOException {
        return new SpoolFile(path, roundToBlocks(Files.size(path)));
    }

    /** Creates the file atomically. Only one thread at a time may call it for one {@code directory}. */
    static SpoolFile create(Path directory, List<Scan> scans, long availableBytes) throws IOException {
        byte[] request = StoreRequest.newBuilder()
                .addAllScans(scans.stream().map(ScanCodec::encode).toList())
                .build()
                .toByteArray();
        long diskBytes = roundToBlocks((long) Integer.BYTES + request.length);
        if (diskBytes > availableBytes) {
            throw new IOException("the spool is full");
        }
        Path temporaryFile = directory.resolve("incomplete");
        try (var output = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(temporaryFile)))) {
            output.writeInt(computeChecksum(ByteBuffer.wrap(request)));
            output.write(request);
        }
        String name = Integer.toHexString(scans.getFirst().station().hashCode()) + "-" + System.currentTimeMillis()
                + "-" + Long.toHexString(ThreadLocalRandom.current().nextLong()) + SUFFIX;
        return new SpoolFile(
                Files.move(temporaryFile, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE), diskBytes);
    }

    String getStationHash() {
        return path.getFileName().toString().split("-", 2)[0];
    }

    /** Returns null if the file is damaged. */
    @Nullable
    List<Scan> readScans() throws IOException {
        ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(path));
        if (content.remaining() <= Integer.BYTES || content.getInt() != computeChecksum(content.slice())) {
            return null;
        }
        return StoreRequest.parseFrom(content).getScansList().stream()
                .map(new ScanParser()::decode)
                .toList();
    }

    private static int computeChecksum(ByteBuffer content) {
        var checksum = new CRC32C();
        checksum.update(content);
        return (int) checksum.getValue();
    }

    private static long roundToBlocks(long byteCount) {
        return Math.ceilDiv(byteCount, BLOCK_BYTES) * BLOCK_BYTES;
    }
}
