package io.shunt.catalog.proposal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.protocol.wire.ProposalRecord;
import io.shunt.protocol.wire.ProposalStatus;
import org.junit.jupiter.api.Test;

class ProposalsTest {
    @Test
    void keepsPendingProposalsAndTheMostRecentlyClosedOnes() {
        Proposals proposals = Proposals.EMPTY.put(createProposal(1, 10)).put(createProposal(2, 10));
        for (int id = 3; id < Proposals.MAX_CLOSED_COUNT + 3; id++) {
            proposals = proposals.put(createClosed(id));
        }
        proposals = proposals.put(createClosed(1));

        assertThat(proposals.records()).hasSize(Proposals.MAX_CLOSED_COUNT + 1);
        assertThat(proposals.findProposal(3)).isNull();
        assertThat(proposals.findProposal(1).getDelta()).isEmpty();
        assertThat(proposals.findProposal(2).getDelta()).hasSize(10);
    }

    @Test
    void sizeLimitExemptsASmallProposal() {
        Proposals full = Proposals.EMPTY.put(createProposal(1, Proposals.MAX_PENDING_BYTES));

        full.checkCapacity(createProposal(2, 1_000));
        assertThatThrownBy(() -> full.checkCapacity(createProposal(2, 5_000)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
    }

    private static ProposalRecord createProposal(long id, int byteCount) {
        return ProposalRecord.newBuilder()
                .setId(id)
                .setDelta(ByteString.copyFrom(new byte[byteCount]))
                .build();
    }

    private static ProposalRecord createClosed(long id) {
        return ProposalRecord.newBuilder()
                .setId(id)
                .setStatus(ProposalStatus.PROPOSAL_STATUS_REJECTED)
                .build();
    }
}
