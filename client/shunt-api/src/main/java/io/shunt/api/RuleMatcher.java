package io.shunt.api;

import java.util.List;

/** Matches scans against one immutable rule version. Thread-safe. */
@FunctionalInterface
public interface RuleMatcher {
    /** Returns the verdict of a scan whose {@code scores} are in the order of the cluster's scorers. */
    Match match(Scan scan, int[] scores);

    /** A verdict with every matching rule, in order of id. */
    record Match(Verdict verdict, List<String> ruleIds) {
        public static final Match CLEAR = new Match(Verdict.CLEAR, List.of());
    }
}
