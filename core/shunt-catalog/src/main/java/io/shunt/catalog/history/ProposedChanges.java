package io.shunt.catalog.history;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.catalog.CatalogState;
import io.shunt.protocol.wire.ProposalRecord;
import io.shunt.protocol.wire.StoredVersion;
import io.shunt.protocol.wire.VersionId;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks the delta of a proposal against the versions that have followed its base. */
public final class ProposedChanges {
    private ProposedChanges() {}

    /** Returns the request key of the version that a proposal becomes, so that it becomes at most one. */
    public static String formatRequestKey(long proposalId) {
        return "proposal:" + proposalId;
    }

    /**
     * Throws {@code VERSION_CONFLICT} if a version above {@code checkedVersion} has changed a rule of {@code proposal}. Equal
     * content is no exception, because a later author who restored a ban may rely on it.
     */
    public static void checkNoConflict(
            CatalogState state, ProposalRecord proposal, long checkedVersion, ChangeCache cache) {
        VersionId base = VersionId.newBuilder()
                .setVersion(proposal.getBaseVersion())
                .setContentHash(proposal.getBaseContentHash())
                .build();
        if (!state.hasVersion(base)) {
            throw new ShuntException(
                    ErrorCode.VERSION_CONFLICT,
                    "base_version=%d was lost in a recovery of the catalog".formatted(base.getVersion()));
        }
        List<StoredVersion> laterVersions =
                state.listVersions(Math.max(base.getVersion(), checkedVersion), state.headVersion());
        if (laterVersions.isEmpty()) {
            return;
        }
        cache.checkLimit(proposal.getDelta().size()
                + laterVersions.stream()
                        .mapToLong(stored -> stored.getDelta().size())
                        .sum());
        Set<String> proposedIds =
                ChangeBase.streamChangedIds(proposal.getDelta()).collect(Collectors.toSet());
        for (StoredVersion stored : laterVersions) {
            List<String> ids = ChangeBase.streamChangedIds(stored)
                    .filter(id -> proposal.getRequiresBase() || proposedIds.contains(id))
                    .toList();
            if (!ids.isEmpty()) {
                throw new ShuntException(
                        ErrorCode.VERSION_CONFLICT,
                        "%s changed %s after the proposal's base_version=%d"
                                .formatted(
                                        ChangeBase.describeVersion(stored.getInfo()),
                                        ResolvedChange.formatIds(ids),
                                        base.getVersion()));
            }
        }
    }
}
