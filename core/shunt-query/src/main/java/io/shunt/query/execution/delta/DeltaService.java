package io.shunt.query.execution.delta;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.ShuntException;
import io.shunt.protocol.DeltaSource;
import io.shunt.protocol.StepCounter;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.Processor;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.GetDelta;
import io.shunt.protocol.wire.VersionDelta;
import io.shunt.query.execution.QueryExecution;
import io.shunt.query.execution.pipeline.RowPipeline;
import io.shunt.query.plan.Snapshot;
import io.shunt.rules.DeltaIndex;
import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Fetches the delta between two rule versions, and runs the work on it off the event loop. */
public final class DeltaService {
    /** Ordinary rules compile to less than this multiple of their encoding. */
    private static final long USUAL_EXPANSION = 10;

    private static final long MIN_COMPILED_BYTES = 128 << 10;

    /** The first attempt at a larger delta only measures how much it expands. */
    private static final long MAX_FIRST_COMPILED_BYTES = 24 << 20;

    private final EventLoop loop;
    private final DeltaSource source;
    private final Processor processor;
    private final SharedDeltas shared;
    private final long joinCostNanos;

    /** A verified {@link VersionDelta}. {@code ruleCount} is the size of its last version. */
    public record Delta(ByteString encoding, DeltaIndex index, int ruleCount, long reservedBytes) {
        /** Returns the share of a whole join that it costs to bring a verdict from one version to the other. */
        public double computeCatalogShare(long version, long otherVersion) {
            return (double) index.countDifferences(version, otherVersion) / Math.max(1, ruleCount);
        }
    }

    /** {@code joinCostNanos} is the stand-in cost of joining one row with the whole catalog. */
    public DeltaService(
            EventLoop loop, DeltaSource source, Processor processor, SharedDeltas shared, long joinCostNanos) {
        this.shared = shared;
        this.loop = loop;
        this.source = source;
        this.processor = processor;
        this.joinCostNanos = joinCostNanos;
    }

    public long nanoTime() {
        return loop.nanoTime();
    }

    /**
     * Runs one of the callbacks later, unless {@code pipeline} closes. {@code proposal} is an encoded {@code RuleDelta} that
     * follows {@code target}. The pipeline's memory includes {@link Delta#reservedBytes} until the caller releases that.
     */
    void loadDelta(
            RowPipeline pipeline,
            long fromVersion,
            Snapshot target,
            ByteString proposal,
            int maxBytes,
            long timeoutNanos,
            Consumer<Delta> onLoaded,
            Consumer<Failure> onFailure) {
        loadDelta(
                pipeline,
                createRequest(fromVersion, target, proposal, maxBytes, SharedDeltas.Scope.CHANGES),
                target,
                timeoutNanos,
                onLoaded,
                onFailure);
    }

    private void loadDelta(
            RowPipeline pipeline,
            CatalogRequest request,
            Snapshot target,
            long timeoutNanos,
            Consumer<Delta> onLoaded,
            Consumer<Failure> onFailure) {
        long fromVersion = request.getGetDelta().getFromVersion();
        pipeline.setDeltaSilence(source.readDelta(request, timeoutNanos, pipeline::isClosed, response -> {
            if (response.hasFailure()) {
                onFailure.accept(response.getFailure());
            } else if (!pipeline.isClosed()) {
                new Compilation(pipeline, response.getPayload(), fromVersion, target, onLoaded, onFailure)
                        .start(Math.min(
                                MAX_FIRST_COMPILED_BYTES,
                                MIN_COMPILED_BYTES
                                        + USUAL_EXPANSION
                                                * response.getPayload().size()));
            }
        }));
    }

    /**
     * Like {@link #loadDelta}, for a delta that belongs to no query. It fails with {@code LIMIT_EXCEEDED} if it has over
     * {@code maxBytes}, or compiles to over {@code maxCompiledBytes}.
     */
    public void loadSmallDelta(
            Snapshot origin,
            Snapshot target,
            int maxBytes,
            long maxCompiledBytes,
            long timeoutNanos,
            Consumer<Delta> onLoaded,
            Consumer<Failure> onFailure) {
        CatalogRequest request =
                createRequest(origin.ruleVersion(), target, ByteString.EMPTY, maxBytes, SharedDeltas.Scope.CHANGES);
        var _ = source.readDelta(request, timeoutNanos, () -> false, response -> {
            if (response.hasFailure()) {
                onFailure.accept(response.getFailure());
            } else {
                runInBackground(
                        () -> compileSmallDelta(response.getPayload(), origin, target, maxCompiledBytes),
                        onLoaded,
                        onFailure);
            }
        });
    }

