package io.shunt.rules;

import io.shunt.api.Rule;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What turns one set of rules into another, with each list in order of id. Whitespace around a value is not a difference,
 * because it has no effect on matching and a CSV import removes it.
 */
public record RuleDiff(List<Rule> added, List<Modification> modified, List<Rule> deleted) {
    /** Two different rules with the same id. */
    public record Modification(Rule before, Rule after) {
        public List<RuleField> findChangedFields() {
            List<RuleField> changedFields = new ArrayList<>();
            for (RuleField field : RuleField.ALL) {
                List<String> previous = field.getValues(before);
                List<String> current = field.getValues(after);
                if (!previous.equals(current) && !stripValues(previous).equals(stripValues(current))) {
                    changedFields.add(field);
                }
            }
            return changedFields;
        }

        private static List<String> stripValues(List<String> values) {
            List<String> stripped = new ArrayList<>(values);
            stripped.replaceAll(RuleField::strip);
            stripped.removeIf(String::isEmpty);
            return stripped;
        }
    }

    /** Each collection must have distinct ids. */
    public static RuleDiff compute(Collection<Rule> before, Collection<Rule> after) {
        Map<String, Rule> remaining = HashMap.newHashMap(before.size());
        before.forEach(rule -> remaining.put(rule.id(), rule));
        List<Rule> added = new ArrayList<>();
        List<Modification> modified = new ArrayList<>();
        for (Rule rule : after) {
            Rule previous = remaining.remove(rule.id());
            if (previous == null) {
                added.add(rule);
            } else if (!previous.equals(rule)) {
                Modification modification = new Modification(previous, rule);
                if (!modification.findChangedFields().isEmpty()) {
                    modified.add(modification);
                }
            }
        }
        List<Rule> deleted = new ArrayList<>(remaining.values());
        added.sort(Comparator.comparing(Rule::id));
        modified.sort(Comparator.comparing(modification -> modification.after().id()));
        deleted.sort(Comparator.comparing(Rule::id));
        return new RuleDiff(added, modified, deleted);
    }

    public boolean isEmpty() {
        return added.isEmpty() && modified.isEmpty() && deleted.isEmpty();
    }

    /** Returns the added rules and the new content of the modified ones. */
    public List<Rule> getUpserts() {
        List<Rule> upserts = new ArrayList<>(added);
        modified.forEach(modification -> upserts.add(modification.after()));
        return upserts;
    }

    public List<String> getDeletedIds() {
        return deleted.stream().map(Rule::id).toList();
    }
}
