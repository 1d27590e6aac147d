package io.shunt.checker;

import io.shunt.api.Decision;
import io.shunt.api.DecisionHistory;
import io.shunt.api.DecisionPage;
import io.shunt.api.QueryResult;
import io.shunt.api.ResultRow;
import io.shunt.api.Verdict;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Checks P9 for runs that are too large for a {@link DecisionChecker}: each delivered verdict must have a record of its own with the same
 * content. It keeps 8 bytes for each record, and does not compare query ids, which histories omit. Not thread-safe.
 */
public final class RecordCounter {
    private static final int MAX_VIOLATION_COUNT = 10;
    private static final long FNV_PRIME = 0x100000001b3L;

    private final long[] recordHashes;
    private final BitSet usedIndexes = new BitSet();
    private final List<DecisionHistory.Gap> excusedGaps = new ArrayList<>();
    private final List<Violation> violations = new ArrayList<>();
    private long verdictCount;

    /**
     * @param pages the whole feed
     * @param lossCoordinatorIds the coordinators that may have lost their disks. No other's gap excuses a missing record
     */
    public RecordCounter(Stream<DecisionPage> pages, Set<String> lossCoordinatorIds) {
        LongStream.Builder hashes = LongStream.builder();
        pages.forEachOrdered(page -> {
            page.decisions().stream().mapToLong(RecordCounter::hashRecord).forEach(hashes);
            page.gaps().stream()
                    .filter(gap -> lossCoordinatorIds.contains(gap.coordinator()))
                    .forEach(excusedGaps::add);
        });
        recordHashes = hashes.build().sorted().toArray();
    }

    /** See {@link DecisionChecker#addResult}. */
    public void addResult(String type, QueryResult result, Instant sentAt, Instant receivedAt) {
        for (ResultRow row : result.rows()) {
            if (!type.equals("screen") && row.verdict() == Verdict.CLEAR) {
                continue;
            }
            verdictCount++;
            long hash = hashContent(
                    type,
                    result.ruleVersion(),
                    result.scorerDigest(),
                    row.station(),
                    row.id(),
                    row.parcel(),
                    row.verdict(),
                    row.ruleIds(),
                    row.shadowRuleIds(),
                    new TreeMap<>(row.scores()));
            if (!tryUseRecord(hash) && !isExcused(sentAt, receivedAt) && violations.size() < MAX_VIOLATION_COUNT) {
                violations.add(new Violation(
                        Promise.P9,
                        "the feed has neither a record nor a gap for the %s under rule_version=%d received at %s: %s"
                                .formatted(type, result.ruleVersion(), receivedAt, row)));
            }
        }
    }

    public long getVerdictCount() {
        return verdictCount;
    }

    /** Returns the first violations. */
    public List<Violation> getViolations() {
        return List.copyOf(violations);
    }

    private boolean tryUseRecord(long hash) {
        int index = Arrays.binarySearch(recordHashes, hash);
        while (index > 0 && recordHashes[index - 1] == hash) {
            index--;
        }
        int unusedIndex = index < 0 ? recordHashes.length : usedIndexes.nextClearBit(index);
        if (unusedIndex == recordHashes.length || recordHashes[unusedIndex] != hash) {
            return false;
        }
        usedIndexes.set(unusedIndex);
        return true;
    }

    private boolean isExcused(Instant sentAt, Instant receivedAt) {
        return excusedGaps.stream().anyMatch(gap -> DecisionChecker.overlaps(gap, sentAt, receivedAt));
    }

    private static long hashRecord(Decision record) {
        return hashContent(
                record.type(),
                record.ruleVersion(),
                String.valueOf(record.scorerDigest()),
                record.scan().station(),
                record.scan().id(),
                record.scan().parcel(),
                record.match().verdict(),
                record.match().ruleIds(),
                record.match().shadowRuleIds(),
                new TreeMap<>(record.scores()));
    }

    private static long hashContent(Object... fields) {
        return Arrays.toString(fields)
                .chars()
                .asLongStream()
                .reduce(FNV_PRIME, (hash, character) -> (hash ^ character) * FNV_PRIME);
    }
}
