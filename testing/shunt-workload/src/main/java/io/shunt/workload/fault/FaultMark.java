package io.shunt.workload.fault;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * An episode as it was applied, in seconds since the end of warm-up.
 *
 * @param isIndependent whether it comes from a {@code time_share} schedule
 */
public record FaultMark(
        int episodeId,
        int faultIndex,
        String kind,
        double startS,
        double endS,
        boolean isIndependent,
        List<String> nodes) {
    private static final int MAX_NAMED_NODE_COUNT = 4;

    /** Combines the marks of one episode on two hosts. */
    public FaultMark merge(FaultMark other) {
        return new FaultMark(
                episodeId,
                faultIndex,
                kind,
                Math.max(startS, other.startS),
                endS,
                isIndependent,
                Stream.concat(nodes.stream(), other.nodes.stream()).toList());
    }

    public String describe() {
        String targets = nodes.size() <= MAX_NAMED_NODE_COUNT
                ? String.join(",", nodes)
                : "%d nodes of faults[%d]".formatted(nodes.size(), faultIndex);
        return String.format(Locale.ROOT, "%s %s from %.3f to %.3f s", kind, targets, startS, endS);
    }
}
