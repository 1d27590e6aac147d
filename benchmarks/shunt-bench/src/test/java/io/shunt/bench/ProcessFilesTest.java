package io.shunt.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.node.config.DirectoryTrees;
import io.shunt.workload.profile.HostSamples.MachineSample;
import io.shunt.workload.profile.HostSamples.ThreadTimes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads files in the formats of {@code /proc}. */
class ProcessFilesTest {
    @TempDir
    private Path directory;

    @Test
    void readsTheMachinesTimeByState() throws IOException {
        Files.writeString(
                directory.resolve("stat"), "cpu  100 200 400 800 1600 3200 6400 12800 7 7\ncpu0 1 1 1 1 1 1 1 1 1 1\n");
        Files.writeString(
                Files.createDirectory(directory.resolve("pressure")).resolve("io"),
                "some avg10=0.02 avg60=0.63 avg300=0.64 total=2500000\nfull avg10=0.00 avg60=0.14 avg300=0.12 total=1\n");

        assertThat(OperatingSystem.readMachineSample(directory, 5_000_000_000L))
                .isEqualTo(new MachineSample(
                        5,
                        Map.of(
                                "user",
                                3.0,
                                "kernel",
                                4.0,
                                "idle",
                                8.0,
                                "io_wait",
                                16.0,
                                "interrupts",
                                96.0,
                                "steal",
                                128.0),
                        Map.of("io", 2.5)));
    }

    @Test
    void sumsThreadsByNameAndKeepsThoseThatHaveEnded() throws IOException {
        var meter = new ThreadMeter(directory);
        writeThread(1, "worker-0", 100);
        writeThread(2, "worker-11", 200);
        writeThread(3, "C2 (a) Compiler", 400);
        meter.readTimes();
        DirectoryTrees.delete(directory.resolve("1"));
        writeThread(2, "worker-11", 300);

        assertThat(meter.readTimes())
                .isEqualTo(Map.of("worker", new ThreadTimes(4, 1, 4), "C2 (a) Compiler", new ThreadTimes(4, 0.5, 2)));
    }

    private void writeThread(int threadId, String name, int userTicks) throws IOException {
        Path thread = Files.createDirectories(directory.resolve(Integer.toString(threadId)));
        Files.writeString(
                thread.resolve("stat"),
                "%d (%s) S 1 1 1 0 -1 64 9 9 9 9 %d 50 7 7 20 0\n".formatted(threadId, name, userTicks));
        Files.writeString(thread.resolve("schedstat"), "1 2000000000 3\n");
    }
}
