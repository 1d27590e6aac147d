package io.shunt.workload.history;

import static io.shunt.workload.TestWorkloads.MILLISECOND;
import static io.shunt.workload.TestWorkloads.createGenerator;
import static io.shunt.workload.TestWorkloads.listQueries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.ErrorCode;
import io.shunt.api.FailedRow;
import io.shunt.api.QueryResult;
import io.shunt.api.ResultRow;
import io.shunt.api.RowKey;
import io.shunt.api.RuleSet;
import io.shunt.api.Verdict;
import io.shunt.workload.TestHistories;
import io.shunt.workload.Workload;
import io.shunt.workload.generator.Query;
import io.shunt.workload.generator.ScanGenerator;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HistoryFileTest {
    private final ScanGenerator generator =
            createGenerator("duration_s=1", "rules.hit_rate=0.1", "queries[1].selectivity=[0.5, 1]");
    private final TestHistories history = new TestHistories(generator);

    @Test
    void restoresEveryKindOfEvent() throws IOException {
        history.addEvent(new Event.ChangeSent(-Workload.FOREVER_NANOS, 0));
        history.addEvent(new Event.ChangeAcknowledged(5, 0, 1));
        history.addEvent(new Event.RulesRead(9, 7, new RuleSet(1, history.getRules())));
        history.addEvent(new Event.StoreConfirmed(0, 3));
        for (Query query : listQueries(generator, 0, 1)) {
            switch (query) {
                case Query.Screen screen ->
                    history.addAnswer(screen, 9 * MILLISECOND, screen.createScans(generator), screen.scanCount() > 1);
                case Query.Sweep sweep -> history.addFailure(sweep, 400 * MILLISECOND, ErrorCode.OVERLOADED);
            }
        }
        assertThat(readEvents(writeEvents(history.getEvents()))).isEqualTo(history.getEvents());
    }

    @Test
    void keepsEachWrongFieldOfARow() throws IOException {
        ResultRow row =
                history.createResult(List.of(generator.createScan(42))).rows().getFirst();
        List<ResultRow> rows = List.of(
                new ResultRow(
                        new RowKey(1, 2),
                        row.station(),
                        row.id(),
                        row.parcel(),
                        row.verdict(),
                        row.ruleIds(),
                        row.scores()),
                new ResultRow(
                        row.rowKey(), "other", row.id(), row.parcel(), row.verdict(), row.ruleIds(), row.scores()),
                new ResultRow(
                        row.rowKey(), row.station(), "other", row.parcel(), row.verdict(), row.ruleIds(), row.scores()),
                new ResultRow(
                        row.rowKey(), row.station(), row.id(), "LF042", row.verdict(), row.ruleIds(), row.scores()),
                new ResultRow(
                        row.rowKey(), row.station(), row.id(), row.parcel(), Verdict.BLOCK, List.of(), row.scores()),
                new ResultRow(
                        row.rowKey(), row.station(), row.id(), row.parcel(), Verdict.CLEAR, List.of("a"), row.scores()),
                new ResultRow(
                        row.rowKey(),
                        row.station(),
                        row.id(),
                        row.parcel(),
                        row.verdict(),
                        row.ruleIds(),
                        Map.of("risk", -1)),
                new ResultRow(
                        row.rowKey(),
                        row.station(),
                        row.id(),
                        row.parcel(),
                        row.verdict(),
                        row.ruleIds(),
                        row.scores(),
                        null,
                        null,
                        List.of("trial"),
                        true,
                        List.of()),
                row,
                row);
        Map<Verdict, Long> verdictCounts = Map.of(Verdict.CLEAR, 1L, Verdict.INSPECT, 2L, Verdict.BLOCK, 3L);
        List<Event> events = List.of(new Event.QueryAnswered(
                0,
                0,
                new QueryResult(
                        "",
                        4,
                        5,
                        6,
                        verdictCounts,
                        Map.of("b", 7L),
                        rows,
                        null,
                        "00000000000000ab",
                        List.of(new FailedRow(new RowKey(8, 9), "intake-1", "2", "LF3", "risk", "timeout"))),
                true));
        assertThat(readEvents(writeEvents(events))).isEqualTo(events);
    }

    @Test
    void refusesATruncatedFile() throws IOException {
        byte[] bytes = writeEvents(List.of(new Event.ChangeSent(1, 2), new Event.ChangeAcknowledged(3, 2, 4)));
        for (int length = 0; length < bytes.length; length++) {
            byte[] truncated = Arrays.copyOf(bytes, length);
            assertThatThrownBy(() -> readEvents(truncated)).hasMessageContaining("test is not a complete history");
        }
    }

    private byte[] writeEvents(List<Event> events) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var writer = new HistoryWriter(bytes, new RowPredictor(generator))) {
            events.forEach(writer);
        }
        return bytes.toByteArray();
    }

    private List<Event> readEvents(byte[] bytes) throws IOException {
        List<Event> events = new ArrayList<>();
        try (var reader = new HistoryReader(new ByteArrayInputStream(bytes), "test", new RowPredictor(generator))) {
            reader.forEachRemaining(events::add);
        }
        return events;
    }
}
