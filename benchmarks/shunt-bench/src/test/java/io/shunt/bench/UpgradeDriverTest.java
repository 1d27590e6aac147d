package io.shunt.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.workload.fault.FaultMark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Shell scripts stand in for the two releases. */
@Timeout(60)
class UpgradeDriverTest {
    private final BlockingQueue<String> restarts = new LinkedBlockingQueue<>();
    private final List<String> warnings = new CopyOnWriteArrayList<>();

    @TempDir
    private Path directory;

    @Test
    void restartsWithEachReleaseInTurnAndResumesACommandThatStops() throws Exception {
        Installation current =
                createInstallation("current", "if mkdir \"$0.ran\" 2>/dev/null; then echo 'misses rose'; exit 1; fi");
        Installation next = createInstallation("next", "mkdir \"$0.ran\" 2>/dev/null || exec sleep 60");

        try (var driver = new UpgradeDriver(
                current,
                next,
                directory,
                (nodeId, command) -> restarts.add(nodeId + " " + command),
                _ -> {},
                warnings::add)) {
            driver.start(System.nanoTime());

            assertThat(List.of(restarts.take(), restarts.take(), restarts.take(), restarts.take()))
                    .containsExactly("rule-0 [next]", "rule-0 [current]", "rule-0 [current]", "rule-0 [next]");
            assertThat(driver.finish()).extracting(FaultMark::kind).isEqualTo(UpgradeDriver.PHASE_NAMES);
        }
        assertThat(warnings)
                .containsExactly(
                        "the rollback stopped, and was resumed: misses rose",
                        "the upgrades are incomplete: the run ended during the second_upgrade; raise duration_s");
    }

    @Test
    void refusesADirectoryWithoutARelease() {
        assertThatThrownBy(() -> new Installation(directory)).hasMessageContaining("has no bin/shunt");
    }

    /** Its {@code cluster upgrade} restarts {@code rule-0} through {@code --command}, and then runs {@code script}. */
    private Installation createInstallation(String name, String script) throws IOException {
        Path launcher =
                Files.createDirectories(directory.resolve(name + "/bin")).resolve("shunt");
        Files.writeString(launcher, """
                #!/bin/sh
                if [ "$1" = bench ]; then
                  echo '{"command_by_node_id": {"rule-0": ["%s"]}}' > "${4#--output=}"
                  exit
                fi
                SHUNT_NODE=rule-0 sh -c "${4#--command=}"
                %s
                """.formatted(name, script));
        Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
        return new Installation(directory.resolve(name));
    }
}
