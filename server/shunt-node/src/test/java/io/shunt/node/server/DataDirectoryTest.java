package io.shunt.node.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
    @CsvSource({"node.id, intake-11", "node.id, \u00ff\u00fe", "node.id, in?ake-10", "node.id.copy, intake-11"})
    void repairsOneDamagedIdFileAndStillRefusesAnotherNode(String fileName, String content) throws IOException {
        new DataDirectory(directory, "intake-10").close();
        Path idFile = Files.writeString(directory.resolve(fileName), content + "\n", ISO_8859_1);

        assertThatThrownBy(() -> new DataDirectory(directory, "intake-2"))
                .hasMessageContaining("holds the data of node");
        new DataDirectory(directory, "intake-10").close();

        assertThat(idFile).hasContent("intake-10");
    }

    /** A directory in its place can be neither read nor replaced. */
    @ParameterizedTest
    @ValueSource(strings = {"node.id", "node.id.copy"})
    void opensWithOneUnusableIdFile(String fileName) throws IOException {
        new DataDirectory(directory, "intake-10").close();
        Files.deleteIfExists(directory.resolve(fileName));
        Files.createDirectory(directory.resolve(fileName));

        new DataDirectory(directory, "intake-10").close();

        assertThatThrownBy(() -> new DataDirectory(directory, "intake-2"))
                .hasMessageContaining("holds the data of node intake-10");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void opensOnlyForItsOwnerWithBothIdFilesLost(boolean isUnreadable) throws IOException {
        new DataDirectory(directory, "intake-10").close();
        for (String fileName : List.of("node.id", "node.id.copy")) {
            Path idFile = Files.write(directory.resolve(fileName), new byte[10]);
            if (isUnreadable) {
                Files.delete(idFile);
                Files.createDirectory(idFile);
            }
        }

        assertThatThrownBy(() -> new DataDirectory(directory, "intake-1"))
                .hasMessageContaining("holds the data of node intake-10");
        new DataDirectory(directory, "intake-10").close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void opensOnlyForItsOwnerAfterDamageHasTurnedOneIdIntoAnother(boolean losesCopy) throws IOException {
        new DataDirectory(directory, "intake-0").close();
        Files.writeString(directory.resolve("node.id"), "intake-1\n");
        if (losesCopy) {
            Files.delete(directory.resolve("node.id.copy"));
        }

        assertThatThrownBy(() -> new DataDirectory(directory, "intake-1"))
                .hasMessageContaining("holds the data of node intake-0");
        new DataDirectory(directory, "intake-0").close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"intake-1\n", "rule"})
    void refusesTheDirectoryOfAnotherNode(String content) throws IOException {
        Files.writeString(directory.resolve("node.id"), content);

        assertThatThrownBy(() -> new DataDirectory(directory, "intake-10"))
                .hasMessageContaining("holds the data of node " + content.strip());
    }
}
