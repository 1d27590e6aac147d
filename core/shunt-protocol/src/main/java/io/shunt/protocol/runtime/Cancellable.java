package io.shunt.protocol.runtime;

/** A pending callback. Cancelling it twice, or after it ran, has no effect. */
@FunctionalInterface
public interface Cancellable {
    void cancel();
}