    private static Delta compileSmallDelta(
            ByteString encoding, Snapshot origin, Snapshot target, long maxCompiledBytes) {
        VersionDelta delta = parseDelta(encoding, origin.ruleVersion(), target);
        if (!delta.getFromContentHash().equals(origin.contentHash())) {
            throw createHistoryError(origin);
        }
        DeltaIndex index = DeltaIndex.compile(delta, target.scorerNames(), maxCompiledBytes, () -> {});
        if (index == null) {
            throw new ShuntException(
                    ErrorCode.LIMIT_EXCEEDED, "the delta exceeds max_compiled_bytes=" + maxCompiledBytes);
        }
        return new Delta(encoding, index, delta.getRuleCount(), 0);
    }

    private static CatalogRequest createRequest(
            long fromVersion, Snapshot target, ByteString proposal, int maxBytes, SharedDeltas.Scope scope) {
        return CatalogRequest.newBuilder()
                .setGetDelta(GetDelta.newBuilder()
                        .setFromVersion(fromVersion)
                        .setToVersion(target.ruleVersion())
                        .setIncludesScoreRules(scope == SharedDeltas.Scope.CHANGES_AND_SCORE_RULES)
                        .setOmitsIntermediateForms(scope == SharedDeltas.Scope.END_VERSIONS)
                        .setMaxBytes(maxBytes))
                .setPayload(proposal)
                .build();
    }

    private static VersionDelta parseDelta(ByteString encoding, long fromVersion, Snapshot target) {
        VersionDelta delta = CatalogCodec.parse(VersionDelta.parser(), encoding);
        if (delta.getFromVersion() != fromVersion
                || delta.getToVersion() != target.ruleVersion()
                || !delta.getContentHash().equals(target.contentHash())) {
            throw createHistoryError(target);
        }
        return delta;
    }

    private static ShuntException createHistoryError(Snapshot snapshot) {
        return new ShuntException(
                ErrorCode.CATALOG_UNAVAILABLE,
                "a catalog replica has another history of rule_version=" + snapshot.ruleVersion());
    }

    /**
     * Like {@link #loadDelta}, for a part of a recall. It uses the delta of another part if there is one, and the caller
     * must call {@link #releaseSharedDeltas}.
     */
    public void loadSharedDelta(
            RowPipeline pipeline,
            SharedDeltas.Key key,
            ByteString proposal,
            Consumer<Delta> onLoaded,
            Consumer<Failure> onFailure) {
        if (pipeline.isClosed()) {
            return;
        }
        SharedDeltas.Load load = shared.joinLoad(key, proposal, pipeline);
        if (!load.owner().equals(pipeline)) {
            var _ = load.result()
                    .thenAccept(result -> loop.execute(() -> result.ifPresentOrElse(
                            delta -> onLoaded.accept(new Delta(delta.encoding(), delta.index(), delta.ruleCount(), 0)),
                            () -> loadSharedDelta(pipeline, key, proposal, onLoaded, onFailure))));
            return;
        }
        loadDelta(
                pipeline,
                createRequest(key.fromVersion(), key.target(), proposal, Limits.MAX_REQUEST_BYTES, key.scope()),
                key.target(),
                pipeline.getDeadlineNanos() - nanoTime(),
                delta -> {
                    load.result().complete(Optional.of(delta));
                    onLoaded.accept(delta);
                },
                failure -> {
                    releaseSharedDeltas(pipeline);
                    onFailure.accept(failure);
                });
    }

    /**
     * Reads the forms of {@code ruleIds} under {@code target} and after {@code proposal}, and passes them to {@code compiler}
     * in the background. Then it runs one of the callbacks.
     */
    public <T> void readRules(
            Snapshot target,
            Collection<String> ruleIds,
            ByteString proposal,
            long timeoutNanos,
            Function<VersionDelta, T> compiler,
            Consumer<T> onSuccess,
            Consumer<Failure> onFailure) {
        CatalogRequest request = CatalogRequest.newBuilder()
                .setGetDelta(GetDelta.newBuilder()
                        .setFromVersion(target.ruleVersion())
                        .setToVersion(target.ruleVersion())
                        .addAllRuleIds(ruleIds)
                        .setMaxBytes(Limits.MAX_DETAIL_BYTES))
                .setPayload(proposal)
                .build();
        var _ = source.readDelta(request, timeoutNanos, () -> false, response -> {
            if (response.hasFailure()) {
                onFailure.accept(response.getFailure());
            } else {
                runInBackground(
                        () -> compiler.apply(parseDelta(response.getPayload(), target.ruleVersion(), target)),
                        onSuccess,
                        onFailure);
            }
        });
    }

