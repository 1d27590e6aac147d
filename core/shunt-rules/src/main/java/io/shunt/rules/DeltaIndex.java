package io.shunt.rules;

import io.shunt.api.Action;
import io.shunt.api.Rule;
import io.shunt.api.RuleMatcher;
import io.shunt.api.Verdict;
import io.shunt.protocol.CatalogCodec;
import io.shunt.protocol.ScanFields;
import io.shunt.protocol.wire.RuleForm;
import io.shunt.protocol.wire.VersionDelta;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The compiled forms of a {@link VersionDelta}. All other rules are alike in its versions, so a scan's match under one
 * version and the forms that match the scan give its match under any other. Thread-safe.
 */
public final class DeltaIndex {
    private final List<Form> forms = new ArrayList<>();
    private final RuleIndex index;
    private final int[] maxScores;

    /** A rule as the versions from {@code firstVersion} to {@code lastVersion} have it. */
    public record Form(String ruleId, boolean blocks, long firstVersion, long lastVersion) {
        boolean isIn(long version) {
            return firstVersion <= version && version <= lastVersion;
        }
    }

    /** A match, and how many of its rules block. */
    public record CountedMatch(RuleMatcher.Match match, int blockingRuleCount) {
        /** Returns the match under {@code toVersion} of a scan that has this one under {@code fromVersion}. */
        public CountedMatch translate(List<Form> matchingForms, long fromVersion, long toVersion) {
            Set<String> ruleIds = new TreeSet<>(match.ruleIds());
            int blockingCount = blockingRuleCount;
            for (Form form : matchingForms) {
                if (form.isIn(fromVersion)) {
                    if (!ruleIds.remove(form.ruleId())) {
                        throw new IllegalStateException(
                                "rule_id=%s of rule_version=%d matches in the delta, but not in the join"
                                        .formatted(form.ruleId(), fromVersion));
                    }
                    blockingCount -= form.blocks() ? 1 : 0;
                }
            }
            for (Form form : matchingForms) {
                if (form.isIn(toVersion)) {
                    ruleIds.add(form.ruleId());
                    blockingCount += form.blocks() ? 1 : 0;
                }
            }
            Verdict verdict = blockingCount > 0 ? Verdict.BLOCK : ruleIds.isEmpty() ? Verdict.CLEAR : Verdict.INSPECT;
            return new CountedMatch(new RuleMatcher.Match(verdict, List.copyOf(ruleIds)), blockingCount);
        }
    }

    /** Throws {@link ShuntException} if a form is invalid, as when its scorer is not in {@code scorerNames}. */
    public DeltaIndex(VersionDelta delta, List<String> scorerNames) {
        var rules = new CompiledRules(scorerNames, delta.getFormsCount());
        for (RuleForm form : delta.getFormsList()) {
            Rule rule = CatalogCodec.decodeRule(form.getRule());
            boolean blocks = rule.action() == Action.BLOCK;
            // The forms of a rule share its id, so the index knows each by its position.
            rules.store.add(Integer.toString(forms.size()), blocks, RuleValidator.compile(rule, scorerNames));
            forms.add(new Form(rule.id(), blocks, form.getFirstVersion(), form.getLastVersion()));
        }
        index = RuleIndex.build(List.of(), scorerNames).applyCompiled(rules.encode(), List.of(), () -> {});
        maxScores = new int[scorerNames.size()];
        Arrays.fill(maxScores, Integer.MAX_VALUE);
    }

    /** Returns whether a form matches {@code scan} with some scores. */
    public boolean isCandidate(ScanFields scan) {
        return index.match(scan, maxScores).verdict() != Verdict.CLEAR;
    }

    public List<Form> findForms(ScanFields scan, int[] scores) {
        List<String> positions = index.match(scan, scores).ruleIds();
        return positions.isEmpty()
                ? List.of()
                : positions.stream()
                        .map(position -> forms.get(Integer.parseInt(position)))
                        .toList();
    }

    /** Returns the number of forms that exactly one of the two versions has. */
    public long countDifferences(long version, long otherVersion) {
        return forms.stream()
                .filter(form -> form.isIn(version) != form.isIn(otherVersion))
                .count();
    }
}
