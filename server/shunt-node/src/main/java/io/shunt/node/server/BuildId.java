package io.shunt.node.server;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.JarURLConnection;
import java.net.URL;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;

/** Identifies the code of the node's jar, which the command line has on its class path too. */
public final class BuildId {
    private BuildId() {}

    /** Returns the version, and a checksum of the jar's classes that depends neither on their order nor on their times. */
    public static String compute() throws IOException {
        URL classFile = requireNonNull(BuildId.class.getResource("BuildId.class"));
        if (!(classFile.openConnection() instanceof JarURLConnection connection)) {
            return "unpackaged";
        }
        connection.setUseCaches(false);
        try (JarFile jar = connection.getJarFile()) {
            long checksum = jar.stream()
                    .filter(entry -> !entry.getName().startsWith("META-INF/"))
                    .mapToLong(JarEntry::getCrc)
                    .sum();
            return "%s+%08x".formatted(BuildId.class.getPackage().getImplementationVersion(), (int) checksum);
        }
    }
}
