package io.shunt.launcher;

import io.shunt.node.config.ClusterConfig;
import io.shunt.node.config.MemberConfig;
import io.shunt.node.server.NodeMain;
import io.shunt.node.server.NodeOptions;
import io.shunt.protocol.wire.NodeRole;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** The command line of a node's JVM. journal/decisions/jvm-warm-up.md has the measurements behind the flags. */
public final class NodeCommandLine {
    static final String JAVA =
            Path.of(System.getProperty("java.home"), "bin", "java").toString();
    static final List<String> COMMON_FLAGS = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-Dio.netty.leakDetection.level=disabled",
            "-Dio.netty.jfr.enabled=false",
            "-XX:+UseSerialGC",
            "-XX:+UseCompactObjectHeaders",

            // A write to the mapped statistics file can stall a safepoint behind the disk.
            "-XX:-UsePerfData",
            "-XX:-ShrinkHeapInSteps",
            // With the defaults, the growth of compiled code or of loaded classes triggers full collections.
            "-XX:ReservedCodeCacheSize=256m",
            "-XX:SweeperThreshold=50",
            "-XX:MetaspaceSize=256m",
            "-XX:+ExitOnOutOfMemoryError");

    /** Maps the AOT cache at its recorded address, so that all nodes share its pages: 20 MiB less for each. */
    private static final List<String> SHARED_MACHINE_FLAGS =
            List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:ArchiveRelocationMode=0");

    private static final int MAX_SHARED_CORES = 2;

    /** C2 adds seconds of CPU time to each start, which is too slow with over four nodes for each processor. */
    private static final double MIN_SHARED_CORES_FOR_C2 = 0.25;

    private final String classPath = System.getProperty("shunt.nodeClasspath", System.getProperty("java.class.path"));
    private final Class<?> mainClass;
    private final Optional<Path> aotCache;

    /** Records the AOT cache on the first use after a build, which takes some seconds. */
    NodeCommandLine(Class<?> mainClass) throws IOException {
        this.mainClass = mainClass;
        aotCache = AotCache.findOrCreate(classPath);
    }

    /** Replaces this process with the node's JVM, so that a service manager supervises the node itself. */
    public static void exec(NodeOptions options, ClusterConfig config) throws IOException {
        Posix.exec(new NodeCommandLine(NodeMain.class)
                .create(options, config, Runtime.getRuntime().availableProcessors(), List.of()));
    }

    /** Returns the command of a node that divides this machine's processors with the other members on its host. */
    List<String> createForSharedMachine(NodeOptions options, ClusterConfig config) {
        String host = config.getMember(options.nodeId()).address().host();
        long nodeCount = config.members().stream()
                .filter(other -> other.address().host().equals(host))
                .count();
        double share =
                Math.min(MAX_SHARED_CORES, (double) Runtime.getRuntime().availableProcessors() / (double) nodeCount);
        return create(options, config, share, SHARED_MACHINE_FLAGS);
    }

    private List<String> create(
            NodeOptions options, ClusterConfig config, double defaultCores, List<String> machineFlags) {
        MemberConfig member = config.getMember(options.nodeId());
        double cores = member.cores() == null ? defaultCores : member.cores();
        List<String> command = new ArrayList<>(List.of(JAVA));
        command.addAll(options.toJvmArguments());
        command.addAll(COMMON_FLAGS);
        command.addAll(machineFlags);
        if (Posix.IS_LINUX) {
            // A node that wakes for each packet has a cold TLB, and a miss is slow on a virtual machine.
            command.add("-XX:+UseTransparentHugePages");
        }
        command.add("-XX:ActiveProcessorCount=" + (int) Math.ceil(cores));
        command.addAll(
                member.countLoops() > 1
                        ? getParallelHeapFlags(member.countLoops())
                        : getHeapFlags(member.role(), cores, config.retentionS()));
        // A crowded machine whose members have no cores is for development, where a quick start matters most.
        boolean affordsC2 = defaultCores >= (member.cores() == null ? 1 : MIN_SHARED_CORES_FOR_C2);
        command.addAll(getCompilerFlags(member.role(), cores, affordsC2));
        aotCache.ifPresent(cache -> command.add("-XX:AOTCache=" + cache));
        String extraFlags = System.getenv().getOrDefault("SHUNT_NODE_JAVA_OPTS", "");
        Pattern.compile("\\s+")
                .splitAsStream(extraFlags)
                .filter(flag -> !flag.isEmpty())
                .forEach(command::add);
        command.addAll(List.of("-cp", classPath, mainClass.getName()));
        return command;
    }

    /** One thread cannot collect for several event loops. Each further loop has its own pending writes and caches. */
    private static List<String> getParallelHeapFlags(int loopCount) {
        return List.of(
                "-XX:-UseSerialGC",
                "-XX:+UseParallelGC",
                "-XX:-UseAdaptiveSizePolicy",
                "-Xmn" + 128 * loopCount + "m",
                "-Xms" + 320 * loopCount + "m",
                "-Xmx" + (4_096 + 256 * (loopCount - 1)) + "m");
    }

    /** A node with several cores can have so many queries in flight that a small young generation promotes them. */
    private static List<String> getHeapFlags(NodeRole role, double cores, double retentionS) {
        boolean isLarge = cores > 1;
        return switch (role) {
            // 2 GiB lets a running node follow an increase of the retention to 20 days.
            // The scan index needs up to 4 MiB for each hour of retention. See journal/decisions/scan-store.md.
            case INTAKE ->
                List.of(
                        "-Xmn16m",
                        "-Xms80m",
                        "-Xmx" + Math.max(2_048, 124 + 4 * (long) Math.ceil(retentionS / 3_600)) + "m");
            case COORDINATOR ->
                isLarge ? List.of("-Xmn256m", "-Xms512m", "-Xmx4g") : List.of("-Xmn64m", "-Xms320m", "-Xmx4g");
            case CATALOG -> List.of("-Xmn32m", "-Xms288m", "-Xmx4g");
            default -> {
                long youngMib = isLarge ? Math.min(256, 32 * (long) Math.ceil(cores)) : 16;
                yield List.of("-Xmn" + youngMib + "m", "-Xms" + (youngMib + 128) + "m", "-Xmx2g");
            }
        };
    }

    /** Within one core, C2 would take the queries' CPU time, so the node controls when it runs. */
    static List<String> getCompilerFlags(NodeRole role, double cores, boolean affordsC2) {
        if (role == NodeRole.CATALOG && (cores > 1 || !affordsC2)) {
            // A short warm-up: queries may be waiting for this replica, and a slow pin goes to another one.
            return affordsC2
                    ? List.of("-Dshunt.warmUpRounds=1")
                    : List.of("-XX:TieredStopAtLevel=1", "-Dshunt.warmUpRounds=1");
        }
        if (cores <= 1 && !affordsC2) {
            return List.of("-XX:TieredStopAtLevel=1", "-Dshunt.warmUpRounds=40");
        }
        // C2 otherwise omits the branches and catch blocks that have not run yet. The first rule change or failover
        // then discards the
        // code of the busiest methods, and the node stalls in the interpreter just when it has extra work.
        List<String> flags = new ArrayList<>(List.of(
                "-XX:PerMethodTrapLimit=0",
                "-XX:PerBytecodeTrapLimit=0",
                "-XX:-ProfileExceptionHandlers",
                "-Dshunt.warmUpRounds=120"));
        if (cores <= 1) {
            flags.addAll(List.of(
                    "-Dshunt.confinesC2=true",
                    "-XX:+UnlockDiagnosticVMOptions",
                    // The JVM otherwise refuses the AOT cache, whose profiling flags differ.
                    "-XX:-AOTReplayTraining",
                    // The real node's first queries bring other types, for which speculative code would be discarded.
                    "-XX:-UseTypeSpeculation",
                    // These let the low thresholds take effect that CompilerPacer sets for a warm-up.
                    "-XX:Tier0InvokeNotifyFreqLog=5",
                    "-XX:Tier3InvokeNotifyFreqLog=6",
                    "-XX:Tier4LoadFeedback=100",
                    // Less inlining halves the compiler's work.
                    "-XX:FreqInlineSize=80",
                    "-XX:MaxInlineLevel=6",
                    "-XX:InlineSmallCode=800"));
        } else {
            // With the defaults, C2 is still compiling the code that runs once for each packet after a minute of
            // traffic.
            // See journal/decisions/engine-overhead.md.
            flags.addAll(List.of(
                    "-XX:Tier4InvocationThreshold=1000",
                    "-XX:Tier4MinInvocationThreshold=200",
                    "-XX:Tier4CompileThreshold=4000",
                    "-XX:FreqInlineSize=100",
                    "-XX:MaxInlineLevel=9",
                    "-XX:InlineSmallCode=1000"));
        }
        return flags;
    }
}
