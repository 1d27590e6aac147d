package io.shunt.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.wire.NodeRole;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A JVM that refuses the cache, or a line of its class list, only runs more slowly, so no other test notices. */
class AotCacheTest {
    @TempDir
    Path directory;

    @Test
    void linksALambdaThatTheTrainingHasNotRunUnderTheFlagsOfEachKindOfNode() throws Exception {
        Path jar = writeJar();
        Path cache = directory.resolve("program.aot");

        assertThat(AotCache.record(cache, jar, LambdaProgram.class)).isTrue();

        for (List<String> compilerFlags : List.of(
                NodeCommandLine.getCompilerFlags(NodeRole.CATALOG, 1, true),
                NodeCommandLine.getCompilerFlags(NodeRole.INTAKE, 0.5, true),
                NodeCommandLine.getCompilerFlags(NodeRole.COORDINATOR, 4, true))) {
            List<String> command = new ArrayList<>(List.of(NodeCommandLine.JAVA));
            command.addAll(NodeCommandLine.COMMON_FLAGS);
            command.addAll(compilerFlags);
            command.addAll(List.of(
                    "-XX:AOTCache=" + cache,
                    "-Xlog:class+load",
                    "-cp",
                    jar.toString(),
                    LambdaProgram.class.getName(),
                    "x"));
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();

            assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)
                            .lines()
                            .filter(line -> line.contains("LambdaProgram$$Lambda")))
                    .singleElement()
                    .asString()
                    .contains("source: shared objects file");
            assertThat(process.waitFor()).isZero();
        }
    }

    private Path writeJar() throws IOException {
        Path jar = directory.resolve("program.jar");
        String entryName = LambdaProgram.class.getName().replace('.', '/') + ".class";
        try (var output = new JarOutputStream(Files.newOutputStream(jar));
                InputStream input = requireNonNull(LambdaProgram.class.getResourceAsStream("/" + entryName))) {
            output.putNextEntry(new JarEntry(entryName));
            input.transferTo(output);
        }
        return jar;
    }
}
