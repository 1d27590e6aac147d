package io.shunt.catalog.history;

import io.shunt.api.Limits;
import io.shunt.protocol.wire.ChangeIntent;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Applies the limits on unconfirmed deletions to the whole catalog, to each source, and to the rules without a source. */
final class MassDeletions {
    private MassDeletions() {}

    /**
     * Returns why {@code change} needs {@code allow_mass_delete}, or null.
     *
     * @param newRuleCount that of the catalog after the change
     */
    static @Nullable String describeMassDeletion(
            ChangeBase base, ChangeIntent.Kind kind, ResolvedChange change, int newRuleCount) {
        SortedMap<String, Integer> deletedCountBySource = new TreeMap<>();
        change.getEntries().stream()
                .filter(entry -> entry.after().isEmpty())
                .forEach(entry -> deletedCountBySource.merge(SortedRules.readSource(entry.before()), 1, Integer::sum));
        int deletedCount = deletedCountBySource.values().stream()
                .mapToInt(Integer::intValue)
                .sum();
        boolean isEdit = kind == ChangeIntent.Kind.KIND_EDIT;
        if (isEdit ? Limits.isMassDeletion(deletedCount, Limits.MIN_PROTECTED_RULE_COUNT) : deletedCount > 0) {
            Map<String, Integer> ruleCountBySource = countRulesBySource(base);
            for (Map.Entry<String, Integer> deleted : deletedCountBySource.entrySet()) {
                String source = deleted.getKey();
                int ruleCount = ruleCountBySource.getOrDefault(source, 0);
                boolean isEmptyReplacement =
                        (kind == ChangeIntent.Kind.KIND_MERGE || kind == ChangeIntent.Kind.KIND_REPLACEMENT)
                                && deleted.getValue() == ruleCount
                                && deletedCount == change.getEntries().size();
                if (change.isEmptyFile() || isEmptyReplacement || exceedsLimit(isEdit, deleted.getValue(), ruleCount)) {
                    String scope = !source.isEmpty()
                            ? " of source=" + source
                            : ruleCountBySource.size() > 1 ? " without a source" : "";
                    return formatDeletion(deleted.getValue(), ruleCount) + scope;
                }
            }
        }
        return exceedsLimit(isEdit, deletedCount, base.getRuleCount()) || (!isEdit && newRuleCount == 0)
                ? formatDeletion(deletedCount, base.getRuleCount())
                : null;
    }

    private static Map<String, Integer> countRulesBySource(ChangeBase base) {
        RuleTable rules = base.rules();
        base.cache().checkLimit(rules.getByteCount());
        Map<String, Integer> ruleCountBySource = new HashMap<>();
        rules.listIds()
                .forEach(id -> ruleCountBySource.merge(SortedRules.readSource(rules.findRule(id)), 1, Integer::sum));
        return ruleCountBySource;
    }

    private static boolean exceedsLimit(boolean isEdit, int deletedCount, int ruleCount) {
        return isEdit ? Limits.isMassDeletion(deletedCount, ruleCount) : Limits.isMassOmission(deletedCount, ruleCount);
    }

    private static String formatDeletion(int deletedCount, int ruleCount) {
        return "the change deletes %d of %d rules".formatted(deletedCount, ruleCount);
    }
}
