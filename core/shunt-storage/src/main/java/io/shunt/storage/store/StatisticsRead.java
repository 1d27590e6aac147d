package io.shunt.storage.store;

import static java.util.concurrent.TimeUnit.MINUTES;

import com.google.protobuf.ByteString;
import io.shunt.protocol.codec.DecisionCodec;
import io.shunt.protocol.wire.HistoryPage;
import io.shunt.protocol.wire.RuleHits;
import io.shunt.protocol.wire.StatisticsQuery;
import io.shunt.storage.statistics.HitCollector;
import io.shunt.storage.statistics.RuleCounter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Counts the scans of each rule in one group's records. It reads one file in a step, or a part of a table that has no hits in its summary. */
final class StatisticsRead implements HistoryReader.Read {
    /** A row's feed time can precede the time of its records by the error of its group's clocks. This covers any wrong time zone. */
    private static final long CLOCK_MARGIN_MINUTES = 26 * 60;

    private static final int MAX_COUNTED_KEY_COUNT = 1 << 20;
    private static final int MAX_PAGE_KEY_COUNT = 1 << 16;
    private static final int MAX_BLOCKS_PER_STEP = 64;
    private static final int MAX_CACHED_BYTES = 32 << 10;

    private record Block(Segment table, Extent extent) {}

    private final int groupId;
    private final StatisticsQuery query;
    private final Map<Segment, ByteString> hitsBySealedSegment;
    private final RuleCounter counter = new RuleCounter(MAX_COUNTED_KEY_COUNT);
    private final Set<ByteString> gapBatches = new LinkedHashSet<>();
    private final Deque<Block> unreadBlocks = new ArrayDeque<>();
    private final HistoryPage.Builder page = HistoryPage.newBuilder();
    private int lastSegmentId;
    private int endSegmentId = -1;
    private boolean isFinished;

    /** Only the steps use {@code hitsBySealedSegment}, which caches encoded hits for later reads. */
    StatisticsRead(int groupId, StatisticsQuery query, Map<Segment, ByteString> hitsBySealedSegment) {
        this.groupId = groupId;
        this.query = query;
        this.hitsBySealedSegment = hitsBySealedSegment;
    }

    /** A spool can be shipped long after its records, so no later file is skipped. */
    @Override
    public HistoryReader.@Nullable Step planStep(NavigableMap<Integer, Segment> segmentById) {
        if (endSegmentId < 0) {
            endSegmentId = segmentById.isEmpty() ? 0 : segmentById.lastKey();
        }
        if (!unreadBlocks.isEmpty()) {
            return this::readBlocks;
        }
        for (Segment segment : segmentById.tailMap(lastSegmentId, false).values()) {
            if (lastSegmentId >= endSegmentId) {
                break;
            }
            lastSegmentId = segment.id;
            if (segment.groupIds.contains(groupId)
                    && segment.maxEpochSecond >= MINUTES.toSeconds(query.getFromMinute() - CLOCK_MARGIN_MINUTES)) {
                int length = segment.length;
                boolean isSealed = segment.sealed;
                return segment.table == null
                        ? blocks -> readSegment(segment, length, isSealed, blocks)
                        : blocks -> readTable(segment, blocks);
            }
        }
        if (isFinished) {
            return null;
        }
        isFinished = true;
        return _ -> page.setRuleSamples(DecisionCodec.encodeSamples(counter.createSamples(MAX_PAGE_KEY_COUNT)));
    }

    private void readSegment(Segment segment, int length, boolean isSealed, BlockReader blocks) throws IOException {
        ByteString cachedHits = hitsBySealedSegment.get(segment);
        if (cachedHits != null) {
            addHits(RuleHits.parseFrom(cachedHits));
            return;
        }
        var collector = new HitCollector();
        blocks.readRows(segment, 0, length, collector::addRow);
        RuleHits hits = collector.createHits();
        if (isSealed && hits.getSerializedSize() <= MAX_CACHED_BYTES) {
            hitsBySealedSegment.put(segment, hits.toByteString());
        }
        addHits(hits);
    }

    private void readTable(Segment table, BlockReader blocks) throws IOException {
        RuleHits hits = blocks.readRuleHits(table);
        if (hits != null) {
            addHits(hits);
            return;
        }
        for (Extent extent : blocks.readDirectory(table)) {
            if (extent.groupId == groupId && extent.hasDecisions()) {
                unreadBlocks.add(new Block(table, extent));
            }
        }
    }

    private void readBlocks(BlockReader blocks) throws IOException {
        var collector = new HitCollector();
        for (int count = 0; count < MAX_BLOCKS_PER_STEP && !unreadBlocks.isEmpty(); count++) {
            Block block = unreadBlocks.remove();
            blocks.readRows(block.table(), block.extent().startOffset, block.extent().endOffset, collector::addRow);
        }
        addHits(collector.createHits());
    }

    private void addHits(RuleHits hits) {
        counter.addHits(hits, groupId, query);
        gapBatches.addAll(HitCollector.listGaps(hits, groupId, query));
    }

    @Override
    public HistoryPage.Builder createPage() {
        gapBatches.forEach(batch -> page.addRowsBuilder().setBatch(batch));
        return page.setToNanos(MINUTES.toNanos(query.getToMinute()));
    }
}
