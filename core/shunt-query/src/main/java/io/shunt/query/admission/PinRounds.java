package io.shunt.query.admission;

import io.shunt.protocol.Pin;
import io.shunt.protocol.Topology;
import io.shunt.protocol.VersionPinner;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Shares each pin round among all the callers that arrived before it was sent. */
public final class PinRounds {
    /** Further callers wait for one of these to finish, which bounds the load on a slow catalog. */
    private static final int MAX_RUNNING_ROUNDS = 8;

    private final VersionPinner pinner;
    private final EventLoop loop;
    private final Consumer<Pin> onPinned;
    private final Deque<Round> runningRounds = new ArrayDeque<>();
    private List<Caller> unsentCallers = new ArrayList<>();
    private @Nullable Pin newestPin;
    private long nextRound;
    private List<String> closedStations = List.of();
    private long closedStationsEpoch;

    private static final class Caller implements Cancellable {
        private @Nullable Consumer<Pin> callback;

        Caller(Consumer<Pin> callback) {
            this.callback = callback;
        }

        @Override
        public void cancel() {
            callback = null;
        }
    }

    private static final class Round {
        private final long startNanos;
        private final List<Caller> callers;
        private Cancellable request = () -> {};

        Round(long startNanos, List<Caller> callers) {
            this.startNanos = startNanos;
            this.callers = callers;
        }
    }

    /** {@code onPinned} sees every pin before the callers do. */
    public PinRounds(VersionPinner pinner, EventLoop loop, Consumer<Pin> onPinned) {
        this.pinner = pinner;
        this.loop = loop;
        this.onPinned = onPinned;
    }

    /** Adds a caller to the round that the next {@link #flush} starts. */
    public Cancellable add(Consumer<Pin> caller) {
        unsentCallers.add(new Caller(caller));
        return unsentCallers.getLast();
    }

    /** Returns the number of the round that {@link #add} adds to. All callers of a round get the same pin. */
    public long getNextRound() {
        return nextRound;
    }

    /** Returns the pin of the last round. It says nothing about a query that arrived after that round started. */
    public @Nullable Pin findNewestPin() {
        return newestPin;
    }

    public void onTopology(Topology topology) {
        List<String> stations = topology.getState().getClosedStationsList();
        if (!stations.equals(closedStations)) {
            closedStations = stations;
            closedStationsEpoch = topology.getEpoch();
        }
    }

    /** Returns whether a write may start under {@code pin}, before its own: the token lease is valid, and no station has closed since. */
    public boolean allowsEarlyWrite(Pin pin) {
        return pinner.hasTokenLease() && pin.topology().getEpoch() >= closedStationsEpoch;
    }

    public boolean hasUnsentCallers() {
        return !unsentCallers.isEmpty();
    }

    /** Starts a round for the added callers. */
    public void flush() {
        if (hasUnsentCallers() && runningRounds.size() < MAX_RUNNING_ROUNDS) {

            Round round = new Round(loop.nanoTime(), unsentCallers);
            unsentCallers = new ArrayList<>(round.callers.size());
            runningRounds.add(round);
            nextRound++;
            round.request = pinner.requestPin(pin -> finish(round, pin));
        }
    }

    /** Returns for how long the oldest running round has gone unanswered. */
    public long getWaitNanos(long nowNanos) {
        return runningRounds.isEmpty() ? 0 : nowNanos - runningRounds.getFirst().startNanos;
    }

    /** A round also serves the callers of earlier rounds, because it started after they arrived. */
    private void finish(Round finishedRound, Pin pin) {
        newestPin = pin;
        onPinned.accept(pin);
        while (runningRounds.contains(finishedRound)) {
            Round round = runningRounds.removeFirst();
            round.request.cancel();
            for (Caller caller : round.callers) {
                if (caller.callback != null) {
                    caller.callback.accept(pin);
                }
            }
        }
    }
}
