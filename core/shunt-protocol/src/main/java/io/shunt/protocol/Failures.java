package io.shunt.protocol;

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

    public static ShuntException toException(Failure failure) {
        return new ShuntException(ErrorCode.valueOf(failure.getCode()), failure.getMessage());
    }
}