    public void releaseSharedDeltas(RowPipeline pipeline) {
        shared.releaseLoads(pipeline);
    }

    /** Compiles a delta within memory that it has reserved before, and starts again with more if that is too little. */
    private final class Compilation {
        private final RowPipeline pipeline;
        private final ByteString encoding;
        private final long fromVersion;
        private final Snapshot target;
        private final Consumer<Delta> onLoaded;
        private final Consumer<Failure> onFailure;
        private int formCount;

        /** The forms that an attempt had started when it ran out of memory. */
        private long startedFormCount;

        Compilation(
                RowPipeline pipeline,
                ByteString encoding,
                long fromVersion,
                Snapshot target,
                Consumer<Delta> onLoaded,
                Consumer<Failure> onFailure) {
            this.pipeline = pipeline;
            this.encoding = encoding;
            this.fromVersion = fromVersion;
            this.target = target;
            this.onLoaded = onLoaded;
            this.onFailure = onFailure;
        }

        void start(long maxCompiledBytes) {
            // Growing arrays and sorting keys take about as much again as the result.
            long reservedBytes = encoding.size() + 2 * maxCompiledBytes;
            if (tryReserve(reservedBytes)) {
                runInBackground(
                        () -> Optional.ofNullable(compileDelta(maxCompiledBytes)),
                        delta -> {
                            if (tryReserve(delta.map(Delta::reservedBytes).orElse(0L) - reservedBytes)) {
                                delta.ifPresentOrElse(onLoaded, () -> start(estimateCompiledBytes(maxCompiledBytes)));
                            }
                        },
                        failure -> {
                            if (tryReserve(-reservedBytes)) {
                                onFailure.accept(failure);
                            }
                        });
            }
        }

        /** Extrapolates from the forms that took {@code exceededBytes}, but not far past the usual size. */
        private long estimateCompiledBytes(long exceededBytes) {
            long usualBytes = USUAL_EXPANSION * encoding.size();
            long estimatedBytes = Math.max(exceededBytes * formCount / startedFormCount * 9 / 8, exceededBytes * 3 / 2);
            return Math.min(estimatedBytes, exceededBytes < usualBytes ? usualBytes : 2 * exceededBytes);
        }

        /** Returns false if the pipeline has closed, or after reporting a refusal. */
        private boolean tryReserve(long bytes) {
            if (pipeline.isClosed()) {
                return false;
            }
            try {
                pipeline.reserveMemory(bytes);
                return true;
            } catch (ShuntException e) {
                onFailure.accept(Failures.create(
                        e.getCode(),
                        "%s (to compile delta_bytes=%d of changed rules)".formatted(e.getMessage(), encoding.size())));
                return false;
            }
        }

        private @Nullable Delta compileDelta(long maxCompiledBytes) {
            VersionDelta delta = parseDelta(encoding, fromVersion, target);
            formCount = delta.getFormsCount();
            startedFormCount = 0;
            DeltaIndex index = DeltaIndex.compile(delta, target.scorerNames(), maxCompiledBytes, () -> {
                startedFormCount++;
                if (pipeline.isClosed()) {
                    throw new ShuntException(ErrorCode.DEADLINE_EXCEEDED, "the query has ended");
                }
            });
            return index == null
                    ? null
                    : new Delta(encoding, index, delta.getRuleCount(), encoding.size() + index.getHeapBytes());
        }
    }

    /** Runs {@code work} on a thread of its own, so that no query waits for another's, and then one callback on the event loop. */
    public <T> void runInBackground(Supplier<T> work, Consumer<T> onSuccess, Consumer<Failure> onFailure) {
        var callback = new AtomicReference<Runnable>();
        processor.runIsolated(
                _ -> {
                    try {
                        T result = work.get();
                        callback.set(() -> onSuccess.accept(result));
                    } catch (StepCounter.AbortException _) {
                        callback.set(() -> onFailure.accept(Failures.create(
                                ErrorCode.INTERNAL, "the work was aborted, because its query has ended")));
                    } catch (RuntimeException e) {
                        callback.set(() -> onFailure.accept(QueryExecution.toFailure(e)));
                    }
                    return false;
                },
                () -> requireNonNull(callback.get()).run());
    }

    /** Background work pays the stand-in cost of {@code joinCount} whole joins with this. */
    public void burnJoinCost(double joinCount) {
        processor.burn((long) (joinCount * joinCostNanos));
    }
}
