package io.shunt.workload.profile;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What one host measured for the {@link TimeProfile}. All times in seconds are cumulative.
 *
 * @param machineSamples one for each second from the end of warm-up, and one for the end of the run
 * @param roleSamples for each bound of a span in nanoseconds, the nodes of each role
 */
public record HostSamples(
        List<MachineSample> machineSamples,
        Map<Long, Map<String, RoleSample>> roleSamples,
        List<LoadSample> loadSamples,
        List<TracedQuery> traces) {

    /**
     * One reading of the whole machine.
     *
     * @param cpuS the processors' time by state, which adds up to their number times the elapsed time
     * @param pressureS by resource, the time in which at least one thread waited for it
     */
    public record MachineSample(double clockS, Map<String, Double> cpuS, Map<String, Double> pressureS) {
        public static final String STEAL = "steal";
        public static final String IDLE = "idle";
        public static final String IO_WAIT = "io_wait";
    }

    /** {@code threads} is keyed by the threads' name without its index. */
    public record RoleSample(int nodeCount, double throttledS, Map<String, ThreadTimes> threads) {
        public RoleSample add(RoleSample other) {
            Map<String, ThreadTimes> sums = new TreeMap<>(threads);
            other.threads.forEach((name, times) -> sums.merge(name, times, ThreadTimes::add));
            return new RoleSample(nodeCount + other.nodeCount, throttledS + other.throttledS, sums);
        }
    }

    /** {@code runQueueS} is the time in which the threads were runnable but had no processor. */
    public record ThreadTimes(double userS, double kernelS, double runQueueS) {
        public static final ThreadTimes ZERO = new ThreadTimes(0, 0, 0);

        public ThreadTimes add(ThreadTimes other) {
            return new ThreadTimes(userS + other.userS, kernelS + other.kernelS, runQueueS + other.runQueueS);
        }

        ThreadTimes multiply(double factor) {
            return new ThreadTimes(userS * factor, kernelS * factor, runQueueS * factor);
        }
    }

    /** The queries of one class and span on one client thread. The histograms are in the form of {@link Histograms}. */
    public record LoadSample(
            int spanIndex, int classIndex, long missCount, String latencyMicros, String sendLagMicros) {}
}
