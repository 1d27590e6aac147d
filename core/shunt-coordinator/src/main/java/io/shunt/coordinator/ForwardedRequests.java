package io.shunt.coordinator;

import com.google.protobuf.ByteString;
import io.shunt.protocol.Pin;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.ScreenQuery;
import io.shunt.query.execution.ClientRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The screens and writes that coordinators forward for their HTTP callers. Each is presented as a client with the caller's
 * token. A caller's repeat of a running screen has the same query id, and takes the original's result if its own pin
 * confirms that result's version. Otherwise repeats would add the most work when the workers are slowest.
 */
final class ForwardedRequests {
    private final EventLoop loop;
    private final Component coordinator;
    private final Function<Consumer<Pin>, Cancellable> requestPin;
    private final Map<ClientRequest.Key, Caller> callerByKey = new HashMap<>();

    /** The running screens that have sent nothing but progress, and have no repeat yet. */
    private final Map<Long, Caller> originalByQueryId = new HashMap<>();

    ForwardedRequests(EventLoop loop, Component coordinator, Function<Consumer<Pin>, Cancellable> requestPin) {
        this.loop = loop;
        this.coordinator = coordinator;
        this.requestPin = requestPin;
    }

    /** Handles a message of another coordinator. Returns false unless it starts or cancels a forwarded request. */
    boolean tryHandle(Peer forwarder, ClientMessage message, long delayNanos) {
        Request request = message.getRequest();
        if (request.hasScreen() || request.hasStore()) {
            var caller = new Caller(forwarder, request, loop.nanoTime() - delayNanos);
            if (callerByKey.putIfAbsent(caller.key, caller) == null) {
                caller.start();
            }
            return true;
        }
        Caller caller = message.hasCancelRequestId()
                ? callerByKey.get(new ClientRequest.Key(forwarder, message.getCancelRequestId()))
                : null;
        if (caller != null) {
            caller.cancel();
        }
        return caller != null;
    }

    private final class Caller implements Peer {
        private final ClientRequest.Key key;
        private final Request request;
        private final long sentNanos;
        private @Nullable Caller repeat;

        // Only a repeat that waits for its original has these.
        private @Nullable Caller original;
        private Cancellable pinRequest = () -> {};
        private @Nullable Pin pin;
        private @Nullable ClientMessage originalResponse;

        Caller(Peer forwarder, Request request, long sentNanos) {
            this.key = new ClientRequest.Key(forwarder, request.getId());
            this.request = request;
            this.sentNanos = sentNanos;
        }

        private void start() {
            ScreenQuery screen = request.getScreen();
            Caller running = screen.getQueryId() == 0 ? null : originalByQueryId.putIfAbsent(screen.getQueryId(), this);
            if (running == null
                    || !running.request.getScreen().equals(screen)
                    || !running.getTokenHash().equals(getTokenHash())) {
                run();
                return;
            }
            originalByQueryId.remove(screen.getQueryId());
            running.repeat = this;
            original = running;
            pinRequest = requestPin.apply(newPin -> {
                pin = newPin;
                finishRepeat();
            });
        }

        private void run() {
            detach();
            deliverToCoordinator(ClientMessage.newBuilder().setRequest(request), loop.nanoTime() - sentNanos);
        }

        private void detach() {
            pinRequest.cancel();
            if (original != null) {
                original.repeat = null;
                original = null;
            }
        }

        private void cancel() {
            if (repeat == null) {
                detach();
                callerByKey.remove(key);
                originalByQueryId.remove(request.getScreen().getQueryId(), this);
                deliverToCoordinator(ClientMessage.newBuilder().setCancelRequestId(request.getId()), 0);
            }
        }

        private void deliverToCoordinator(ClientMessage.Builder message, long delayNanos) {
            coordinator.onMessage(this, Envelope.newBuilder().setClient(message).build(), delayNanos);
        }

        @Override
        public void send(Envelope envelope) {
            ClientMessage message = envelope.getClient();
            if (!message.hasProgress()) {
                originalByQueryId.remove(request.getScreen().getQueryId(), this);
            }
            if (message.hasResponse()) {
                callerByKey.remove(key, this);
            }
            key.client().send(envelope);
            Caller waiting = repeat;
            if (waiting != null && message.hasResponse()) {
                waiting.originalResponse = message;
                // The engine is not reentrant.
                loop.execute(waiting::finishRepeat);
            } else if (waiting != null) {
                waiting.sendCopy(message);
            }
        }

        private void finishRepeat() {
            ClientMessage response = originalResponse;
            if (original == null
                    || response == null
                    || (pin == null && response.getResponse().hasResult())) {
                return;
            }
            originalResponse = null;
            ResultSummary result = response.getResponse().getResult();
            if (pin != null
                    && response.getResponse().hasResult()
                    && result.getRuleVersion() == pin.ruleVersion()
                    && result.getScorerDigest() == pin.getScorerDigest()
                    && pin.topology().findGrant(getTokenHash()) != null) {
                sendCopy(response);
            } else {
                run();
            }
        }

        private void sendCopy(ClientMessage message) {
            ClientMessage.Builder copy = message.toBuilder();
            switch (message.getKindCase()) {
                case RESPONSE -> copy.getResponseBuilder().setRequestId(request.getId());
                case RESULT_PAGE -> copy.getResultPageBuilder().setRequestId(request.getId());
                case STORE_OUTCOME -> copy.getStoreOutcomeBuilder().setRequestId(request.getId());
                default -> copy.getProgressBuilder().setRequestId(request.getId());
            }
            send(Envelope.newBuilder().setClient(copy).build());
        }

        @Override
        public String getId() {
            return key.client().getId();
        }

        @Override
        public ByteString getTokenHash() {
            return request.getForwardedTokenHash();
        }

        @Override
        public boolean isWritable() {
            return key.client().isWritable();
        }
    }
}
