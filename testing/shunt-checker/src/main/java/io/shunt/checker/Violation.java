package io.shunt.checker;

/** One contradiction between a history and a promise. */
public record Violation(Promise promise, String message) {
    @Override
    public String toString() {
        return promise + ": " + message;
    }
}
