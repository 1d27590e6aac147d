package io.shunt.protocol.codec;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.wire.Failure;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Converts between {@link ShuntException} and its wire form. */
public final class Failures {
    private static final Map<String, ErrorCode> CODE_BY_NAME =
            Stream.of(ErrorCode.values()).collect(Collectors.toUnmodifiableMap(ErrorCode::name, code -> code));

    private Failures() {}

    public static Failure create(ErrorCode code, String message) {
        return Failure.newBuilder().setCode(code.name()).setMessage(message).build();
    }

    public static Failure fromException(ShuntException exception) {
        return create(exception.getCode(), exception.getMessage());
    }

    /** Returns {@code INTERNAL}, which promises nothing about the request, for a code of a later release. */
    public static ErrorCode decodeCode(Failure failure) {
        return CODE_BY_NAME.getOrDefault(failure.getCode(), ErrorCode.INTERNAL);
    }

    /** Returns {@code failure} for those who may not read scans, such as the role {@code monitor} or a trace collector. */
    public static Failure removeScanFields(Failure failure) {
        return switch (decodeCode(failure)) {
            case SCORER_FAILED, INVALID_ARGUMENT ->
                failure.toBuilder()
                        .setMessage("the message can quote a scan, so only the caller gets it")
                        .clearNamesUnknownStation()
                        .build();
            default -> failure.toBuilder().clearReplacesResponse().build();
        };
    }

    public static ShuntException toException(Failure failure) {
        return new ShuntException(
                decodeCode(failure),
                CODE_BY_NAME.containsKey(failure.getCode())
                        ? failure.getMessage()
                        : failure.getCode() + ": " + failure.getMessage());
    }

    /** Returns whether {@code failure} promises that its request changed nothing. */
    public static boolean isRejection(Failure failure) {
        ErrorCode code = decodeCode(failure);
        return code.getHttpStatus() == 503 || (code.getHttpStatus() < 500 && code != ErrorCode.SCORER_FAILED);
    }
}
