package io.shunt.storage;

import io.shunt.protocol.TopologyPinner;
import java.util.ArrayList;
import java.util.List;

/** Holds the messages that name a later group epoch than this node knows, until it has pinned the topology. */
final class EpochGate {
    private static final int MAX_WAITING_BYTES = 4 << 20;
    private static final int MESSAGE_OVERHEAD_BYTES = 1 << 10;

    private final TopologyPinner pinner;
    private List<Runnable> waitingActions = new ArrayList<>();
    private int waitingBytes;
    private boolean isPinning;

    EpochGate(TopologyPinner pinner) {
        this.pinner = pinner;
    }

    /**
     * Runs {@code action}, which retains {@code byteCount} bytes, after a pin that starts no earlier than this call. Returns
     * false if too many actions are waiting.
     */
    boolean tryDefer(int byteCount, Runnable action) {
        if (waitingBytes >= MAX_WAITING_BYTES) {
            return false;
        }
        waitingBytes += byteCount + MESSAGE_OVERHEAD_BYTES;
        waitingActions.add(action);
        startPin();
        return true;
    }

    private void startPin() {
        if (isPinning || waitingActions.isEmpty()) {
            return;
        }
        isPinning = true;
        List<Runnable> actions = waitingActions;
        waitingActions = new ArrayList<>();
        waitingBytes = 0;
        pinner.pinTopology(() -> {
            actions.forEach(Runnable::run);
            isPinning = false;
            startPin();
        });
    }
}
