package io.shunt.raft;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.apache.ratis.util.AtomicFileOutputStream;

/** A snapshot is a format version, a record count, and records that each have a length and a CRC-32C. */
final class SnapshotFiles {
    private static final int FORMAT_VERSION = 1;
    private static final int BUFFER_BYTES = 64 << 10;

    /** The length and the checksum of a record, or the format version and the record count. */
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private record RecordLocation(long offset, int byteCount, int checksum) {}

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

    /** Throws if {@code file} is not an intact snapshot. It copies no record to the heap. */
    static void verify(File file) throws IOException {
        var _ = locateRecords(file);
    }

    /**
     * Checks every record, and passes {@code reader} a list that reads a record each time it is accessed, until this call
     * returns. It maps no memory, because a read error in a mapping can crash the JVM.
     */
    static void readRecords(File file, Consumer<List<ByteString>> reader) throws IOException {
        List<RecordLocation> locations = locateRecords(file);
        try (RandomAccessFile input = new RandomAccessFile(file, "r")) {
            reader.accept(new AbstractList<>() {
                @Override
                public ByteString get(int index) {
                    try {
                        return readRecord(input, locations.get(index));
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                }

                @Override
                public int size() {
                    return locations.size();
                }
            });
        } catch (UncheckedIOException e) {
            throw createReadFailure(file, e);
        }
    }

    static List<ByteString> readAllRecords(File file) throws IOException {
        List<ByteString> records = new ArrayList<>();
        readRecords(file, records::addAll);
        return records;
    }

    private static ByteString readRecord(RandomAccessFile input, RecordLocation location) throws IOException {
        byte[] content = new byte[location.byteCount()];
        input.seek(location.offset());
        input.readFully(content);
        checkChecksum(location, computeChecksum(List.of(ByteBuffer.wrap(content))));
        return UnsafeByteOperations.unsafeWrap(content);
    }

    private static List<RecordLocation> locateRecords(File file) throws IOException {
        List<RecordLocation> locations = new ArrayList<>();
        try (var input = new DataInputStream(new BufferedInputStream(new FileInputStream(file), BUFFER_BYTES))) {
            int formatVersion = input.readInt();
            if (formatVersion != FORMAT_VERSION) {
                throw new IOException("format_version=%d, expected %d".formatted(formatVersion, FORMAT_VERSION));
            }
            byte[] buffer = new byte[BUFFER_BYTES];
            long offset = HEADER_BYTES;
            for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
                var location = new RecordLocation(offset + HEADER_BYTES, input.readInt(), input.readInt());
                CRC32C checksum = new CRC32C();
                for (int unreadBytes = location.byteCount(); unreadBytes > 0; unreadBytes -= buffer.length) {
                    int byteCount = Math.min(unreadBytes, buffer.length);
                    input.readFully(buffer, 0, byteCount);
                    checksum.update(buffer, 0, byteCount);
                }
                checkChecksum(location, (int) checksum.getValue());
                locations.add(location);
                offset = location.offset() + location.byteCount();
            }
            if (input.read() >= 0) {
                throw new IOException("extra bytes at offset=" + offset);
            }
        } catch (EOFException e) {
            throw new IOException(file + " is truncated", e);
        } catch (IOException e) {
            throw createReadFailure(file, e);
        }
        return locations;
    }

    private static void checkChecksum(RecordLocation location, int checksum) throws IOException {
        if (location.byteCount() < 0 || checksum != location.checksum()) {
            throw new IOException("corrupt record at offset=" + (location.offset() - HEADER_BYTES));
        }
    }

    private static IOException createReadFailure(File file, Exception cause) {
        return new IOException("cannot read %s: %s".formatted(file, cause.getMessage()), cause);
    }

    private static int computeChecksum(List<ByteBuffer> record) {
        CRC32C checksum = new CRC32C();
        record.forEach(checksum::update);
        return (int) checksum.getValue();
    }
}
