package io.shunt.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.catalog.ReplicatedLog;
import io.shunt.protocol.wire.WitnessRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.TransactionContext;
import org.junit.jupiter.api.Test;

class RatisStateMachineTest {
    private static final ByteString LARGE_COMMAND = ByteString.copyFromUtf8("0123456789".repeat(120_000));
    private static final ByteString SMALL_COMMAND = ByteString.copyFromUtf8("activate");

    private final List<ByteString> appliedCommands = new ArrayList<>();
    private final RatisStateMachine stateMachine = new RatisStateMachine(
            new Recorder(),
            RaftLog.INVALID_LOG_INDEX,
            new RatisDirectory(Path.of("unused")),
            Long.MAX_VALUE,
            new Recorder());
    private final Fragment first = Fragment.slice(1, LARGE_COMMAND, 0);
    private final Fragment second = Fragment.slice(1, LARGE_COMMAND, first.getEndOffset());
    private final Fragment third = Fragment.slice(1, LARGE_COMMAND, second.getEndOffset());
    private long nextIndex;

    @Test
    void reassemblesCommandAroundSmallOnesAndDefersSnapshot() throws IOException {
        apply(1, first);
        apply(1, Fragment.slice(2, SMALL_COMMAND, 0));
        apply(1, second);
        assertThat(stateMachine.takeSnapshot()).isEqualTo(RaftLog.INVALID_LOG_INDEX);

        assertThat(apply(1, third)).isTrue();
        assertThat(appliedCommands).isEqualTo(List.of(SMALL_COMMAND, LARGE_COMMAND));
    }

    @Test
    void dropsCommandThatSpansTerms() {
        apply(1, first);
        apply(1, second);

        assertThat(apply(2, third)).isFalse();
        assertThat(appliedCommands).isEmpty();
    }

    @Test
    void dropsCommandWithMissingOrForeignFragment() {
        apply(1, first);
        assertThat(apply(1, third)).isFalse();
        apply(1, Fragment.slice(2, LARGE_COMMAND, 0));

        assertThat(apply(1, second)).isFalse();
        assertThat(appliedCommands).isEmpty();
    }

    private boolean apply(long term, Fragment fragment) {
        LogEntryProto.Builder entry = LogEntryProto.newBuilder().setTerm(term).setIndex(nextIndex++);
        entry.getStateMachineLogEntryBuilder()
                .setLogData(org.apache.ratis.thirdparty.com.google.protobuf.ByteString.copyFrom(fragment.encode()));
        TransactionContext transaction = stateMachine.startTransaction(entry.build(), RaftPeerRole.FOLLOWER);
        return !stateMachine.applyTransaction(transaction).join().getContent().isEmpty();
    }

    private final class Recorder implements ReplicatedLog.StateMachine, RatisStateMachine.Listener {
        @Override
        public void apply(ByteString command) {
            appliedCommands.add(command);
        }

        @Override
        public List<ByteString> createSnapshot() {
            return appliedCommands;
        }

        @Override
        public void restoreSnapshot(List<ByteString> records) {}

        @Override
        public void onApplied() {}

        @Override
        public void onLeaderChanged() {}

        @Override
        public void onSnapshotDue() {}

        @Override
        public void onUnreadableFile(String cause) {}

        @Override
        public void onFailure(String cause) {}

        @Override
        public WitnessRequest.Builder createWitnessRequest() {
            return WitnessRequest.newBuilder();
        }
    }
}
