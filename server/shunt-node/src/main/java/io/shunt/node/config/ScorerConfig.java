package io.shunt.node.config;

import com.google.protobuf.ByteString;
import io.shunt.api.BatchScorer;
import io.shunt.protocol.codec.Sha256;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One scorer: a stand-in with a cost, or a class that implements {@link io.shunt.api.Scorer} or {@link BatchScorer}.
 *
 * @param standInWaitUs the time for which a stand-in blocks on each row, without using CPU time
 * @param classPath jars and directories, relative to the cluster file
 * @param settings passed to the constructor of the class
 * @param maxConcurrency the most unfinished calls on one worker, in place of what the class declares
 * @param standInProcess whether a stand-in runs in child processes, as a class does
 * @param evaluation null means {@link Evaluation#ALWAYS}
 */
public record ScorerConfig(
        String name,
        @Nullable Double standInCostUs,
        @Nullable Double standInWaitUs,
        @Nullable String className,
        List<String> classPath,
        Map<String, String> settings,
        @Nullable Integer maxConcurrency,
        @Nullable Boolean standInProcess,
        @Nullable Evaluation evaluation) {
    /** For which scans a scorer runs. */
    public enum Evaluation {
        ALWAYS,
        /** For those that meet the other conditions of an enforcing rule that tests it. */
        ON_DEMAND
    }

    public ScorerConfig(
            String name,
            @Nullable Double standInCostUs,
            @Nullable Double standInWaitUs,
            @Nullable String className,
            List<String> classPath,
            Map<String, String> settings) {
        this(name, standInCostUs, standInWaitUs, className, classPath, settings, null, null, null);
    }

    public ScorerConfig {
        Validation.checkName("name", name);
        Validation.check(
                (standInCostUs == null) != (className == null),
                () -> "scorer " + name + " needs exactly one of stand_in_cost_us and class_name");
        if (maxConcurrency != null) {
            Validation.checkRange("max_concurrency", maxConcurrency, 1, BatchScorer.CONCURRENCY_LIMIT);
        }
        Validation.check(
                standInProcess == null || className == null,
                () -> "scorer " + name + " is no stand-in, so it takes no stand_in_process");
        if (standInWaitUs != null) {
            Validation.check(
                    className == null, () -> "scorer " + name + " is no stand-in, so it takes no stand_in_wait_us");
            Validation.checkRange("stand_in_wait_us", standInWaitUs, 0, 1_000_000);
        }
        if (standInCostUs != null) {
            Validation.checkRange("stand_in_cost_us", standInCostUs, 0, 1_000_000);
            Validation.check(
                    classPath.isEmpty() && settings.isEmpty(),
                    () -> "scorer " + name + " is a stand-in, so it takes no class_path or settings");
        }
    }

    static void validateList(List<ScorerConfig> scorers) {
        Validation.check(!scorers.isEmpty(), () -> "scorers is empty, expected at least one");
        Validation.checkDistinct("scorer", scorers.stream().map(ScorerConfig::name));
    }

    /** Hashes the names, class names, settings and evaluations. The catalog stores the result, so it never changes. */
    public static long computeSettingsDigest(List<ScorerConfig> scorers) {
        String description = scorers.stream()
                .map(scorer -> scorer.name() + "\0" + scorer.className() + "\0" + new TreeMap<>(scorer.settings())
                        + (scorer.evaluation() == Evaluation.ON_DEMAND ? "\0on_demand" : ""))
                .collect(Collectors.joining("\0"));
        return Sha256.hash(ByteString.copyFromUtf8(description))
                .asReadOnlyByteBuffer()
                .getLong();
    }

    public ScorerConfig withClassPath(List<String> newClassPath) {
        return new ScorerConfig(
                name,
                standInCostUs,
                standInWaitUs,
                className,
                newClassPath,
                settings,
                maxConcurrency,
                standInProcess,
                evaluation);
    }

    /** Returns this stand-in with {@code standInProcess}. */
    public ScorerConfig withChildProcess() {
        return new ScorerConfig(
                name, standInCostUs, standInWaitUs, className, classPath, settings, maxConcurrency, true, evaluation);
    }

    public ScorerConfig withEvaluation(Evaluation newEvaluation) {
        return new ScorerConfig(
                name,
                standInCostUs,
                standInWaitUs,
                className,
                classPath,
                settings,
                maxConcurrency,
                standInProcess,
                newEvaluation);
    }

    public static List<String> listOnDemandNames(List<ScorerConfig> scorers) {
        return scorers.stream()
                .filter(scorer -> scorer.evaluation() == Evaluation.ON_DEMAND)
                .map(ScorerConfig::name)
                .toList();
    }

    public boolean needsChildProcess() {
        return className != null || Boolean.TRUE.equals(standInProcess);
    }

    public static ScorerConfig createStandIn(String name, double costUs) {
        return new ScorerConfig(name, costUs, null, null, List.of(), Map.of());
    }

    public static ScorerConfig createForClass(
            String name, String className, List<String> classPath, Map<String, String> settings) {
        return new ScorerConfig(name, null, null, className, classPath, settings);
    }
}
