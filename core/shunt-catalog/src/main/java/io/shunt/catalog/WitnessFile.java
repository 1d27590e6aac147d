package io.shunt.catalog;

import com.google.protobuf.ByteString;
import io.shunt.protocol.DurableFiles;
import io.shunt.protocol.Sha256;
import io.shunt.protocol.wire.WitnessRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file with the SHA-256 hash of an encoded {@link WitnessRecord}, followed by that record. */
public record WitnessFile(Path path) implements WitnessStore {
    private static final Logger LOG = LoggerFactory.getLogger(WitnessFile.class);
    private static final int FORMAT_VERSION = 1;
    private static final int HASH_BYTES = 32;

    @Override
    public WitnessRecord readRecord() throws IOException {
        if (Files.notExists(path)) {
            return WitnessRecord.getDefaultInstance();
        }
        ByteString content = ByteString.copyFrom(Files.readAllBytes(path));
        ByteString encodedRecord = content.substring(Math.min(HASH_BYTES, content.size()));
        if (!content.startsWith(Sha256.hash(encodedRecord))) {
            LOG.warn("{} is corrupt; the catalog leader will replace it", path);
            return WitnessRecord.getDefaultInstance();
        }
        WitnessRecord record = WitnessRecord.parseFrom(encodedRecord);
        if (record.getFormatVersion() != FORMAT_VERSION) {
            throw new IOException(
                    "%s has format_version=%d, expected %d".formatted(path, record.getFormatVersion(), FORMAT_VERSION));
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
