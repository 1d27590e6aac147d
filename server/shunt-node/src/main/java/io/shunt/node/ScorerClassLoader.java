package io.shunt.node;

import io.shunt.api.Scorer;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Enumeration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Loads a scorer's class path. An entry that is neither a jar nor a directory is a resource under its file name. */
final class ScorerClassLoader extends URLClassLoader {
    static {
        registerAsParallelCapable();
    }

    private final Map<String, URL> dataFileByName = new HashMap<>();

    ScorerClassLoader(List<String> classPath, Path baseDirectory) throws IOException {
        super(new URL[0], Scorer.class.getClassLoader());
        for (String entry : classPath) {
            Path path = baseDirectory.resolve(entry);
            URL url = path.toRealPath().toUri().toURL();
            addURL(url);
            String resourceName = ScorerDigests.findResourceName(path);
            if (resourceName != null) {
                dataFileByName.putIfAbsent(resourceName, url);
            }
        }
    }

    @Override
    public @Nullable URL findResource(String name) {
        URL url = super.findResource(name);
        return url != null ? url : dataFileByName.get(name);
    }

    @Override
    public Enumeration<URL> findResources(String name) throws IOException {
        List<URL> urls = Collections.list(super.findResources(name));
        if (dataFileByName.containsKey(name)) {
            urls.add(dataFileByName.get(name));
        }
        return Collections.enumeration(urls);
    }
}
