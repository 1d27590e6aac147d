package io.shunt.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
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

    private final List<Runnable> backgroundTasks = new ArrayList<>();
    private final List<IOException> backgroundFailures = new ArrayList<>();
    private long nowNanos;

    @TempDir
    private Path directory;

    @BeforeEach
    void writeClassPath() throws IOException {
        writeModel(MODEL);
    }

    private void writeModel(String model) throws IOException {
        Files.createDirectories(directory.resolve("classes"));
        for (String fileName : List.of(RESOURCE_NAME, "classes/model.bin", "0-3")) {
            Files.writeString(directory.resolve(fileName), model);
        }
        try (var output = new ZipOutputStream(Files.newOutputStream(directory.resolve("scorer.jar")))) {
            output.setLevel(Deflater.NO_COMPRESSION);
            output.putNextEntry(new ZipEntry(RESOURCE_NAME));
            output.write(model.getBytes(ISO_8859_1));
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

    @ParameterizedTest
    @ValueSource(strings = {"model.bin", "classes/model.bin", "scorer.jar"})
    void reverifiesALargeResourceInTheBackground(String fileName) throws IOException {
        writeModel(MODEL + " ".repeat(ClassPathVerifier.MAX_INLINE_BYTE_COUNT));
        Path file = directory.resolve(fileName);
        int offset = Files.readString(file, ISO_8859_1).indexOf(MODEL);
        try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
            ByteBuffer mapping = channel.map(FileChannel.MapMode.READ_WRITE, 0, channel.size());
            mapping.put(offset, mapping.get(offset));
            ClassPathVerifier verifier = createVerifier();
            verifier.verifyResource(RESOURCE_NAME);
            assertThat(backgroundTasks).as("tasks of the first lookup").isEmpty();

            verifier.verifyResource(RESOURCE_NAME);
            verifier.verifyResource(RESOURCE_NAME);
            assertThat(backgroundTasks).as("one task per file").hasSize(3);
            backgroundTasks.forEach(Runnable::run);
            backgroundTasks.clear();
            assertThat(backgroundFailures).isEmpty();

            verifier.verifyResource(RESOURCE_NAME);
            mapping.put(offset, (byte) 0);
            backgroundTasks.forEach(Runnable::run);

            assertThat(backgroundFailures).singleElement().asString().contains(file.toString());
        }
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
        return new ClassPathVerifier(
                List.of("model.bin", "classes", "scorer.jar", "0-3").stream()
                        .map(directory::resolve)
                        .toList(),
                () -> nowNanos += TimeUnit.SECONDS.toNanos(1),
                backgroundTasks::add,
                backgroundFailures::add);
    }
}
