package io.shunt.api;

import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One logged verdict, with everything that determined it.
 *
 * @param decisionId 32 hexadecimal digits, which are equal in every copy of this record, and in the records of all attempts of
 *     its query that had this outcome
 * @param coordinator the coordinator that recorded it
 * @param type {@code screen}, {@code sweep} or {@code recall}. Releases before 0.4.0 logged a recall as a sweep
 * @param at when the verdict was recorded, on that coordinator's clock
 * @param matchingVersion the version of text and code matching that gave the verdict
 * @param scores in the order of the cluster's scorers
 * @param scorerDigest null in a log of format 1
 * @param omittedRuleCount the matching rules after the first million characters of ids, which {@code match} omits
 */
public record Decision(
        String decisionId,
        String coordinator,
        String type,
        Instant at,
        String queryId,
        long ruleVersion,
        int matchingVersion,
        RuleMatcher.Match match,
        Map<String, Integer> scores,
        @Nullable String scorerDigest,
        Scan scan,
        int omittedRuleCount) {
    /** Creates a decision that lists every matching rule. */
    public Decision(
            String decisionId,
            String coordinator,
            String type,
            Instant at,
            String queryId,
            long ruleVersion,
            int matchingVersion,
            RuleMatcher.Match match,
            Map<String, Integer> scores,
            @Nullable String scorerDigest,
            Scan scan) {
        this(
                decisionId,
                coordinator,
                type,
                at,
                queryId,
                ruleVersion,
                matchingVersion,
                match,
                scores,
                scorerDigest,
                scan,
                0);
    }
}
