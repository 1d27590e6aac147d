package io.shunt.catalog.history;

import com.google.protobuf.ByteString;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.ChangeIntent;
import io.shunt.protocol.wire.ChangeRules;
import io.shunt.protocol.wire.ProposalRecord;
import io.shunt.protocol.wire.RuleIds;
import io.shunt.protocol.wire.StoredVersion;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Encodes what a change asserts beyond its diff. A proposal stores every asserted rule that its base already had. A version
 * stores only the <i>repeated</i> rules, which an edit or a merge named, so that a feed's daily import conflicts with nothing
 * that concerns single rules. See journal/decisions/asserted-rules.md.
 */
final class ChangeIntents {
    private ChangeIntents() {}

    static ChangeIntent createIntent(ChangeRules options, ResolvedChange change) {
        return ChangeIntent.newBuilder()
                .setKind(change.getKind())
                .setSource(options.getSource())
                .setAllowMassDelete(options.getAllowMassDelete())
                .setUnchangedIds(encodeIds(change.getUnchangedIds()))
                .build();
    }

    /** Returns the part of {@code intent} that a version of {@code author} stores. */
    static ChangeIntent reduceForVersion(ChangeBase base, ChangeIntent intent, String author) {
        List<String> ids = listRepeatedIds(intent);
        boolean isSmall = intent.getUnchangedIds().size() <= HistoryLimits.MAX_SMALL_DELTA_BYTES;
        return intent.toBuilder()
                .setUnchangedIds(encodeIds(isSmall || ids.isEmpty() ? ids : removeRecordedIds(base, ids, author)))
                .build();
    }

    /**
     * Removes each id whose last write is a repetition by {@code author} after the base of every pending proposal. A program
     * that keeps upserting a whole list would otherwise fill the history.
     */
    private static Set<String> removeRecordedIds(ChangeBase base, List<String> ids, String author) {
        long newestProposalBase = base.state().proposals().listPending().stream()
                .mapToLong(ProposalRecord::getBaseVersion)
                .max()
                .orElse(0);
        Set<String> unrecordedIds = new LinkedHashSet<>(ids);
        Set<String> remainingIds = new HashSet<>(ids);
        for (StoredVersion stored : base.listVersionsAfter(newestProposalBase)) {
            if (remainingIds.isEmpty()) {
                break;
            }
            ChangeBase.streamChangedIds(stored).forEach(remainingIds::remove);
            for (String id : listRepeatedIds(stored.getIntent())) {
                if (remainingIds.remove(id) && stored.getInfo().getAuthor().equals(author)) {
                    unrecordedIds.remove(id);
                }
            }
        }
        return unrecordedIds;
    }

    static List<String> listUnchangedIds(ChangeIntent intent) {
        return CatalogCodec.parse(RuleIds.parser(), intent.getUnchangedIds()).getIdsList();
    }

    static List<String> listRepeatedIds(ChangeIntent intent) {
        return intent.getKind() == ChangeIntent.Kind.KIND_EDIT || intent.getKind() == ChangeIntent.Kind.KIND_MERGE
                ? listUnchangedIds(intent)
                : List.of();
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
