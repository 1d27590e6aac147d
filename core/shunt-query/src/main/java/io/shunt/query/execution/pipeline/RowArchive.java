package io.shunt.query.execution.pipeline;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.UnsafeByteOperations;
import io.shunt.api.RuleMatcher;
import io.shunt.protocol.ScorerDemand;
import io.shunt.protocol.ScorerSet;
import io.shunt.query.execution.result.PackedRuleIds;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a sweep's part. It moves joined rows off the heap, because a collector that copies and promotes millions of
 * them stalls the screens. {@link #get} returns a copy of such a row. Only the event loop modifies the list, and another
 * thread may read the rows that were joined before. See journal/decisions/large-queries.md.
 */
public final class RowArchive extends AbstractList<Row> implements RandomAccess {
    /** Rows stay on the heap while there are at most this many, so a small sweep needs no native memory. */
    static final int HEAP_ROW_COUNT = 4_096;

    private static final int BLOCK_ROW_COUNT = 256;

    /** It exceeds the largest scan. */
    private static final int CHUNK_BYTES = 1 << 20;

    /** The key and four counts, which the scores and the payload follow. */
    private static final int HEADER_BYTES = 2 * Long.BYTES + 4 * Integer.BYTES;

    /** The unit of a record's address, which then fits into an {@code int}. */
    private static final int ALIGNMENT_BYTES = 8;

    private static final int CHUNK_ADDRESS_COUNT = CHUNK_BYTES / ALIGNMENT_BYTES;

    private final List<ByteBuffer> chunks = new CopyOnWriteArrayList<>();
    private final BitSet archivedIndexes = new BitSet(0);
    private volatile Block[] blocks = {};
    /** Rows share equal results, so that the heap has few of them. */
    private final Map<ArchivedResult, ArchivedResult> results = new HashMap<>();

    private @Nullable Arena arena;
    private int size;

    /** The fields of an archived row that refer to objects. Its match is compared by identity, because {@link MatchPool} shares equal ones. */
    private record ArchivedResult(
            RuleMatcher.Match match,
            ScorerDemand demand,
            ScorerSet knownScorers,
            @Nullable ScorerSet visibleScorers) {
        @Override
        @SuppressWarnings("ReferenceEquality") // A match can have millions of rule ids.
        public boolean equals(@Nullable Object object) {
            return object instanceof ArchivedResult other
                    && match == other.match
                    && demand.equals(other.demand)
                    && knownScorers.equals(other.knownScorers)
                    && Objects.equals(visibleScorers, other.visibleScorers);
        }

        @Override
        public int hashCode() {
            return 31 * (31 * System.identityHashCode(match) + demand.hashCode()) + knownScorers.hashCode();
        }
    }

    /** An entry is a {@link Row}, or else the {@link ArchivedResult} of an archived one. Address 0 means that a row has no record. */
    private static final class Block {
        final Object[] entries = new Object[BLOCK_ROW_COUNT];
        final int[] addresses = new int[BLOCK_ROW_COUNT];
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public boolean add(Row row) {
        int blockIndex = size / BLOCK_ROW_COUNT;
        if (blockIndex == blocks.length) {
            blocks = Arrays.copyOf(blocks, 2 * blockIndex + 1);
        }
        if (size % BLOCK_ROW_COUNT == 0) {
            blocks[blockIndex] = new Block();
        }
        blocks[blockIndex].entries[size++ % BLOCK_ROW_COUNT] = row;
        return true;
    }

    @Override
    public Row get(int index) {
        Block block = blocks[Objects.checkIndex(index, size) / BLOCK_ROW_COUNT];
        Object entry = block.entries[index % BLOCK_ROW_COUNT];
        return entry instanceof Row row
                ? row
                : readRecord(index, block.addresses[index % BLOCK_ROW_COUNT], (ArchivedResult) entry);
    }

    /** Replaces a joined row, or the previous record of one, by a record of its present state. */
    void archiveRow(Row row) {
        if (size <= HEAP_ROW_COUNT) {
            return;
        }
        Block block = blocks[row.index / BLOCK_ROW_COUNT];
        int slot = row.index % BLOCK_ROW_COUNT;
        if (block.addresses[slot] == 0) {
            block.addresses[slot] =
                    allocateRecord(HEADER_BYTES + Integer.BYTES * row.scores.length + row.payload.size());
        }
        writeRecord(row, block.addresses[slot]);
        var result = new ArchivedResult(
                requireNonNull(row.match), requireNonNull(row.demand), row.knownScorers, row.visibleScorers);
        // A rebase must be able to free a large match.
        block.entries[slot] = result.match().ruleIds() instanceof PackedRuleIds
                ? result
                : results.computeIfAbsent(result, _ -> result);
        archivedIndexes.set(row.index);
    }

    /** Moves an archived row back to the heap. */
    Row restoreRow(int index) {
        Row row = get(index);
        blocks[index / BLOCK_ROW_COUNT].entries[index % BLOCK_ROW_COUNT] = row;
        archivedIndexes.clear(index);
        return row;
    }

    /** The caller must not modify the set. */
    BitSet getArchivedIndexes() {
        return archivedIndexes;
    }

    /** Returns zeroed native memory, which is valid until {@link #freeNativeMemory}. */
    @SuppressWarnings("MustBeClosedChecker") // freeNativeMemory closes the arena.
    ByteBuffer allocateNative(int byteCount) {
        if (arena == null) {
            arena = Arena.ofShared();
        }
        return arena.allocate(byteCount, ALIGNMENT_BYTES).asByteBuffer().order(ByteOrder.nativeOrder());
    }

    public boolean hasNativeMemory() {
        return arena != null;
    }

    /** Any thread may call it, once. Reading an archived row then throws {@link IllegalStateException}. */
    public void freeNativeMemory() {
        requireNonNull(arena).close();
    }

    private int allocateRecord(int byteCount) {
        int alignedCount = Math.ceilDiv(byteCount, ALIGNMENT_BYTES) * ALIGNMENT_BYTES;
        if (chunks.isEmpty() || chunks.getLast().remaining() < alignedCount) {
            chunks.add(allocateNative(CHUNK_BYTES).position(ALIGNMENT_BYTES));
        }
        ByteBuffer chunk = chunks.getLast();
        int offset = chunk.position();
        chunk.position(offset + alignedCount);
        return Math.multiplyExact(chunks.size() - 1, CHUNK_ADDRESS_COUNT) + offset / ALIGNMENT_BYTES;
    }

    private void writeRecord(Row row, int address) {
        ByteBuffer record = openRecord(address)
                .putLong(row.keyHigh)
                .putLong(row.keyLow)
                .putInt(row.streamHash)
                .putInt(row.blockingRuleCount)
                .putInt(row.scores.length)
                .putInt(row.payload.size());
        for (int score : row.scores) {
            record.putInt(score);
        }
        row.payload.copyTo(record);
    }

    private ByteBuffer openRecord(int address) {
        return chunks.get(address / CHUNK_ADDRESS_COUNT)
                .duplicate()
                .order(ByteOrder.nativeOrder())
                .position(address % CHUNK_ADDRESS_COUNT * ALIGNMENT_BYTES);
    }

    private Row readRecord(int index, int address, ArchivedResult result) {
        ByteBuffer record = openRecord(address);
        long keyHigh = record.getLong();
        long keyLow = record.getLong();
        int streamHash = record.getInt();
        int blockingRuleCount = record.getInt();
        int[] scores = new int[record.getInt()];
        byte[] payload = new byte[record.getInt()];
        Arrays.setAll(scores, _ -> record.getInt());
        record.get(payload);
        var row = new Row(keyHigh, keyLow, UnsafeByteOperations.unsafeWrap(payload), streamHash, scores);
        row.index = index;
        row.state = Row.State.JOINED;
        row.knownScorers = result.knownScorers();
        row.visibleScorers = result.visibleScorers();
        row.demand = result.demand();
        row.match = result.match();
        row.blockingRuleCount = blockingRuleCount;
        return row;
    }
}
