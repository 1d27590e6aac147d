package io.shunt.catalog;

import com.google.protobuf.ByteString;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.wire.VersionRange;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica's end of a consensus log. Only the event loop calls it. {@link CatalogReplica} owns it and passes the
 * {@link Component} calls on.
 *
 * <p>{@link #getUnreadyReason} is null only after the state machine has applied an entry that was proposed after this
 * process started, and therefore every entry that was committed before.
 */
public interface ReplicatedLog extends Component {
    /** An ordinary election adds 1 to the term, and one under the override at least this. */
    long MIN_OVERRIDE_TERM_INCREASE = 10_000;

    /** Called once, before any other method. {@code onStatusChanged} runs on the loop when leader or readiness change. */
    void attach(StateMachine stateMachine, Runnable onStatusChanged);

    /** Returns the node id of the replica that this one believes to be the leader. The belief can be out of date. */
    @Nullable
    String getLeaderId();

    /**
     * Proposes a command. The callback runs exactly once, on the loop and never within this call: with true after the
     * local state machine has applied the command, or with false if this replica is not or no longer the leader, in
     * which case the command may still be committed.
     */
    void append(ByteString command, Consumer<Boolean> onFinished);

    /** Returns whether the operator has overridden the check of this replica's disk, so that entries may be lost. */
    default boolean isDiskTrusted() {
        return false;
    }

    /** Returns the term of the last applied entry. */
    default long getAppliedTerm() {
        return 0;
    }

    /** Tries to hand the leadership to another replica, and then runs {@code onFinished} on the loop. */
    default void transferLeadership(Runnable onFinished) {
        onFinished.run();
    }

    /** Asks the leader to hand its leadership to this replica. It may ignore the request. */
    default void requestLeadership() {}

    /** Reports that a coordinator waits for this replica, which is not ready. */
    default void onUnansweredPin() {}

    /** Stores {@code token} durably where only an administrator of this machine can read it. It blocks. */
    default void writeRecoveryToken(String token) throws IOException {
        throw new IOException("this log has no directory");
    }

    /** Ends this replica's part in the log until the process restarts, so that it passes its state to no other. */
    default void halt(String reason) {}

    /**
     * Like {@link #halt}, because the log lacks a committed change. After a restart it yields to a replica with a current disk.
     *
     * @param hasOwnChanges whether the state has changed since this replica's start, so that no disk has every change
     */
    default void haltOldLog(String reason, boolean hasOwnChanges) {
        halt(reason);
    }

    /** The deterministic state of a replica. The log calls it from any one thread at a time. */
    interface StateMachine {
        /** Applies the next committed command. An empty command has no effect. */
        void apply(ByteString command);

        /** Returns the newest rule version. Any thread may call it at any time. */
        long getHeadVersion();

        /** Returns the newest {@code maxCount} ranges of active versions. Any thread may call it at any time. */
        default List<VersionRange> listVersionRanges(int maxCount) {
            return List.of();
        }

        /** Returns 0 until the first topology is applied. Any thread may call it at any time. */
        default long getCatalogId() {
            return 0;
        }

        /** Returns a short summary of the state for {@link #containsState}. Any thread may call it at any time. */
        default ByteString summarizeState() {
            return ByteString.EMPTY;
        }

        /** Returns false if {@code summary} shows a change that this state lacks. Any thread may call it at any time. */
        default boolean containsState(ByteString summary) {
            return true;
        }

        /** Returns records from which {@link #restoreSnapshot} rebuilds the current state. */
        List<ByteString> createSnapshot();

        /** Replaces the state. It keeps references into {@code records}, which may be mapped from a file. */
        void restoreSnapshot(List<ByteString> records);
    }
}
