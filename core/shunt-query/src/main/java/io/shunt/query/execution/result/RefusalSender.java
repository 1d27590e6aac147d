package io.shunt.query.execution.result;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.Request;
import io.shunt.query.admission.PinRounds;
import io.shunt.query.execution.ClientRequest;

/** Refuses requests that have no pin. A query gets {@code OVERLOADED} only once a pin has shown a catalog majority (P7). */
public final class RefusalSender {
    private static final long MAX_WAIT_NANOS = SECONDS.toNanos(1);
    private static final int MAX_WAITING_COUNT = 100_000;

    private final EventLoop loop;
    private final PinRounds pins;
    private int waitingCount;

    public RefusalSender(EventLoop loop, PinRounds pins) {
        this.loop = loop;
        this.pins = pins;
    }

    public void refuseRequest(ClientRequest request, Failure failure) {
        Request message = request.message();
        // The root of a part has pinned already.
        boolean needsPin = failure.getCode().equals(ErrorCode.OVERLOADED.name())
                && (message.hasScreen() || (message.hasSweep() && !message.hasPart()));
        if (!needsPin) {
            request.fail(failure);
        } else if (waitingCount == MAX_WAITING_COUNT) {
            request.fail(createPinTimeout(failure));
        } else {
            new WaitingRefusal(request).start(failure);
        }
    }

    /** Clients would repeat {@code CATALOG_UNAVAILABLE} even on coordinators that are overloaded too. */
    private static Failure createPinTimeout(Failure overload) {
        return Failures.create(
                ErrorCode.DEADLINE_EXCEEDED,
                overload.getMessage() + ", and no majority of the catalog replicas answered in time");
    }

    private final class WaitingRefusal {
        /** Lacks its message, which no memory budget counts. */
        private final ClientRequest request;

        private Cancellable pinRequest = () -> {};
        private Cancellable timer = () -> {};

        WaitingRefusal(ClientRequest refused) {
            request = new ClientRequest(
                    refused.key(),
                    Request.getDefaultInstance(),
                    refused.arrivalNanos(),
                    refused.deadlineNanos(),
                    refused.status());
        }

        void start(Failure overload) {
            waitingCount++;
            pinRequest = pins.add(_ -> sendFailure(overload));
            timer = loop.schedule(
                    Math.clamp((request.deadlineNanos() - loop.nanoTime()) / 4 * 3, 0, MAX_WAIT_NANOS),
                    () -> sendFailure(createPinTimeout(overload)));
        }

        private void sendFailure(Failure failure) {
            waitingCount--;
            pinRequest.cancel();
            timer.cancel();
            request.fail(failure);
        }
    }
}
