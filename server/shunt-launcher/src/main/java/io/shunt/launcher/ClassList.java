package io.shunt.launcher;

import static java.util.stream.Collectors.joining;

import io.shunt.node.server.NodeClasses;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.InvokeDynamicEntry;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * Extends the JVM's list of what a training run has used with the code that only failures and changes run. Linking a lambda at run
 * time takes over a millisecond, and discards the compiled code around it. See journal/decisions/first-use-stalls.md.
 */
final class ClassList {
    /** The training run has no Raft group. */
    private static final List<String> RAFT_PREFIXES = List.of(
            "org/apache/ratis/conf/",
            "org/apache/ratis/proto/",
            "org/apache/ratis/protocol/",
            "org/apache/ratis/server/",
            "org/apache/ratis/statemachine/",
            "org/apache/ratis/util/");

    private ClassList() {}

    /** Appends classes of {@code jar} to {@code listFile}, and what they and the listed collection classes must link. */
    static void appendUnusedCode(Path listFile, Path jar) throws IOException {
        List<String> lines = new ArrayList<>(NodeClasses.listClassNames(
                jar,
                Stream.concat(NodeClasses.PREFIXES.stream(), RAFT_PREFIXES.stream())
                        .toList()));
        Set<String> linkedNames = new LinkedHashSet<>(lines);
        for (String line : Files.readAllLines(listFile)) {
            String name = line.split(" ", 2)[0];
            if (name.startsWith("java/util/")) {
                linkedNames.add(name);
            }
        }
        try (var loader = new URLClassLoader(new URL[] {jar.toUri().toURL()}, null)) {
            for (String name : linkedNames) {
                try (InputStream input = loader.getResourceAsStream(name + ".class")) {
                    String indexes = input == null ? "" : formatLinkedIndexes(input.readAllBytes());
                    if (!indexes.isEmpty()) {
                        lines.add("@cp " + name + " " + indexes);
                    }
                }
            }
        }
        Files.write(listFile, lines, StandardOpenOption.APPEND);
    }

    /** Returns the constant pool indexes of the lambdas, string concatenations and class references. */
    private static String formatLinkedIndexes(byte[] classFile) {
        return StreamSupport.stream(
                        ClassFile.of().parse(classFile).constantPool().spliterator(), false)
                .filter(entry -> entry instanceof InvokeDynamicEntry || entry instanceof ClassEntry)
                .map(entry -> Integer.toString(entry.index()))
                .collect(joining(" "));
    }
}
