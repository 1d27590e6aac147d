package io.shunt.workload.profile;

import io.shunt.workload.Workload;
import java.util.List;
import java.util.stream.Stream;

/** The whole run or one report window, in time since the end of warm-up. */
record Span(String name, long startNanos, long endNanos) {
    /** Returns the run, and then each window that starts within it. */
    static List<Span> listSpans(Workload workload) {
        long durationNanos = workload.durationNanos();
        return Stream.concat(
                        Stream.of(new Span("run", 0, durationNanos)),
                        workload.reportWindows().stream()
                                .filter(window -> window.startNanos() < durationNanos)
                                .map(window -> new Span(
                                        window.name(),
                                        window.startNanos(),
                                        Math.min(window.endNanos(), durationNanos))))
                .toList();
    }

    boolean contains(long timeNanos) {
        return startNanos <= timeNanos && timeNanos < endNanos;
    }
}
