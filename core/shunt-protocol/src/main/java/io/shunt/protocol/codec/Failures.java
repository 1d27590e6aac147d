package io.shunt.protocol.codec;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.wire.Failure;

/** Converts between {@link ShuntException} and its wire form. */
public final class Failures {
    private Failures() {}

    public static Failure create(ErrorCode code, String message) {
        return Failure.newBuilder().setCode(code.name()).setMessage(message).build();
    }

    public static Failure fromException(ShuntException exception) {
        return create(exception.getCode(), exception.getMessage());
    }

    /** Returns {@code failure} for those who may not read scans, such as the role {@code monitor} or a trace collector. */
    public static Failure removeScanFields(Failure failure) {
        return switch (ErrorCode.valueOf(failure.getCode())) {
            case SCORER_FAILED, INVALID_ARGUMENT ->
                failure.toBuilder()
                        .setMessage("the message can quote a scan, so only the caller gets it")
                        .clearNamesUnknownStation()
                        .build();
            default -> failure.toBuilder().clearReplacesResponse().build();
        };
    }

    public static ShuntException toException(Failure failure) {
        return new ShuntException(ErrorCode.valueOf(failure.getCode()), failure.getMessage());
    }

    /** Returns whether {@code failure} promises that its request changed nothing. */
    public static boolean isRejection(Failure failure) {
        ErrorCode code = ErrorCode.valueOf(failure.getCode());
        return code.getHttpStatus() == 503 || (code.getHttpStatus() < 500 && code != ErrorCode.SCORER_FAILED);
    }
}
