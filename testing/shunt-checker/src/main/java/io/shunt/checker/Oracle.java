package io.shunt.checker;

import static java.util.Objects.requireNonNull;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.MatchDetail;
import io.shunt.api.Rule;
import io.shunt.api.RuleMatcher;
import io.shunt.api.RuleMode;
import io.shunt.api.Scorer;
import io.shunt.api.Verdict;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Computes the expected scores and verdicts. Each row is matched once, against the rules of all versions. */
final class Oracle {
    private final Map<String, Scorer> scorers;
    private final Set<String> onDemandScorers;
    private final VersionContents versions;
    private final NaiveMatcher matcher;
    /** Present if the history starts with the previous matching version. */
    private final @Nullable NaiveMatcher previousMatcher;

    Oracle(Map<String, Scorer> scorers, Set<String> onDemandScorers, VersionContents versions) {
        this.onDemandScorers = onDemandScorers;
        this.scorers = scorers;
        this.versions = versions;
        matcher = new NaiveMatcher(versions.getAllRules());
        previousMatcher = versions.getFirstMatchingVersion() == NaiveMatcher.LATEST_VERSION
                ? null
                : new NaiveMatcher(versions.getAllRules(), versions.getFirstMatchingVersion());
    }

    /** Returns the scores that a result under {@code content} reports. */
    Map<String, Integer> getScores(Row row, VersionContents.Content content) {
        Row.Evaluation evaluation = evaluate(row);
        if (onDemandScorers.isEmpty()) {
            return evaluation.scores();
        }
        Map<String, Integer> scores = new HashMap<>(evaluation.scores());
        for (String scorer : onDemandScorers) {
            if (evaluation.getMatches(content).stream()
                    .noneMatch(rule -> rule.mode() == RuleMode.ENFORCE
                            && scorer.equals(findScorer(rule))
                            && versions.contains(content, rule))) {
                scores.remove(scorer);
            }
        }
        return scores;
    }

    /** Returns whether {@code rule} tests no {@code on_demand} score, or the row has that score and reaches the minimum. */
    private boolean passesOnDemandTest(Rule rule, Row row, VersionContents.Content content) {
        String scorer = findScorer(rule);
        if (scorer == null || !onDemandScorers.contains(scorer)) {
            return true;
        }
        Integer score = getScores(row, content).get(scorer);
        return score != null && score >= requireNonNull(rule.conditions().minScore());
    }

    private static @Nullable String findScorer(Rule rule) {
        return rule.conditions().minScore() == null
                ? null
                : Objects.requireNonNullElse(rule.conditions().scorer(), Conditions.DEFAULT_SCORER);
    }

    /** The result has all matching shadow rules, however many. */
    RuleMatcher.Match getMatch(Row row, VersionContents.Content content) {
        List<Rule> matches = evaluate(row).getMatches(content);
        if (matches.isEmpty()) {
            return RuleMatcher.Match.CLEAR;
        }
        Map<Boolean, List<Rule>> rulesByShadow = matches.stream()
                .filter(rule -> versions.contains(content, rule) && passesOnDemandTest(rule, row, content))
                .collect(Collectors.partitioningBy(rule -> rule.mode() == RuleMode.SHADOW));
        List<Rule> rules = requireNonNull(rulesByShadow.get(false));
        boolean isBlocked = rules.stream().anyMatch(rule -> rule.action() == Action.BLOCK);
        return new RuleMatcher.Match(
                rules.isEmpty() ? Verdict.CLEAR : isBlocked ? Verdict.BLOCK : Verdict.INSPECT,
                rules.stream().map(Rule::id).toList(),
                requireNonNull(rulesByShadow.get(true)).stream().map(Rule::id).toList(),
                /* isShadowTruncated= */ false);
    }

    /** Returns the match details of the enforcing rules that match {@code row}. */
    Set<MatchDetail> getDetails(Row row, VersionContents.Content content) {
        return evaluate(row).getMatches(content).stream()
                .filter(rule -> rule.mode() == RuleMode.ENFORCE
                        && versions.contains(content, rule)
                        && passesOnDemandTest(rule, row, content))
                .flatMap(rule -> NaiveDetails.listDetails(rule, row.scan, content.matchingVersion()).stream())
                .collect(Collectors.toSet());
    }

    /** Evaluates {@code row} wholly under {@code content} and its predecessors back to {@code sinceVersion}, newest first. */
    List<RuleMatcher.Match> listMatches(Row row, VersionContents.Content content, long sinceVersion) {
        return versions.listLineage(content, sinceVersion).stream()
                .map(earlier -> getMatch(row, earlier))
                .toList();
    }

    private Row.Evaluation evaluate(Row row) {
        Row.Evaluation evaluation = row.evaluation;
        if (evaluation == null) {
            Map<String, Integer> scores = new HashMap<>();
            scorers.forEach((name, scorer) -> scores.put(name, scorer.score(row.scan)));
            Map<String, Integer> highestScores = new HashMap<>(scores);
            onDemandScorers.forEach(name -> highestScores.put(name, Integer.MAX_VALUE));
            evaluation = new Row.Evaluation(
                    Map.copyOf(scores),
                    matcher.findMatches(row.scan, highestScores),
                    previousMatcher == null ? List.of() : previousMatcher.findMatches(row.scan, highestScores));
            row.evaluation = evaluation;
        }
        return evaluation;
    }
}
