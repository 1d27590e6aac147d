package io.shunt.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code bin/shunt} in the layout of a release, each time in a new JVM. */
class LauncherIT {
    @TempDir
    Path root;

    @BeforeEach
    void installRelease() throws IOException {
        Files.createDirectory(root.resolve("bin"));
        for (String script : List.of("bin/shunt", "bin/find-jdk.sh", "bin/jvm-flags.sh")) {
            Files.copy(Path.of("../..", script), root.resolve(script));
        }
        Files.createSymbolicLink(
                Files.createDirectory(root.resolve("lib")).resolve("shunt.jar"),
                Path.of(System.getProperty("shunt.classpath")).toAbsolutePath());
        Files.createSymbolicLink(
                root.resolve("lib/shunt-node.jar"),
                Path.of(System.getProperty("shunt.nodeClasspath")).toAbsolutePath());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "io/shunt/cli/",
                "io/shunt/simulator/",
                "io/shunt/checker/",
                "io/shunt/testkit/",
                "org/apache/poi/"
            })
    void keepsToolsOffTheClassPathOfNodes(String packagePath) throws IOException {
        try (var nodeJar = new ZipFile(root.resolve("lib/shunt-node.jar").toFile());
                var commandJar = new ZipFile(root.resolve("lib/shunt.jar").toFile())) {
            assertThat(nodeJar.getEntry(packagePath)).isNull();
            assertThat(commandJar.getEntry(packagePath)).isNotNull();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"LANG=C", "LANG=xx_XX.UTF-8", "LC_CTYPE=UTF-8", "LANG=C.UTF-8 LC_TIME=xx_XX.UTF-8"})
    void decodesUtf8ArgumentsWithoutTheirLocale(String variables) throws Exception {
        assertThat(runShell("env " + variables + " bash bin/shunt $'Gr\\xc3\\xbcnfeld'", 2))
                .contains("'Grünfeld'");
    }

    @Test
    void refusesAnArgumentThatItCannotDecode() throws Exception {
        assertThat(runShell("LANG=C.UTF-8 bash bin/shunt decisions $'K\\xd6LN' --log .", 2))
                .contains("argument 2", "is not valid UTF-8");
    }

    @Test
    void runsSimulationsInParallelFromTheStart() throws Exception {
        assertThat(runShell("bash bin/shunt simulate random-faults --count 4 --jobs 4", 0))
                .doesNotContain("Exception");
    }

    /** Returns the command's standard output and standard error. */
    private String runShell(String command, int expectedExitCode) throws Exception {
        var builder = new ProcessBuilder("bash", "-c", command)
                .directory(root.toFile())
                .redirectErrorStream(true);
        builder.environment().keySet().removeIf(name -> name.matches("LC_.*|LANG"));
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isEqualTo(expectedExitCode);
        return output;
    }
}
