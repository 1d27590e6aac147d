package io.shunt.node.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"", "inta", "\0\0\0\0\0\0\0\0\0\0", "inta\0\0\0\0\0\0"})
    void repairsATruncatedOrZeroedIdFile(String content) throws IOException {
        Path idFile = Files.writeString(directory.resolve("node.id"), content);

        new DataDirectory(directory, "intake-10").close();

        assertThat(idFile).hasContent("intake-10");
    }

    @ParameterizedTest
    @ValueSource(strings = {"intake-1\n", "rule"})
    void refusesTheDirectoryOfAnotherNode(String content) throws IOException {
        Files.writeString(directory.resolve("node.id"), content);

        assertThatThrownBy(() -> new DataDirectory(directory, "intake-10"))
                .hasMessageContaining("holds the data of node " + content.strip());
    }
}
