package io.shunt.cli.rules;

import io.shunt.api.Rule;
import io.shunt.api.RuleSet;
import io.shunt.protocol.CatalogCodec;
import io.shunt.protocol.wire.VersionInfo;
import io.shunt.protocol.wire.VersionList;
import io.shunt.rules.RuleDiff;
import io.shunt.rules.RuleField;
import io.shunt.rules.format.RuleFile;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Rules that an import would change, and that were last changed after the version on which its file is based.
 *
 * @param source describes the version or versions that changed them
 * @param isOwn whether the caller is presumed to be their author
 */
record ImportConflict(List<String> ruleIds, String source, boolean isOwn) {
    /** Attribution reads each version in full, so older versions than this many count as one change. */
    private static final int MAX_ATTRIBUTED_VERSION_COUNT = 10;

    private static final int MAX_LISTED_ID_COUNT = 3;

    /**
     * Returns the conflicts, newest first. A file that records no version of this catalog may be as old as the first one.
     *
     * <p>Colleagues can share a token, so it proves no authorship. Only an unattended import of a file without a version,
     * whose purpose is to replace the catalog, takes the versions of its token for its own.
     *
     * @param diff from {@code active} to the file
     */
    static List<ImportConflict> findAll(
            Catalog catalog, RuleSet active, RuleFile file, RuleDiff diff, boolean isUnattended) {
        long fileVersion = Objects.requireNonNullElse(file.version(), 0L);
        boolean isBaseKnown = fileVersion >= 1 && fileVersion <= active.version();

        VersionList history = catalog.getHistory(active.version() + 1, Catalog.MAX_HISTORY_PAGE_SIZE);
        List<VersionInfo> versions = history.getVersionsList();
        long baseVersion = findNearestVersion(versions, isBaseKnown ? fileVersion : 1);
        Set<String> unattributedIds = new HashSet<>(listChangedIds(diff));
        List<ImportConflict> conflicts = new ArrayList<>();
        List<Rule> after = active.rules();
        int newerCount = (int) versions.stream()
                .filter(info -> info.getVersion() > baseVersion)
                .count();
        for (int start = 0, end; start < newerCount && !unattributedIds.isEmpty(); start = end) {
            end = start < MAX_ATTRIBUTED_VERSION_COUNT ? start + 1 : newerCount;
            List<VersionInfo> range = versions.subList(start, end);
            // Past the end of the history page, the authors are unknown.
            boolean isRangeComplete = end < versions.size();
            List<Rule> before = catalog.getRules(
                            isRangeComplete ? versions.get(end).getVersion() : baseVersion)
                    .rules();
            List<String> ruleIds = new ArrayList<>(listChangedIds(RuleDiff.compute(before, after)));
            ruleIds.removeIf(id -> !unattributedIds.remove(id));
            boolean isOwn = isUnattended
                    && !isBaseKnown
                    && isRangeComplete
                    && range.stream().allMatch(info -> info.getAuthor().equals(history.getCaller()));
            if (isOwn && !ruleIds.isEmpty()) {
                // A further edit of the caller's own file is routine; only a return to the earlier content is a
                // conflict.
                ruleIds.removeAll(Set.copyOf(listChangedIds(RuleDiff.compute(before, file.rules()))));
            }
            if (!ruleIds.isEmpty()) {
                conflicts.add(new ImportConflict(ruleIds, describeVersions(range), isOwn));
            }
            after = before;
        }
        return conflicts;
    }

    String describe() {
        String listedIds = ruleIds.stream()
                .limit(MAX_LISTED_ID_COUNT)
                .map(RuleField::quote)
                .collect(Collectors.joining(", "));
        int unlistedCount = ruleIds.size() - MAX_LISTED_ID_COUNT;
        return source + " changed " + listedIds + (unlistedCount > 0 ? " and " + unlistedCount + " more" : "");
    }

    /** Returns {@code version} or, if a recovery skipped it, the version before the gap, or else the first version. */
    private static long findNearestVersion(List<VersionInfo> versions, long version) {
        for (VersionInfo info : versions) {
            long previousVersion = CatalogCodec.getPreviousVersion(info);
            if (previousVersion < version && version < info.getVersion()) {
                return previousVersion > 0 ? previousVersion : info.getVersion();
            }
        }
        return version;
    }

    private static String describeVersions(List<VersionInfo> newestFirst) {
        VersionInfo newest = newestFirst.getFirst();
        String authors =
                newestFirst.stream().map(VersionInfo::getAuthor).distinct().collect(Collectors.joining(", "));
        if (newestFirst.size() > 1) {
            return "versions up to %d by %s".formatted(newest.getVersion(), authors);
        }
        String comment = newest.getComment().isEmpty() ? "" : " (" + RuleField.quote(newest.getComment()) + ")";
        return "version %d by %s%s".formatted(newest.getVersion(), authors, comment);
    }

    private static List<String> listChangedIds(RuleDiff diff) {
        return Stream.concat(diff.getUpserts().stream().map(Rule::id), diff.getDeletedIds().stream())
                .toList();
    }
}
