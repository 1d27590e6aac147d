package io.shunt.launcher;

import static java.util.Objects.requireNonNull;

import io.shunt.node.server.TrainingMain;
import io.shunt.protocol.file.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The JVM's cache of loaded classes and linked call sites, which lies beside the jar and has the jar's modification time.
 * {@code bin/shunt} uses it too. See journal/decisions/jvm-warm-up.md for what it gains.
 */
final class AotCache {
    private static final Logger LOG = LoggerFactory.getLogger(AotCache.class);

    private AotCache() {}

    /** Returns the cache, which it first records if it is missing or stale and the jar's directory is writable. */
    static Optional<Path> findOrCreate(String classPath) throws IOException {
        if (classPath.contains(File.pathSeparator) || !Files.isRegularFile(Path.of(classPath))) {
            return Optional.empty();
        }
        Path jar = Path.of(classPath).toAbsolutePath();
        Path cache = Path.of(jar + "." + System.getProperty("java.version") + ".aot");
        if (isCurrent(cache, jar)) {
            return Optional.of(cache);
        }
        if (!Files.isWritable(requireNonNull(jar.getParent()))) {
            return Optional.empty();
        }
        return FileLocks.callLocked(
                Path.of(cache + ".lock"),
                () -> isCurrent(cache, jar) || record(cache, jar, TrainingMain.class)
                        ? Optional.of(cache)
                        : Optional.empty());
    }

    private static boolean isCurrent(Path cache, Path jar) throws IOException {
        return Files.exists(cache) && Files.getLastModifiedTime(cache).equals(Files.getLastModifiedTime(jar));
    }

    /** Running nodes have mapped the previous cache, so the new one replaces it by a rename. */
    static boolean record(Path cache, Path jar, Class<?> trainingClass) throws IOException {
        FileTime jarTime = Files.getLastModifiedTime(jar);
        Path partialCache = Path.of(cache + "." + ProcessHandle.current().pid());
        Path listFile = Path.of(partialCache + ".list");
        Path outputFile = Path.of(cache + ".log");
        try {
            boolean isTrained = runJava(
                    jar,
                    outputFile,
                    "-XX:TieredStopAtLevel=1",
                    "-XX:DumpLoadedClassList=" + listFile,
                    trainingClass.getName());
            if (isTrained) {
                ClassList.appendUnusedCode(listFile, jar);
            }
            if (!isTrained
                    || !runJava(
                            jar,
                            outputFile,
                            "-Xshare:dump",
                            "-XX:+AOTClassLinking",
                            "-XX:SharedClassListFile=" + listFile,
                            "-XX:SharedArchiveFile=" + partialCache)) {
                LOG.warn("Nodes start without an AOT cache, because recording it failed; see {}", outputFile);
                return false;
            }
            Files.setLastModifiedTime(partialCache, jarTime);
            DurableFiles.sync(partialCache);
            Files.move(partialCache, cache, StandardCopyOption.ATOMIC_MOVE);
            return true;
        } finally {
            Files.deleteIfExists(listFile);
            Files.deleteIfExists(partialCache);
        }
    }

    /** Returns whether the JVM has succeeded. */
    private static boolean runJava(Path jar, Path outputFile, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(NodeCommandLine.JAVA));
        command.addAll(NodeCommandLine.COMMON_FLAGS);
        command.addAll(List.of("-XX:ActiveProcessorCount=2", "-cp", jar.toString()));
        command.addAll(List.of(arguments));
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        return process.onExit().join().exitValue() == 0;
    }
}
