package io.shunt.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.ShuntException;
import io.shunt.node.config.ScorerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScorerPackagesTest {
    private static final int MAX_BYTES = 10_000;

    @TempDir
    private Path directory;

    @Test
    void keepsTheDigestOfJarsDataFilesAndEmptyDirectories() throws IOException {
        Files.writeString(directory.resolve("model.jar"), "code");
        Files.writeString(directory.resolve("risk.bin"), "weights");
        Files.createDirectory(directory.resolve("empty"));
        List<ScorerConfig> scorers = List.of(ScorerConfig.createForClass(
                "risk", "a.B", List.of("model.jar", "risk.bin", "empty"), Map.of("k", "1.10")));
        ScorerArchive.Version version =
                new FileScorerArchive(directory.resolve("archive")).addVersion(scorers, directory);

        ScorerPackages.writePackage(version, directory.resolve("package.zip"));

        assertThat(ScorerDigests.computeDigest(unpackScorers(), directory.resolve("unpacked")))
                .isEqualTo(ScorerDigests.computeDigest(scorers, directory));
    }

    @ParameterizedTest
    @CsvSource({
        "../outside.jar, 1, a.jar, no path inside it",
        "a.jar, 1, ../package.zip, no path inside it",
        "a.jar, 1, /a.jar, no path inside it",
        "a.jar, 1, b.jar, lacks the class_path entry",
        "./scorers.yaml, 1, a.jar, twice",
        "a.jar, 1000000, a.jar, over 10000 unpacked bytes",
        "a.jar, 6000, 'a.jar, a.jar', over 10000 bytes on its class paths",
        "a.jar, 1, '[', scorers.yaml"
    })
    void refusesAnInvalidPackage(String fileName, int byteCount, String classPath, String expectedMessage)
            throws IOException {
        try (var zip = new ZipOutputStream(Files.newOutputStream(directory.resolve("package.zip")))) {
            zip.putNextEntry(new ZipEntry("scorers.yaml"));
            zip.write("scorers: [{name: risk, class_name: a.B, class_path: [%s]}]"
                    .formatted(classPath)
                    .getBytes(UTF_8));
            zip.putNextEntry(new ZipEntry(fileName));
            zip.write(new byte[byteCount]);
        }

        assertThatThrownBy(this::unpackScorers)
                .isInstanceOf(ShuntException.class)
                .hasMessageContaining(expectedMessage);
        assertThat(directory.resolve("outside.jar")).doesNotExist();
    }

    @Test
    void refusesAFileThatIsNoZipFile() throws IOException {
        Files.writeString(directory.resolve("package.zip"), "scorers: []");

        assertThatThrownBy(this::unpackScorers)
                .isInstanceOf(ShuntException.class)
                .hasMessageContaining("no valid zip file");
    }

    private List<ScorerConfig> unpackScorers() throws IOException {
        return ScorerPackages.unpackScorers(
                directory.resolve("package.zip"), Files.createDirectory(directory.resolve("unpacked")), MAX_BYTES);
    }
}
