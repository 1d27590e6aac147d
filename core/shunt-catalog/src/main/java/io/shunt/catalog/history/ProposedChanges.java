package io.shunt.catalog.history;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.catalog.CatalogState;
import io.shunt.catalog.proposal.Proposals;
import io.shunt.protocol.FeatureGate;
import io.shunt.protocol.wire.ChangeIntent;
import io.shunt.protocol.wire.ProposalRecord;
import io.shunt.protocol.wire.ProposalStatus;
import io.shunt.protocol.wire.StoredVersion;
import io.shunt.protocol.wire.VersionId;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks what a proposal asserts against the versions that have followed its base, and against other proposals. */
public final class ProposedChanges {
    /** The rules that a proposal asserts: those that it changes, and those that its base already had. */
    private record Assertions(
            ProposalRecord proposal, ChangeIntent intent, Set<String> changedIds, Set<String> unchangedIds) {
        /** The newest version stands in for the base: a rule in which they differ is a conflict in either set. */
        static Assertions decode(CatalogState state, RuleTable table, ProposalRecord proposal) {
            ChangeIntent intent = proposal.hasIntent()
                    ? proposal.getIntent()
                    : ChangeIntents.deriveIntent(proposal, table.getTable(state, state.headVersion()));
            Set<String> unchangedIds = new HashSet<>(ChangeIntents.listUnchangedIds(intent));
            return new Assertions(
                    proposal,
                    intent,
                    ChangeBase.streamChangedIds(proposal.getDelta())
                            .filter(id -> !unchangedIds.contains(id))
                            .collect(Collectors.toCollection(LinkedHashSet::new)),
                    unchangedIds);
        }

        /** Returns how a change that precedes the proposal's application invalidates it, or null. */
        @Nullable
        String findConflict(Stream<String> otherChangedIds, ChangeIntent otherIntent) {
            List<String> overlappingIds = otherChangedIds
                    .filter(id -> proposal.getRequiresBase() || changedIds.contains(id) || unchangedIds.contains(id))
                    .toList();
            List<String> repeatedIds = ChangeIntents.listRepeatedIds(otherIntent).stream()
                    .filter(changedIds::contains)
                    .toList();
            if (!overlappingIds.isEmpty() || !repeatedIds.isEmpty()) {
                return ChangeBase.describeWrites(overlappingIds, repeatedIds);
            }
            // The other file lists, as they are, the rules that this one would modify or delete.
            String source = otherIntent.getSource();
            return ChangeIntents.replacesSource(otherIntent, source)
                            && ChangeIntents.replacesSource(intent, source)
                            && proposal.getModifiedCount() + proposal.getDeletedCount() > 0
                    ? "replaced the rules " + (source.isEmpty() ? "without a source" : "of source=" + source)
                    : null;
        }
    }

    private ProposedChanges() {}

    /** Returns the request key of the version that a proposal becomes, so that it becomes at most one. */
    public static String formatRequestKey(long proposalId) {
        return "proposal:" + proposalId;
    }

    /**
     * Throws {@code VERSION_CONFLICT} if a version above {@code checkedVersion} has changed a rule that {@code proposal}
     * asserts, or repeated one that it changes. Equal content is no exception, because a later author who restored a ban may rely on it.
     */
    public static void checkNoConflict(
            CatalogState state, RuleTable table, ProposalRecord proposal, long checkedVersion, ChangeCache cache) {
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
        cache.checkLimit(proposal.getSerializedSize()
                + laterVersions.stream()
                        .mapToLong(StoredVersion::getSerializedSize)
                        .sum());
        Assertions assertions = Assertions.decode(state, table, proposal);
        for (StoredVersion stored : laterVersions) {
            String conflict = assertions.findConflict(ChangeBase.streamChangedIds(stored), stored.getIntent());
            if (conflict != null) {
                throw new ShuntException(
                        ErrorCode.VERSION_CONFLICT,
                        "%s %s after the proposal's base_version=%d"
                                .formatted(ChangeBase.describeVersion(stored.getInfo()), conflict, base.getVersion()));
            }
        }
    }

    /** Throws {@code VERSION_CONFLICT} if the earlier of {@code proposal} and a scheduled one would invalidate the later. */
    public static void checkOtherSchedules(
            CatalogState state, RuleTable table, ProposalRecord proposal, ChangeCache cache) {
        List<ProposalRecord> schedules = state.proposals().listPending().stream()
                .filter(other -> other.getStatus() == ProposalStatus.PROPOSAL_STATUS_SCHEDULED)
                .toList();
        if (schedules.isEmpty()) {
            return;
        }
        cache.checkLimit(proposal.getSerializedSize() + countBytes(schedules));
        Assertions own = Assertions.decode(state, table, proposal);
        for (ProposalRecord schedule : schedules) {
            Assertions other = Assertions.decode(state, table, schedule);
            boolean isFirst = Proposals.ACTIVATION_ORDER.compare(proposal, schedule) < 0;
            Assertions first = isFirst ? own : other;
            Assertions second = isFirst ? other : own;
            String conflict = second.findConflict(first.changedIds().stream(), first.intent());
            if (conflict != null) {
                throw new ShuntException(
                        ErrorCode.VERSION_CONFLICT,
                        "proposal_id=%d was not approved: proposal %d could never be applied, because proposal %d will have %s; reject one of them, or propose the later change after the earlier one is applied"
                                .formatted(
                                        proposal.getId(),
                                        second.proposal().getId(),
                                        first.proposal().getId(),
                                        conflict));
            }
        }
    }

    /**
     * Returns whether a change without a diff still needs a proposal: it repeats a rule that another token wrote last, it is a feed's first file to list such a rule, or an open or
     * scheduled proposal would change one of its unchanged rules.
     */
    public static boolean needsProposal(
            CatalogState state, RuleTable table, ChangeIntent intent, String author, ChangeCache cache) {
        List<String> repeatedIds = ChangeIntents.listRepeatedIds(intent);
        boolean isFeedFile = intent.getKind() == ChangeIntent.Kind.KIND_REPLACEMENT
                && !intent.getSource().isEmpty()
                && !intent.getIsExport();
        if ((isFeedFile || !repeatedIds.isEmpty()) && FeatureGate.V0_6.isOpen(state.topology())) {
            var base = new ChangeBase(state, state.headVersion(), table.getTable(state, state.headVersion()), cache);
            if (isFeedFile
                    ? UnseenBans.listsUnseenRule(base, intent, author)
                    : base.hasLastWriteByOthers(author, repeatedIds)) {
                return true;
            }
        }
        List<ProposalRecord> proposals = state.proposals().listPending().stream()
                .filter(other -> other.getStatus() != ProposalStatus.PROPOSAL_STATUS_CONFLICTED)
                .toList();
        cache.checkLimit(countBytes(proposals));
        Set<String> unchangedIds = new HashSet<>(ChangeIntents.listUnchangedIds(intent));
        return proposals.stream()
                .anyMatch(other -> Assertions.decode(state, table, other).changedIds().stream()
                        .anyMatch(unchangedIds::contains));
    }

    private static long countBytes(List<ProposalRecord> proposals) {
        return proposals.stream().mapToLong(ProposalRecord::getSerializedSize).sum();
    }
}
