package io.shunt.catalog.pin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.catalog.CatalogMessages;
import io.shunt.protocol.Pin;
import io.shunt.protocol.PinListener;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.PinReply;
import io.shunt.protocol.wire.PinRequest;
import io.shunt.protocol.wire.PinScope;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/**
 * Paces a coordinator's rounds, and shares each among its own callers and the requests of other coordinators. They share only
 * a round that starts after they arrived: a running round may have read the replicas before a change that they must see. See
 * models/relay.pml.
 */
public final class PinRelay {
    /** Bounds the rounds that requests cause, however many coordinators send them. */
    static final long MIN_RELAYED_INTERVAL_NANOS = MILLISECONDS.toNanos(4);

    private static final long REVIEW_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

    /** Further requests wait, which bounds the memory during an outage. */
    private static final int MAX_UNANSWERED_ROUND_COUNT = 16;

    /** Includes the rounds that have given a partial pin. */
    private static final int MAX_RUNNING_ROUND_COUNT = 256;

    private final EventLoop loop;
    private final RelayedPinner upstream;
    private final EpochRequirements requirements = new EpochRequirements();
    private final LongAdder requestCounter;
    private Map<Peer, PinRequest> requestByPeer = new LinkedHashMap<>();
    private Deque<PinListener> ownListeners = new ArrayDeque<>();
    private long lastRoundNanos;
    private int runningRoundCount;
    private int unansweredRoundCount;
    private boolean isRoundScheduled;

    public PinRelay(NodeContext context, RelayedPinner upstream) {
        this.upstream = upstream;
        loop = context.loop();
        lastRoundNanos = loop.nanoTime() - HedgeDelay.MAX_RETRY_DELAY_NANOS;
        requestCounter = context.metrics().getCounter("pin_relay_requests_total");
    }

    /** Starts a round at once, unless the last one is too recent or another is scheduled. */
    public Cancellable startRound(PinListener listener) {
        if (!isRoundScheduled && loop.nanoTime() - lastRoundNanos >= upstream.getIntervalNanos()) {
            return startUpstreamRound(listener);
        }
        Deque<PinListener> listeners = ownListeners;
        listeners.add(listener);
        scheduleRound();
        return () -> listeners.remove(listener);
    }

    private Cancellable startUpstreamRound(PinListener listener) {
        lastRoundNanos = loop.nanoTime();
        return upstream.startRound(listener);
    }

    /** Takes each topology that this coordinator has pinned. */
    public void onTopology(Topology topology) {
        requirements.setTopology(topology.getState());
    }

    public void onRequest(Peer sender, PinRequest request) {
        requestCounter.increment();
        requestByPeer.merge(
                sender, request, (first, second) -> first.getSequence() > second.getSequence() ? first : second);
        scheduleRound();
    }

    public void onDisconnect(Peer peer) {
        requestByPeer.remove(peer);
    }

    private void scheduleRound() {
        if (!isRoundScheduled
                && !(requestByPeer.isEmpty() && ownListeners.isEmpty())
                && unansweredRoundCount < MAX_UNANSWERED_ROUND_COUNT
                && runningRoundCount < MAX_RUNNING_ROUND_COUNT) {
            isRoundScheduled = true;
            scheduleStart();
        }
    }

    /** An answer can shorten the interval, so a wait beyond the shortest one is reviewed. */
    private void scheduleStart() {
        long delayNanos = Math.clamp(computeWaitNanos(), 0, Math.max(computeMinWaitNanos(), REVIEW_INTERVAL_NANOS));
        loop.schedule(delayNanos, () -> {
            if (computeWaitNanos() > 0) {
                scheduleStart();
            } else {
                startSharedRound();
            }
        });
    }

    /** Returns the shortest time until the next round. Slow replicas can delay it further. */
    public long getRoundDelayNanos() {
        return Math.max(0, computeMinWaitNanos());
    }

    private long computeMinWaitNanos() {
        return lastRoundNanos + extendInterval(upstream.getMinIntervalNanos()) - loop.nanoTime();
    }

    private long computeWaitNanos() {
        return lastRoundNanos + extendInterval(upstream.getIntervalNanos()) - loop.nanoTime();
    }

    private long extendInterval(long intervalNanos) {
        return requestByPeer.isEmpty() ? intervalNanos : Math.max(intervalNanos, MIN_RELAYED_INTERVAL_NANOS);
    }

    private void startSharedRound() {
        List.copyOf(ownListeners).forEach(PinListener::onDelayedStart);
        var round = new SharedRound(requestByPeer, ownListeners);
        requestByPeer = new LinkedHashMap<>();
        ownListeners = new ArrayDeque<>();
        isRoundScheduled = false;
        runningRoundCount++;
        unansweredRoundCount++;
        startUpstreamRound(round);
    }

    private final class SharedRound implements PinListener {
        private final Map<Peer, PinRequest> requests;
        private final Deque<PinListener> listeners;
        private boolean isAnswered;

        SharedRound(Map<Peer, PinRequest> requests, Deque<PinListener> listeners) {
            this.requests = requests;
            this.listeners = listeners;
        }

        @Override
        public void onPinned(Pin pin) {
            runningRoundCount--;
            answerRequests(pin, PinScope.PIN_SCOPE_ALL);
            while (!listeners.isEmpty()) {
                listeners.remove().onPinned(pin);
            }
        }

        @Override
        public void onPartialPin(Pin pin, PinScope scope) {
            answerRequests(pin, scope);
            // A listener may cancel another.
            for (PinListener listener : List.copyOf(listeners)) {
                if (listeners.contains(listener)) {
                    listener.onPartialPin(pin, scope);
                }
            }
        }

        private void answerRequests(Pin pin, PinScope scope) {
            unansweredRoundCount -= isAnswered ? 0 : 1;
            isAnswered = true;
            requests.forEach((peer, request) -> sendReply(peer, request, pin, scope));
            scheduleRound();
        }
    }

    private void sendReply(Peer peer, PinRequest request, Pin pin, PinScope scope) {
        PinReply.Builder reply = PinReply.newBuilder()
                .setSequence(request.getSequence())
                .setPosition(Positions.encode(pin, request.getPosition().getActiveVersion()))
                .setScope(scope);
        requirements.addRequiredEpochs(reply, request, pin.topology().getState());
        CatalogMessages.send(peer, CatalogMessage.newBuilder().setPinReply(reply));
    }
}
