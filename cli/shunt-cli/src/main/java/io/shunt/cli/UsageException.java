package io.shunt.cli;

/** An option with a malformed value, for which the command exits with 2. */
public final class UsageException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    public UsageException(String message) {
        super(message);
    }
}
