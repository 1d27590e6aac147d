package io.shunt.catalog.history;

import com.google.protobuf.ByteString;
import io.shunt.catalog.CatalogState;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.CatalogCommand;
import io.shunt.protocol.wire.CompiledDelta;
import io.shunt.protocol.wire.RuleDelta;
import io.shunt.protocol.wire.StagedCommit;
import io.shunt.protocol.wire.StoredVersion;
import io.shunt.protocol.wire.VersionId;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A large change that workers index before its commit, so that smaller changes can overtake it until then. See
 * journal/decisions/staged-changes.md.
 *
 * @param version what the change would become if nothing overtook it
 */
public record StagedChange(
        VersionId base, StoredVersion version, CompiledDelta compiled, List<String> scorerNames, int matchingVersion) {
    /** Returns whether a ban would notice the time that workers take to index the version of {@code command}. */
    public static boolean needsStaging(CatalogState state, CatalogCommand command) {
        StoredVersion version = command.getVersions(0);
        // Workers have no index to which they could apply the first version, or one after a gap.
        return version.getDelta().size() > ChangeCache.MAX_INLINE_BYTES
                && state.activeVersion() > 0
                && version.getInfo().getSkippedVersionCount() == 0;
    }

    /** {@code command} appends one version to {@code state}. */
    public static StagedChange create(CatalogState state, CatalogCommand command) {
        return new StagedChange(
                state.getId().getHead(),
                command.getVersions(0),
                command.getCompiledDelta(),
                state.topology().getScorerNamesList(),
                state.getMatchingVersion(state.headVersion()));
    }

    public static long computeId(ByteString contentHash) {
        return ContentHashes.toBlobId(contentHash) | 1;
    }

    public long getId() {
        return computeId(version.getInfo().getContentHash());
    }

    /** Returns whether this change and the versions since its base give the rules of {@code next} in either order. */
    public boolean leadsTo(CatalogState state, StoredVersion next) {
        if (!state.hasVersion(base)
                || !next.getDelta().equals(version.getDelta())
                || !state.topology().getScorerNamesList().equals(scorerNames)
                || state.getMatchingVersion(state.headVersion()) != matchingVersion) {
            return false;
        }
        Set<String> changedIds = state.listVersions(base.getVersion(), state.headVersion()).stream()
                .flatMap(StagedChange::listRuleIds)
                .collect(Collectors.toSet());
        return changedIds.isEmpty() || listRuleIds(version).noneMatch(changedIds::contains);
    }

    public StagedCommit describeCommit(StoredVersion committed) {
        return StagedCommit.newBuilder()
                .setStagedId(getId())
                .setId(VersionId.newBuilder()
                        .setVersion(committed.getInfo().getVersion())
                        .setContentHash(committed.getInfo().getContentHash()))
                .build();
    }

    private static Stream<String> listRuleIds(StoredVersion stored) {
        RuleDelta delta = CatalogCodec.parse(RuleDelta.parser(), stored.getDelta());
        return Stream.concat(
                delta.getUpsertsList().stream().map(SortedRules::readId), delta.getDeletedIdsList().stream());
    }
}
