package io.shunt.catalog;

import com.google.protobuf.ByteString;
import io.shunt.protocol.DurableFiles;
import io.shunt.protocol.Sha256;
import io.shunt.protocol.wire.WitnessRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file with the SHA-256 hash of an encoded {@link WitnessRecord}, followed by that record. */
public record WitnessFile(Path path) implements WitnessStore {
    private static final Logger LOG = LoggerFactory.getLogger(WitnessFile.class);
    /** Format 2 adds fields, so a record of format 1 is valid in it. */
    private static final int FORMAT_VERSION = 2;

    private static final int HASH_BYTES = 32;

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
        if (Files.notExists(path)) {
            return WitnessRecord.getDefaultInstance();
        }
        ByteString content;
        try {
            content = ByteString.copyFrom(Files.readAllBytes(path));
        } catch (IOException e) {
            LOG.warn("cannot read {}; the catalog leader will replace it", path, e);
            return WitnessRecord.getDefaultInstance();
        }
        ByteString encodedRecord = content.substring(Math.min(HASH_BYTES, content.size()));
        if (!content.startsWith(Sha256.hash(encodedRecord))) {
            LOG.warn("{} is corrupt; the catalog leader will replace it", path);
            return WitnessRecord.getDefaultInstance();
        }
        WitnessRecord record = WitnessRecord.parseFrom(encodedRecord);
        if (record.getFormatVersion() < 1 || record.getFormatVersion() > FORMAT_VERSION) {
            throw new IOException("%s has format_version=%d, expected 1 to %d"
                    .formatted(path, record.getFormatVersion(), FORMAT_VERSION));
        }
        return record;
    }

    @Override
    public void writeRecord(WitnessRecord record) throws IOException {
        ByteString encodedRecord =
                record.toBuilder().setFormatVersion(FORMAT_VERSION).build().toByteString();
        DurableFiles.replace(
                path, Sha256.hash(encodedRecord).concat(encodedRecord).toByteArray());
    }
}
