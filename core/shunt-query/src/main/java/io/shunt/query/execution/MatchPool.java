package io.shunt.query.execution;

import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.RuleMatcher;
import io.shunt.api.ShuntException;
import io.shunt.query.admission.MemoryBudget;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Bounds the matches that one query retains. Equal matches and equal rule ids are shared, so a collection has few objects to copy. */
final class MatchPool {
    private final MemoryBudget.Reservation memory;
    private final Map<String, String> ruleIds = new HashMap<>();
    private final Map<RuleMatcher.Match, RuleMatcher.Match> matches = new HashMap<>();
    private long matchCount;

    MatchPool(MemoryBudget.Reservation memory) {
        this.memory = memory;
    }

    /** Returns the equal of {@code match} that a row retains instead of {@code previous}, or throws {@link ShuntException}. */
    RuleMatcher.Match replaceMatch(RuleMatcher.@Nullable Match previous, RuleMatcher.Match match) {
        RuleMatcher.Match released = previous == null ? RuleMatcher.Match.CLEAR : previous;
        matchCount += match.ruleIds().size() - released.ruleIds().size();
        if (matchCount > Limits.MAX_MATCHES_PER_QUERY) {
            throw new ShuntException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the rows have over %d rule matches in total; select fewer rows or narrow the rules"
                            .formatted(Limits.MAX_MATCHES_PER_QUERY));
        }
        memory.reserve(MemoryBudget.estimateMatchBytes(match) - MemoryBudget.estimateMatchBytes(released));
        if (match.ruleIds().isEmpty()) {
            return match;
        }
        RuleMatcher.Match sharedMatch = matches.get(match);
        if (sharedMatch != null) {
            return sharedMatch;
        }
        String[] sharedIds = new String[match.ruleIds().size()];
        Arrays.setAll(
                sharedIds, index -> ruleIds.computeIfAbsent(match.ruleIds().get(index), id -> id));
        sharedMatch = new RuleMatcher.Match(match.verdict(), List.of(sharedIds));
        matches.put(sharedMatch, sharedMatch);
        return sharedMatch;
    }
}
