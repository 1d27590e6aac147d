package io.shunt.protocol;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rule versions that a join worker holds. Only the event loop calls it. */
public interface RuleVersions {
    /** Returns the matcher of exactly this version and content, or null if the worker does not hold it. */
    @Nullable
    RowMatcher findMatcher(long version, ByteString contentHash);

    /** Returns 0 if the worker holds no version. */
    long getNewestVersion();

    /** Returns a mask in which bit {@code i} is set if the worker holds {@code getNewestVersion() - i}. */
    long getVersionMask();

    /** Returns the held versions that are too low for the mask: a long query uses them, or a recovery skipped numbers. */
    default List<Long> getEarlierVersions() {
        return List.of();
    }
}
