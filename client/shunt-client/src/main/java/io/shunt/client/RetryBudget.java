package io.shunt.client;

/** A token bucket that each new call adds a fraction of a retry to, which bounds retries as a share of the load. */
final class RetryBudget {
    private final double retriesPerCall;
    private final double maxBalance;
    private double balance;

    RetryBudget(double retriesPerCall, double maxBalance) {
        this.retriesPerCall = retriesPerCall;
        this.maxBalance = maxBalance;
        balance = maxBalance;
    }

    void deposit() {
        balance = Math.min(maxBalance, balance + retriesPerCall);
    }

    boolean isEmpty() {
        return balance < 1;
    }

    boolean tryWithdraw() {
        if (isEmpty()) {
            return false;
        }
        balance--;
        return true;
    }
}
