package io.shunt.client;

import io.shunt.protocol.wire.ClientMessage;
import org.jspecify.annotations.Nullable;

/** One transmission of a call's request, to one coordinator, under its own request id. */
final class Attempt {
    private final long id;
    private final CoordinatorLink link;
    private final long startNanos;
    private RoutedCall<?> call;
    private boolean running = true;
    private long pageBytes;

    private @Nullable ResultAssembler assembler;

    Attempt(long id, RoutedCall<?> call, CoordinatorLink link) {
        this.id = id;
        this.call = call;
        this.link = link;
        this.startNanos = call.nanoTime();
    }

    long getId() {
        return id;
    }

    long getStartNanos() {
        return startNanos;
    }

    RoutedCall<?> getCall() {
        return call;
    }

    void setCall(RoutedCall<?> newCall) {
        call = newCall;
    }

    CoordinatorLink getLink() {
        return link;
    }

    /** Returns whether the call still expects a reply. A stopped attempt's result is used if it arrives first. */
    boolean isRunning() {
        return running;
    }

    ResultAssembler getAssembler() {
        if (assembler == null) {
            assembler = new ResultAssembler(call.context.getCoordinators() instanceof LocalCoordinator);
        }
        return assembler;
    }

    /** Returns the size of the result pages that this attempt holds. */
    long getPageBytes() {
        return pageBytes;
    }

    void addPageBytes(int byteCount) {
        pageBytes += byteCount;
    }

    void discardResult() {
        assembler = null;
        pageBytes = 0;
    }

    void stop() {
        running = false;
        link.removeAttempt(this);
    }

    /** Stops the attempt, and tells the coordinator to end its work. */
    void cancel() {
        if (running) {
            stop();
            link.send(ClientMessage.newBuilder().setCancelRequestId(id));
        }
    }
}
