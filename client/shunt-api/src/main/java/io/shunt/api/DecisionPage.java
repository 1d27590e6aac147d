package io.shunt.api;

import java.time.Instant;
import java.util.List;

/**
 * The next part of the decision feed. It can repeat a record of an earlier page, with the same {@link Decision#decisionId}.
 *
 * @param gaps time spans whose records may be missing from the feed for good
 * @param cursor continues after this page. Save it once the page is processed
 * @param position the feed time before which this page and the earlier ones had every record. It stops advancing while a replica
 *     group is unreachable
 * @param isCaughtUp whether this page and the earlier ones had every record that was confirmed half a second before the request
 */
public record DecisionPage(
        List<Decision> decisions,
        List<DecisionHistory.Gap> gaps,
        String cursor,
        Instant position,
        boolean isCaughtUp) {}
