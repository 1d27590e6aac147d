package io.shunt.node.server;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Decides when hot methods reach the C2 compiler, on a node with at most one core, where C2 takes the CPU time of queries.
 *
 * <p>While profiling is paused, a hot method gets C1's code of tier 2. That is fast and collects no profile, so C2 does not
 * follow. Unlike a directive that excludes C2, the pause is reversible. See journal/decisions/fleet-restart.md.
 */
final class CompilerPacer {
    /** The compilers' time for each unit of the process's other CPU time, which bounds what their code can save. */
    private static final double COMPILER_SHARE = 0.15;

    /** A compilation's time includes any pause of the process, so a longer one counts as this. */
    private static final double MAX_DEBT_MILLIS = 2_000;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** A minute. On a starved or idle node, compilations can take more wall time than its CPU time ever repays. */
    private static final int MAX_PAUSED_POLL_COUNT = 600;

    /** After this much CPU time, few methods are left to compile. */
    private static final Duration PACED_CPU_TIME = Duration.ofMinutes(5);

    /** Values of a flag that is compared with the length of C2's queue. */
    private static final long NEVER = -1;

    private static final long ALWAYS = Integer.MAX_VALUE;
    private static final long WHEN_IDLE = 0;

    /** When a method of tier 2 begins to collect a profile. */
    private static final String PROFILING_FLAG = "Tier3DelayOff";

    private record Flag(String name, long pausedValue, long warmUpValue) {}

    private static final List<Flag> DELAY_FLAGS = List.of(
            new Flag(PROFILING_FLAG, NEVER, ALWAYS),
            // When a newly compiled method, and an interpreted one, collects a profile.
            new Flag("Tier3DelayOn", NEVER, ALWAYS),
            new Flag("Tier0Delay", NEVER, ALWAYS),
            // A method that has reached this percentage of a threshold ignores those three flags.
            new Flag("TieredOldPercentage", Integer.MAX_VALUE, 1_000));

    /** In a warm-up, a method that runs once for each sweep reaches these. */
    private static final List<Flag> C1_THRESHOLD_FLAGS =
            List.of(new Flag("Tier3InvocationThreshold", 200, 60), new Flag("Tier3MinInvocationThreshold", 100, 30));

    /** In a full warm-up, a method that runs once for each query reaches these, and so does the loop of each thread. */
    private static final List<Flag> C2_THRESHOLD_FLAGS = List.of(
            new Flag("Tier3BackEdgeThreshold", 60_000, 1_000),
            new Flag("Tier4InvocationThreshold", 1_000, 180),
            new Flag("Tier4MinInvocationThreshold", 200, 60),
            new Flag("Tier4CompileThreshold", 15_000, 2_000),
            new Flag("Tier4BackEdgeThreshold", 40_000, 2_000));

    private static final JvmFlags JVM_FLAGS = new JvmFlags();

    private double debtMillis;
    private int pausedPollCount;

    static void pauseProfiling() {
        setFlags(DELAY_FLAGS, Flag::pausedValue);
        restoreThresholds();
    }

    /** Sends methods to C2 after few calls. */
    static void profileForWarmUp() {
        setFlags(DELAY_FLAGS, Flag::warmUpValue);
        setFlags(C2_THRESHOLD_FLAGS, Flag::warmUpValue);
        lowerC1Thresholds();
    }

    /** Sends methods to C1 after few calls. */
    static void lowerC1Thresholds() {
        setFlags(C1_THRESHOLD_FLAGS, Flag::warmUpValue);
    }

    /** With those of the warm-up, every node would compile the code of a rare event, such as a new epoch, twice and at the same time. */
    static void restoreThresholds() {
        setFlags(C1_THRESHOLD_FLAGS, Flag::pausedValue);
        setFlags(C2_THRESHOLD_FLAGS, Flag::pausedValue);
    }

    private static void setFlags(List<Flag> flags, ToLongFunction<Flag> getValue) {
        flags.forEach(flag -> JVM_FLAGS.setValue(flag.name(), getValue.applyAsLong(flag)));
    }

    /** Follows {@link #pauseProfiling}, and blocks until the process has used {@link #PACED_CPU_TIME}. */
    static void paceProfiling() throws InterruptedException {
        CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        var pacer = new CompilerPacer();
        long compilerMillis = compilers.getTotalCompilationTime();
        long cpuNanos = system.getProcessCpuTime();
        while (cpuNanos < PACED_CPU_TIME.toNanos()) {
            Thread.sleep(POLL_INTERVAL);
            long previousCompilerMillis = compilerMillis;
            long previousCpuNanos = cpuNanos;
            compilerMillis = compilers.getTotalCompilationTime();
            cpuNanos = system.getProcessCpuTime();
            setProfiling(pacer.allowsProfiling(
                    (double) (cpuNanos - previousCpuNanos) / 1e6, compilerMillis - previousCompilerMillis));
        }
        setProfiling(true);
    }

    static void setProfiling(boolean isAllowed) {
        JVM_FLAGS.setValue(PROFILING_FLAG, isAllowed ? WHEN_IDLE : NEVER);
    }

    /** Counts an interval in which the process has used {@code cpuMillis}, and compilations of {@code compilerMillis} have ended. */
    boolean allowsProfiling(double cpuMillis, long compilerMillis) {
        // A compilation's CPU time can have been counted in earlier intervals, so the other time may be negative.
        double otherMillis = cpuMillis - (double) compilerMillis;
        debtMillis =
                Math.clamp(debtMillis + (double) compilerMillis - COMPILER_SHARE * otherMillis, 0, MAX_DEBT_MILLIS);
        if (debtMillis == 0 || ++pausedPollCount > MAX_PAUSED_POLL_COUNT) {
            debtMillis = 0;
            pausedPollCount = 0;
        }
        return debtMillis == 0;
    }
}
