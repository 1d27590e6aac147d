package io.shunt.client;

/** Why a request is sent. The metric {@code client_attempts_total} has one label value for each. */
enum AttemptReason {
    FIRST,
    /** The coordinator has neither answered nor reported progress in time. */
    HEDGE,
    DISCONNECT,
    /** The coordinator cannot reach the catalog or the input. */
    UNAVAILABLE,
    OVERLOADED,
    /** A result with a newer rule version is delivered, or about to be. */
    VERSION,
    /** A write is still unconfirmed. */
    RESEND
}
