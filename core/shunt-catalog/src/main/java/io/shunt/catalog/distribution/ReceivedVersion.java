package io.shunt.catalog.distribution;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.shunt.catalog.history.ContentHashes;
import io.shunt.protocol.ProtocolVersions;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.RuleDelta;
import io.shunt.protocol.wire.VersionTransfer;
import io.shunt.rules.MatchingVersion;
import io.shunt.rules.RuleIndex;
import org.jspecify.annotations.Nullable;

/**
 * The downloaded content of a transfer, from which a worker's background executor builds the index.
 *
 * @param base the previous version, or null if the content has every rule
 */
record ReceivedVersion(VersionTransfer transfer, ByteString content, HeldVersions.@Nullable Entry base) {
    /** Throws {@link IllegalStateException} if the content is damaged. */
    HeldVersions.Entry buildEntry(IndexCache indexCache, Runnable checkpoint) {
        verifyContent(base == null ? ByteString.EMPTY : base.id().getContentHash());
        RuleIndex index = indexCache.getIndex(
                transfer.getId().getContentHash(),
                () -> base == null ? buildIndex() : applyTo(base.index(), checkpoint));
        return new HeldVersions.Entry(transfer.getId(), index, content.size());
    }

    /** Throws {@link IllegalStateException} unless the content leads from {@code baseHash} to the transfer's hash. */
    void verifyContent(ByteString baseHash) {
        ProtocolVersions.RELEASE.checkClusterVersion(transfer.getClusterVersion());
        ByteString contentHash = transfer.getId().getContentHash();
        boolean isIntact;
        if (transfer.hasCompiledChecksum()) {
            isIntact = CompiledDeltas.computeChecksum(baseHash, contentHash, content) == transfer.getCompiledChecksum();
        } else if (transfer.getFullChecksum().isEmpty()) {
            isIntact = ContentHashes.extend(baseHash, content).equals(contentHash);
        } else {
            isIntact = ContentHashes.extend(contentHash, content).equals(transfer.getFullChecksum());
        }
        if (!isIntact) {
            throw new IllegalStateException("the %d bytes do not match their hash".formatted(content.size()));
        }
    }

    /** Applies a verified delta. Throws {@link IllegalStateException} if it was compiled for other scorers than those of {@code index}. */
    RuleIndex applyTo(RuleIndex index, Runnable checkpoint) {
        if (transfer.hasCompiledChecksum()) {
            if (!index.getScorerNames().equals(requireNonNull(base).index().getScorerNames())) {
                throw new IllegalStateException(
                        "the delta was compiled for other scorers than " + index.getScorerNames());
            }
            return CompiledDeltas.apply(index, content, checkpoint);
        }
        RuleDelta delta = CatalogCodec.parse(RuleDelta.parser(), content);
        return index.withScorerNames(transfer.getScorerNamesList(), checkpoint)
                .apply(CatalogCodec.viewUpserts(delta), delta.getDeletedIdsList(), checkpoint);
    }

    /** Without a base, the worker is starting or lagging, and has no queries to leave CPU for. */
    private RuleIndex buildIndex() {
        return RuleIndex.build(
                CatalogCodec.viewUpserts(CatalogCodec.parse(RuleDelta.parser(), content)),
                transfer.getScorerNamesList(),
                MatchingVersion.fromNumber(transfer.getMatchingVersion()));
    }
}
