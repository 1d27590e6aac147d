package io.shunt.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Scan;
import io.shunt.node.config.ScorerConfig;
import io.shunt.node.sandbox.ProcessSandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The scorer has its own version of a class, a resource and a service that the node has too. */
class ScorerClassLoaderTest {
    private static final List<ScorerConfig> SCORERS =
            List.of(ScorerConfig.createForClass("risk", "Model", List.of("classes"), Map.of()));

    private static final Map<String, String> SOURCE_BY_CLASS_NAME = Map.of(
            "Model", """
            import java.util.ServiceLoader;
            public class Model implements io.shunt.api.Scorer, Runnable {
                private final long initialCount = ServiceLoader.load(Runnable.class).stream().count();

                public void run() {}

                public int score(io.shunt.api.Scan scan) {
                    Class<?> service = org.junit.platform.engine.TestEngine.class;
                    return (int) switch (scan.parcel()) {
                        case "class" -> service.getMethods().length == 0 ? 1 : 0;
                        case "resource" -> isOwn(getClass().getResource("/" + service.getName().replace('.', '/') + ".class"));
                        case "constructor" -> initialCount;
                        case "call" -> ServiceLoader.load(Runnable.class).stream().count();
                        default -> ServiceLoader.load(service).stream().count() == 0 ? 1 : 0;
                    };
                }

                private static int isOwn(java.net.URL url) {
                    return url.getProtocol().equals("file") ? 1 : 0;
                }
            }""",
            "TestEngine", "package org.junit.platform.engine; public interface TestEngine {}",
            // As in a jar with all its dependencies.
            "Scorer", "package io.shunt.api; public interface Scorer { int score(Scan scan); }");

    @TempDir
    private Path directory;

    private ScorerArchive archive;
    private ScorerArchive.Version version;

    @BeforeEach
    void compileScorer() throws Exception {
        Path classDirectory = directory.resolve("classes");
        Path apiPath = Path.of(
                Scan.class.getProtectionDomain().getCodeSource().getLocation().toURI());
        List<String> arguments =
                new ArrayList<>(List.of("-proc:none", "-cp", apiPath.toString(), "-d", classDirectory.toString()));
        for (Map.Entry<String, String> source : SOURCE_BY_CLASS_NAME.entrySet()) {
            arguments.add(Files.writeString(directory.resolve(source.getKey() + ".java"), source.getValue())
                    .toString());
        }
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments.toArray(String[]::new)))
                .isZero();
        Files.writeString(
                Files.createDirectories(classDirectory.resolve("META-INF/services"))
                        .resolve("java.lang.Runnable"),
                "Model");
        archive = new FileScorerArchive(directory.resolve("archive"));
        version = archive.addVersion(SCORERS, directory);
    }

    @Test
    void scorerProcessPrefersTheClassPathOfTheScorer() throws IOException {
        assertThat(computeScores(archive.findVersion(version.digest()).orElseThrow()))
                .containsExactly(1, 1, 1, 1, 1);
    }

    @Test
    void scoresUnderTheLegacyDigestDoNotChange() throws IOException {
        archive.addLegacyVersion(version);

        assertThat(version.digest()).isNotEqualTo(version.legacyDigest());
        assertThat(computeScores(archive.findVersion(version.legacyDigest()).orElseThrow()))
                .containsExactly(0, 0, 0, 0, 0);
    }

    private List<Integer> computeScores(ScorerArchive.Version loadedVersion) throws IOException {
        try (var sandbox = new ProcessSandbox(loadedVersion, directory.resolve("crash.log"))) {

            return List.of("class", "resource", "constructor", "call", "other providers").stream()
                    .map(parcel -> sandbox.computeScore(
                            "risk",
                            Scan.builder("intake-0", "1", Instant.EPOCH, parcel).build()))
                    .toList();
        }
    }
}
