package io.shunt.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shunt.node.config.MemberConfig;
import io.shunt.node.server.NodeOptions;
import io.shunt.node.server.StatusFile;
import io.shunt.protocol.file.DurableFiles;
import io.shunt.protocol.wire.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * The processes of a cluster directory on this machine, whichever launcher started them. Thread-safe. Closing it kills
 * the attached nodes that it started, and so does the end of this process.
 */
public final class LocalCluster implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(45);
    private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration REAP_TIMEOUT = Duration.ofSeconds(1);
    private static final int LAUNCHES_PER_PROCESS_FILE_WRITE = 16;
    /** A session of its own shields a node from the terminal's signals. macOS lacks the program. */
    private static final Path SETSID = Path.of("/usr/bin/setsid");

    private final ClusterDirectory directory;
    private final LaunchOptions options;
    private final Map<String, Process> children = new ConcurrentHashMap<>();
    private final Map<String, List<String>> commandByNodeId = new ConcurrentHashMap<>();
    private final Thread shutdownHook = new Thread(this::killChildren, "cluster-shutdown");

    private boolean closed;

    public LocalCluster(ClusterDirectory directory, LaunchOptions options) {
        this.directory = directory;
        this.options = options;
        if (!options.detached()) {
            Runtime.getRuntime().addShutdownHook(shutdownHook);
        }
    }

    public ClusterDirectory getDirectory() {
        return directory;
    }

    /** Starts the node unless it is running, without waiting for it to be ready. */
    public void start(String nodeId) throws IOException {
        start(List.of(nodeId));
    }

    /** Starts those of the nodes that are not running, without waiting for them to be ready, and returns their ids. */
    public List<String> start(Collection<String> nodeIds) throws IOException {
        List<MemberConfig> members =
                nodeIds.stream().map(directory.getConfig()::getMember).toList();
        var commandLine = new NodeCommandLine(options.mainClass());
        return FileLocks.callLocked(directory.getLockFile(), () -> {
            directory.createFirstToken();
            Map<String, ProcessFile.Entry> entries = readEntries();
            List<String> startedIds = new ArrayList<>();
            try {
                for (MemberConfig member : members) {
                    if (findProcess(member.id(), entries).isEmpty()) {
                        entries.put(member.id(), launch(member, commandLine));
                        startedIds.add(member.id());
                        if (startedIds.size() % LAUNCHES_PER_PROCESS_FILE_WRITE == 0) {
                            writeEntries(entries);
                        }
                    }
                }
            } finally {
                writeEntries(entries);
            }
            return startedIds;
        });
    }

    private synchronized ProcessFile.Entry launch(MemberConfig member, NodeCommandLine commandLine) throws IOException {
        if (closed) {
            throw new IOException("the cluster is shutting down");
        }
        String nodeId = member.id();
        NodeOptions nodeOptions = createNodeOptions(nodeId);
        List<String> command = new ArrayList<>(Files.isExecutable(SETSID) ? List.of(SETSID.toString()) : List.of());
        command.addAll(options.commandPrefix().apply(member));
        command.addAll(commandByNodeId.getOrDefault(
                nodeId, commandLine.createForSharedMachine(nodeOptions, directory.getConfig())));
        Files.deleteIfExists(directory.getStatusFile(nodeId));
        DurableFiles.createDirectories(nodeOptions.dataDirectory());
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(directory.getOutputFile(nodeId).toFile())
                .start();
        children.put(nodeId, process);
        return ProcessFile.Entry.create(
                member.toMember(directory.getConfig().tls()), process.pid(), nodeOptions.dataDirectory());
    }

    private NodeOptions createNodeOptions(String nodeId) {
        return new NodeOptions(
                directory.getClusterFile().path(),
                nodeId,
                directory.getDataDirectory(nodeId),
                directory.getLogFile(nodeId),
                directory.getStatusFile(nodeId),
                options.faultsEnabled() ? directory.getFaultFile(nodeId) : null,
                !options.detached());
    }

    /** Returns the command line of each node's JVM in this release. */
    public Map<String, List<String>> createNodeCommands() throws IOException {
        var commandLine = new NodeCommandLine(options.mainClass());
        return directory.getNodeIds().stream()
                .collect(Collectors.toMap(
                        nodeId -> nodeId,
                        nodeId ->
                                commandLine.createForSharedMachine(createNodeOptions(nodeId), directory.getConfig())));
    }

    /** Makes later starts of the node use {@code command}, from another release's {@link #createNodeCommands}. */
    public void setNodeCommand(String nodeId, List<String> command) {
        commandByNodeId.put(nodeId, command);
    }

    /** Waits until the nodes are warm and have caught up, but not for the verification of their tables. It fails at once if one of them exits. */
    public void awaitReady(Collection<String> nodeIds, Duration timeout) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        Map<String, ProcessFile.Entry> entries = readEntries();
        List<String> unreadyIds = new ArrayList<>(nodeIds);
        while (true) {
            for (String nodeId : List.copyOf(unreadyIds)) {
                requireProcess(nodeId, entries);
                if (StatusFile.isServing(readStatus(nodeId))) {
                    unreadyIds.remove(nodeId);
                }
            }
            if (unreadyIds.isEmpty()) {
                return;
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                String nodeId = unreadyIds.getFirst();
                throw new IOException("%d nodes are not ready after %d s; %s: %s (see %s)"
                        .formatted(
                                unreadyIds.size(),
                                timeout.toSeconds(),
                                nodeId,
                                readStatus(nodeId),
                                directory.getLogFile(nodeId)));
            }
            Thread.sleep(POLL_INTERVAL.plusMillis(unreadyIds.size()));
        }
    }

    /** Returns the node's JVM, or throws an exception that quotes the output of its latest process. */
    public ProcessHandle requireProcess(String nodeId) throws IOException {
        return requireProcess(nodeId, readEntriesFor(nodeId));
    }

    private ProcessHandle requireProcess(String nodeId, Map<String, ProcessFile.Entry> entries) throws IOException {
        Optional<ProcessHandle> process = findProcess(nodeId, entries);
        if (process.isEmpty()) {
            throw new IOException(describeExit(nodeId));
        }
        return process.get();
    }

    /** Waits at most {@code timeout} for the node's first status, and fails if its JVM exits before that. */
    public void awaitFirstStatus(String nodeId, Duration timeout) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!Files.exists(directory.getStatusFile(nodeId)) && System.nanoTime() - deadlineNanos < 0) {
            requireProcess(nodeId);
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private String describeExit(String nodeId) throws IOException {
        Path outputFile = directory.getOutputFile(nodeId);
        String output = Files.exists(outputFile) ? new String(Files.readAllBytes(outputFile), UTF_8).strip() : "";
        return "%s is not running (see %s)%s"
                .formatted(nodeId, directory.getLogFile(nodeId), output.isEmpty() ? "" : ": " + output);
    }

    /** Returns {@link StatusFile#READY}, or what the node's latest process last waited for. */
    public String readStatus(String nodeId) throws IOException {
        return StatusFile.read(directory.getStatusFile(nodeId));
    }

    /** Returns the node's JVM if it is running or paused. */
    public Optional<ProcessHandle> findProcess(String nodeId) throws IOException {
        return findProcess(nodeId, readEntriesFor(nodeId));
    }

    /** A live child is found without the process file. */
    private Map<String, ProcessFile.Entry> readEntriesFor(String nodeId) throws IOException {
        return isChildAlive(nodeId) ? Map.of() : readEntries();
    }

    private boolean isChildAlive(String nodeId) {
        Process child = children.get(nodeId);
        // Process learns of the end only some time after the child was reaped.
        return child != null && child.toHandle().isAlive();
    }

    private Optional<ProcessHandle> findProcess(String nodeId, Map<String, ProcessFile.Entry> entries) {
        if (isChildAlive(nodeId)) {
            return Optional.ofNullable(children.get(nodeId)).map(Process::toHandle);
        }
        // The arguments tell the node from a process that reuses its pid, and from its own zombie, which has none.
        String marker = NodeOptions.formatDataArgument(directory.getDataDirectory(nodeId)) + " ";
        return Optional.ofNullable(entries.get(nodeId))
                .flatMap(entry -> ProcessHandle.of(entry.pid()))
                .filter(process -> process.info().commandLine().orElse("").contains(marker));
    }

    /** Sends SIGSTOP, if the node is running. */
    public void pause(String nodeId) throws IOException {
        findProcess(nodeId).ifPresent(process -> Posix.sendSignal(process, Posix.SIGSTOP));
    }

    /** Sends SIGCONT, if the node is running. */
    public void resume(String nodeId) throws IOException {
        findProcess(nodeId).ifPresent(process -> Posix.sendSignal(process, Posix.SIGCONT));
    }

    /** Sends SIGKILL, and waits until the processes have ended. */
    public void kill(Collection<String> nodeIds) throws IOException, InterruptedException {
        List<String> survivors = signalAndWait(nodeIds, ProcessHandle::destroyForcibly, KILL_TIMEOUT);
        if (!survivors.isEmpty()) {
            throw new IOException(survivors + " did not end after SIGKILL");
        }
    }

    /** Sends SIGTERM, on which a node drains, and waits until the processes have ended. It kills any that take too long. */
    public void stop(Collection<String> nodeIds) throws IOException, InterruptedException {
        Consumer<ProcessHandle> terminate = process -> {
            process.destroy();
            Posix.sendSignal(process, Posix.SIGCONT);
        };
        kill(signalAndWait(nodeIds, terminate, DRAIN_TIMEOUT));
    }

    /** Stops the coordinators first, which need the other nodes to finish their queries and writes. */
    public void stopAll() throws IOException, InterruptedException {
        stop(directory.getConfig().getMembers(NodeRole.COORDINATOR).stream()
                .map(MemberConfig::id)
                .toList());
        stop(readEntries().keySet());
    }

    /** Returns whether the cluster file or {@code processes.json} has the node. */
    public boolean hasNode(String nodeId) throws IOException {
        return directory.getNodeIds().contains(nodeId) || readEntries().containsKey(nodeId);
    }

    /** Stops the node, and deletes it from the cluster file and from {@code processes.json}. Its data stays. */
    public void remove(String nodeId) throws IOException, InterruptedException {
        // The drain takes seconds, and a command that is interrupted meanwhile must leave no node to start again.
        FileLocks.callLocked(directory.getLockFile(), () -> {
            directory.removeMember(nodeId);
            return nodeId;
        });
        stop(List.of(nodeId));
        FileLocks.callLocked(directory.getLockFile(), () -> {
            Map<String, ProcessFile.Entry> entries = readEntries();
            entries.remove(nodeId);
            writeEntries(entries);
            return entries;
        });
    }

    /** Records that {@code token} has replaced every token of the cluster. */
    public void replaceToken(String token) throws IOException {
        FileLocks.callLocked(directory.getLockFile(), () -> {
            directory.replaceToken(token);
            writeEntries(readEntries());
            return token;
        });
    }

    /**
     * Removes a revoked token from the cluster file, whose tokens apply again after the loss of every disk. Returns the file
     * with the token that replaces it then, if one is needed.
     */
    public Optional<Path> removeToken(String name) throws IOException {
        return FileLocks.callLocked(directory.getLockFile(), () -> Optional.ofNullable(directory.removeToken(name)));
    }

    /** Returns the nodes that are still running after {@code timeout}. */
    private List<String> signalAndWait(Collection<String> nodeIds, Consumer<ProcessHandle> signal, Duration timeout)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        Map<String, ProcessFile.Entry> entries = readEntries();
        List<ProcessHandle> processes = nodeIds.stream()
                .flatMap(nodeId -> findProcess(nodeId, entries).stream())
                .toList();
        processes.forEach(signal);
        List<String> runningIds = new ArrayList<>(nodeIds);
        while (true) {
            runningIds.removeIf(nodeId -> findProcess(nodeId, entries).isEmpty());
            if (runningIds.isEmpty() || System.nanoTime() - deadlineNanos > 0) {
                awaitReaping(processes);
                return runningIds;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** An exiting JVM loses its arguments before it releases its ports and locks. A zombie may never be reaped. */
    private static void awaitReaping(List<ProcessHandle> processes) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + REAP_TIMEOUT.toNanos();
        while (processes.stream().anyMatch(ProcessHandle::isAlive) && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private Map<String, ProcessFile.Entry> readEntries() throws IOException {
        Map<String, ProcessFile.Entry> entries = new LinkedHashMap<>();
        if (Files.exists(directory.getProcessFile())) {
            ProcessFile.read(directory.getProcessFile()).processes().forEach(entry -> entries.put(entry.id(), entry));
        }
        return entries;
    }

    private void writeEntries(Map<String, ProcessFile.Entry> entries) throws IOException {
        new ProcessFile(directory.readToken(), List.copyOf(entries.values())).write(directory.getProcessFile());
    }

    private synchronized void killChildren() {
        closed = true;
        children.values().forEach(Process::destroyForcibly);
        try {
            // Process.onExit completes on the common pool, and was seen to hang in a shutdown hook.
            for (Process child : children.values()) {
                child.waitFor();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public void close() {
        if (!options.detached()) {
            killChildren();
            try {
                Runtime.getRuntime().removeShutdownHook(shutdownHook);
            } catch (IllegalStateException _) {
                // The JVM is already shutting down.
            }
        }
    }
}
