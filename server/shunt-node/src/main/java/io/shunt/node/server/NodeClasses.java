package io.shunt.node.server;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * The classes that a node's hot methods refer to, on any of their paths. C2 compiles a path with an uninitialized class as a trap,
 * which discards the method just when a failure first takes that path. See journal/decisions/first-use-stalls.md.
 */
public final class NodeClasses {
    /** Prefixes of internal names. */
    public static final List<String> PREFIXES = List.of(
            "io/shunt/",
            "io/netty/buffer/ByteBufOutputStream",
            "io/netty/channel/AbstractChannel",
            "io/netty/channel/ChannelOutboundBuffer",
            "io/netty/channel/StacklessClosedChannelException");

    private static final String CLASS_SUFFIX = ".class";

    private NodeClasses() {}

    /** Returns the internal names of the classes in {@code jar} that start with one of {@code prefixes}. */
    public static List<String> listClassNames(Path jar, List<String> prefixes) throws IOException {
        try (var zip = new ZipFile(jar.toFile())) {
            return zip.stream()
                    .map(ZipEntry::getName)
                    .filter(name ->
                            name.endsWith(CLASS_SUFFIX) && prefixes.stream().anyMatch(name::startsWith))
                    .map(name -> name.substring(0, name.length() - CLASS_SUFFIX.length()))
                    .toList();
        }
    }

    static void initializeClasses() throws IOException {
        initializeClasses(PREFIXES);
    }

    /** Initializes the classes in the jars of the class path that start with one of {@code prefixes}. */
    public static void initializeClasses(List<String> prefixes) throws IOException {
        for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
            if (Files.isRegularFile(Path.of(entry))) {
                for (String name : listClassNames(Path.of(entry), prefixes)) {
                    initializeClass(name.replace('/', '.'));
                }
            }
        }
    }

    private static void initializeClass(String name) throws IOException {
        try {
            Class.forName(name);
        } catch (ClassNotFoundException e) {
            throw new IOException("cannot load class=" + name, e);
        }
    }
}
