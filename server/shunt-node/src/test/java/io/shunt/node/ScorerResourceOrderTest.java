package io.shunt.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A jar and two data files each have the resource {@code risk.bin}. */
class ScorerResourceOrderTest {
    @TempDir
    private Path directory;

    @BeforeEach
    void writeEntries() throws IOException {
        for (String region : List.of("eu", "us")) {
            Files.writeString(Files.createDirectory(directory.resolve(region)).resolve("risk.bin"), region);
        }
        try (var jar = new JarOutputStream(Files.newOutputStream(directory.resolve("scorer.jar")))) {
            jar.putNextEntry(new JarEntry("risk.bin"));
            jar.write("jar".getBytes(UTF_8));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "eu/risk.bin scorer.jar us/risk.bin, false, eu jar us",
        "scorer.jar us/risk.bin eu/risk.bin, false, jar us eu",
        "eu/risk.bin scorer.jar us/risk.bin, true, jar eu"
    })
    void resourcesFollowTheClassPathExceptUnderALegacyDigest(
            String classPath, boolean isParentFirst, String expectedContents) throws IOException {
        try (var loader = new ScorerClassLoader(List.of(classPath.split(" ")), directory, isParentFirst);
                InputStream firstResource = loader.getResourceAsStream("risk.bin")) {
            List<String> contents = new ArrayList<>();
            for (URL url : Collections.list(loader.getResources("risk.bin"))) {
                try (InputStream input = url.openStream()) {
                    contents.add(new String(input.readAllBytes(), UTF_8));
                }
            }

            assertThat(String.join(" ", contents)).isEqualTo(expectedContents);
            assertThat(firstResource).hasContent(contents.getFirst());
        }
    }
}
