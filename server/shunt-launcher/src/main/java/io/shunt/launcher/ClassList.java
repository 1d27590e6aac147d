package io.shunt.launcher;

import static java.util.Objects.requireNonNull;

import io.shunt.node.server.NodeClasses;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.ConstantPool;
import java.lang.classfile.constantpool.InvokeDynamicEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.constant.ClassDesc;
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
        Set<String> linkedNames = new LinkedHashSet<>(NodeClasses.listClassNames(
                jar,
                Stream.concat(NodeClasses.PREFIXES.stream(), RAFT_PREFIXES.stream())
                        .toList()));
        Files.readAllLines(listFile).stream()
                .map(line -> line.split(" ", 2)[0])
                .filter(name -> name.startsWith("java/util/"))
                .forEach(linkedNames::add);
        Set<String> loadedNames = new LinkedHashSet<>(linkedNames);
        List<String> linkLines = new ArrayList<>();
        try (var loader = new URLClassLoader(new URL[] {jar.toUri().toURL()}, null)) {
            for (String name : linkedNames) {
                var linkLine = new StringBuilder("@cp " + name);
                for (PoolEntry entry : readConstantPool(loader, name)) {
                    if (entry instanceof InvokeDynamicEntry || entry instanceof ClassEntry) {
                        linkLine.append(' ').append(entry.index());
                        streamTypes(entry)
                                .filter(ClassDesc::isClassOrInterface)
                                .map(ClassDesc::descriptorString)
                                .forEach(type -> loadedNames.add(type.substring(1, type.length() - 1)));
                    }
                }
                linkLines.add(linkLine.toString());
            }
        }
        Files.write(listFile, loadedNames, StandardOpenOption.APPEND);
        Files.write(listFile, linkLines, StandardOpenOption.APPEND);
    }

    private static ConstantPool readConstantPool(ClassLoader loader, String name) throws IOException {
        try (InputStream input = requireNonNull(loader.getResourceAsStream(name + ".class"), name)) {
            return ClassFile.of().parse(input.readAllBytes()).constantPool();
        }
    }

    /** The JVM links an entry only if the cache has these types. */
    private static Stream<ClassDesc> streamTypes(PoolEntry entry) {
        return entry instanceof InvokeDynamicEntry callSite
                ? Stream.concat(
                        Stream.of(callSite.typeSymbol().returnType()), callSite.typeSymbol().parameterList().stream())
                : Stream.of(((ClassEntry) entry).asSymbol());
    }
}
