package io.shunt.node.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.wire.NodeRole;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CompilerPacerTest {
    /** Flags apply to a whole JVM, so the test starts one. */
    @Test
    void hotMethodReachesC2OnlyAfterThePause() throws Exception {
        assertThat(listCompilations(Node.class))
                .containsPattern("b  2 +\\S+::stepInPause ")
                .doesNotContainPattern("b  [34] +\\S+::stepInPause ")
                .containsPattern("b  2 +\\S+::stepThroughout ")
                .containsPattern("b  4 +\\S+::stepThroughout ");
    }

    @Test
    void rarelyCalledMethodIsCompiledOnlyInTheWarmUp() throws Exception {
        assertThat(listCompilations(WarmedNode.class))
                .contains("::stepInWarmUp ")
                .doesNotContain("::stepAfterWarmUp ");
    }

    private static String listCompilations(Class<?> mainClass) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-XX:+PrintCompilation",
                        "-XX:CompileCommand=dontinline,*::step*",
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

    @ParameterizedTest
    @CsvSource({"50, 30", "500, 3"})
    void compilationPausesProfilingForLongerOnANodeWithLessWork(double cpuMillisPerSecond, long expectedSeconds) {
        var pacer = new CompilerPacer();

        assertThat(pacer.allowsProfiling(110, 10)).isTrue();
        assertThat(pacer.allowsProfiling(230, 230)).isFalse();
        assertThat(countPausedSeconds(pacer, cpuMillisPerSecond)).isEqualTo(expectedSeconds);
    }

    @Test
    void compilationDuringAPauseOfTheProcessCountsAsTwoSeconds() {
        var pacer = new CompilerPacer();
        pacer.allowsProfiling(0, 60_000);

        assertThat(countPausedSeconds(pacer, 1_000)).isEqualTo(13);
    }

    /** C1 goes on compiling during a pause, and a starved compiler's wall time exceeds the process's CPU time. */
    @ParameterizedTest
    @CsvSource({"0, 0", "10, 5"})
    void pauseEndsAfterAMinuteAlthoughTheDebtIsNotRepaid(double cpuMillisPerPoll, long compilerMillisPerPoll) {
        var pacer = new CompilerPacer();
        pacer.allowsProfiling(500, 500);

        long pausedPollCount = Stream.generate(() -> pacer.allowsProfiling(cpuMillisPerPoll, compilerMillisPerPoll))
                .limit(10_000)
                .takeWhile(isAllowed -> !isAllowed)
                .count();

        assertThat(pausedPollCount).isEqualTo(599);
    }

    private static long countPausedSeconds(CompilerPacer pacer, double cpuMillisPerSecond) {
        return Stream.generate(() -> pacer.allowsProfiling(cpuMillisPerSecond, 0))
                .takeWhile(isAllowed -> !isAllowed)
                .count();
    }

    static final class WarmedNode {
        private static final int CALL_COUNT = 150;

        private WarmedNode() {}

        public static void main(String[] arguments) {
            CompilerPacer.profileForWarmUp();
            long value = 27;
            for (int index = 0; index < CALL_COUNT; index++) {
                value = stepInWarmUp(value);
            }
            CompilerPacer.restoreThresholds();
            for (int index = 0; index < CALL_COUNT; index++) {
                value = stepAfterWarmUp(value);
            }
            System.out.println(value);
        }

        private static long stepInWarmUp(long value) {
            return 3 * value + 1;
        }

        private static long stepAfterWarmUp(long value) {
            return value / 2 + 1;
        }
    }

    /** Takes the steps of a node whose deferred warm-up begins and is cancelled. */
    static final class Node {
        private Node() {}

        public static void main(String[] arguments) throws Exception {
            CompilerDirectives.beginWarmUp(NodeRole.RULE);
            CompilerPacer.profileForWarmUp();
            CompilerPacer.pauseProfiling();
            CompilerDirectives.clearDirectives();
            long value = 27;
            for (int index = 0; index < 10_000; index++) {
                value = stepInPause(stepThroughout(value));
            }
            CompilerPacer.setProfiling(true);
            for (int index = 0; index < 10_000; index++) {
                value = stepThroughout(value);
            }
            System.out.println(value);
        }

        private static long stepInPause(long value) {
            return value % 2 == 0 ? value / 2 : 3 * value + 1;
        }

        private static long stepThroughout(long value) {
            return value % 2 == 0 ? value / 2 : 3 * value + 1;
        }
    }
}
