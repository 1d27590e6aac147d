package io.shunt.api;

import static java.util.Objects.requireNonNull;

/** An explicit refusal or timeout. It never carries verdicts. */
public final class ShuntException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;

    public ShuntException(ErrorCode code, String message) {
        // An overload creates these for every query, and a stack trace costs as much as a screen.
        super(message, null, true, code != ErrorCode.OVERLOADED && code != ErrorCode.DEADLINE_EXCEEDED);
        this.code = code;
    }

    public static ShuntException invalidArgument(String message) {
        return new ShuntException(ErrorCode.INVALID_ARGUMENT, message);
    }

    public ErrorCode getCode() {
        return code;
    }

    @Override
    public String getMessage() {
        return requireNonNull(super.getMessage());
    }
}
