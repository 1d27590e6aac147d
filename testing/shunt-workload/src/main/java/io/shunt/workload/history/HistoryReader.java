package io.shunt.workload.history;

import static io.shunt.workload.history.HistoryFormat.ROW_ENCODINGS;
import static io.shunt.workload.history.HistoryFormat.TAGS;
import static io.shunt.workload.history.HistoryFormat.VERDICTS;

import com.google.protobuf.CodedInputStream;
import io.shunt.api.ErrorCode;
import io.shunt.api.FailedRow;
import io.shunt.api.QueryResult;
import io.shunt.api.ResultRow;
import io.shunt.api.RowKey;
import io.shunt.api.Rule;
import io.shunt.api.RuleSet;
import io.shunt.api.Verdict;
import io.shunt.protocol.codec.RuleCodec;
import io.shunt.protocol.wire.RuleRecord;
import io.shunt.workload.generator.Query;
import io.shunt.workload.generator.ScanGenerator;
import io.shunt.workload.history.HistoryFormat.RowEncoding;
import io.shunt.workload.history.HistoryFormat.Tag;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.function.LongFunction;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** Reads what a {@link HistoryWriter} wrote. A truncated or corrupt file raises an {@link UncheckedIOException}. */
public final class HistoryReader implements Iterator<Event>, Closeable {

    private final String name;
    private final RowPredictor predictor;
    private final ScanGenerator generator;
    private final InputStream stream;
    private final CodedInputStream input;
    private long timeNanos;
    private long lastQueryId = -1;
    private String scorerDigest = "";
    private @Nullable Event nextEvent;

    /** {@code name} identifies the source in error messages. */
    public HistoryReader(InputStream source, String name, RowPredictor predictor) throws IOException {
        this.name = name;
        this.predictor = predictor;
        generator = predictor.getGenerator();
        try {
            stream = new GZIPInputStream(source, HistoryFormat.BUFFER_BYTES);
            input = CodedInputStream.newInstance(stream, HistoryFormat.BUFFER_BYTES);
            if (!input.readString().equals(HistoryFormat.HEADER)) {
                throw new IOException("expected header=" + HistoryFormat.HEADER);
            }
            nextEvent = readEvent();
        } catch (IOException e) {
            source.close();
            throw describeFailure(e);
        }
    }

    @Override
    public boolean hasNext() {
        return nextEvent != null;
    }

    @Override
    public Event next() {
        Event event = nextEvent;
        if (event == null) {
            throw new NoSuchElementException();
        }
        try {
            nextEvent = readEvent();
        } catch (IOException | IndexOutOfBoundsException e) {
            throw new UncheckedIOException(describeFailure(e));
        }
        return event;
    }

    @Override
    public void close() throws IOException {
        stream.close();
    }

    private IOException describeFailure(Exception cause) {
        return new IOException(name + " is not a complete history: " + cause.getMessage(), cause);
    }

    private @Nullable Event readEvent() throws IOException {
        input.resetSizeCounter();
        Tag tag = TAGS.get(input.readEnum());
        timeNanos += tag == Tag.END ? 0 : readNumber();
        return switch (tag) {
            case END -> {
                // Reading to the end verifies the checksum.
                if (!input.isAtEnd()) {
                    throw new IOException("data follows the end tag");
                }
                yield null;
            }
            case SCREEN_SENT, SWEEP_SENT -> new Event.QuerySent(timeNanos, ++lastQueryId, readQuery(tag));
            case QUERY_ANSWERED -> new Event.QueryAnswered(timeNanos, readQueryId(), readResult(), input.readBool());
            case QUERY_FAILED ->
                new Event.QueryFailed(
                        timeNanos, readQueryId(), ErrorCode.valueOf(input.readString()), input.readString());
            case STORE_CONFIRMED -> new Event.StoreConfirmed(timeNanos, readQueryId());
            case CHANGE_SENT -> new Event.ChangeSent(timeNanos, readCount());
            case CHANGE_ACKNOWLEDGED -> new Event.ChangeAcknowledged(timeNanos, readCount(), readNumber());
            case RULES_READ -> new Event.RulesRead(timeNanos, readNumber(), readRuleSet());
        };
    }

