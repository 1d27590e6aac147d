package io.shunt.node.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.wire.NodeRole;
import java.io.IOException;
import java.nio.file.Path;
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
