package io.shunt.node.sandbox;

import io.shunt.node.ScorerSystemClassLoader;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** The command line of a scorer process, which derives from its worker's. */
final class ScorerCommandLine {
    /**
     * The flags that a scorer may depend on, and those that shorten a start. Others can name ports or files of the worker,
     * and tools recognize a node's process by {@code -Dshunt.data}.
     */
    private static final Pattern INHERITED_FLAG = Pattern.compile(
            "-D(?!shunt\\.|com\\.sun\\.management\\.)|--|-Xmx|-Xmn|-Xss|-ea|-XX:[+-]?(ActiveProcessorCount|MaxDirectMemorySize"
                    + "|TieredStopAtLevel|AOTCache=|UseCompactObjectHeaders|UnlockDiagnosticVMOptions|ArchiveRelocationMode)");

    private ScorerCommandLine() {}

    /** {@code usesScorerSystemLoader} selects {@link ScorerSystemClassLoader}, with which the JVM cannot use an AOT cache. */
    static ProcessBuilder createBuilder(Path processDirectory, Path crashReportFile, boolean usesScorerSystemLoader) {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-XX:-UsePerfData",
                // The JVM does not start unless the objects of the AOT cache fit into the initial old generation.
                "-Xms64m",
                "-XX:-CreateCoredumpOnCrash",
                "-XX:ErrorFile=" + crashReportFile));
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(flag -> INHERITED_FLAG.matcher(flag).lookingAt())
                // The old generation must be able to grow as far as the worker's, from a small initial heap.
                .map(flag -> flag.replaceFirst("^-Xmn", "-XX:MaxNewSize="))
                .forEach(command::add);
        if (usesScorerSystemLoader) {
            command.removeIf(flag -> flag.startsWith("-XX:AOTCache="));
            command.addAll(List.of(
                    "-Djava.system.class.loader=" + ScorerSystemClassLoader.class.getName(),

                    // The JVM warns that it archives no application classes for another system class loader.
                    "-Xlog:cds=off,aot=off"));
        }
        command.addAll(List.of(
                "-cp", System.getProperty("java.class.path"), ScorerMain.class.getName(), processDirectory.toString()));
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectOutput(ProcessBuilder.Redirect.INHERIT)
                .redirectError(ProcessBuilder.Redirect.INHERIT);
        // The input arguments include their contents.
        builder.environment().keySet().removeAll(List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"));
        return builder;
    }
}
