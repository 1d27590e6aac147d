package io.shunt.worker.scoring;

import io.shunt.protocol.wire.ScoreFailure;
import java.util.concurrent.CompletionException;

/** A call of a scorer that produced no score. */
public final class ScoreException extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final int MAX_MESSAGE_LENGTH = 200;

    public static final ScoreFailure UNAVAILABLE_FAILURE =
            createFailure(ScoreFailure.Cause.UNAVAILABLE, "the scorer process is restarting");
    static final ScoreFailure OVERDUE_FAILURE =
            createFailure(ScoreFailure.Cause.OVERDUE, "the scorer did not return within the deadline");

    private final ScoreFailure failure;

    public ScoreException(ScoreFailure failure) {
        super(failure.getMessage(), null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
        this.failure = failure;
    }

    /** {@code message} must not quote the scan. */
    public ScoreException(ScoreFailure.Cause cause, String message) {
        this(createFailure(cause, message));
    }

    /** {@code message} must not quote the scan. */
    public static ScoreFailure createFailure(ScoreFailure.Cause cause, String message) {
        return ScoreFailure.newBuilder()
                .setCause(cause)
                .setMessage(message)
                .setLogMessage(message)
                .build();
    }

    /** Describes what a scorer threw in one short line. The methods of {@code exception} are the scorer's code too. */
    public static ScoreFailure describeException(Throwable exception) {
        if (exception instanceof ScoreException described) {
            return described.failure;
        }
        if (exception.getClass() == CompletionException.class && exception.getCause() != null) {
            return describeException(exception.getCause());
        }
        String className = exception.getClass().getName();
        ScoreFailure.Builder failure = createFailure(
                exception instanceof OutOfMemoryError ? ScoreFailure.Cause.FATAL : ScoreFailure.Cause.THREW, className)
                .toBuilder();
        try {
            String text = exception.toString();
            failure.setMessage(text.substring(0, Math.min(text.length(), MAX_MESSAGE_LENGTH))
                    .replaceAll("\\p{C}", " "));
            StackTraceElement[] frames = exception.getStackTrace();
            failure.setLogMessage(frames.length == 0 ? className : className + " at " + frames[0]);
        } catch (Throwable e) {
            failure.setMessage(
                    className + ", whose description throws " + e.getClass().getName());
        }
        return failure.build();
    }
}
