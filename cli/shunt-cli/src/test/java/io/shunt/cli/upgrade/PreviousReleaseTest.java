package io.shunt.cli.upgrade;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs {@code bin/previous-release} in a checkout whose releases are already built. */
final class PreviousReleaseTest {
    private static final String CHANGELOG = """
            # Changelog

            ## 0.6.0 (unreleased)

            ## 0.5.0 (2027-01-10)

            Released from commit `c5`.

            ### Added

            ## 0.4.0

            Released from commit `c4`.
            """;

    @TempDir
    private Path root;

    @ParameterizedTest
    @CsvSource({"0.6.0, 0, releases/c5", "0.5.0, 0, releases/c4", "0.4.0, 1, version=0.4.0", "0.7.0, 1, version=0.7.0"})
    void selectsTheNewestReleaseBelowTheVersion(String version, int expectedStatus, String expectedOutput)
            throws Exception {
        Path script = Files.createDirectory(root.resolve("bin")).resolve("previous-release");
        Files.copy(Path.of("../../bin/previous-release"), script, COPY_ATTRIBUTES);
        Files.writeString(root.resolve("CHANGELOG.md"), CHANGELOG);
        Files.writeString(root.resolve("pom.xml"), "<project>\n  <version>" + version + "</version>\n</project>\n");
        Files.createDirectories(root.resolve("target/releases/c4"));
        Files.createDirectories(root.resolve("target/releases/c5"));

        Process process = new ProcessBuilder("bash", script.toString())
                .redirectErrorStream(true)
                .start();

        assertThat(process.inputReader().readAllAsString()).contains(expectedOutput);
        assertThat(process.waitFor()).isEqualTo(expectedStatus);
    }
}
