package io.shunt.catalog.history;

import io.shunt.api.Rule;
import io.shunt.catalog.history.ResolvedChange.FileOrigin;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.ChangeIntent;
import io.shunt.protocol.wire.StoredVersion;
import io.shunt.protocol.wire.VersionInfo;
import io.shunt.rules.BanCoverage;
import io.shunt.rules.RuleDiff;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds a conflict to an edit or a source's replacement without {@code base_version} that drops a ban which its author may not have seen. */
final class UnseenBans {
    private UnseenBans() {}

    /** An upsert replaces its whole rule. Its author has seen that rule for certain only if the same token wrote it last. */
    static void checkEdit(ChangeBase base, ResolvedChange change, String author) {
        List<ResolvedChange.Entry> modified = change.getEntries().stream()
                .filter(entry -> !entry.before().isEmpty() && !entry.after().isEmpty())
                .toList();
        if (modified.isEmpty()) {
            return;
        }
        base.cache()
                .checkLimit(modified.stream()
                        .mapToLong(entry -> entry.before().size())
                        .sum());
        ChangeCache.DiffChecks checks = base.cache().getDiffChecks(change);
        if (checks.narrowedIds == null) {
            RuleDiff diff = change.decodeDiff();
            checks.narrowedIds = BanCoverage.findNarrowedRuleIds(
                    new RuleDiff(List.of(), diff.modified(), List.of()), streamAssertedRules(base, change, diff));
        }
        Set<String> remainingIds = new HashSet<>(checks.narrowedIds);
        if (remainingIds.isEmpty()) {
            return;
        }
        List<StoredVersion> versions =
                base.state().listVersions(0, base.version()).reversed();
        int otherCount = (int) versions.stream()
                .filter(stored -> !stored.getInfo().getAuthor().equals(author) && ChangeBase.writesRules(stored))
                .count();
        List<String> unseenIds = new ArrayList<>();
        long byteCount = 0;
        for (StoredVersion stored : versions) {
            if (remainingIds.isEmpty() || otherCount == 0) {
                break;
            }
            byteCount += stored.getSerializedSize();
            base.cache().checkLimit(byteCount);
            List<String> ids = ChangeBase.streamWrittenIds(stored)
                    .filter(remainingIds::remove)
                    .toList();
            if (!stored.getInfo().getAuthor().equals(author) && ChangeBase.writesRules(stored)) {
                unseenIds.addAll(ids);
                otherCount--;
            }
        }
        if (!unseenIds.isEmpty()) {
            change.addConflict("the upsert narrows rules that another token wrote, and it has no base_version: "
                    + base.describeLastChanges(0, unseenIds));
        }
    }

    /**
     * A source's file may drop what its token's last file of that source listed, but not what another token has written since then.
     * If the file is an export, every later change is unseen, because people can share a token.
     */
    static void checkSource(
            ChangeBase base,
            ResolvedChange change,
            RuleDiff diff,
            String source,
            @Nullable VersionInfo exportedVersion,
            ChangeAuthor author) {
        FileOrigin origin = change.getFileOrigin();
        List<StoredVersion> unseenVersions = exportedVersion == null
                ? listVersionsAfterLastFile(base, source, author, origin)
                : base.listVersionsAfter(exportedVersion.getVersion());
        Set<String> unseenIds = new HashSet<>();
        unseenVersions.forEach(stored -> ChangeBase.streamWrittenIds(stored).forEach(unseenIds::add));
        if (origin == FileOrigin.NO_EXPORT) {
            removeOverwrittenIds(base, change, author, unseenIds);
        }
        unseenIds.addAll(base.findOmittedRepetitions(
                        unseenVersions,
                        change.getEntries().stream()
                                .map(ResolvedChange.Entry::id)
                                .toList())
                .keySet());
        var unseenDiff = new RuleDiff(
                List.of(),
                diff.modified().stream()
                        .filter(modification ->
                                unseenIds.contains(modification.before().id()))
                        .toList(),
                diff.deleted().stream()
                        .filter(rule -> unseenIds.contains(rule.id()))
                        .toList());
        List<String> ids = BanCoverage.findNarrowedRuleIds(unseenDiff, streamAssertedRules(base, change, diff));
        if (!ids.isEmpty()) {
            change.addConflict("the replacement of source=%s removes or narrows rules that %s: %s"
                    .formatted(
                            source,
                            switch (origin) {
                                case NO_EXPORT -> "another token has written since this token's last file";
                                case KNOWN_EXPORT -> "were written after the export that its base_digest names";
                                case UNKNOWN_EXPORT ->
                                    "were written here, and its base_digest is not of this catalog's history";
                            },
                            base.describeLastChanges(0, ids)));
        }
    }

