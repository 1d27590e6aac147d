package io.shunt.node.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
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
    private static final int PAUSE_RATIO = 9;
    private static final long MAX_PAUSE_NANOS = MILLISECONDS.toNanos(200);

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

    /** Takes a tenth of the time, so that queries keep the node's CPU quota. */
    static void initializeClassesBesideQueries() throws IOException, InterruptedException {
        for (String name : listClassPathNames(PREFIXES)) {
            long startNanos = System.nanoTime();
            initializeClass(name);
            NANOSECONDS.sleep(Math.min(PAUSE_RATIO * (System.nanoTime() - startNanos), MAX_PAUSE_NANOS));
        }
    }

    /** Initializes the classes in the jars of the class path that start with one of {@code prefixes}. */
    public static void initializeClasses(List<String> prefixes) throws IOException {
        for (String name : listClassPathNames(prefixes)) {
            initializeClass(name);
        }
    }

    private static List<String> listClassPathNames(List<String> prefixes) throws IOException {
        List<String> names = new ArrayList<>();
        for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
            if (Files.isRegularFile(Path.of(entry))) {
                names.addAll(listClassNames(Path.of(entry), prefixes));
            }
        }
        return names;
    }

    private static void initializeClass(String name) throws IOException {
        try {
            Class.forName(name.replace('/', '.'));
        } catch (ClassNotFoundException e) {
            throw new IOException("cannot load class=" + name, e);
        }
    }
}
