package io.shunt.testkit;

import io.shunt.protocol.wire.Envelope;

/** Selects messages as they are sent. */
@FunctionalInterface
public interface MessageFilter {
    boolean matches(String senderId, String receiverId, Envelope envelope);
}
