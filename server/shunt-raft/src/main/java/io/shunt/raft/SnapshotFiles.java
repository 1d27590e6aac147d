package io.shunt.raft;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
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
                output.writeInt(computeChecksum(record));
                record.writeTo(output);
            }
            output.flush();
        } catch (IOException | RuntimeException e) {
            atomicOutput.abort();
            throw e;
        }
        output.close();
    }

    /** Returns records that point into the mapped file, so that the history of rule changes stays out of the heap. */
    static List<ByteString> map(File file) throws IOException {
        try (FileChannel channel = FileChannel.open(file.toPath())) {
            MemorySegment content = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto());
            int formatVersion = content.get(INT, 0);
            if (formatVersion != FORMAT_VERSION) {
                throw new IOException(
                        "%s has format_version=%d, expected %d".formatted(file, formatVersion, FORMAT_VERSION));
            }
            List<ByteString> records = new ArrayList<>();
            long offset = 2L * Integer.BYTES;
            for (int remaining = content.get(INT, Integer.BYTES); remaining > 0; remaining--) {
                ByteString record = UnsafeByteOperations.unsafeWrap(
                        content.asSlice(offset + 2L * Integer.BYTES, content.get(INT, offset))
                                .asByteBuffer());
                if (computeChecksum(record) != content.get(INT, offset + Integer.BYTES)) {
                    throw new IOException("%s has a corrupt record at offset=%d".formatted(file, offset));
                }
                records.add(record);
                offset += 2L * Integer.BYTES + record.size();
            }
            if (offset != content.byteSize()) {
                throw new IOException("%s has extra bytes at offset=%d".formatted(file, offset));
            }
            return records;
        } catch (IndexOutOfBoundsException e) {
            throw new IOException(file + " is truncated", e);
        }
    }

    private static int computeChecksum(ByteString record) {
        CRC32C checksum = new CRC32C();
        record.asReadOnlyByteBufferList().forEach(checksum::update);
        return (int) checksum.getValue();
    }
}
