package io.shunt.workload.report;

import io.shunt.checker.ChangeRecord;
import io.shunt.workload.generator.Query;
import io.shunt.workload.generator.RuleChangePlan.ScheduledChange;
import io.shunt.workload.generator.ScanGenerator;
import io.shunt.workload.history.Event;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What the checker must know in advance from the history of the {@link io.shunt.workload.load.ControlDriver}. */
public final class ControlHistory {
    private final Map<Integer, ChangeRecord> changeByIndex = new TreeMap<>();
    /** For the start of each swept window, the latest end of the windows that start no later. */
    private final NavigableMap<Long, Long> auditEndByStart = new TreeMap<>();

    public ControlHistory(ScanGenerator generator, List<Event> events) {
        List<ScheduledChange> plan = generator.getChangePlan().getChanges();
        for (Event event : events) {
            if (event instanceof Event.ChangeSent(long timeNanos, int index)) {
                changeByIndex.put(
                        index, new ChangeRecord(plan.get(index).change(), timeNanos, 0, ChangeRecord.UNKNOWN_VERSION));
            } else if (event instanceof Event.ChangeAcknowledged(long timeNanos, int index, long version)) {
                changeByIndex.computeIfPresent(
                        index, (_, sent) -> new ChangeRecord(sent.change(), sent.startNanos(), timeNanos, version));
            } else if (event instanceof Event.QuerySent sent && sent.query() instanceof Query.Sweep sweep) {
                auditEndByStart.merge(sweep.fromNanos(), sweep.toNanos(), Math::max);
            }
        }
        long maxEndNanos = Long.MIN_VALUE;
        for (Map.Entry<Long, Long> window : auditEndByStart.entrySet()) {
            maxEndNanos = Math.max(maxEndNanos, window.getValue());
            window.setValue(maxEndNanos);
        }
    }

    public List<ChangeRecord> getChanges() {
        return List.copyOf(changeByIndex.values());
    }

    /** Returns whether a sweep of this history overlaps {@code firstNanos} to {@code lastNanos}, inclusive. */
    boolean isAudited(long firstNanos, long lastNanos) {
        Map.Entry<Long, Long> window = auditEndByStart.floorEntry(lastNanos);
        return window != null && window.getValue() > firstNanos;
    }

    /** Returns the changes after the first catalog. */
    List<Report.Change> describeChanges() {
        return changeByIndex.values().stream()
                .skip(1)
                .map(change -> new Report.Change(
                        Durations.toMillis(change.startNanos()) / 1e3,
                        change.change().upsert().size()
                                + change.change().delete().size(),
                        change.version() == ChangeRecord.UNKNOWN_VERSION
                                ? null
                                : Durations.toMillis(change.endNanos() - change.startNanos())))
                .toList();
    }
}
