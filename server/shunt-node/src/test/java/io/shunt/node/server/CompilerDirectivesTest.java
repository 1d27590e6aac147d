package io.shunt.node.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.wire.NodeRole;
import java.io.IOException;
import java.net.JarURLConnection;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Directives apply to a whole JVM, so the test starts one. */
final class CompilerDirectivesTest {
    @Test
    void compilesOnlyTheRolesCodeWithC2AndOnlyDuringTheWarmUp() throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:+PrintCompilation",
                        "-XX:CompileCommand=dontinline,java.util.concurrent.TimeUnit::*",
                        "-Xbatch",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Node.class.getName())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
        assertThat(output)
                .containsPattern("b  4 +java.util.concurrent.TimeUnit::toMicros")
                .containsPattern("b  3 +java.util.concurrent.TimeUnit::toHours")
                .doesNotContainPattern("b  4 +java.util.concurrent.TimeUnit::toHours")
                .doesNotContainPattern("b  4 +io.shunt.node.server.CompilerDirectivesTest");
    }

    /** The JVM silently accepts a pattern for a class that has moved. */
    @Test
    void everyPatternMatchesAClass() throws IOException {
        List<String> classNames = listClassNames();

        assertThat(Stream.of(NodeRole.COORDINATOR, NodeRole.INTAKE, NodeRole.RULE)
                        .flatMap(CompilerDirectives::streamPatterns)
                        .filter(pattern -> pattern.startsWith("io/shunt/")))
                .allSatisfy(pattern -> {
                    String classRegex =
                            pattern.substring(0, pattern.indexOf('.')).replace("*", ".*");
                    assertThat(classNames.stream().anyMatch(name -> name.matches(classRegex + "\\.class")))
                            .as(pattern)
                            .isTrue();
                });
    }

    private static List<String> listClassNames() throws IOException {
        List<String> names = new ArrayList<>();
        for (URL url : Collections.list(ClassLoader.getSystemResources("io/shunt"))) {
            if (url.openConnection() instanceof JarURLConnection jar) {
                jar.getJarFile().stream().forEach(entry -> names.add(entry.getName()));
            } else {
                Path directory = Path.of(URI.create(url.toString()));
                try (Stream<Path> files = Files.walk(directory)) {
                    files.forEach(file -> names.add("io/shunt/" + directory.relativize(file)));
                }
            }
        }
        return names;
    }

    static final class Node {
        private Node() {}

        public static void main(String[] arguments) throws IOException {
            long sum = 0;
            CompilerDirectives.beginWarmUp(NodeRole.RULE);
            for (int index = 0; index < 1_000_000; index++) {
                sum += SECONDS.toMicros(index);
            }
            CompilerDirectives.endWarmUp();
            for (int index = 0; index < 1_000_000; index++) {
                sum += SECONDS.toHours(index);
            }
            System.out.println(sum);
        }
    }
}
