package io.shunt.raft;

import com.google.protobuf.ByteString;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.ratis.util.AtomicFileOutputStream;

/** A snapshot is a format version, a record count, and records that each have a length and a CRC-32C. */
final class SnapshotFiles {
    private static final int FORMAT_VERSION = 1;
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

    private SnapshotFiles() {}

    static void write(File file, List<ByteString> records) throws IOException {
        AtomicFileOutputStream atomicOutput = new AtomicFileOutputStream(file);
        DataOutputStream output = new DataOutputStream(new BufferedOutputStream(atomicOutput));
        try {
            output.writeInt(FORMAT_VERSION);
            output.writeInt(records.size());
            for (ByteString record : records) {
                output.writeInt(record.size());
                output.writeInt(computeChecksum(record.asReadOnlyByteBufferList()));
                record.writeTo(output);
            }
            output.flush();
        } catch (IOException | RuntimeException e) {
            atomicOutput.abort();
            throw e;
        }
        output.close();
    }

    /** Throws if {@code file} is not an intact snapshot. It copies nothing to the heap. */
    static void verify(File file) throws IOException {
        // A mapping would keep the space of a deleted file until the next collection.
        try (Arena arena = Arena.ofConfined()) {
            var _ = map(file, arena);
        }
    }

    /** Checks every record, and returns a list that copies a record from the mapped file each time it is accessed. */
    static List<ByteString> map(File file) throws IOException {
        return map(file, Arena.ofAuto());
    }

    private static List<ByteString> map(File file, Arena arena) throws IOException {
        List<MemorySegment> records = new ArrayList<>();
        try (FileChannel channel = FileChannel.open(file.toPath())) {
            MemorySegment content = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
            int formatVersion = content.get(INT, 0);
            if (formatVersion != FORMAT_VERSION) {
                throw new IOException(
                        "%s has format_version=%d, expected %d".formatted(file, formatVersion, FORMAT_VERSION));
            }
            long offset = 2L * Integer.BYTES;
            for (int remaining = content.get(INT, Integer.BYTES); remaining > 0; remaining--) {
                MemorySegment record = content.asSlice(offset + 2L * Integer.BYTES, content.get(INT, offset));
                if (computeChecksum(List.of(record.asByteBuffer())) != content.get(INT, offset + Integer.BYTES)) {
                    throw new IOException("%s has a corrupt record at offset=%d".formatted(file, offset));
                }
                records.add(record);
                offset += 2L * Integer.BYTES + record.byteSize();
            }
            if (offset != content.byteSize()) {
                throw new IOException("%s has extra bytes at offset=%d".formatted(file, offset));
            }
        } catch (IndexOutOfBoundsException e) {
            throw new IOException(file + " is truncated", e);
        }
        return new AbstractList<>() {
            @Override
            public ByteString get(int index) {
                return ByteString.copyFrom(records.get(index).asByteBuffer());
            }

            @Override
            public int size() {
                return records.size();
            }
        };
    }

    private static int computeChecksum(List<ByteBuffer> record) {
        CRC32C checksum = new CRC32C();
        record.forEach(checksum::update);
        return (int) checksum.getValue();
    }
}
