package io.shunt.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WatchdogTest {
    @Test
    void continuesAStoppedProcessAndRemovesItsDirectories(@TempDir Path directory)
            throws IOException, InterruptedException {
        Path cgroup =
                Files.createDirectories(directory.resolve("cgroup/rule-0")).getParent();
        Path scratch =
                Files.createDirectories(directory.resolve("scratch files/data")).getParent();
        Process stopped = new ProcessBuilder("cat").start();
        try {
            assertThat(new ProcessBuilder("sh", "-c", "kill -STOP " + stopped.pid())
                            .start()
                            .waitFor())
                    .isZero();
            stopped.getOutputStream().close();
            try (var watchdog = new Watchdog(cgroup, scratch)) {
                watchdog.watchProcess(stopped.pid());
            }
            assertThat(stopped.waitFor(Duration.ofSeconds(30))).isTrue();
            assertThat(directory).isEmptyDirectory();
        } finally {
            stopped.destroyForcibly();
        }
    }
}
