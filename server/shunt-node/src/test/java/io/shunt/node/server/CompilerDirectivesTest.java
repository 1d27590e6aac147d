package io.shunt.node.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.Scan;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.rules.RuleIndex;
import java.io.IOException;
import java.net.JarURLConnection;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Directives apply to a whole JVM, so the test starts one. */
final class CompilerDirectivesTest {
    @Test
    void compilesOnlyTheRolesCodeWithC2AndOnlyDuringTheWarmUp() throws Exception {
        assertThat(runMainClass(Node.class, "java.util.concurrent.TimeUnit::*"))
                .containsPattern("b  4 +java.util.concurrent.TimeUnit::toMicros")
                .containsPattern("b  3 +java.util.concurrent.TimeUnit::toHours")
                .doesNotContainPattern("b  4 +java.util.concurrent.TimeUnit::toHours")
                .doesNotContainPattern("b  4 +io.shunt.node.server.CompilerDirectivesTest");
    }

    @Test
    void compilesAnyClassOfAJoinWorkersMatcherInTheWarmUpAndNoRarePathAfterIt() throws Exception {
        assertThat(runMainClass(JoinWorker.class, "io.shunt.rules.*::*"))
                .containsPattern("b  4 +io.shunt.rules.JoinedForms::")
                .containsPattern("b  3 +io.shunt.rules.HsCodes::")
                .doesNotContainPattern("b  4 +io.shunt.rules.HsCodes::");
    }

    /** Returns the log of the compilations, in which each of {@code methodPattern} is a separate one. */
    private static String runMainClass(Class<?> mainClass, String methodPattern) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:+PrintCompilation",
                        "-XX:CompileCommand=dontinline," + methodPattern,
                        "-Xbatch",
                        "-cp",
                        System.getProperty("java.class.path"),
                        mainClass.getName())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
        return output;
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

    static final class JoinWorker {
        private JoinWorker() {}

        public static void main(String[] arguments) throws IOException {
            var rule = new Rule(
                    "r", Action.BLOCK, "", Conditions.builder().party("Dovrex").build());
            RuleIndex index = RuleIndex.build(List.of(rule), List.of());
            CompilerDirectives.beginWarmUp(NodeRole.RULE);
            matchScans(index, "8");
            CompilerDirectives.endWarmUp(NodeRole.RULE);
            matchScans(index, "８");
        }

        /** A full-width {@code firstHsDigit} takes the matcher's slow path. */
        private static void matchScans(RuleIndex index, String firstHsDigit) {
            for (int number = 10_000; number < 30_000; number++) {
                Scan scan = Scan.builder("intake-0", "1", Instant.EPOCH, "P1")
                        .shipper("Dovrexian Trading")
                        .hsCode(firstHsDigit + number)
                        .build();
                var _ = index.match(scan, new int[0]);
            }
        }
    }

    static final class Node {
        private Node() {}

        public static void main(String[] arguments) throws IOException {
            long sum = 0;
            CompilerDirectives.beginWarmUp(NodeRole.RULE);
            for (int index = 0; index < 1_000_000; index++) {
                sum += SECONDS.toMicros(index);
            }
            CompilerDirectives.endWarmUp(NodeRole.RULE);
            for (int index = 0; index < 1_000_000; index++) {
                sum += SECONDS.toHours(index);
            }
            System.out.println(sum);
        }
    }
}
