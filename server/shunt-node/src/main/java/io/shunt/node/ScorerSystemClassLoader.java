package io.shunt.node;

import java.io.IOException;
import java.net.URL;
import java.util.Enumeration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The system class loader of a scorer process, which the JDK makes the context class loader of each {@link ForkJoinPool}'s
 * threads. It delegates to the class path of the calling scorer.
 */
public final class ScorerSystemClassLoader extends ClassLoader {
    private static final StackWalker STACK_WALKER = StackWalker.getInstance(
            Set.of(StackWalker.Option.RETAIN_CLASS_REFERENCE, StackWalker.Option.SHOW_HIDDEN_FRAMES));

    static {
        registerAsParallelCapable();
    }

    private final List<ScorerClassLoader> scorerLoaders = new CopyOnWriteArrayList<>();

    /** The JVM calls this for {@code -Djava.system.class.loader}. */
    public ScorerSystemClassLoader(ClassLoader parent) {
        super(parent);
    }

    /** Has no effect if the process has another system class loader. */
    static void registerLoaders(List<ScorerClassLoader> loaders) {
        if (getSystemClassLoader() instanceof ScorerSystemClassLoader systemLoader) {
            systemLoader.scorerLoaders.addAll(loaders);
            if (loaders.size() > 1) {
                systemLoader.startDelayScheduler();
            }
        }
    }

    /** The common pool's one thread for delays would otherwise inherit the loader of the first scorer that uses it. */
    private void startDelayScheduler() {
        ClassLoader previousLoader = Thread.currentThread().getContextClassLoader();
        Thread.currentThread().setContextClassLoader(this);
        try {
            var _ = ForkJoinPool.commonPool().schedule(() -> {}, 0, TimeUnit.NANOSECONDS);
        } finally {
            Thread.currentThread().setContextClassLoader(previousLoader);
        }
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        ClassLoader callerLoader = selectLoader(name, loader -> loader.prefersOwnClass(name));
        // Class.forName caches one class for each name and loader, so a scorer could get that of another.
        if (callerLoader instanceof ScorerClassLoader
                && scorerLoaders.stream().anyMatch(other -> other != callerLoader && other.prefersOwnClass(name))) {
            if (Thread.currentThread().getContextClassLoader() == this) {
                throw new LinkageError(
                        "class=%s is on the class_path of another scorer; set the context class loader of thread=%s"
                                .formatted(name, Thread.currentThread().getName()));
            }
            return getParent().loadClass(name);
        }
        return callerLoader.loadClass(name);
    }

    @Override
    public @Nullable URL getResource(String name) {
        return selectLoader(name, loader -> loader.findResource(name) != null).getResource(name);
    }

    @Override
    public Enumeration<URL> getResources(String name) throws IOException {
        return selectLoader(name, loader -> loader.findResource(name) != null).getResources(name);
    }

    /** A pool's task may run for any scorer, so the parent's answer would be wrong if one of them has {@code name}. */
    private ClassLoader selectLoader(String name, Predicate<ScorerClassLoader> hasName) {
        ClassLoader callerLoader = findCallerLoader();
        if (callerLoader == null
                && Thread.currentThread() instanceof ForkJoinWorkerThread
                && scorerLoaders.stream().anyMatch(hasName)) {
            throw new LinkageError(
                    "a pool task that has no class of a scorer cannot use class_path; wrap it in a lambda to load name="
                            + name);
        }
        return Objects.requireNonNullElse(callerLoader, getParent());
    }

    /**
     * Fails the lookup of {@code name} in {@code loader} if another scorer makes it through the context class loader, and either
     * has that name. A thread that scorers share, such as that of AWT's event queue, keeps the loader of its first user.
     */
    static void checkCaller(ScorerClassLoader loader, String name, Predicate<ScorerClassLoader> hasName) {
        if (getSystemClassLoader() instanceof ScorerSystemClassLoader systemLoader
                && Thread.currentThread().getContextClassLoader() == loader
                && systemLoader.findCallerLoader() instanceof ScorerClassLoader callerLoader
                && callerLoader != loader
                && (hasName.test(loader) || hasName.test(callerLoader))) {
            throw new LinkageError("thread=%s has the context class loader of another scorer; set it to load name=%s"
                    .formatted(Thread.currentThread().getName(), name));
        }
    }

    /** Returns the loader of the only scorer, or else that of the nearest scorer on the stack. */
    private @Nullable ClassLoader findCallerLoader() {
        if (scorerLoaders.size() <= 1) {
            return scorerLoaders.isEmpty() ? null : scorerLoaders.getFirst();
        }
        return STACK_WALKER
                .walk(frames -> frames.map(frame -> findScorerLoader(frame.getDeclaringClass()))
                        .filter(Objects::nonNull)
                        .findFirst())
                .orElse(null);
    }

    private static @Nullable ClassLoader findScorerLoader(Class<?> type) {
        ClassLoader loader = type.getClassLoader();
        while (loader != null && !(loader instanceof ScorerClassLoader)) {
            loader = loader.getParent();
        }
        return loader;
    }

    /** Creates the threads of the common pool, whose context class loader is that of the calling scorer itself. */
    public static final class CommonPoolThreadFactory implements ForkJoinPool.ForkJoinWorkerThreadFactory {
        @Override
        public ForkJoinWorkerThread newThread(ForkJoinPool pool) {
            ForkJoinWorkerThread thread = new ForkJoinWorkerThread(null, pool, /* preserveThreadLocals= */ false) {
                @Override
                public @Nullable ClassLoader getContextClassLoader() {
                    ClassLoader loader = super.getContextClassLoader();
                    // An earlier task may have restored the loader of its own scorer.
                    return getSystemClassLoader() instanceof ScorerSystemClassLoader systemLoader
                                    && (loader == systemLoader
                                            || Objects.equals(loader, systemLoader.getParent())
                                            || loader instanceof ScorerClassLoader)
                            ? Objects.requireNonNullElse(systemLoader.findCallerLoader(), systemLoader)
                            : loader;
                }
            };
            thread.setContextClassLoader(getSystemClassLoader());
            return thread;
        }
    }
}
