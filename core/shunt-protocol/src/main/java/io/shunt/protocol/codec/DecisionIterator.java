package io.shunt.protocol.codec;

import io.shunt.api.Decision;
import io.shunt.api.RuleMatcher;
import io.shunt.protocol.wire.DecisionBatch;
import io.shunt.protocol.wire.QueryDecisions;
import io.shunt.protocol.wire.RowDecision;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NoSuchElementException;

/** Decodes the records of some batches, one in each call. Not thread-safe. */
final class DecisionIterator implements Iterator<Decision> {
    private final Iterator<DecisionBatch> batches;
    private final ScanParser parser = new ScanParser();
    private Iterator<QueryDecisions> queries = Collections.emptyIterator();
    private Iterator<RowDecision> rows = Collections.emptyIterator();
    private QueryDecisions query = QueryDecisions.getDefaultInstance();
    private String coordinator = "";
    private String type = "";
    private String queryId = "";
    private String scorerDigest = "";

    DecisionIterator(Iterator<DecisionBatch> batches) {
        this.batches = batches;
    }

    @Override
    public boolean hasNext() {
        while (!rows.hasNext()) {
            if (queries.hasNext()) {
                startQuery(queries.next());
            } else if (batches.hasNext()) {
                DecisionBatch batch = batches.next();
                coordinator = batch.getCoordinator();
                queries = batch.getQueriesList().iterator();
            } else {
                return false;
            }
        }
        return true;
    }

    @Override
    public Decision next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        RowDecision row = rows.next();
        return new Decision(
                computeDecisionId(row),
                coordinator,
                type,
                Instant.ofEpochMilli(query.getAtMillis()),
                queryId,
                query.getRuleVersion(),
                query.getMatchingVersion(),
                new RuleMatcher.Match(
                        DecisionBatches.getVerdict(row),
                        List.copyOf(row.getRuleIdsList()),
                        List.copyOf(row.getShadowRuleIdsList()),
                        row.getIsShadowTruncated()),
                decodeScores(row),
                scorerDigest,
                parser.decode(row.getScan()),
                row.getOmittedRuleCount());
    }

    private void startQuery(QueryDecisions nextQuery) {
        query = nextQuery;
        rows = query.getRowsList().iterator();
        type = query.getType().name().toLowerCase(Locale.ROOT);
        queryId = HexFormat.of().toHexDigits(query.getQueryId());
        scorerDigest = HexFormat.of().toHexDigits(query.getScorerDigest());
    }

    private Map<String, Integer> decodeScores(RowDecision row) {
        Map<String, Integer> scores = new LinkedHashMap<>();
        for (int index = 0; index < row.getScoresCount(); index++) {
            if (row.getScores(index) != DecisionBatches.ABSENT_SCORE
                    || row.getLowestScoreIndexesList().contains(index)) {
                scores.put(query.getScorerNames(index), row.getScores(index));
            }
        }
        return scores;
    }

    /** Hashes what every attempt of a query with this outcome has in common. Archives rely on the ids, so this never changes. */
    private String computeDecisionId(RowDecision row) {
        ByteBuffer content = ByteBuffer.allocate(
                        3 * Long.BYTES + 2 + row.getScan().size())
                .putLong(query.getQueryId())
                .putLong(query.getRuleVersion())
                .putLong(query.getScorerDigest())
                .put((byte) query.getTypeValue())
                .put((byte) (row.getBlocked() ? 2 : Math.min(1, row.getRuleIdsCount())));
        row.getScan().copyTo(content);
        return ScanCodec.computeKey(content.array(), content.capacity()).toString();
    }
}
