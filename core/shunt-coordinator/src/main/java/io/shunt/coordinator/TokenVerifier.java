package io.shunt.coordinator;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.api.ShuntException;
import io.shunt.protocol.Pin;
import io.shunt.protocol.VersionPinner;
import io.shunt.protocol.auth.TokenLease;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.query.QueryEngine;
import io.shunt.query.execution.ClientRequest;
import java.util.function.Consumer;

/** Verifies the tokens of requests that need no pin of their own: status, metrics, traces, readiness and discovery. */
final class TokenVerifier {
    private static final long PIN_TIMEOUT_NANOS = SECONDS.toNanos(1);
    private static final int MAX_WAITING_COUNT = 4_096;

    private final EventLoop loop;
    private final VersionPinner pinner;
    private final QueryEngine engine;
    private int waitingCount;

    TokenVerifier(EventLoop loop, VersionPinner pinner, QueryEngine engine) {
        this.loop = loop;
        this.pinner = pinner;
        this.engine = engine;
    }

    /** Runs {@code onVerified} under the token lease, or after a new pin that still has the token. Otherwise it fails the request. */
    void verifyToken(ClientRequest request, TokenGrant grant, Consumer<TokenGrant> onVerified) {
        if (pinner.hasTokenLease()) {
            onVerified.accept(grant);
        } else if (waitingCount == MAX_WAITING_COUNT) {
            throw TokenLease.createUnverifiableTokenError();
        } else {
            new Waiter(request, grant.getTokenHash(), onVerified).start();
        }
    }

    private final class Waiter {
        private final ClientRequest request;
        private final ByteString tokenHash;
        private final Consumer<TokenGrant> onVerified;
        private Cancellable pinRequest = () -> {};
        private Cancellable timer = () -> {};

        Waiter(ClientRequest request, ByteString tokenHash, Consumer<TokenGrant> onVerified) {
            this.request = request;
            this.tokenHash = tokenHash;
            this.onVerified = onVerified;
        }

        void start() {
            waitingCount++;
            pinRequest = engine.requestPin(this::onPinned);
            timer = loop.schedule(PIN_TIMEOUT_NANOS, this::onTimeout);
        }

        private void onPinned(Pin pin) {
            stopWaiting();
            try {
                onVerified.accept(Tokens.requireGrant(pin.topology(), tokenHash));
            } catch (ShuntException e) {
                request.fail(Failures.fromException(e));
            }
        }

        private void onTimeout() {
            stopWaiting();
            ShuntException error = TokenLease.createUnverifiableTokenError();
            request.fail(Failures.create(
                    error.getCode(), error.getMessage() + "; diagnose a node on its machine with: shunt node status"));
        }

        private void stopWaiting() {
            waitingCount--;
            pinRequest.cancel();
            timer.cancel();
        }
    }
}
