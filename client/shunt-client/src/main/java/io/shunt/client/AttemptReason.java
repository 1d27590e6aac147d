package io.shunt.client;

/** Why a request is sent. The metric {@code client_attempts_total} has one label value for each. */
enum AttemptReason {
    FIRST,
    /** The coordinator did not answer a ping. */
    FAILOVER,
    DISCONNECT,
    /** The coordinator cannot reach the catalog or the input. */
    UNAVAILABLE,
    OVERLOADED,
    /** Half of the time that was left has passed without a response. */
    HEDGE,
    /** A hedge of a screen, to a coordinator that has not been late itself. */
    STRAGGLER,
    /** A result with a newer rule version is delivered, or about to be. */
    VERSION,
    /** A write is still unconfirmed. */
    RESEND
}
