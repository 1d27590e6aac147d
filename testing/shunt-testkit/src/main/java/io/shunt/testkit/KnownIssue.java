package io.shunt.testkit;

/** Marks a check as an expected failure, for a bug in docs/known-issues.md. */
public final class KnownIssue {
    private KnownIssue() {}

    /** Asserts the behavior that the product promises. */
    @FunctionalInterface
    public interface Check {
        void run() throws Exception;
    }

    /**
     * Runs {@code check}, and returns only if it throws an {@link AssertionError} whose message contains
     * {@code expectedMessage}. Keep the set-up outside {@code check}.
     *
     * @throws AssertionError if {@code check} passes, or fails for another reason
     */
    public static void expectFailure(String expectedMessage, Check check) {
        try {
            check.run();
        } catch (AssertionError | Exception failure) {
            if (failure instanceof AssertionError
                    && String.valueOf(failure.getMessage()).contains(expectedMessage)) {
                return;
            }
            throw new AssertionError("The check failed without expectedMessage=\"" + expectedMessage + "\"", failure);
        }
        throw new AssertionError("The check no longer fails with expectedMessage=\"" + expectedMessage
                + "\". Make it an ordinary test, and remove its entry from docs/known-issues.md.");
    }
}
