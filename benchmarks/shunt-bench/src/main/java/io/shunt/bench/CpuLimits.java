package io.shunt.bench;

/** The mechanism behind {@code cpu_limit} and {@code slow_cpu}. */
public enum CpuLimits {
    /** Duty-cycles each worker's stage executor, and needs no privileges. */
    THROTTLE,
    /** Limits each whole process with a quota of the Linux scheduler. */
    CGROUP
}
