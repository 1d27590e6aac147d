package io.shunt.node;

import io.shunt.api.Scorer;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Enumeration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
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
    private volatile @Nullable ClassPathVerifier verifier;

    ScorerClassLoader(List<String> classPath, Path baseDirectory) throws IOException {
        this(classPath, baseDirectory, /* isParentFirst= */ false);
    }

    /** With {@code isParentFirst}, the node's libraries take precedence, as in release 0.2.0. */
    ScorerClassLoader(List<String> classPath, Path baseDirectory, boolean isParentFirst) throws IOException {
        super(new URL[0], Scorer.class.getClassLoader());
        this.isParentFirst = isParentFirst;
        paths = classPath.stream().map(baseDirectory::resolve).toList();
        for (Path path : paths) {
            addURL(resolveUrl(path));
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
        return path.toRealPath().toUri().toURL();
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
     * From now on, the lookup of a class or resource that has changed halts the JVM, since a scorer could catch an exception.
     * The digest must be checked after this call, which records the checksums.
     */
    void enableVerification() throws IOException {
        verifier = new ClassPathVerifier(
                paths,
                System::nanoTime,
                Executors.newSingleThreadExecutor(Thread.ofPlatform()
                        .name("class-path-verifier")
                        .daemon()
                        .inheritInheritableThreadLocals(false)
                        .factory()),
                failure -> haltProcess("its class path", failure));
    }

    private void verifyResource(String name) {
        ClassPathVerifier currentVerifier = verifier;
        if (currentVerifier == null) {
            return;
        }
        try {
            currentVerifier.verifyResource(name);
        } catch (IOException e) {
            haltProcess("resource=" + name, e);
        }
    }

    private static void haltProcess(String subject, IOException failure) {
        System.err.println("shunt: the scorer process halts, because " + subject + " is damaged: " + failure);
        Runtime.getRuntime().halt(1);
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        verifyResource(name.replace('.', '/') + ".class");
        return super.findClass(name);
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        ScorerSystemClassLoader.checkCaller(this, name, loader -> loader.prefersOwnClass(name));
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
        ScorerSystemClassLoader.checkCaller(this, name, loader -> loader.findResource(name) != null);
        URL url = isParentFirst ? null : findResource(name);
        return url != null ? url : super.getResource(name);
    }

    @Override
    public Enumeration<URL> getResources(String name) throws IOException {
        ScorerSystemClassLoader.checkCaller(this, name, loader -> loader.findResource(name) != null);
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
