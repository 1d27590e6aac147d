package io.shunt.raft;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;

/** Joins the {@link Fragment}s in consecutive log entries to commands. Not thread-safe. */
final class CommandAssembler {
    /** The fragments so far of the one command that may be incomplete. */
    private @Nullable Fragment partialCommand;

    private long term;

    /** Passes on the command that {@code entry} completes. Returns false if its fragment does not continue the incomplete command. */
    boolean addEntry(LogEntryProto entry, Consumer<ByteString> onCommand) {
        if (entry.getTerm() != term) {
            partialCommand = null;
            term = entry.getTerm();
        }
        Fragment fragment =
                Fragment.decode(entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer());
        ByteString content = fragment.data();
        if (fragment.offset() > 0) {
            if (partialCommand == null
                    || partialCommand.commandId() != fragment.commandId()
                    || partialCommand.getEndOffset() != fragment.offset()) {
                return false;
            }
            content = partialCommand.data().concat(content);
            partialCommand = null;
        }
        if (fragment.isLast()) {
            onCommand.accept(content);
        } else {
            partialCommand = new Fragment(fragment.commandId(), 0, fragment.commandSize(), content);
        }
        return true;
    }

    boolean hasPartialCommand() {
        return partialCommand != null;
    }

    CommandAssembler copy() {
        CommandAssembler copy = new CommandAssembler();
        copy.partialCommand = partialCommand;
        copy.term = term;
        return copy;
    }
}
