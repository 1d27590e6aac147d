package io.shunt.node;

import io.shunt.api.BatchScorer;
import io.shunt.api.Scorer;
import io.shunt.node.config.ScorerConfig;
import io.shunt.protocol.runtime.ThreadOperations;
import io.shunt.worker.StandInScorer;
import io.shunt.worker.scoring.ScorerAdapter;
import io.shunt.worker.scoring.ScorerLimits;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;

/** Instantiates the scorers that a cluster file names. */
public final class Scorers {
    private Scorers() {}

    public static Scorer createStandIn(ScorerConfig config, ThreadOperations processor) {
        return new StandInScorer(
                config.name(),
                Math.round(Objects.requireNonNull(config.standInCostUs()) * 1_000),
                Math.round(Objects.requireNonNullElse(config.standInWaitUs(), 0.0) * 1_000),
                processor);
    }

    /**
     * Creates the scorer of a scorer process, whose class path is in {@code linkDirectory}. {@code isParentFirst} is that of {@link ScorerArchive.Version}.
     */
    public static BatchScorer loadSealedScorer(ScorerConfig config, Path linkDirectory, boolean isParentFirst)
            throws IOException {
        var loader = new ScorerClassLoader(config.classPath(), linkDirectory, isParentFirst);
        loader.enableLinkVerification();
        ScorerSystemClassLoader.setDelegate(loader);
        if (!isParentFirst) {
            // The threads that call the scorer inherit it.
            Thread.currentThread().setContextClassLoader(loader);
        }
        return createInstance(config, loader);
    }

    /** Returns the limits that {@code scorer} declares. */
    public static ScorerLimits readLimits(ScorerConfig config, BatchScorer scorer) throws IOException {
        if (scorer instanceof ScorerAdapter) {
            return ScorerLimits.UNDECLARED;
        }
        var limits = new ScorerLimits(scorer.getMaxConcurrency(), scorer.getMaxBatchSize());
        if (limits.maxConcurrency() < 1
                || limits.maxConcurrency() > BatchScorer.CONCURRENCY_LIMIT
                || limits.maxCallRowCount() < 1
                || limits.maxCallRowCount() > BatchScorer.BATCH_SIZE_LIMIT) {
            throw new IOException(
                    "scorer %s declares max_concurrency=%d and max_batch_size=%d, expected 1 to %d and 1 to %d"
                            .formatted(
                                    config.name(),
                                    limits.maxConcurrency(),
                                    limits.maxCallRowCount(),
                                    BatchScorer.CONCURRENCY_LIMIT,
                                    BatchScorer.BATCH_SIZE_LIMIT));
        }
        return limits;
    }

    /** Applies {@code config} to the limits that its scorer declares. A stand-in that never waits needs one call for each core. */
    public static ScorerLimits resolveLimits(ScorerConfig config, ScorerLimits declared, double cpuCores) {
        boolean onlyComputes =
                config.className() == null && Objects.requireNonNullElse(config.standInWaitUs(), 0.0) == 0;
        return new ScorerLimits(
                Objects.requireNonNullElse(
                        config.maxConcurrency(), onlyComputes ? (int) Math.ceil(cpuCores) : declared.maxConcurrency()),
                declared.maxCallRowCount());
    }

    static BatchScorer createInstance(ScorerConfig config, ClassLoader loader) throws IOException {
        try {
            Class<?> loadedType = loader.loadClass(config.className());
            Class<?> type =
                    BatchScorer.class.isAssignableFrom(loadedType) ? loadedType : loadedType.asSubclass(Scorer.class);
            boolean takesSettings = Arrays.stream(type.getConstructors())
                    .anyMatch(
                            constructor -> Arrays.equals(constructor.getParameterTypes(), new Class<?>[] {Map.class}));
            Object instance = takesSettings || !config.settings().isEmpty()
                    ? type.getConstructor(Map.class).newInstance(config.settings())
                    : type.getConstructor().newInstance();
            return instance instanceof BatchScorer batchScorer ? batchScorer : new ScorerAdapter((Scorer) instance);
        } catch (ReflectiveOperationException | ClassCastException | LinkageError e) {
            Throwable cause = e instanceof InvocationTargetException ? e.getCause() : e;
            throw new IOException(
                    "scorer %s: cannot create class_name=%s: %s".formatted(config.name(), config.className(), cause),
                    e);
        }
    }
}
