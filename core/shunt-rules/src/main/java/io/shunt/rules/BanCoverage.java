package io.shunt.rules;

import io.shunt.api.Rule;
import io.shunt.api.RuleMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the rules that a change removes or narrows. It ignores ids, so rules may be renamed, split and joined. A shadow rule bans nothing. */
public final class BanCoverage {
    /** Keeps the search linear. A rule that only a later candidate covers counts as narrowed. */
    private static final int MAX_CANDIDATES_PER_ITEM = 32;

    /** The list conditions, most selective first. */
    private static final List<RuleField> KEY_FIELDS = List.of(
            RuleField.PARTY,
            RuleField.KEYWORD,
            RuleField.HS_PREFIX,
            RuleField.UN_NUMBER,
            RuleField.ORIGIN,
            RuleField.DESTINATION,
            RuleField.MISSING);

    /** A folded item of a list condition. */
    private record Key(@Nullable RuleField field, String item) {
        /** The only key of a rule without a list condition. */
        static final Key NO_LIST = new Key(null, "");

        Stream<Key> streamCoveringKeys() {
            return field == null
                    ? Stream.of(this)
                    : Ban.listCoveringItems(field, item).stream().map(coveringItem -> new Key(field, coveringItem));
        }
    }

    private final Map<Key, List<Ban>> candidatesByKey = new HashMap<>();

    private BanCoverage() {}

    /**
     * Returns the sorted ids of the rules in {@code diff} whose scans may get a milder verdict from {@code newRules}.
     *
     * @param newRules the rules after the change, which are read at most once
     */
    public static List<String> findNarrowedRuleIds(RuleDiff diff, Stream<Rule> newRules) {
        List<Ban> bans = Stream.concat(
                        diff.deleted().stream(),
                        diff.modified().stream()
                                .filter(change -> !new Ban(change.after()).coversBan(new Ban(change.before()), null))
                                .map(RuleDiff.Modification::before))
                .filter(rule -> rule.mode() == RuleMode.ENFORCE)
                .map(Ban::new)
                .toList();
        if (bans.isEmpty()) {
            return List.of();
        }
        var coverage = new BanCoverage();
        bans.stream()
                .flatMap(ban -> streamKeys(ban, findKeyField(ban)))
                .flatMap(Key::streamCoveringKeys)
                .forEach(key -> coverage.candidatesByKey.putIfAbsent(key, new ArrayList<>(1)));
        newRules.filter(rule -> rule.mode() == RuleMode.ENFORCE).map(Ban::new).forEach(coverage::addCandidate);
        return bans.stream()
                .filter(ban -> !coverage.isCovered(ban))
                .map(Ban::getRuleId)
                .sorted()
                .toList();
    }

    private void addCandidate(Ban candidate) {
        streamKeys(candidate, findKeyField(candidate)).forEach(key -> {
            List<Ban> candidates = candidatesByKey.get(key);
            if (candidates != null && candidates.size() < MAX_CANDIDATES_PER_ITEM) {
                candidates.add(candidate);
            }
        });
    }

    /** Each item of the ban's key field needs a candidate that has the item and covers the other fields. */
    private boolean isCovered(Ban ban) {
        RuleField keyField = findKeyField(ban);
        Map<Ban, Boolean> resultByCandidate = new HashMap<>();
        return streamKeys(ban, keyField)
                .allMatch(key -> key.streamCoveringKeys()
                        .flatMap(coveringKey -> candidatesByKey.getOrDefault(coveringKey, List.of()).stream())
                        .anyMatch(candidate ->
                                resultByCandidate.computeIfAbsent(candidate, _ -> candidate.coversBan(ban, keyField))));
    }

    private static @Nullable RuleField findKeyField(Ban ban) {
        return KEY_FIELDS.stream()
                .filter(field -> !ban.getItems(field).isEmpty())
                .findFirst()
                .orElse(null);
    }

    private static Stream<Key> streamKeys(Ban ban, @Nullable RuleField keyField) {
        return keyField == null
                ? Stream.of(Key.NO_LIST)
                : ban.getItems(keyField).stream().map(item -> new Key(keyField, item));
    }
}
