package io.shunt.checker;

import static java.util.Objects.requireNonNull;

import io.shunt.api.Action;
import io.shunt.api.MatchDetail;
import io.shunt.api.Rule;
import io.shunt.api.RuleMatcher;
import io.shunt.api.RuleMode;
import io.shunt.api.Scorer;
import io.shunt.api.Verdict;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Computes the expected scores and verdicts. Each row is matched once, against the rules of all versions. */
final class Oracle {
    private final Map<String, Scorer> scorers;
    private final VersionContents versions;
    private final NaiveMatcher matcher;

    Oracle(Map<String, Scorer> scorers, VersionContents versions) {
        this.scorers = scorers;
        this.versions = versions;
        matcher = new NaiveMatcher(versions.getAllRules());
    }

    Map<String, Integer> getScores(Row row) {
        return evaluate(row).scores();
    }

    /** The result has all matching shadow rules, however many. */
    RuleMatcher.Match getMatch(Row row, VersionContents.Content content) {
        List<Rule> matches = evaluate(row).matches();
        if (matches.isEmpty()) {
            return RuleMatcher.Match.CLEAR;
        }
        Map<Boolean, List<Rule>> rulesByShadow = matches.stream()
                .filter(rule -> versions.contains(content, rule))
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
        return evaluate(row).matches().stream()
                .filter(rule -> rule.mode() == RuleMode.ENFORCE && versions.contains(content, rule))
                .flatMap(rule -> NaiveDetails.listDetails(rule, row.scan).stream())
                .collect(Collectors.toSet());
    }

    /** Evaluates {@code row} wholly under {@code content} and each of its {@code count} predecessors, newest first. */
    List<RuleMatcher.Match> listMatches(Row row, VersionContents.Content content, long count) {
        return versions.listLineage(content, count).stream()
                .map(earlier -> getMatch(row, earlier))
                .toList();
    }

    private Row.Evaluation evaluate(Row row) {
        Row.Evaluation evaluation = row.evaluation;
        if (evaluation == null) {
            Map<String, Integer> scores = new HashMap<>();
            scorers.forEach((name, scorer) -> scores.put(name, scorer.score(row.scan)));
            evaluation = new Row.Evaluation(Map.copyOf(scores), matcher.findMatches(row.scan, scores));
            row.evaluation = evaluation;
        }
        return evaluation;
    }
}
