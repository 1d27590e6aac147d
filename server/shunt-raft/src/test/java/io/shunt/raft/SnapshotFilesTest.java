package io.shunt.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotFilesTest {
    private static final List<ByteString> RECORDS =
            List.of(ByteString.copyFromUtf8("header"), ByteString.EMPTY, ByteString.copyFromUtf8("delta"));

    @TempDir
    Path directory;

    @Test
    void readsWrittenRecords() throws IOException {
        File file = directory.resolve("snapshot").toFile();
        SnapshotFiles.write(file, RECORDS);

        assertThat(SnapshotFiles.readAllRecords(file)).isEqualTo(RECORDS);
    }

    @Test
    void reportsARecordThatBecomesUnreadableAfterTheCheck() throws IOException {
        File file = directory.resolve("snapshot").toFile();
        SnapshotFiles.write(file, RECORDS);

        try (RandomAccessFile writer = new RandomAccessFile(file, "rw")) {
            assertThatThrownBy(() -> SnapshotFiles.readRecords(file, records -> {
                        assertThatCode(() -> writer.setLength(0)).doesNotThrowAnyException();
                        var _ = records.getLast();
                    }))
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining(file.toString());
        }
    }

    @Test
    void refusesEveryTruncationAndEveryCorruptByte() throws IOException {
        Path original = directory.resolve("snapshot");
        SnapshotFiles.write(original.toFile(), RECORDS);
        byte[] content = Files.readAllBytes(original);

        for (int index = 0; index < content.length; index++) {
            byte[] corrupt = content.clone();
            corrupt[index] ^= (byte) 0x82;
            for (byte[] damaged : List.of(corrupt, Arrays.copyOf(content, index))) {
                File file = Files.write(Files.createTempFile(directory, "damaged", ""), damaged)
                        .toFile();
                assertThatThrownBy(() -> SnapshotFiles.readAllRecords(file)).isInstanceOf(IOException.class);
            }
        }
    }
}