    private Query readQuery(Tag tag) throws IOException {
        int classIndex = readCount();
        long scheduledNanos = timeNanos - readNumber();
        long deadlineNanos = readNumber();
        if (tag == Tag.SCREEN_SENT) {
            long firstScanId = generator.getScanId(0, scheduledNanos) + readNumber();
            return new Query.Screen(
                    classIndex, scheduledNanos, deadlineNanos, firstScanId, readCount(), input.readBool());
        }
        long fromNanos = timeNanos + readNumber();
        long toNanos = timeNanos + readNumber();
        BitSet stationIndexes = BitSet.valueOf(input.readByteArray());
        long maxWeightG = readNumber();
        return new Query.Sweep(
                classIndex,
                scheduledNanos,
                deadlineNanos,
                fromNanos,
                toNanos,
                stationIndexes,
                maxWeightG < 0 ? null : maxWeightG);
    }

    private QueryResult readResult() throws IOException {
        long ruleVersion = readNumber();
        long rowCount = readNumber();
        int replanCount = readCount();
        scorerDigest = input.readBool() ? input.readString() : scorerDigest;
        List<FailedRow> failedRows = new ArrayList<>();
        for (int remainingCount = readCount(); remainingCount > 0; remainingCount--) {
            failedRows.add(new FailedRow(
                    readRowKey(),
                    input.readString(),
                    input.readString(),
                    input.readString(),
                    input.readString(),
                    input.readString()));
        }
        Map<Verdict, Long> verdictCounts =
                Map.of(Verdict.CLEAR, readNumber(), Verdict.INSPECT, readNumber(), Verdict.BLOCK, readNumber());
        Map<String, Long> ruleCounts = readNumbers(Long::valueOf);
        List<ResultRow> rows = new ArrayList<>();
        long scanId = generator.getScanId(0, timeNanos);
        for (int remainingCount = readCount(); remainingCount > 0; remainingCount--) {
            RowEncoding encoding = ROW_ENCODINGS.get(input.readEnum());
            if (encoding == RowEncoding.PREDICTED) {
                scanId += readNumber();
                rows.add(predictor.predictRow(scanId));
                continue;
            }
            Verdict verdict = VERDICTS.get(readCount());
            List<String> ruleIds = readTexts();
            if (encoding == RowEncoding.OWN_VERDICT) {
                scanId += readNumber();
                rows.add(predictor.predictRow(scanId, verdict, ruleIds));
            } else {
                rows.add(new ResultRow(
                        readRowKey(),
                        input.readString(),
                        input.readString(),
                        input.readString(),
                        verdict,
                        ruleIds,
                        readNumbers(Math::toIntExact),
                        /* scan= */ null,
                        /* previousVerdict= */ null,
                        readTexts(),
                        input.readBool(),
                        List.of()));
            }
        }
        return new QueryResult(
                "",
                ruleVersion,
                rowCount,
                replanCount,
                verdictCounts,
                ruleCounts,
                rows,
                null,
                scorerDigest,
                failedRows);
    }

    private List<String> readTexts() throws IOException {
        List<String> texts = new ArrayList<>();
        for (int remainingCount = readCount(); remainingCount > 0; remainingCount--) {
            texts.add(input.readString());
        }
        return texts;
    }

    private RowKey readRowKey() throws IOException {
        return new RowKey(input.readFixed64(), input.readFixed64());
    }

    private RuleSet readRuleSet() throws IOException {
        long version = readNumber();
        List<Rule> rules = new ArrayList<>();
        for (int remainingCount = readCount(); remainingCount > 0; remainingCount--) {
            rules.add(RuleCodec.decode(RuleRecord.parseFrom(input.readBytes())));
        }
        return new RuleSet(version, rules);
    }

    private <T> Map<String, T> readNumbers(LongFunction<T> convert) throws IOException {
        Map<String, T> numbers = new HashMap<>();
        for (int remainingCount = readCount(); remainingCount > 0; remainingCount--) {
            numbers.put(input.readString(), convert.apply(readNumber()));
        }
        return numbers;
    }

    private long readQueryId() throws IOException {
        return lastQueryId - readNumber();
    }

    private int readCount() throws IOException {
        return (int) readNumber();
    }

    private long readNumber() throws IOException {
        return input.readSInt64();
    }
}
