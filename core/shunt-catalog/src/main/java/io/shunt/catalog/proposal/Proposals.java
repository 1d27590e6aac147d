package io.shunt.catalog.proposal;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.catalog.history.HistoryLimits;
import io.shunt.protocol.wire.PendingProposal;
import io.shunt.protocol.wire.ProposalRecord;
import io.shunt.protocol.wire.ProposalRecords;
import io.shunt.protocol.wire.ProposalStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Every pending proposal, and the most recently closed ones. Immutable.
 *
 * @param records in the order of their last changes
 */
public record Proposals(List<ProposalRecord> records) {
    public static final Proposals EMPTY = new Proposals(List.of());

    /** The order in which the leader applies schedules. */
    public static final Comparator<ProposalRecord> ACTIVATION_ORDER =
            Comparator.comparingLong(ProposalRecord::getActivateAtMillis).thenComparingLong(ProposalRecord::getId);

    static final int MAX_CLOSED_COUNT = 1_000;
    static final int MAX_PENDING_COUNT = 200;

    /** One token cannot keep the others from proposing a ban. */
    static final int MAX_PENDING_COUNT_PER_TOKEN = 100;

    /** With the other fields of all records, this fits into one backup page. */
    static final int MAX_PENDING_BYTES = 48 << 20;

    /** The result shares no memory with {@code stored}. */
    public static Proposals decode(ProposalRecords stored) {
        return new Proposals(
                stored.getProposalsList().stream().map(Proposals::copyRecord).toList());
    }

    public ProposalRecords encode() {
        return ProposalRecords.newBuilder().addAllProposals(records).build();
    }

    public static boolean isPending(ProposalRecord proposal) {
        return proposal.getStatus() != ProposalStatus.PROPOSAL_STATUS_APPLIED
                && proposal.getStatus() != ProposalStatus.PROPOSAL_STATUS_REJECTED;
    }

    /** Returns the entry that the topology has for {@code proposal}, which is pending. */
    public static PendingProposal toPendingEntry(ProposalRecord proposal) {
        return PendingProposal.newBuilder()
                .setId(proposal.getId())
                .setStatus(proposal.getStatus())
                .build();
    }

    public @Nullable ProposalRecord findProposal(long id) {
        return records.stream()
                .filter(proposal -> proposal.getId() == id)
                .findFirst()
                .orElse(null);
    }

    @Nullable
    ProposalRecord findByRequestKey(String key) {
        return records.stream()
                .filter(proposal -> proposal.getRequestKey().equals(key))
                .findFirst()
                .orElse(null);
    }

    public List<ProposalRecord> listPending() {
        return records.stream().filter(Proposals::isPending).toList();
    }

    long getLastId() {
        return records.stream().mapToLong(ProposalRecord::getId).max().orElse(0);
    }

    /** Adds or replaces a proposal. A pending one keeps its content. */
    public Proposals put(ProposalRecord proposal) {
        ProposalRecord previous = findProposal(proposal.getId());
        List<ProposalRecord> next = new ArrayList<>(records);
        next.removeIf(other -> other.getId() == proposal.getId());
        ProposalRecord copy = copyRecord(proposal);
        next.add(
                previous != null && isPending(proposal)
                        ? replaceContent(
                                copy, previous.getDelta(), previous.getIntent().getUnchangedIds())
                        : copy);
        List<ProposalRecord> closed =
                next.stream().filter(other -> !isPending(other)).toList();
        if (closed.size() > MAX_CLOSED_COUNT) {
            next.removeIf(other -> other.getId() == closed.getFirst().getId());
        }
        return new Proposals(List.copyOf(next));
    }

    /** Throws {@code LIMIT_EXCEEDED} unless {@code proposal} fits. The size limit exempts small ones, such as an urgent ban. */
    void checkCapacity(ProposalRecord proposal) {
        List<ProposalRecord> pending = listPending();
        long ownCount = pending.stream()
                .filter(other -> other.getProposer().equals(proposal.getProposer()))
                .count();
        if (pending.size() >= MAX_PENDING_COUNT || ownCount >= MAX_PENDING_COUNT_PER_TOKEN) {
            throw new ShuntException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "%d proposals are pending, %d of them from this token, and the limits are %d and %d; approve or reject some first"
                            .formatted(pending.size(), ownCount, MAX_PENDING_COUNT, MAX_PENDING_COUNT_PER_TOKEN));
        }
        long byteCount = countContentBytes(proposal)
                + pending.stream().mapToLong(Proposals::countContentBytes).sum();
        if (byteCount > MAX_PENDING_BYTES && countContentBytes(proposal) > HistoryLimits.MAX_SMALL_DELTA_BYTES) {
            throw new ShuntException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the pending proposals would take %d bytes, expected at most %d; approve or reject some first"
                            .formatted(byteCount, MAX_PENDING_BYTES));
        }
    }

    private static long countContentBytes(ProposalRecord proposal) {
        return (long) proposal.getDelta().size()
                + proposal.getIntent().getUnchangedIds().size()
                + proposal.getIntent().getRepeatedIds().size();
    }

    /** Returns {@code proposal} without its large fields, which only its first command and the state have. */
    public static ProposalRecord removeContent(ProposalRecord proposal) {
        return replaceContent(proposal, ByteString.EMPTY, ByteString.EMPTY);
    }

    private static ProposalRecord replaceContent(ProposalRecord proposal, ByteString delta, ByteString unchangedIds) {
        ProposalRecord.Builder replaced = proposal.toBuilder().setDelta(delta);
        if (proposal.hasIntent()) {
            replaced.getIntentBuilder().setUnchangedIds(unchangedIds);
        }
        return replaced.build();
    }

    /** Parsed fields share the memory of their whole message. */
    private static ProposalRecord copyRecord(ProposalRecord proposal) {
        return replaceContent(
                        proposal,
                        copyBytes(proposal.getDelta()),
                        copyBytes(proposal.getIntent().getUnchangedIds()))
                .toBuilder()
                .setBaseContentHash(copyBytes(proposal.getBaseContentHash()))
                .setRequestHash(copyBytes(proposal.getRequestHash()))
                .build();
    }

    private static ByteString copyBytes(ByteString bytes) {
        return ByteString.copyFrom(bytes.asReadOnlyByteBuffer());
    }
}
