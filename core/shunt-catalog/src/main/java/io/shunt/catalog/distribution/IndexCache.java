package io.shunt.catalog.distribution;

import com.google.protobuf.ByteString;
import io.shunt.rules.RuleIndex;
import java.util.function.Supplier;

/** Lets the workers of one process, as in the simulator, share the immutable index of each version. */
@FunctionalInterface
public interface IndexCache {
    IndexCache NONE = (_, build) -> build.get();

    /** Returns the index of the version with the verified {@code contentHash}, and calls {@code build} if necessary. */
    RuleIndex getIndex(ByteString contentHash, Supplier<RuleIndex> build);
}
