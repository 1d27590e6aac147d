package io.shunt.catalog;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.shunt.catalog.history.ChangeCache;
import io.shunt.catalog.history.ContentHashes;
import io.shunt.catalog.history.StagedChange;
import io.shunt.protocol.codec.CanonicalEncoding;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.Sha256;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ChangeRules;
import io.shunt.protocol.wire.ForwardedRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A forwarded request with its payload. */
public final class Request {
    private final ForwardedRequest forwarded;
    private final ByteString payload;
    private final ChangeCache changeCache = new ChangeCache();
    private final List<StagedChange> stagedChanges = new ArrayList<>();
    private boolean needsCompiledDelta = true;
    private @Nullable ByteString contentHash;

    Request(ForwardedRequest forwarded, ByteString payload) {
        this.forwarded = forwarded;
        this.payload = payload;
    }

    long getId() {
        return forwarded.getId();
    }

    public String getAuthor() {
        return forwarded.getAuthor();
    }

    ByteString getTokenHash() {
        return forwarded.getTokenHash();
    }

    long getPinnedVersion() {
        return forwarded.getPinnedVersion();
    }

    long getBaseEpoch() {
        return getHeader().getBaseEpoch() == 0
                ? forwarded.getPinnedEpoch()
                : getHeader().getBaseEpoch();
    }

    public CatalogRequest getHeader() {
        return forwarded.getRequest();
    }

    public ChangeRules getChangeOptions() {
        return CatalogCodec.getChangeOptions(getHeader());
    }

    public ByteString getPayload() {
        return payload;
    }

    public ChangeCache getChangeCache() {
        return changeCache;
    }

    /** Returns the forms in which workers have indexed the change, oldest first. Like the cache, one thread at a time uses it. */
    List<StagedChange> getStagedChanges() {
        return stagedChanges;
    }

    /** Returns whether enough workers lack the last staged change for its log entry to carry the compiled rules. */
    boolean needsCompiledDelta() {
        return needsCompiledDelta;
    }

    void setNeedsCompiledDelta(boolean isNeeded) {
        needsCompiledDelta = isNeeded;
    }

    /** Returns the key under which a change of the rules or of a proposal takes effect at most once. */
    public String getKey() {
        String idempotencyKey = requireNonNullElse(CatalogCodec.findIdempotencyKey(getHeader()), "");
        return idempotencyKey.isEmpty() ? "request:" + getId() : "client:" + idempotencyKey;
    }

    /** Hashes a rule change without its preconditions, which a retry may have refreshed. It reads the whole payload. */
    public ByteString getContentHash() {
        if (contentHash == null) {
            ChangeRules content = getChangeOptions().toBuilder()
                    .clearBaseVersion()
                    .clearAllowMassDelete()
                    .build();
            Message header = getHeader().hasProposeChange()
                    ? getHeader().getProposeChange().toBuilder()
                            .setChange(content)
                            .build()
                    : content;
            contentHash = ContentHashes.extend(Sha256.hash(CanonicalEncoding.encode(header)), payload);
        }
        return contentHash;
    }
}
