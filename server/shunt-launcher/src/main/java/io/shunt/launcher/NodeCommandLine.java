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

/** The command line of a node's JVM. journal/jvm-warm-up.md has the measurements behind the flags. */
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

    /** C2 doubles the CPU time of a start, and adds 20 MiB to each node. */
    private static final double MIN_SHARED_CORES_FOR_C2 = 0.1;

    /**
     * The code that runs for each packet or task. The training run brings it to C2 early. A node then compiles it from the
     * recorded profiles during its warm-up, and leaves the rest to C1 for much longer.
     */
    private static final List<String> PACKET_PATH_PACKAGES = List.of(
            "io.netty",
            "com.google.protobuf",
            "java.util.concurrent",
            "io.shunt.protocol.wire",
            "io.shunt.transport",
            "io.shunt.worker",
            "io.shunt.storage");

    /**
     * C2 otherwise omits the branches that have not run yet. The first rule change or failover then discards the code of the
     * busiest methods, and the node stalls in the interpreter just when it has extra work.
     */
    private static final List<String> NO_TRAP_FLAGS = List.of("-XX:PerMethodTrapLimit=0", "-XX:PerBytecodeTrapLimit=0");

    /** With full inlining, C2 takes a small node's CPU from the queries for minutes. */
    private static final List<String> LESS_INLINING_FLAGS =
            List.of("-XX:FreqInlineSize=80", "-XX:MaxInlineLevel=6", "-XX:InlineSmallCode=800");

    private final String classPath = System.getProperty("shunt.classpath", System.getProperty("java.class.path"));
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
                .create(options, config, Runtime.getRuntime().availableProcessors(), true, List.of()));
    }

    /** Returns the command of a node that divides this machine's processors with the other members on its host. */
    List<String> createForSharedMachine(NodeOptions options, ClusterConfig config) {
        String host = config.getMember(options.nodeId()).address().host();
        long nodeCount = config.members().stream()
                .filter(other -> other.address().host().equals(host))
                .count();
        double share =
                Math.min(MAX_SHARED_CORES, (double) Runtime.getRuntime().availableProcessors() / (double) nodeCount);
        // A cluster file without cores is for development, where a quick start matters more than CPU time for each
        // query.
        boolean hasCpuForCompilers =
                share >= (config.getMember(options.nodeId()).cores() == null ? 1 : MIN_SHARED_CORES_FOR_C2);
        return create(options, config, share, hasCpuForCompilers, SHARED_MACHINE_FLAGS);
    }

    private List<String> create(
            NodeOptions options,
            ClusterConfig config,
            double defaultCores,
            boolean hasCpuForCompilers,
            List<String> machineFlags) {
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
        command.addAll(getHeapFlags(member.role(), cores, config.retentionS()));
        command.addAll(getCompilerFlags(member.role(), cores, hasCpuForCompilers));
        aotCache.ifPresent(cache -> command.add("-XX:AOTCache=" + cache));
        String extraFlags = System.getenv().getOrDefault("SHUNT_NODE_JAVA_OPTS", "");
        Pattern.compile("\\s+")
                .splitAsStream(extraFlags)
                .filter(flag -> !flag.isEmpty())
                .forEach(command::add);
        command.addAll(List.of("-cp", classPath, mainClass.getName()));
        return command;
    }

    /** Returns the flags of the run that records the AOT cache. */
    static List<String> listTrainingFlags() {
        List<String> flags = new ArrayList<>(COMMON_FLAGS);
        flags.addAll(NO_TRAP_FLAGS);
        flags.addAll(LESS_INLINING_FLAGS);
        flags.add("-XX:ActiveProcessorCount=2");
        PACKET_PATH_PACKAGES.forEach(
                name -> flags.add("-XX:CompileCommand=CompileThresholdScaling," + name + ".*::*,0.05"));
        return flags;
    }

    /** A node with several cores can have so many queries in flight that a small young generation promotes them. */
    private static List<String> getHeapFlags(NodeRole role, double cores, double retentionS) {
        boolean isLarge = cores > 1;
        return switch (role) {
            // The serial collector grows the old generation to -Xmx before it collects it, so -Xmx decides the RSS.
            // The scan index needs up to 4 MiB for each hour of retention. See journal/scan-store.md.
            case INTAKE ->
                List.of("-Xmn16m", "-Xms80m", "-Xmx" + (124 + 4 * (long) Math.ceil(retentionS / 3_600)) + "m");
            case COORDINATOR ->
                isLarge ? List.of("-Xmn256m", "-Xms512m", "-Xmx4g") : List.of("-Xmn64m", "-Xms320m", "-Xmx4g");
            case CATALOG -> List.of("-Xmn32m", "-Xms288m", "-Xmx4g");
            default -> isLarge ? List.of("-Xmn64m", "-Xms192m", "-Xmx2g") : List.of("-Xmn16m", "-Xms144m", "-Xmx2g");
        };
    }

    private static List<String> getCompilerFlags(NodeRole role, double cores, boolean hasCpuForCompilers) {
        if (role == NodeRole.CATALOG) {
            // A short warm-up: queries may be waiting for this replica, and a slow pin goes to another one.
            return List.of("-XX:TieredStopAtLevel=1", "-Dshunt.warmUpRounds=1");
        }
        if (!hasCpuForCompilers) {
            return List.of("-XX:TieredStopAtLevel=1", "-Dshunt.warmUpRounds=100");
        }
        List<String> flags = new ArrayList<>(NO_TRAP_FLAGS);
        // A method with a recorded profile goes to C2 after 128 calls instead of 2,048, and so within the warm-up.
        flags.add("-XX:Tier2InvokeNotifyFreqLog=7");
        flags.add("-Dshunt.warmUpRounds=" + (cores > 1 ? 300 : 100));
        if (cores <= 1) {
            flags.addAll(LESS_INLINING_FLAGS);
        }
        return flags;
    }
}
