package io.shunt.protocol;

import io.shunt.protocol.wire.PinScope;

/** Receives the outcome of a pin round. */
@FunctionalInterface
public interface PinListener {
    /** Ends the round. */
    void onPinned(Pin pin);

    /**
     * May precede {@link #onPinned}, once for each wider scope, while the round waits for a newer topology. That one differs from
     * the topology of {@code pin} in nothing that the queries of {@code scope} depend on.
     */
    default void onPartialPin(Pin pin, PinScope scope) {}

    /** Called just before the start of a round that the pinner has delayed. Rounds requested within this call share it at no cost. */
    default void onDelayedStart() {}
}
