package io.shunt.api;

/** Why a request has no result. */
public enum ErrorCode {
    INVALID_ARGUMENT(400),
    OUTSIDE_RETENTION(400),
    UNAUTHENTICATED(401),
    PERMISSION_DENIED(403),
    NOT_FOUND(404),
    VERSION_CONFLICT(409),
    NO_RULE_VERSION(409),
    CONFIRMATION_REQUIRED(409),
    LIMIT_EXCEEDED(413),
    /** A scorer failed on one of the rows on every worker that tried it. The message names the scan and the scorer. */
    SCORER_FAILED(422),
    OVERLOADED(429),
    /** A node detected a violated invariant. */
    INTERNAL(500),
    CATALOG_UNAVAILABLE(503),
    INPUT_UNAVAILABLE(503),
    DEADLINE_EXCEEDED(504),
    /** The write may still take effect, and is safe to repeat with its idempotency key. */
    OUTCOME_UNKNOWN(504);

    private final int httpStatus;

    ErrorCode(int httpStatus) {
        this.httpStatus = httpStatus;
    }

    public int getHttpStatus() {
        return httpStatus;
    }
}
