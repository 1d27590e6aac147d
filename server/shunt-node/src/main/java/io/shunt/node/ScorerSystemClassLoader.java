package io.shunt.node;

import java.io.IOException;
import java.net.URL;
import java.util.Enumeration;
import org.jspecify.annotations.Nullable;

/**
 * The system class loader of a scorer process, which the JDK makes the context class loader of its pools' threads. It
 * delegates to the class path of the process's only scorer.
 */
public final class ScorerSystemClassLoader extends ClassLoader {
    static {
        registerAsParallelCapable();
    }

    private volatile ClassLoader delegate;

    /** The JVM calls this for {@code -Djava.system.class.loader}. */
    public ScorerSystemClassLoader(ClassLoader parent) {
        super(parent);
        delegate = parent;
    }

    /** Has no effect if the process has another system class loader. */
    static void setDelegate(ScorerClassLoader loader) {
        if (getSystemClassLoader() instanceof ScorerSystemClassLoader systemLoader) {
            systemLoader.delegate = loader;
        }
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        return delegate.loadClass(name);
    }

    @Override
    public @Nullable URL getResource(String name) {
        return delegate.getResource(name);
    }

    @Override
    public Enumeration<URL> getResources(String name) throws IOException {
        return delegate.getResources(name);
    }
}
