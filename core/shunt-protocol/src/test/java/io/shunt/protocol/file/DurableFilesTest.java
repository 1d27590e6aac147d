package io.shunt.protocol.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
    @TempDir
    private Path directory;

    @Test
    void resolvesAnOutputFileThroughSymbolicLinks(@TempDir Path linkDirectory) throws IOException {
        Path target = Files.createDirectory(linkDirectory.resolve("volume")).resolve("backup");
        Path link = Files.createSymbolicLink(linkDirectory.resolve("link"), Path.of("volume/backup"));
        Path cycle = Files.createSymbolicLink(linkDirectory.resolve("cycle"), Path.of("cycle"));

        for (String content : new String[] {"created", "replaced"}) {
            DurableFiles.replace(DurableFiles.resolveOutputFile(link), content);
            assertThat(target).hasContent(content);
            assertThat(link).isSymbolicLink();
        }
        for (Path path : new Path[] {cycle, linkDirectory}) {
            assertThatThrownBy(() -> DurableFiles.resolveOutputFile(path)).hasMessageContaining("not a regular file");
        }
    }

    @Test
    void syncsContentAndEachNewDirectoryEntry() throws IOException {
        Path file = directory.resolve("cluster/secrets/admin.token");
        Path eventFile = directory.resolve("events.jfr");
        try (var recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            DurableFiles.createDirectories(file.getParent());
            DurableFiles.replace(file, "token");
            recording.dump(eventFile);
        }

        assertThat(file).hasContent("token");
        assertThat(RecordingFile.readAllEvents(eventFile))
                .map(event -> event.getString("path")
                        .replace(directory.toString(), "")
                        .replaceAll("\\d", ""))
                .containsExactly("", "/cluster", "/cluster/secrets/..tmp", "/cluster/secrets");
    }

    @Test
    void keepsPreviousContentWhenWriterFails() throws IOException {
        Path file = Files.writeString(directory.resolve("backup"), "previous");

        assertThatThrownBy(() -> DurableFiles.replace(file, temporaryFile -> {
                    Files.writeString(temporaryFile, "partial");
                    throw new IOException("disk full");
                }))
                .hasMessage("disk full");

        assertThat(file).hasContent("previous");
        assertThat(directory).isDirectoryNotContaining("glob:**.tmp");
    }
}
