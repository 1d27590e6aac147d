package io.shunt.catalog.history;

import com.google.protobuf.ByteString;
import io.shunt.catalog.history.ResolvedChange.FileOrigin;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.ChangeIntent;
import io.shunt.protocol.wire.ChangeRules;
import io.shunt.protocol.wire.ProposalRecord;
import io.shunt.protocol.wire.RuleDelta;
import io.shunt.protocol.wire.RuleIds;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Encodes what a change asserts beyond its diff. A proposal stores every asserted rule that its base already had. A version
 * stores only the <i>repeated</i> rules, which an edit named or an export's author edited, so that a feed's daily import conflicts with nothing
 * that concerns single rules. See journal/decisions/asserted-rules.md.
 */
final class ChangeIntents {
    private ChangeIntents() {}

    static ChangeIntent createIntent(long baseVersion, ChangeRules options, ResolvedChange change) {
        return ChangeIntent.newBuilder()
                .setKind(change.getKind())
                .setBaseVersion(change.getKind() == ChangeIntent.Kind.KIND_REPLACEMENT ? baseVersion : 0)
                .setIsExport(change.getFileOrigin() != FileOrigin.NO_EXPORT)
                .setHasUnknownBase(change.getFileOrigin() == FileOrigin.UNKNOWN_EXPORT)
                .setRepeatedIds(encodeIds(change.getRepeatedIds()))
                .setSource(options.getSource())
                .setAllowMassDelete(options.getAllowMassDelete())
                .setUnchangedIds(encodeIds(change.getUnchangedIds()))
                .build();
    }

    /** Returns the part of {@code intent} that a version of {@code author} stores. */
    static ChangeIntent reduceForVersion(ChangeBase base, ChangeIntent intent, String author) {
        List<String> ids = listRepeatedIds(intent);
        boolean isSmall = encodeIds(ids).size() <= HistoryLimits.MAX_SMALL_DELTA_BYTES;
        Collection<String> storedIds = isSmall || ids.isEmpty() ? ids : removeRecordedIds(base, ids, author);
        return intent.toBuilder()
                .setUnchangedIds(encodeIds(storedIds))
                .setRepeatedIds(intent.getRepeatedIds().isEmpty() ? ByteString.EMPTY : encodeIds(storedIds))
                .setOmitsRepeatedIds(storedIds.size() < ids.size())
                .build();
    }

    /**
     * Removes each id whose last write is a repetition by {@code author} after the base of every pending proposal. A program
     * that keeps upserting a whole list would otherwise fill the history. An export has no known base yet, so its import
     * uses {@link ChangeBase#findOmittedRepetitions}.
     */
    private static Set<String> removeRecordedIds(ChangeBase base, List<String> ids, String author) {
        long newestProposalBase = base.state().proposals().listPending().stream()
                .mapToLong(ProposalRecord::getBaseVersion)
                .max()
                .orElse(0);
        Set<String> unrecordedIds = new LinkedHashSet<>(ids);
        base.findLastRepetitions(newestProposalBase, ids).forEach((id, repetition) -> {
            if (repetition.getAuthor().equals(author)) {
                unrecordedIds.remove(id);
            }
        });
        return unrecordedIds;
    }

    /** Returns the intent of a proposal from before cluster version 7. Only an edit has upserts that {@code rules} already has. */
    static ChangeIntent deriveIntent(ProposalRecord proposal, RuleTable rules) {
        List<String> ids = CatalogCodec.parse(RuleDelta.parser(), proposal.getDelta()).getUpsertsList().stream()
                .filter(rule -> rules.findRule(SortedRules.readId(rule)).equals(rule))
                .map(SortedRules::readId)
                .toList();
        return ChangeIntent.newBuilder().setUnchangedIds(encodeIds(ids)).build();
    }

    static List<String> listUnchangedIds(ChangeIntent intent) {
        return CatalogCodec.parse(RuleIds.parser(), intent.getUnchangedIds()).getIdsList();
    }

    static List<String> listRepeatedIds(ChangeIntent intent) {
        return intent.getKind() == ChangeIntent.Kind.KIND_EDIT || intent.getKind() == ChangeIntent.Kind.KIND_MERGE
                ? listUnchangedIds(intent)
                : CatalogCodec.parse(RuleIds.parser(), intent.getRepeatedIds()).getIdsList();
    }

    /** Returns whether the change asserted all rules of {@code source}, which is empty for the rules without one. */
    static boolean replacesSource(ChangeIntent intent, String source) {
        return intent.getKind() == ChangeIntent.Kind.KIND_REPLACEMENT
                && intent.getSource().equals(source);
    }

    private static ByteString encodeIds(Collection<String> ids) {
        return RuleIds.newBuilder().addAllIds(ids).build().toByteString();
    }
}
