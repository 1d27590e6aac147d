package io.shunt.query.execution.delta;

import com.google.protobuf.ByteString;
import io.shunt.query.plan.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The deltas that the parts of running recalls have loaded in one process. Each event loop can have a part of the same
 * recall, and a copy of a large delta for each would not fit into the heap. Thread-safe.
 */
public final class SharedDeltas {
    private final List<Load> loads = new ArrayList<>();

    /** Only the parts of one query share a delta, because they end together, and one of them has reserved its memory. */
    public record Key(long queryId, long fromVersion, Snapshot target, Scope scope) {}

    /** The forms that a delta has. */
    public enum Scope {
        /** Those of each changed rule, in all versions. */
        CHANGES,
        /** Also every enforcing rule that tests a score. */
        CHANGES_AND_SCORE_RULES,
        /** Only those of the first and the last version, so its size does not grow with repeated changes. */
        END_VERSIONS
    }

    /** The result is empty if {@code owner} has given up. */
    record Load(Key key, ByteString proposal, Object owner, CompletableFuture<Optional<DeltaService.Delta>> result) {}

    /** Returns the load of another owner, or else a new one that {@code owner} must complete or release. */
    synchronized Load joinLoad(Key key, ByteString proposal, Object owner) {
        for (Load load : loads) {
            if (load.key().equals(key) && load.proposal().equals(proposal)) {
                return load;
            }
        }
        loads.add(new Load(key, proposal, owner, new CompletableFuture<>()));
        return loads.getLast();
    }

    synchronized void releaseLoads(Object owner) {
        for (int index = loads.size() - 1; index >= 0; index--) {
            if (loads.get(index).owner().equals(owner)) {
                loads.remove(index).result().complete(Optional.empty());
            }
        }
    }
}
