package io.shunt.bench;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.shunt.workload.fault.FaultMark;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Upgrades a running cluster, rolls it back and upgrades it again, each with the {@code shunt cluster upgrade} of the
 * release that it installs. It repeats a command that stops, as an operator would.
 */
public final class UpgradeDriver implements AutoCloseable {
    /** The kinds of the {@link FaultMark}s of the three phases. */
    public static final List<String> PHASE_NAMES = List.of("upgrade", "rollback", "second_upgrade");

    /** The command's {@code --command} only prints this, because the benchmark owns the processes and their limits. */
    private static final String RESTART_PREFIX = "restart-node ";

    private static final int MAX_ATTEMPT_COUNT = 5;

    /** It grows with each attempt, so that a node that a fault has killed can return. */
    private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

    private record Release(Installation installation, Installation.NodeCommands commands) {}

    private final Path clusterRoot;
    private final List<Release> releaseByPhase;
    private final BiConsumer<String, List<String>> restartNode;
    private final Consumer<String> onProgress;
    private final Consumer<String> onWarning;
    private final List<FaultMark> marks = new ArrayList<>();
    private @Nullable Thread thread;
    private @Nullable Process process;
    private boolean isClosed;

    /** {@code restartNode} gets a node's id and its new command line, and must not block. */
    UpgradeDriver(
            Installation current,
            Installation next,
            Path clusterRoot,
            BiConsumer<String, List<String>> restartNode,
            Consumer<String> onProgress,
            Consumer<String> onWarning)
            throws IOException, InterruptedException {
        this.clusterRoot = clusterRoot;
        this.restartNode = restartNode;
        this.onProgress = onProgress;
        this.onWarning = onWarning;
        var nextRelease = new Release(next, next.readNodeCommands(clusterRoot));
        releaseByPhase = List.of(nextRelease, new Release(current, current.readNodeCommands(clusterRoot)), nextRelease);
    }

    /** Starts the first phase at {@code originNanos}, a value of {@link System#nanoTime}. */
    void start(long originNanos) {
        thread = Thread.ofPlatform().name("upgrade").daemon().start(() -> {
            try {
                NANOSECONDS.sleep(originNanos - System.nanoTime());
                for (int index = 0; index < PHASE_NAMES.size(); index++) {
                    runPhase(index, originNanos);
                }
            } catch (IOException | InterruptedException e) {
                onWarning.accept("the upgrades are incomplete: " + e.getMessage());
            }
        });
    }

    private void runPhase(int index, long originNanos) throws IOException, InterruptedException {
        String name = PHASE_NAMES.get(index);
        double startS = (double) (System.nanoTime() - originNanos) / 1e9;
        try {
            for (int attemptCount = 1; !runCommand(name, releaseByPhase.get(index)); attemptCount++) {
                if (attemptCount == MAX_ATTEMPT_COUNT) {
                    throw new IOException("the command of the %s stopped %d times".formatted(name, attemptCount));
                }
                Thread.sleep(RETRY_DELAY.multipliedBy(attemptCount));
            }
        } finally {
            double endS = (double) (System.nanoTime() - originNanos) / 1e9;
            // Negative numbers belong to no episode or fault of the workload.
            marks.add(new FaultMark(-1 - index, -1 - index, name, startS, endS, false, List.of()));
        }
    }

    /** Returns whether the command succeeded, and left no node for a repeat. */
    private boolean runCommand(String phaseName, Release release) throws IOException, InterruptedException {
        Process command = startCommand(phaseName, release.installation());
        String lastLine = "";
        try (BufferedReader output = command.inputReader()) {
            for (String line = output.readLine(); line != null; line = output.readLine()) {
                if (line.startsWith(RESTART_PREFIX)) {
                    String nodeId = line.substring(RESTART_PREFIX.length());
                    restartNode.accept(
                            nodeId,
                            requireNonNull(release.commands().commandByNodeId().get(nodeId)));
                } else {
                    onProgress.accept(phaseName + ": " + line);
                    lastLine = line;
                }
            }
        }
        if (command.waitFor() == 0 && !lastLine.startsWith("Repeat the command")) {
            return true;
        }
        checkNotClosed(phaseName);
        onWarning.accept("the %s stopped, and was resumed: %s".formatted(phaseName, lastLine));
        return false;
    }

    private synchronized Process startCommand(String phaseName, Installation installation) throws IOException {
        checkNotClosed(phaseName);
        process = installation.startCommand(
                "cluster", "upgrade", "--dir=" + clusterRoot, "--command=echo " + RESTART_PREFIX + "$SHUNT_NODE");
        return process;
    }

    private synchronized void checkNotClosed(String phaseName) throws IOException {
        if (isClosed) {
            throw new IOException("the run ended during the %s; raise duration_s".formatted(phaseName));
        }
    }

    /** Stops a phase that is still running, and returns the phases that have started. */
    List<FaultMark> finish() throws InterruptedException {
        close();
        requireNonNull(thread).join();
        return List.copyOf(marks);
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        if (process != null) {
            // Unlike Process.destroy, this leaves the output open while the command undoes its drain.
            process.toHandle().destroy();
        }
    }
}
