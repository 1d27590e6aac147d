package io.shunt.catalog.witness;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.shunt.catalog.Generations;
import io.shunt.protocol.codec.Sha256;
import io.shunt.protocol.file.DurableFiles;
import io.shunt.protocol.wire.WitnessRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file with the SHA-256 hash of an encoded {@link WitnessRecord}, its length, the record and reserved space. It is
 * overwritten in place, which a full disk permits, and has a copy against torn writes.
 */
public record WitnessFile(Path path) implements WitnessStore {
    private static final Logger LOG = LoggerFactory.getLogger(WitnessFile.class);
    /** Format 2 adds the active versions, and format 3 replaces them by the generation and the head. */
    private static final int FORMAT_VERSION = 3;

    private static final Path MACHINE_ID_PATH = Path.of("/etc/machine-id");
    private static final int HASH_BYTES = 32;
    private static final int RESERVE_BYTES = 64 << 10;

    /**
     * Gives the disk a record if it has no readable one. A node calls it before it writes anything to
     * {@code dataDirectories}, so that files in those without a record prove an earlier cluster.
     */
    public static WitnessFile open(Path path, List<Path> dataDirectories) throws IOException {
        WitnessFile file = new WitnessFile(path);
        if (file.readRecord().getFormatVersion() == 0) {
            try {
                boolean wasUsed = Files.exists(path);
                for (Path directory : dataDirectories) {
                    wasUsed |= containsFile(directory);
                }
                file.writeRecord(WitnessRecord.newBuilder()
                        .setHasUnrecordedHistory(wasUsed)
                        .build());
            } catch (IOException e) {
                LOG.warn("cannot create {}", path, e);
            }
        }
        return file;
    }

    /** After a failed fsync, Linux marks the pages clean, so a second fsync would succeed without writing them. */
    @Override
    public void syncRecord() throws IOException {
        WitnessRecord record = readRecord();
        if (record.getFormatVersion() != 0) {
            writeRecord(record);
            DurableFiles.sync(path.resolveSibling("."));
        }
    }

    @Override
    public ByteString readLocation() throws IOException {
        ByteString machineId = Files.isReadable(MACHINE_ID_PATH)
                ? ByteString.copyFrom(Files.readAllBytes(MACHINE_ID_PATH))
                : ByteString.EMPTY;
        return Sha256.hash(machineId.concat(
                ByteString.copyFromUtf8(path.toAbsolutePath().normalize().toString())));
    }

    private static boolean containsFile(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            return false;
        }
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.anyMatch(Files::isRegularFile);
        }
    }

    @Override
    public WitnessRecord readRecord() throws IOException {
        if (Files.notExists(path) && Files.notExists(getCopyPath())) {
            return WitnessRecord.getDefaultInstance();
        }
        ByteString encodedRecord = readEncodedRecord(path);
        if (encodedRecord == null) {
            encodedRecord = readEncodedRecord(getCopyPath());
        }
        if (encodedRecord == null) {
            LOG.warn("{} and its copy are corrupt or unreadable; the catalog leader will replace them", path);
            return WitnessRecord.getDefaultInstance();
        }
        WitnessRecord record = WitnessRecord.parseFrom(encodedRecord);
        if (record.getFormatVersion() < 1 || record.getFormatVersion() > FORMAT_VERSION) {
            throw new IOException("%s has format_version=%d, expected 1 to %d"
                    .formatted(path, record.getFormatVersion(), FORMAT_VERSION));
        }
        return record.getFormatVersion() < FORMAT_VERSION ? upgradeRecord(record) : record;
    }

    /** Drops the fields that are now reserved. A recovery has already accepted the loss of the versions up to its floor. */
    private static WitnessRecord upgradeRecord(WitnessRecord stored) {
        WitnessRecord.Builder record =
                stored.toBuilder().clearActiveVersions().setUnknownFields(UnknownFieldSet.getDefaultInstance());
        if (stored.hasTopology()) {
            record.setGeneration(Generations.getGeneration(stored.getTopology()));
        }
        stored.getActiveVersionsList().stream()
                .findFirst()
                .filter(id ->
                        id.getVersion() > stored.getTopology().getLineage().getVersionFloor())
                .ifPresent(id -> record.getHeadBuilder().setId(id));
        return record.build();
    }

    /** Returns null if {@code file} is unreadable or corrupt. */
    private static @Nullable ByteString readEncodedRecord(Path file) {
        ByteString content;
        try {
            content = ByteString.copyFrom(Files.readAllBytes(file));
        } catch (IOException e) {
            LOG.warn("cannot read {}", file, e);
            return null;
        }
        ByteString body = content.substring(Math.min(HASH_BYTES, content.size()));
        if (body.size() >= Integer.BYTES) {
            int length = Math.clamp(body.asReadOnlyByteBuffer().getInt(), 0, body.size() - Integer.BYTES);
            ByteString encodedRecord = body.substring(Integer.BYTES, Integer.BYTES + length);
            if (content.startsWith(Sha256.hash(encodedRecord))) {
                return encodedRecord;
            }
        }
        // Format 1 has no length and no reserve.
        return content.startsWith(Sha256.hash(body)) ? body : null;
    }

    @Override
    public void writeRecord(WitnessRecord record) throws IOException {
        ByteString encodedRecord =
                record.toBuilder().setFormatVersion(FORMAT_VERSION).build().toByteString();
        byte[] content = ByteBuffer.allocate(HASH_BYTES + Integer.BYTES + encodedRecord.size())
                .put(Sha256.hash(encodedRecord).asReadOnlyByteBuffer())
                .putInt(encodedRecord.size())
                .put(encodedRecord.asReadOnlyByteBuffer())
                .array();
        // One file is intact at any time, so a torn one is written first.
        boolean isIntact = Files.exists(path) && readEncodedRecord(path) != null;
        for (Path file : isIntact ? List.of(getCopyPath(), path) : List.of(path, getCopyPath())) {
            writeFile(file, content);
        }
    }

    /** Prefers a new file to one that is nearly full or faulty. */
    private static void writeFile(Path file, byte[] content) throws IOException {
        long spareBytes = (Files.exists(file) ? Files.size(file) : 0) - content.length;
        if (spareBytes < RESERVE_BYTES / 2 || !Files.isWritable(file) || readEncodedRecord(file) == null) {
            try {
                DurableFiles.replace(file, Arrays.copyOf(content, content.length + RESERVE_BYTES));
                return;
            } catch (IOException e) {
                if (spareBytes < 0) {
                    throw e;
                }
                LOG.warn("cannot replace {}, which has spare_bytes={}: {}", file, spareBytes, e.toString());
            }
        }
        Files.write(file, content, StandardOpenOption.WRITE);
        DurableFiles.sync(file);
    }

    private Path getCopyPath() {
        return path.resolveSibling(path.getFileName() + ".copy");
    }
}
