package io.shunt.cli.rules;

import io.shunt.api.Rule;
import io.shunt.protocol.wire.VersionInfo;
import io.shunt.rules.RuleDiff;
import io.shunt.rules.format.RuleFile;
import java.util.ArrayList;
import java.util.List;

/** Finds the versions that were published after the one on which a rule file is based. */
final class NewerVersions {
    /** Inference reads each version in full, so it looks no further back than this. */
    private static final int MAX_INFERENCE_DEPTH = 10;

    private NewerVersions() {}

    /** Returns them newest first, like {@code history}. {@code diff} is from the active version to the file. */
    static List<VersionInfo> find(Catalog catalog, List<VersionInfo> history, RuleFile file, RuleDiff diff) {
        Long fileVersion = file.version();
        List<VersionInfo> candidates = history.stream()
                .filter(info -> info.getVersion() > (fileVersion == null ? 1 : fileVersion) && countChanges(info) > 0)
                .limit(fileVersion == null ? MAX_INFERENCE_DEPTH : history.size())
                .toList();
        return fileVersion == null ? inferNewerVersions(catalog, candidates, file.rules(), diff) : candidates;
    }

    /**
     * A spreadsheet does not record its base version. It is taken to lack each version, from the newest, whose predecessor
     * is closer to the file.
     */
    private static List<VersionInfo> inferNewerVersions(
            Catalog catalog, List<VersionInfo> newestFirst, List<Rule> fileRules, RuleDiff diff) {
        List<VersionInfo> newerVersions = new ArrayList<>();
        long distance = computeDistance(diff);
        for (VersionInfo info : newestFirst) {
            // By the triangle inequality, the predecessor of so large a change is not closer.
            if (countChanges(info) >= 2 * distance) {
                break;
            }
            long previousDistance = computeDistance(
                    RuleDiff.compute(catalog.getRules(info.getVersion() - 1).rules(), fileRules));
            if (previousDistance >= distance) {
                break;
            }
            distance = previousDistance;
            newerVersions.add(info);
        }
        return newerVersions;
    }

    private static long countChanges(VersionInfo info) {
        return (long) info.getAddedCount() + info.getModifiedCount() + info.getDeletedCount();
    }

    /** Counts the added and deleted rules and the modified fields. */
    private static long computeDistance(RuleDiff diff) {
        return diff.modified().stream()
                        .mapToLong(change -> change.findChangedFields().size())
                        .sum()
                + diff.added().size()
                + diff.deleted().size();
    }
}
