package io.shunt.decisionlog;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.decisionlog.history.HistoryGaps;
import io.shunt.decisionlog.spool.Spool;
import io.shunt.protocol.Pin;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.CatalogLineage;
import io.shunt.protocol.wire.RemovedCoordinator;
import io.shunt.protocol.wire.StorageMessage;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reports the gap of a coordinator's earlier runs, whose unreplicated records its disk may lack. Only the first event loop calls it. */
final class LossDetector {
    private static final long PIN_INTERVAL_NANOS = SECONDS.toNanos(1);

    private enum State {
        /** The disk is new, and no pin has shown yet whether an earlier disk can have had records. */
        AWAITING_PIN,
        /** Only a late witness, or the restore of a catalog that seemed new, can still show a loss. */
        NO_KNOWN_LOSS,
        REPORTED
    }

    private final EventLoop loop;
    private final SpoolFiles files;
    private final Spool.Leftovers leftovers;
    private final Consumer<Consumer<Pin>> pinner;
    private final RunRegistration registration;
    private State state = State.NO_KNOWN_LOSS;
    private @Nullable List<RemovedCoordinator> knownRemovals;

    LossDetector(NodeContext context, Spool spool, SpoolFiles files, Consumer<Consumer<Pin>> pinner) {
        this.loop = context.loop();
        this.files = files;
        this.leftovers = spool.getLeftovers();
        this.pinner = pinner;
        registration = new RunRegistration(context, spool.getRun(), this::reportLoss);
    }

    void start() {
        switch (leftovers.loss()) {
            case NONE -> {}
            case UNCLEAN_STOP ->
                reportLoss(
                        "the coordinator crashed, wrote no log or lost files; after a crash, records are missing only if its machine or disk failed too");
            case NEW_DISK -> {
                state = State.AWAITING_PIN;
                pinner.accept(this::checkHistory);
            }
        }
    }

    void setTopology(Topology topology) {
        if (topology.getEpoch() > 0) {
            registration.setTopology(topology);
            checkRemovals(topology.getState().getRemovedCoordinatorsList());
        }
    }

    void recordWitnessReply(String witnessId, StorageMessage reply) {
        registration.recordReply(witnessId, reply);
    }

    /** Returns the start of a gap that may still have to be reported, which is 0 if that is unknown. */
    OptionalLong findUndecidedMillis() {
        return state == State.AWAITING_PIN || (state == State.NO_KNOWN_LOSS && !registration.hasComparedDisk())
                ? OptionalLong.of(leftovers.confirmedMillis())
                : OptionalLong.empty();
    }

    /** Returns whether the next run must report a gap, because it could not repeat this run's check of a new disk. */
    boolean isAwaitingPin() {
        return state == State.AWAITING_PIN;
    }

    void close() {
        registration.close();
    }

    /** A catalog that has lost its disks has no rule version, as a new one, and its lineage may differ only after the restore. */
    private void checkHistory(Pin pin) {
        CatalogLineage lineage = pin.topology().getState().getLineage();
        if ((state == State.AWAITING_PIN && pin.ruleVersion() != 0)
                || lineage.getAwaitsRestore()
                || lineage.getHighestVersion() > 0
                || lineage.getVersionFloor() > 0) {
            reportLoss(
                    "the coordinator started on an empty disk after the first rule version, so any earlier disk's unreplicated records are lost");
        } else if (state != State.REPORTED && pin.ruleVersion() == 0) {
            state = State.NO_KNOWN_LOSS;
            loop.schedule(PIN_INTERVAL_NANOS, () -> pinner.accept(this::checkHistory));
        }
    }

    /** A catalog leader whose clock is behind ends the gap of a removal before the lost records. */
    private void checkRemovals(List<RemovedCoordinator> removals) {
        for (RemovedCoordinator removal : removals) {
            long endMillis = HistoryGaps.getGapEnd(removal).toEpochMilli();
            if (knownRemovals != null
                    && !knownRemovals.contains(removal)
                    && endMillis < files.getTime().getLatestMillis()) {
                files.addGap(
                        endMillis,
                        "the removal of coordinator=%s may be later than the catalog leader's clock said"
                                .formatted(removal.getId()));
            }
        }
        knownRemovals = removals;
    }

    /** One gap covers every cause, because no earlier run outlasted this one's start. */
    private void reportLoss(String reason) {
        if (state != State.REPORTED) {
            state = State.REPORTED;
            files.addGap(leftovers.confirmedMillis(), reason);
        }
    }
}
