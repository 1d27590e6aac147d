package io.shunt.query.execution;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.CatalogCodec;
import io.shunt.protocol.DeltaSource;
import io.shunt.protocol.EventLoop;
import io.shunt.protocol.Processor;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.GetDelta;
import io.shunt.protocol.wire.VersionDelta;
import io.shunt.query.plan.Snapshot;
import io.shunt.rules.DeltaIndex;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Fetches the delta between two rule versions, and runs the work on it off the event loop. */
public final class DeltaService {
    private final EventLoop loop;
    private final DeltaSource source;
    private final Processor processor;
    private final long joinCostNanos;

    /** A verified {@link VersionDelta}. {@code ruleCount} is the size of its last version. */
    record Delta(ByteString encoding, DeltaIndex index, int ruleCount) {}

    /** {@code joinCostNanos} is the stand-in cost of joining one row with the whole catalog. */
    public DeltaService(EventLoop loop, DeltaSource source, Processor processor, long joinCostNanos) {
        this.loop = loop;
        this.source = source;
        this.processor = processor;
        this.joinCostNanos = joinCostNanos;
    }

    long nanoTime() {
        return loop.nanoTime();
    }

    /** Runs one of the callbacks later. {@code proposal} is an encoded {@code RuleDelta} that follows {@code target}. */
    void loadDelta(
            long fromVersion,
            Snapshot target,
            ByteString proposal,
            int maxBytes,
            long timeoutNanos,
            Consumer<Delta> onLoaded,
            Consumer<Failure> onFailure) {
        CatalogRequest request = CatalogRequest.newBuilder()
                .setGetDelta(GetDelta.newBuilder()
                        .setFromVersion(fromVersion)
                        .setToVersion(target.ruleVersion())
                        .setMaxBytes(maxBytes))
                .setPayload(proposal)
                .build();
        source.readDelta(request, timeoutNanos, response -> {
            if (response.hasFailure()) {
                onFailure.accept(response.getFailure());
            } else {
                runInBackground(() -> compileDelta(response.getPayload(), fromVersion, target), onLoaded, onFailure);
            }
        });
    }

    private static Delta compileDelta(ByteString encoding, long fromVersion, Snapshot target) {
        VersionDelta delta = CatalogCodec.parse(VersionDelta.parser(), encoding);
        if (delta.getFromVersion() != fromVersion
                || delta.getToVersion() != target.ruleVersion()
                || !delta.getContentHash().equals(target.contentHash())) {
            throw new ShuntException(
                    ErrorCode.CATALOG_UNAVAILABLE,
                    "a catalog replica has another history of rule_version=" + target.ruleVersion());
        }
        return new Delta(encoding, new DeltaIndex(delta, target.scorerNames()), delta.getRuleCount());
    }

    /** Runs {@code work} on a thread of its own, so that no query waits for another's, and then one callback on the event loop. */
    <T> void runInBackground(Supplier<T> work, Consumer<T> onSuccess, Consumer<Failure> onFailure) {
        var callback = new AtomicReference<Runnable>();
        processor.runIsolated(
                _ -> {
                    try {
                        T result = work.get();
                        callback.set(() -> onSuccess.accept(result));
                    } catch (RuntimeException e) {
                        callback.set(() -> onFailure.accept(QueryExecution.toFailure(e)));
                    }
                    return false;
                },
                () -> requireNonNull(callback.get()).run());
    }

    /** Background work pays the stand-in cost of {@code joinCount} whole joins with this. */
    void burnJoinCost(double joinCount) {
        processor.burn((long) (joinCount * joinCostNanos));
    }
}
