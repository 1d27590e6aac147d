package io.shunt.node;

import io.shunt.api.Scorer;
import io.shunt.node.config.ScorerConfig;
import io.shunt.protocol.runtime.Processor;
import io.shunt.worker.StandInScorer;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Instantiates the scorers that a cluster file names. */
public final class Scorers {
    private Scorers() {}

    public static List<Scorer> createAll(List<ScorerConfig> configs, Path baseDirectory, Processor processor)
            throws IOException {
        List<Scorer> scorers = new ArrayList<>();
        for (ScorerConfig config : configs) {
            scorers.add(
                    config.standInCostUs() == null
                            ? loadScorer(
                                    config,
                                    new ScorerClassLoader(config.classPath(), baseDirectory),
                                    /* isParentFirst= */ false)
                            : createStandIn(config, processor));
        }
        return scorers;
    }

    public static Scorer createStandIn(ScorerConfig config, Processor processor) {
        return new StandInScorer(
                config.name(),
                Math.round(Objects.requireNonNull(config.standInCostUs()) * 1_000),
                Math.round(Objects.requireNonNullElse(config.standInWaitUs(), 0.0) * 1_000),
                processor);
    }

    /**
     * Creates the scorer of a scorer process, whose class path is in {@code linkDirectory}. {@code isParentFirst} is that of {@link ScorerArchive.Version}.
     */
    public static Scorer loadSealedScorer(ScorerConfig config, Path linkDirectory, boolean isParentFirst)
            throws IOException {
        var loader = new ScorerClassLoader(config.classPath(), linkDirectory, isParentFirst);
        loader.enableLinkVerification();
        ScorerSystemClassLoader.setDelegate(loader);
        return loadScorer(config, loader, isParentFirst);
    }

    private static Scorer loadScorer(ScorerConfig config, ClassLoader loader, boolean isParentFirst)
            throws IOException {
        if (isParentFirst) {
            return createInstance(config, loader);
        }
        Scorer scorer;
        ClassLoader outerLoader = swapContextClassLoader(loader);
        try {
            scorer = createInstance(config, loader);
        } finally {
            swapContextClassLoader(outerLoader);
        }
        return scan -> {
            ClassLoader callerLoader = swapContextClassLoader(loader);
            try {
                return scorer.score(scan);
            } finally {
                swapContextClassLoader(callerLoader);
            }
        };
    }

    /** Returns the previous context class loader of this thread. */
    private static ClassLoader swapContextClassLoader(ClassLoader loader) {
        ClassLoader previous = Thread.currentThread().getContextClassLoader();
        Thread.currentThread().setContextClassLoader(loader);
        return previous;
    }

    private static Scorer createInstance(ScorerConfig config, ClassLoader loader) throws IOException {
        try {
            Class<? extends Scorer> type = loader.loadClass(config.className()).asSubclass(Scorer.class);
            boolean takesSettings = Arrays.stream(type.getConstructors())
                    .anyMatch(
                            constructor -> Arrays.equals(constructor.getParameterTypes(), new Class<?>[] {Map.class}));
            return takesSettings || !config.settings().isEmpty()
                    ? type.getConstructor(Map.class).newInstance(config.settings())
                    : type.getConstructor().newInstance();
        } catch (ReflectiveOperationException | ClassCastException | LinkageError e) {
            Throwable cause = e instanceof InvocationTargetException ? e.getCause() : e;
            throw new IOException(
                    "scorer %s: cannot create class_name=%s: %s".formatted(config.name(), config.className(), cause),
                    e);
        }
    }
}
