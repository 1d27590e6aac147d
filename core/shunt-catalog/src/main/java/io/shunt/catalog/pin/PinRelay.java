package io.shunt.catalog.pin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.catalog.CatalogMessages;
import io.shunt.protocol.Pin;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.CatalogPosition;
import io.shunt.protocol.wire.PinReply;
import io.shunt.protocol.wire.PinRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Answers the pin requests of other coordinators with this one's rounds. A request shares only a round that starts after
 * it arrived: a running round may have read the replicas before a change that the requester must see. See models/relay.pml.
 */
public final class PinRelay {
    /** Bounds the rounds that requests cause, however many coordinators send them. */
    static final long MIN_ROUND_INTERVAL_NANOS = MILLISECONDS.toNanos(4);

    /** Further requests wait, which bounds the memory during an outage. */
    private static final int MAX_RUNNING_ROUND_COUNT = 16;

    private final EventLoop loop;
    private final Function<Consumer<Pin>, Cancellable> startUpstreamRound;
    private final LongAdder requestCounter;
    private Map<Peer, PinRequest> requestByPeer = new LinkedHashMap<>();
    private Deque<Consumer<Pin>> ownCallbacks = new ArrayDeque<>();
    private long nextRoundNanos;
    private int runningRoundCount;
    private boolean isRoundScheduled;

    public PinRelay(NodeContext context, Function<Consumer<Pin>, Cancellable> startUpstreamRound) {
        this.startUpstreamRound = startUpstreamRound;
        loop = context.loop();
        requestCounter = context.metrics().getCounter("pin_relay_requests_total");
    }

    /** Starts a round of this coordinator's own at once, unless it can share one that is already scheduled. */
    public Cancellable startRound(Consumer<Pin> onPinned) {
        if (!isRoundScheduled) {
            nextRoundNanos = loop.nanoTime() + MIN_ROUND_INTERVAL_NANOS;
            return startUpstreamRound.apply(onPinned);
        }
        Deque<Consumer<Pin>> callbacks = ownCallbacks;
        callbacks.add(onPinned);
        return () -> callbacks.remove(onPinned);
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
        if (!isRoundScheduled && !requestByPeer.isEmpty() && runningRoundCount < MAX_RUNNING_ROUND_COUNT) {
            isRoundScheduled = true;
            loop.schedule(Math.max(0, nextRoundNanos - loop.nanoTime()), this::startSharedRound);
        }
    }

    private void startSharedRound() {
        Map<Peer, PinRequest> requests = requestByPeer;
        Deque<Consumer<Pin>> callbacks = ownCallbacks;
        requestByPeer = new LinkedHashMap<>();
        ownCallbacks = new ArrayDeque<>();
        isRoundScheduled = false;
        runningRoundCount++;
        startRound(pin -> {
            runningRoundCount--;
            requests.forEach((peer, request) -> sendReply(peer, request, pin));
            scheduleRound();
            while (!callbacks.isEmpty()) {
                callbacks.remove().accept(pin);
            }
        });
    }

    private static void sendReply(Peer peer, PinRequest request, Pin pin) {
        CatalogPosition known = request.getPosition();
        PinReply.Builder reply = PinReply.newBuilder()
                .setSequence(request.getSequence())
                .setPosition(Positions.encode(pin, known.getActiveVersion()));
        CatalogMessages.send(peer, CatalogMessage.newBuilder().setPinReply(reply));
    }
}
