package io.shunt.query.admission;

import io.shunt.protocol.Pin;
import io.shunt.protocol.PinListener;
import io.shunt.protocol.PinScopes;
import io.shunt.protocol.Topology;
import io.shunt.protocol.VersionPinner;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.PinScope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Shares each pin round among all the callers that arrived before it was sent. */
public final class PinRounds {
    /** Further callers wait for one of these to finish, which bounds the load on a slow catalog. */
    private static final int MAX_UNANSWERED_ROUND_COUNT = 16;

    /** Includes the rounds that have given a partial pin. */
    private static final int MAX_RUNNING_ROUND_COUNT = 256;

    private final VersionPinner pinner;
    private final EventLoop loop;
    private final Consumer<Pin> onPinned;
    private final Deque<Round> unansweredRounds = new ArrayDeque<>();

    /** These precede the unanswered rounds. */
    private final Deque<Round> partialRounds = new ArrayDeque<>();

    private List<Caller> unsentCallers = new ArrayList<>();
    private @Nullable Pin newestPin;
    private Runnable delayedStartListener = () -> {};
    private long nextRound;
    private List<String> closedStations = List.of();
    private long closedStationsEpoch;

    private static final class Caller implements Cancellable {
        private final PinScope scope;
        private @Nullable Consumer<Pin> callback;

        Caller(PinScope scope, Consumer<Pin> callback) {
            this.scope = scope;
            this.callback = callback;
        }

        @Override
        public void cancel() {
            callback = null;
        }
    }

    private final class Round implements PinListener {
        private final long number = nextRound++;
        private final long startNanos;
        private final List<Caller> callers;
        private Cancellable request = () -> {};
        private @Nullable PinScope servedScope;

        Round(long startNanos, List<Caller> callers) {
            this.startNanos = startNanos;
            this.callers = callers;
        }

        /** A round also serves the callers of earlier rounds, because it started after they arrived. */
        @Override
        public void onPinned(Pin pin) {
            adoptPin(pin);
            finishRounds(partialRounds, pin);
            finishRounds(unansweredRounds, pin);
        }

        private void finishRounds(Deque<Round> rounds, Pin pin) {
            while (!rounds.isEmpty() && rounds.getFirst().number <= number) {
                Round round = rounds.removeFirst();
                round.request.cancel();
                round.serveCallers(pin, PinScope.PIN_SCOPE_ALL);
            }
        }

        @Override
        public void onPartialPin(Pin pin, PinScope scope) {
            adoptPin(pin);
            while (!unansweredRounds.isEmpty() && unansweredRounds.getFirst().number <= number) {
                partialRounds.add(unansweredRounds.removeFirst());
            }
            for (Round round : List.copyOf(partialRounds)) {
                if (round.number <= number
                        && !(round.servedScope != null && PinScopes.covers(round.servedScope, scope))) {
                    round.serveCallers(pin, scope);
                }
            }
        }

        @Override
        public void onDelayedStart() {
            delayedStartListener.run();
            flush();
        }

        private void serveCallers(Pin pin, PinScope scope) {
            servedScope = scope;
            for (Caller caller : callers) {
                Consumer<Pin> callback = caller.callback;
                if (callback != null && PinScopes.covers(scope, caller.scope)) {
                    caller.callback = null;
                    callback.accept(pin);
                }
            }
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
        return add(PinScope.PIN_SCOPE_ALL, caller);
    }

    /** Like {@link #add(Consumer)}, but the pin's topology may lack changes outside {@code scope}. */
    public Cancellable add(PinScope scope, Consumer<Pin> caller) {
        unsentCallers.add(new Caller(scope, caller));
        return unsentCallers.getLast();
    }

    /** Returns the number of the round that {@link #add} adds to. All callers of a round and scope get the same pin. */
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
        if (hasUnsentCallers()
                && unansweredRounds.size() < MAX_UNANSWERED_ROUND_COUNT
                && partialRounds.size() + unansweredRounds.size() < MAX_RUNNING_ROUND_COUNT) {
            Round round = new Round(loop.nanoTime(), unsentCallers);
            unsentCallers = new ArrayList<>(round.callers.size());
            unansweredRounds.add(round);
            round.request = pinner.requestPin(round);
        }
    }

    /** See {@link VersionPinner#getRoundDelayNanos}. */
    long getRoundDelayNanos() {
        return pinner.getRoundDelayNanos();
    }

    /** {@code listener} runs whenever a round starts after such a delay. */
    public void setDelayedStartListener(Runnable listener) {
        delayedStartListener = listener;
    }

    /** Returns for how long the oldest running round has gone unanswered. */
    public long getWaitNanos(long nowNanos) {
        return unansweredRounds.isEmpty() ? 0 : nowNanos - unansweredRounds.getFirst().startNanos;
    }

    private void adoptPin(Pin pin) {
        newestPin = pin;
        onPinned.accept(pin);
    }
}
