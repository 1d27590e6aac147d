package io.shunt.workload.report;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.ScreenRequest;
import io.shunt.checker.ChangeRecord;
import io.shunt.checker.HistoryChecker;
import io.shunt.checker.PendingQuery;
import io.shunt.checker.PendingStore;
import io.shunt.workload.generator.Query;
import io.shunt.workload.generator.ScanGenerator;
import io.shunt.workload.history.Event;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Feeds the merged histories of a run to the checker and to the statistics. The lagged sweeps and the audit have a
 * checker of their own, which gets only the scans in their windows, so that the main checker can forget old rows.
 */
final class HistoryReplay {
    private static final class Cursor {
        final int clientId;
        final Iterator<Event> events;
        final Map<Long, OpenQuery> openQueries = new LinkedHashMap<>();
        Event event;

        Cursor(int clientId, Iterator<Event> events) {
            this.clientId = clientId;
            this.events = events;
            event = events.next();
        }
    }

    /** A query that lacks its outcome or its store confirmation. A plain store has no {@code query}. */
    private static final class OpenQuery {
        final Event.QuerySent sent;

        @Nullable
        PendingQuery query;

        @Nullable
        PendingStore store;

        @Nullable
        PendingStore auditedStore;

        boolean hasOutcome;

        OpenQuery(Event.QuerySent sent) {
            this.sent = sent;
        }
    }

    private static final int CONTROL_CLIENT_ID = ChangeRecord.CLIENT_ID;

    private final ScanGenerator generator;
    private final ControlHistory control;
    private final HistoryChecker checker;
    private final HistoryChecker auditChecker;
    private final QueryStatistics statistics;

    HistoryReplay(
            ScanGenerator generator,
            ControlHistory control,
            HistoryChecker checker,
            HistoryChecker auditChecker,
            QueryStatistics statistics) {
        this.generator = generator;
        this.control = control;
        this.checker = checker;
        this.auditChecker = auditChecker;
        this.statistics = statistics;
    }

    void replay(List<Event> controlEvents, List<? extends Iterator<Event>> loadHistories) {
        List<Iterator<Event>> histories = new ArrayList<>(loadHistories);
        histories.add(CONTROL_CLIENT_ID, controlEvents.iterator());
        PriorityQueue<Cursor> cursors =
                new PriorityQueue<>(Comparator.<Cursor>comparingLong(cursor -> cursor.event.timeNanos())
                        .thenComparingInt(cursor -> cursor.clientId));
        for (int clientId = 0; clientId < histories.size(); clientId++) {
            if (histories.get(clientId).hasNext()) {
                cursors.add(new Cursor(clientId, histories.get(clientId)));
            }
        }
        while (!cursors.isEmpty()) {
            Cursor cursor = cursors.remove();
            applyEvent(cursor);
            if (cursor.events.hasNext()) {
                cursor.event = cursor.events.next();
                cursors.add(cursor);
            } else {
                cursor.openQueries.values().stream()
                        .filter(open -> !open.hasOutcome)
                        .forEach(this::countLostQuery);
            }
        }
    }

    private void applyEvent(Cursor cursor) {
        long timeNanos = cursor.event.timeNanos();
        switch (cursor.event) {
            case Event.QuerySent sent -> cursor.openQueries.put(sent.queryId(), openQuery(cursor.clientId, sent));
            case Event.QueryAnswered answer -> {
                OpenQuery open = requireNonNull(cursor.openQueries.get(answer.queryId()));
                open.hasOutcome = true;
                requireNonNull(open.query).complete(timeNanos, answer.result());
                statistics.addAnswer(open.sent, answer);
                if (answer.isStored()) {
                    confirmStore(open, timeNanos);
                }
                if (answer.isStored() || open.sent.query() instanceof Query.Sweep) {
                    cursor.openQueries.remove(answer.queryId());
                }
            }
            case Event.QueryFailed failure -> {
                OpenQuery open = requireNonNull(cursor.openQueries.remove(failure.queryId()));
                if (open.query != null) {
                    open.query.fail(timeNanos, failure.code());
                }
                statistics.addFailure(open.sent, failure);
            }
            case Event.StoreConfirmed confirmed ->
                confirmStore(requireNonNull(cursor.openQueries.remove(confirmed.queryId())), timeNanos);
            case Event.RulesRead read -> checker.recordRuleRead(read.startNanos(), timeNanos, read.rules());
            case Event.ChangeSent _, Event.ChangeAcknowledged _ -> {}
        }
    }

    private OpenQuery openQuery(int clientId, Event.QuerySent sent) {
        var open = new OpenQuery(sent);
        long timeNanos = sent.timeNanos();
        switch (sent.query()) {
            case Query.Sweep sweep ->
                open.query = (clientId == CONTROL_CLIENT_ID ? auditChecker : checker)
                        .startSweep(clientId, timeNanos, sweep.createRequest(generator));
            case Query.Screen screen -> {
                ScreenRequest request = screen.createRequest(generator);
                if (screen.classIndex() == Query.NO_CLASS) {
                    open.store = checker.startStore(clientId, timeNanos, request.scans());
                } else {
                    open.query = checker.startScreen(clientId, timeNanos, request);
                }
                long firstNanos = generator.getTimeNanos(screen.firstScanId());
                if (control.isAudited(firstNanos, firstNanos + MICROSECONDS.toNanos(screen.scanCount()))) {
                    open.auditedStore = auditChecker.startStore(clientId, timeNanos, request.scans());
                }
            }
        }
        if (clientId != CONTROL_CLIENT_ID) {
            statistics.addSend(sent);
        }
        return open;
    }

    private static void confirmStore(OpenQuery open, long timeNanos) {
        if (open.query != null) {
            open.query.confirmStore(timeNanos);
        }
        if (open.store != null) {
            open.store.confirm(timeNanos);
        }
        if (open.auditedStore != null) {
            open.auditedStore.confirm(timeNanos);
        }
    }

    /** Counts a query without an outcome as a timeout that was not prompt. The checker reports it as a violation. */
    private void countLostQuery(OpenQuery open) {
        Query query = open.sent.query();
        long timeNanos = query.scheduledNanos() + query.deadlineNanos() + SECONDS.toNanos(1);
        statistics.addFailure(
                open.sent,
                new Event.QueryFailed(
                        timeNanos, open.sent.queryId(), ErrorCode.DEADLINE_EXCEEDED, "the client gave no outcome"));
    }
}
