package io.shunt.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Measures the work that one thread finishes in a unit of wall time. Work is the CPU time that rows usually take, so a
 * CPU limit, a throttled processor and a blocking scorer all lower the speed alike.
 */
final class SpeedMeter {
    /** A sample counts for at most twice as long, because a pause says little about later speed. */
    private static final double MEMORY_NANOS = MILLISECONDS.toNanos(60);
    // An idle worker cannot measure itself, so its speed rises until it is tried again. It rises by a factor of e in as
    // much time as it has been slow, within these bounds: a pause is soon forgotten, and lasting slowness is not.
    private static final long MIN_RECOVERY_NANOS = MILLISECONDS.toNanos(300);
    private static final long MAX_RECOVERY_NANOS = SECONDS.toNanos(4);
    private static final double MIN_HEALTHY_SPEED_SHARE = 0.8;
    private static final double MIN_SPEED = 1e-6;

    private final double nominalSpeed;
    private double speed;
    private long sampledAtNanos;
    private long slowSinceNanos = Long.MAX_VALUE;

    SpeedMeter(double nominalSpeed) {
        this.nominalSpeed = nominalSpeed;
        this.speed = nominalSpeed;
    }

    void record(double workNanos, long wallNanos, long nowNanos) {
        // Under a CPU quota a sample can exceed the nominal speed, and a later one repays that.
        speed = Math.max(speed, getSpeed(nowNanos - wallNanos));
        double gain = 1 - Math.exp(-Math.min(2, wallNanos / MEMORY_NANOS));
        speed += (Math.min(2, workNanos / Math.max(1, wallNanos)) - speed) * gain;
        sampledAtNanos = nowNanos;
        slowSinceNanos =
                speed >= MIN_HEALTHY_SPEED_SHARE * nominalSpeed ? Long.MAX_VALUE : Math.min(slowSinceNanos, nowNanos);
    }

    double getSpeed(long nowNanos) {
        double recoveryNanos =
                (double) Math.clamp(sampledAtNanos - slowSinceNanos, MIN_RECOVERY_NANOS, MAX_RECOVERY_NANOS);
        return Math.clamp(
                speed * Math.exp(Math.max(0, nowNanos - sampledAtNanos) / recoveryNanos), MIN_SPEED, nominalSpeed);
    }
}
