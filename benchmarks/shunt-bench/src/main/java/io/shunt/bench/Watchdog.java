package io.shunt.bench;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A shell that cleans up when its input closes, and so also after this process was killed. Nodes end with their parent,
 * but a paused one cannot until it gets SIGCONT.
 */
final class Watchdog implements AutoCloseable {
    private static final Path SETSID = Path.of("/usr/bin/setsid");
    private static final String SCRIPT = """
            trap '' HUP INT TERM
            pids=$(cat)
            kill -CONT $pids
            attempts=100
            for pid in $pids; do
              while kill -0 "$pid" && [ $((attempts -= 1)) -gt 0 ]; do sleep 0.1; done
            done
            [ -z "$1" ] || rmdir -- "$1"/*/ "$1"
            [ -z "$2" ] || rm -rf -- "$2"
            """;

    private final Process shell;
    private final Writer input;

    /** {@code cgroup} with its children, and {@code scratchDirectory} with its content, are removed in the end. */
    Watchdog(@Nullable Path cgroup, @Nullable Path scratchDirectory) throws IOException {
        List<String> command = new ArrayList<>(Files.isExecutable(SETSID) ? List.of(SETSID.toString()) : List.of());
        command.addAll(List.of(
                "/bin/sh",
                "-c",
                SCRIPT,
                "shunt-watchdog",
                Objects.toString(cgroup, ""),
                Objects.toString(scratchDirectory, "")));
        shell = new ProcessBuilder(command)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        input = shell.outputWriter();
    }

    synchronized void watchProcess(long pid) throws IOException {
        input.write(pid + "\n");
        input.flush();
    }

    /** Cleans up, and waits until that is done. */
    @Override
    public synchronized void close() throws IOException {
        input.close();
        shell.onExit().join();
    }
}
