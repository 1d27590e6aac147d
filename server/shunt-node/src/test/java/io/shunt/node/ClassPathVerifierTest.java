package io.shunt.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClassPathVerifierTest {
    private static final String RESOURCE_NAME = "model.bin";
    private static final String MODEL = "weights";

    @TempDir
    private Path directory;

    @BeforeEach
    void writeClassPath() throws IOException {
        Files.createDirectory(directory.resolve("classes"));
        for (String fileName : List.of(RESOURCE_NAME, "classes/model.bin", "0-3")) {
            Files.writeString(directory.resolve(fileName), MODEL);
        }
        try (var output = new ZipOutputStream(Files.newOutputStream(directory.resolve("scorer.jar")))) {
            output.setLevel(Deflater.NO_COMPRESSION);
            output.putNextEntry(new ZipEntry(RESOURCE_NAME));
            output.write(MODEL.getBytes(ISO_8859_1));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"model.bin", "classes/model.bin", "scorer.jar"})
    void detectsDamageThatChangesNoTimestamp(String fileName) throws IOException {
        Path file = directory.resolve(fileName);
        int offset = Files.readString(file, ISO_8859_1).indexOf(MODEL);
        try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
            ByteBuffer mapping = channel.map(FileChannel.MapMode.READ_WRITE, 0, channel.size());
            // Only the first write to a mapped page updates the timestamps.
            mapping.put(offset, mapping.get(offset));
            ClassPathVerifier verifier = createVerifier();
            verifier.verifyResource(RESOURCE_NAME);

            mapping.put(offset, (byte) 0);

            assertThatIOException()
                    .isThrownBy(() -> verifier.verifyResource(RESOURCE_NAME))
                    .withMessageContaining(file.toString());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"model.bin", "classes/model.bin", "scorer.jar"})
    void detectsADeletedFile(String fileName) throws IOException {
        ClassPathVerifier verifier = createVerifier();

        Files.delete(directory.resolve(fileName));

        assertThatIOException()
                .isThrownBy(() -> verifier.verifyResource(RESOURCE_NAME))
                .withMessageContaining(fileName);
    }

    @Test
    void acceptsNewTimestampsAnyNameAndAnInterruptedThread() throws IOException {
        ClassPathVerifier verifier = createVerifier();
        for (Path file : ScorerDigests.listFiles(directory)) {
            Files.setLastModifiedTime(file, FileTime.fromMillis(0));
        }

        Thread.currentThread().interrupt();
        try {
            for (String name : List.of(RESOURCE_NAME, "missing", "", "/", "..", "\0")) {
                assertThatNoException().isThrownBy(() -> verifier.verifyResource(name));
            }
        } finally {
            var _ = Thread.interrupted();
        }
    }

    private ClassPathVerifier createVerifier() throws IOException {
        return new ClassPathVerifier(List.of("model.bin", "classes", "scorer.jar", "0-3").stream()
                .map(directory::resolve)
                .toList());
    }
}
