package io.shunt.cli.rules;

import io.shunt.api.Rule;
import io.shunt.api.RuleSet;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.VersionInfo;
import io.shunt.protocol.wire.VersionList;
import io.shunt.rulefile.RuleFile;
import io.shunt.rules.RuleDiff;
import io.shunt.rules.RuleField;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Rules in which an import would overwrite a change that was made after the version on which its file is based.
 *
 * @param source describes the version or versions that changed them
 * @param isOwn whether the caller is presumed to be their author
 */
record ImportConflict(List<String> ruleIds, String source, boolean isOwn) {
    /** Attribution reads each version in full. Past this many, consecutive versions of the caller, or of others, count as one. */
    private static final int MAX_ATTRIBUTED_VERSION_COUNT = 10;

    /** Past this many reads, all older versions count as one change. */
    private static final int MAX_READ_COUNT = 50;

    private static final int MAX_LISTED_ID_COUNT = 3;

    /** One list item or other value of a rule. */
    private record Value(String ruleId, RuleField field, String text) {
        Value clearText() {
            return new Value(ruleId, field, "");
        }
    }

    /**
     * Returns the conflicts, newest first: the last change of each rule that the import changes, and of each value that it adds or
     * removes. A file that records no version of this catalog may be older than all of them.
     *
     * <p>Colleagues can share a token, so it proves no authorship. Only an unattended import of a file without a version,
     * whose purpose is to replace the catalog, takes versions of its token for its own: those up to {@link #findLastOwnVersion}.
     *
     * @param history newest first, from {@code active} back to {@link #getBaseVersion} or else the first version
     * @param readRules returns the rules of a version
     */
    static List<ImportConflict> findAll(
            VersionList history,
            LongFunction<List<Rule>> readRules,
            RuleSet active,
            RuleFile file,
            boolean isUnattended) {
        RuleDiff diff = RuleDiff.compute(active.rules(), file.rules());
        Set<String> importedIds = Set.copyOf(listChangedIds(diff));
        Set<String> unattributedIds = new HashSet<>(importedIds);
        Set<Value> unattributedValues = findChangedValues(diff, importedIds);
        List<VersionInfo> versions = history.getVersionsList();
        long baseVersion = getBaseVersion(file, history);
        List<VersionInfo> newerVersions = versions.stream()
                .filter(info -> info.getVersion() > baseVersion)
                .toList();
        long lastOwnVersion = file.version() == null ? findLastOwnVersion(history, readRules, file) : 0;
        Set<Long> listedVersions =
                versions.stream().map(VersionInfo::getVersion).collect(Collectors.toSet());
        // The history omits an ambiguous version, whose changes would count as those of its successor.
        Predicate<VersionInfo> isByCaller = info -> info.getVersion() <= lastOwnVersion
                && info.getAuthor().equals(history.getCaller())
                && (CatalogCodec.getPreviousVersion(info) == 0
                        || listedVersions.contains(CatalogCodec.getPreviousVersion(info)));
        List<ImportConflict> conflicts = new ArrayList<>();
        List<Rule> after = active.rules();
        int end = 0;
        for (List<VersionInfo> range : splitIntoRanges(newerVersions, isByCaller)) {
            if (unattributedIds.isEmpty() && unattributedValues.isEmpty()) {
                break;
            }
            end += range.size();
            List<Rule> before =
                    end < versions.size() ? readRules.apply(versions.get(end).getVersion()) : List.of();
            RuleDiff change = RuleDiff.compute(before, after);
            Set<String> ruleIds = new TreeSet<>();
            listChangedIds(change).stream().filter(unattributedIds::remove).forEach(ruleIds::add);
            Set<Value> undoneValues = findChangedValues(change, importedIds);
            undoneValues.removeIf(value -> !unattributedValues.remove(value));
            boolean isSameToken = range.stream().allMatch(isByCaller);
            if (isSameToken && isUnattended) {
                // A further edit of the caller's own file is routine, unlike undoing a list item or restoring a value.
                Set<Value> editedFields =
                        findChangedValues(RuleDiff.compute(before, file.rules()), importedIds).stream()
                                .map(Value::clearText)
                                .collect(Collectors.toSet());
                undoneValues.removeIf(value ->
                        value.field().getType() != RuleField.Type.LIST && editedFields.contains(value.clearText()));
                ruleIds.clear();
            }
            undoneValues.forEach(value -> ruleIds.add(value.ruleId()));
            // No export precedes the first version, so its author edits a file without a version.
            boolean isOriginOfFile = isSameToken && end == versions.size() && range.size() == 1;
            if (!ruleIds.isEmpty() && !isOriginOfFile) {
                conflicts.add(
                        new ImportConflict(List.copyOf(ruleIds), describeVersions(range), isSameToken && isUnattended));
            }
            after = before;
        }
        return conflicts;
    }

