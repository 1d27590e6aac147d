package io.shunt.node;

import io.shunt.api.Scorer;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Enumeration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Loads a scorer's class path, in preference to the node's own libraries. An entry that is neither a jar nor a directory is a
 * resource under its file name.
 */
final class ScorerClassLoader extends URLClassLoader {
    private static final String API_PREFIX = Scorer.class.getPackageName() + ".";
    private static final String SERVICES_PREFIX = "META-INF/services/";

    static {
        registerAsParallelCapable();
    }

    /** For the name of each data file, all resources of that name, in order of precedence. */
    private final Map<String, List<URL>> resourcesByDataFileName = new HashMap<>();

    private final boolean isParentFirst;
    private final List<Path> paths;

    /** The target of each symbolic link of the class path, or null if the links are not verified. */
    private volatile @Nullable Map<Path, Path> targetByLink;

    ScorerClassLoader(List<String> classPath, Path baseDirectory) throws IOException {
        this(classPath, baseDirectory, /* isParentFirst= */ false);
    }

    /** With {@code isParentFirst}, the node's libraries take precedence, as in release 0.2.0. */
    ScorerClassLoader(List<String> classPath, Path baseDirectory, boolean isParentFirst) throws IOException {
        super(new URL[0], Scorer.class.getClassLoader());
        this.isParentFirst = isParentFirst;
        paths = classPath.stream().map(baseDirectory::resolve).toList();
        for (Path path : paths) {
            // A jar is opened at its first use, and would be skipped silently if its link were missing by then.
            addURL(resolveUrl(Files.isSymbolicLink(path) ? path.resolveSibling(Files.readSymbolicLink(path)) : path));
        }
        for (Path path : paths) {
            String name = ScorerDigests.findResourceName(path);
            if (name != null && !resourcesByDataFileName.containsKey(name)) {
                List<URL> urls;
                if (isParentFirst) {
                    urls = Collections.list(super.findResources(name));
                    urls.add(resolveUrl(path));
                } else {
                    urls = listResourcesInOrder(paths, name);
                }
                resourcesByDataFileName.put(name, urls);
            }
        }
    }

    private static URL resolveUrl(Path path) throws IOException {
        return path.toUri().normalize().toURL();
    }

    private static List<URL> listResourcesInOrder(List<Path> paths, String name) throws IOException {
        List<URL> urls = new ArrayList<>();
        for (Path path : paths) {
            if (name.equals(ScorerDigests.findResourceName(path))) {
                urls.add(resolveUrl(path));
            } else {
                try (var entryLoader = new URLClassLoader(new URL[] {resolveUrl(path)}, null)) {
                    urls.addAll(Collections.list(entryLoader.findResources(name)));
                }
            }
        }
        return urls;
    }

    /**
     * Requires a class path of symbolic links to sealed files. From now on, the lookup of a class or resource whose link was added,
     * deleted or replaced halts the JVM, since a scorer could catch an exception.
     */
    void enableLinkVerification() throws IOException {
        Map<Path, Path> targets = new HashMap<>();
        for (Path path : paths) {
            for (Path link : ScorerDigests.listFiles(path)) {
                targets.put(link, Files.readSymbolicLink(link));
            }
        }
        targetByLink = targets;
    }

    private void verifyResource(String name) {
        Map<Path, Path> targets = targetByLink;
        if (targets == null) {
            return;
        }
        for (Path path : paths) {
            Path link;
            try {
                link = targets.containsKey(path) ? path : path.resolve(name).normalize();
            } catch (InvalidPathException _) {
                // No file can have this name.
                continue;
            }
            if (link.startsWith(path) && !hasTarget(link, targets.get(link))) {
                System.err.println("shunt: the scorer process halts, because its class path has changed at " + link);
                Runtime.getRuntime().halt(1);
            }
        }
    }

    private static boolean hasTarget(Path link, @Nullable Path expectedTarget) {
        try {
            return expectedTarget == null
                    ? !Files.isRegularFile(link)
                    : Files.readSymbolicLink(link).equals(expectedTarget);
        } catch (IOException _) {
            return false;
        }
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        verifyResource(name.replace('.', '/') + ".class");
        return super.findClass(name);
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {

        synchronized (getClassLoadingLock(name)) {
            return findLoadedClass(name) == null && prefersOwnClass(name)
                    ? findClass(name)
                    : super.loadClass(name, resolve);
        }
    }

    boolean prefersOwnClass(String className) {
        String path = className.replace('.', '/') + ".class";
        return !isParentFirst
                && !className.startsWith(API_PREFIX)
                && findResource(path) != null
                && getPlatformClassLoader().getResource(path) == null;
    }

    @Override
    public @Nullable URL getResource(String name) {

        URL url = isParentFirst ? null : findResource(name);
        return url != null ? url : super.getResource(name);
    }

    @Override
    public Enumeration<URL> getResources(String name) throws IOException {

        if (isParentFirst) {
            return super.getResources(name);
        }
        List<URL> urls = Collections.list(findResources(name));
        // The node's providers implement the node's copy of a service.
        if (!name.startsWith(SERVICES_PREFIX) || !prefersOwnClass(name.substring(SERVICES_PREFIX.length()))) {
            urls.addAll(Collections.list(getParent().getResources(name)));
        }
        return Collections.enumeration(urls);
    }

    @Override
    public @Nullable URL findResource(String name) {
        verifyResource(name);
        List<URL> urls = resourcesByDataFileName.get(name);
        return urls != null ? urls.getFirst() : super.findResource(name);
    }

    @Override
    public Enumeration<URL> findResources(String name) throws IOException {
        verifyResource(name);
        List<URL> urls = resourcesByDataFileName.get(name);
        return urls != null ? Collections.enumeration(urls) : super.findResources(name);
    }
}
