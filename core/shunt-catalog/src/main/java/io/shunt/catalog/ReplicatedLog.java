package io.shunt.catalog;

import com.google.protobuf.ByteString;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.wire.CatalogGeneration;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.LogPosition;
import io.shunt.protocol.wire.WitnessRequest;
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

    /** Returns the generation of this log. The first one has no id of its own, and uses {@code catalogId}. */
    default CatalogGeneration getGeneration(long catalogId) {
        return Generations.createGeneration(0, catalogId);
    }

    /**
     * Replaces this log by that of the generation and the replicas of {@code topology}, and the state by {@code seed}.
     * The log is unready from this call until it has caught up again. A log that is of that generation already only gains the seed, if it is still empty.
     *
     * @param seed the snapshot at {@link Generations#SEED_POSITION}, or no records if a peer must supply it
     * @param onStarted runs on the loop once the new log is durable, and the state is replaced
     */
    default void startGeneration(ClusterState topology, List<ByteString> seed, Runnable onStarted) {
        throw new UnsupportedOperationException("this log has only one generation");
    }

    /** Returns whether the log has stored a peer's snapshot that the state machine is about to get. It does not block. */
    default boolean isLoadingSnapshot() {
        return false;
    }

    /** Returns the stored commands that the state machine has not applied, committed or not. It blocks; any thread may call it. */
    default List<ByteString> readUnappliedCommands() throws IOException {
        return List.of();
    }

    enum Health {
        WORKING,
        /** A read error has hidden the log since the start, so its generation is unknown. No generation may start. */
        UNOPENED,
        /** An I/O error has ended the log's session, and no later one has caught up. */
        FAILED,
        /** After {@link #halt}, or while the next generation starts. */
        HALTED
    }

    default Health getHealth() {
        return Health.WORKING;
    }

    /** Returns the free space for the log of a next generation, or 0 while this log has failed. It does not block; any thread may call it. */
    default long getWritableBytes() {
        return Long.MAX_VALUE;
    }

    /** Returns a committed entry that is not behind the state machine, or null if there is none. */
    default @Nullable LogPosition getCommittedPosition() {
        return null;
    }

    /** Tries to hand the leadership to another replica, and then runs {@code onFinished} on the loop. */
    default void transferLeadership(Runnable onFinished) {
        onFinished.run();
    }

    /** Asks the leader to hand its leadership to this replica. It may ignore the request. */
    default void requestLeadership() {}

    /** Stores {@code token} durably where only an administrator of this machine can read it. It blocks. */
    default void writeFirstToken(String token) throws IOException {
        throw new IOException("this log has no directory");
    }

    /** Ends this replica's part in the log until a restart or the next generation, so that it passes its state to no other. */
    default void halt(String reason) {}

    /** The deterministic state of a replica. The log calls it from any one thread at a time. */
    interface StateMachine {
        /** Applies the next committed command. An empty command has no effect. */
        void apply(ByteString command);

        /** Returns a request with the head and the epoch of the state. Any thread may call it at any time. */
        WitnessRequest.Builder createWitnessRequest();

        /** Returns 0 until the first topology is applied. Any thread may call it at any time. */
        default long getCatalogId() {
            return 0;
        }

        /** Returns records from which {@link #restoreSnapshot} rebuilds the current state. */
        List<ByteString> createSnapshot();

        /** Replaces the state, by the empty one if there are no records. Each access to {@code records} may read a file, and only during this call. */
        void restoreSnapshot(List<ByteString> records);
    }
}