    /** Returns the version that {@code file} records, or 0 if {@code history} lacks it or has it with another digest. */
    static long getBaseVersion(RuleFile file, VersionList history) {
        return history.getVersionsList().stream()
                .filter(info -> file.version() != null && file.version() == info.getVersion())
                .filter(info -> matchesDigest(file, info))
                .mapToLong(VersionInfo::getVersion)
                .findFirst()
                .orElse(0);
    }

    /**
     * A table with all columns but no digest is an export of 0.2.0, so it is of no version that a later release created.
     * Other files may come from a program that records only the number.
     */
    private static boolean matchesDigest(RuleFile file, VersionInfo info) {
        if (file.digest() != null) {
            return file.digest().equals(CatalogCodec.formatDigest(info.getContentHash()));
        }
        boolean predatesDigests = !info.hasIsUnversionedImport();
        return predatesDigests || !file.hasAllColumns();
    }

    /**
     * Returns the caller's last import of a file without a version, if {@code file} is a revision of that file: they share a
     * rule id. Later changes with the same token did not come from the file. Any other file replaces all versions of the token.
     */
    private static long findLastOwnVersion(VersionList history, LongFunction<List<Rule>> readRules, RuleFile file) {
        List<VersionInfo> callerVersions = history.getVersionsList().stream()
                .filter(info -> info.getAuthor().equals(history.getCaller()))
                .toList();
        VersionInfo lastImport = callerVersions.stream()
                .filter(VersionInfo::getIsUnversionedImport)
                .findFirst()
                .orElse(null);
        if (lastImport == null || lastImport.equals(callerVersions.getFirst())) {
            return Long.MAX_VALUE;
        }
        Set<String> ruleIds = file.rules().stream().map(Rule::id).collect(Collectors.toSet());
        boolean isRevision =
                readRules.apply(lastImport.getVersion()).stream().anyMatch(rule -> ruleIds.contains(rule.id()));
        return isRevision ? lastImport.getVersion() : Long.MAX_VALUE;
    }

    private static List<List<VersionInfo>> splitIntoRanges(
            List<VersionInfo> versions, Predicate<VersionInfo> isByCaller) {
        List<List<VersionInfo>> ranges = new ArrayList<>();
        for (VersionInfo info : versions) {
            if (ranges.size() <= MAX_ATTRIBUTED_VERSION_COUNT
                    || (ranges.size() < MAX_READ_COUNT
                            && isByCaller.test(info)
                                    != isByCaller.test(ranges.getLast().getLast()))) {
                ranges.add(new ArrayList<>());
            }
            ranges.getLast().add(info);
        }
        return ranges;
    }

    /** Returns the values that {@code diff} adds to, or removes from, the rules with {@code ruleIds}. */
    private static Set<Value> findChangedValues(RuleDiff diff, Set<String> ruleIds) {
        List<Rule> rules = new ArrayList<>(diff.getUpserts());
        rules.addAll(diff.deleted());
        diff.modified().forEach(modification -> rules.add(modification.before()));
        rules.removeIf(rule -> !ruleIds.contains(rule.id()));
        Set<Value> values = new HashSet<>();
        for (Rule rule : rules) {
            for (RuleField field : RuleField.ALL) {
                field.getValues(rule).stream()
                        .map(text -> new Value(rule.id(), field, RuleField.strip(text)))
                        .distinct()
                        // A value that both forms of a rule have is unchanged.
                        .filter(value -> !values.remove(value))
                        .forEach(values::add);
            }
        }
        return values;
    }

    String describe() {
        String listedIds = ruleIds.stream()
                .limit(MAX_LISTED_ID_COUNT)
                .map(RuleField::quote)
                .collect(Collectors.joining(", "));
        int unlistedCount = ruleIds.size() - MAX_LISTED_ID_COUNT;
        return source + " changed " + listedIds + (unlistedCount > 0 ? " and " + unlistedCount + " more" : "");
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
