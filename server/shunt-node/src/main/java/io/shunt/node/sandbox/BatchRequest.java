package io.shunt.node.sandbox;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shunt.node.fault.ScorerFaults;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The arguments of one {@link io.shunt.worker.scoring.ScoreRun} in a scorer process. */
record BatchRequest(
        List<ByteString> payloads,
        long maxCpuNanos,
        @Nullable ScorerFaults faults) {
    // A worker's message is one of these bytes, the index of a slot of the ProgressTable, and for START a request.
    static final byte START = 0;
    static final byte ABANDON = 1;
    static final byte RESUME = 2;

    void writeTo(DataOutputStream output) throws IOException {
        output.writeInt(payloads.size());
        for (ByteString payload : payloads) {
            output.writeInt(payload.size());
            payload.writeTo(output);
        }
        output.writeLong(maxCpuNanos);
        output.writeBoolean(faults != null);
        if (faults != null) {
            output.writeBoolean(faults.scorerThrows());
            output.writeDouble(faults.instructionSlowdown());
        }
    }

    static BatchRequest readFrom(DataInputStream input) throws IOException {
        List<ByteString> payloads = new ArrayList<>();
        for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
            var payload = new byte[input.readInt()];
            input.readFully(payload);
            payloads.add(UnsafeByteOperations.unsafeWrap(payload));
        }
        return new BatchRequest(
                payloads,
                input.readLong(),
                input.readBoolean() ? new ScorerFaults(input.readBoolean(), input.readDouble()) : null);
    }
}
