package io.shunt.testkit;

import io.shunt.protocol.wire.Envelope;

/** Receives messages as they are sent, and does not affect their delivery. */
@FunctionalInterface
public interface MessageObserver {
    void onSent(String senderId, String receiverId, Envelope envelope);
}