    /** A version without an intent is not known to be a file, but its token has seen the rules that it wrote last. */
    private static void removeOverwrittenIds(
            ChangeBase base, ResolvedChange change, ChangeAuthor author, Set<String> unseenIds) {
        Set<String> remainingIds = change.getEntries().stream()
                .map(ResolvedChange.Entry::id)
                .filter(unseenIds::contains)
                .collect(Collectors.toCollection(HashSet::new));
        for (StoredVersion stored : base.listVersionsAfter(0)) {
            if (remainingIds.isEmpty()) {
                break;
            }
            List<String> ids = ChangeBase.streamWrittenIds(stored)
                    .filter(remainingIds::remove)
                    .toList();
            if (!stored.hasIntent() && stored.getInfo().getAuthor().equals(author.name())) {
                ids.forEach(unseenIds::remove);
            }
        }
    }

    /** Returns whether a feed's file lists a rule that another token has written since the feed's last file. */
    static boolean listsUnseenRule(ChangeBase base, ChangeIntent intent, String author) {
        Set<String> ids = new HashSet<>(ChangeIntents.listUnchangedIds(intent));
        return listVersionsAfterLastFile(
                        base,
                        intent.getSource(),
                        new ChangeAuthor(author, /* isProposer= */ true),
                        FileOrigin.NO_EXPORT)
                .stream()
                .flatMap(ChangeBase::streamWrittenIds)
                .anyMatch(ids::contains);
    }

    /**
     * Lists, newest first, the versions since {@code author}'s last file of {@code source} with the same {@code origin}. A feed has
     * seen its own token's versions. An export of another or a lost history may precede any version but such an export of its token.
     * A version from before cluster version 7 has no intent, so it counts as an edit. For a feed's proposal, any token's file counts.
     */
    private static List<StoredVersion> listVersionsAfterLastFile(
            ChangeBase base, String source, ChangeAuthor author, FileOrigin origin) {
        long seenVersion = 0;
        List<StoredVersion> unseenVersions = new ArrayList<>();
        for (StoredVersion stored : base.listVersionsAfter(0)) {
            if (stored.getInfo().getVersion() <= seenVersion) {
                break;
            }
            ChangeIntent intent = stored.getIntent();
            boolean isOwn = stored.getInfo().getAuthor().equals(author.name());
            boolean isSeen = isOwn && (origin == FileOrigin.NO_EXPORT || intent.getHasUnknownBase());
            boolean isSameKindOfFile =
                    origin == FileOrigin.NO_EXPORT ? (isOwn || author.isProposer()) && !intent.getIsExport() : isSeen;
            if (isSameKindOfFile && ChangeIntents.replacesSource(intent, source)) {
                // A proposal keeps the rules that were added after its base, although its file does not list them.
                seenVersion = Math.max(seenVersion, intent.getBaseVersion());
            } else if (!isSeen) {
                unseenVersions.add(stored);
            }
        }
        return unseenVersions;
    }

    private static Stream<Rule> streamAssertedRules(ChangeBase base, ResolvedChange change, RuleDiff diff) {
        return Stream.concat(
                diff.getUpserts().stream(),
                change.getUnchangedIds().stream().map(base.rules()::findRule).map(CatalogCodec::decodeRule));
    }
}
