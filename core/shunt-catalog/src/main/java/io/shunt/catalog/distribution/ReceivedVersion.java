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
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The downloaded content of a transfer, from which a worker's background executor builds the index.
 *
 * @param base the previous version, or null if the content has every rule
 */
record ReceivedVersion(VersionTransfer transfer, ByteString content, HeldVersions.@Nullable Entry base) {
    /** Throws {@link IllegalStateException} if the content is damaged. */
    HeldVersions.Entry buildEntry(IndexCache indexCache, List<String> scorerNames, Runnable checkpoint) {
        ProtocolVersions.RELEASE.checkClusterVersion(transfer.getClusterVersion());
        ByteString contentHash = transfer.getId().getContentHash();
        ByteString baseHash = base == null ? ByteString.EMPTY : base.id().getContentHash();
        boolean isIntact;
        Supplier<RuleIndex> build = () -> compileDelta(scorerNames, checkpoint);
        if (transfer.hasCompiledChecksum()) {
            isIntact = CompiledDeltas.computeChecksum(baseHash, contentHash, content) == transfer.getCompiledChecksum();
            build = () -> CompiledDeltas.apply(requireNonNull(base).index(), content, checkpoint);
        } else if (transfer.getFullChecksum().isEmpty()) {
            isIntact = ContentHashes.extend(baseHash, content).equals(contentHash);
        } else {
            isIntact = ContentHashes.extend(contentHash, content).equals(transfer.getFullChecksum());
        }
        if (!isIntact) {
            throw new IllegalStateException("the %d bytes do not match their hash".formatted(content.size()));
        }
        return new HeldVersions.Entry(transfer.getId(), indexCache.getIndex(contentHash, build), content.size());
    }

    private RuleIndex compileDelta(List<String> scorerNames, Runnable checkpoint) {
        RuleDelta delta = CatalogCodec.parse(RuleDelta.parser(), content);
        // Without a base, the worker is starting or lagging, and has no queries to leave CPU for.
        return base == null
                ? RuleIndex.build(
                        CatalogCodec.viewUpserts(delta),
                        scorerNames,
                        MatchingVersion.fromNumber(transfer.getMatchingVersion()))
                : base.index()
                        .withScorerNames(scorerNames, checkpoint)
                        .apply(CatalogCodec.viewUpserts(delta), delta.getDeletedIdsList(), checkpoint);
    }
}
