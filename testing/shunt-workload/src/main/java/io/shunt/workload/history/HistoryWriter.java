package io.shunt.workload.history;

import static io.shunt.workload.history.HistoryFormat.ROW_ENCODINGS;
import static io.shunt.workload.history.HistoryFormat.TAGS;
import static io.shunt.workload.history.HistoryFormat.VERDICTS;

import com.google.protobuf.CodedOutputStream;
import io.shunt.api.FailedRow;
import io.shunt.api.QueryResult;
import io.shunt.api.ResultRow;
import io.shunt.api.RowKey;
import io.shunt.api.Rule;
import io.shunt.api.Verdict;
import io.shunt.protocol.codec.RuleCodec;
import io.shunt.workload.generator.Query;
import io.shunt.workload.generator.ScanGenerator;
import io.shunt.workload.history.HistoryFormat.RowEncoding;
import io.shunt.workload.history.HistoryFormat.Tag;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** Writes the history of one client in the {@link HistoryFormat}. Not thread-safe. */
public final class HistoryWriter implements Consumer<Event>, Closeable {
    private final RowPredictor predictor;
    private final ScanGenerator generator;
    private final OutputStream stream;
    private final CodedOutputStream output;
    private long timeNanos;
    private long lastQueryId = -1;
    private String scorerDigest = "";

    public HistoryWriter(OutputStream destination, RowPredictor predictor) throws IOException {
        this.predictor = predictor;
        generator = predictor.getGenerator();
        stream = new GZIPOutputStream(destination, HistoryFormat.BUFFER_BYTES) {
            {
                def.setLevel(Deflater.BEST_SPEED);
            }
        };
        output = CodedOutputStream.newInstance(stream, HistoryFormat.BUFFER_BYTES);
        output.writeStringNoTag(HistoryFormat.HEADER);
    }

    @Override
    public void accept(Event event) {
        try {
            writeEvent(event);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        try (stream) {
            output.writeEnumNoTag(TAGS.indexOf(Tag.END));
            output.flush();
        }
    }

    private void writeEvent(Event event) throws IOException {
        switch (event) {
            case Event.QuerySent sent -> {
                writeHeader(sent.query() instanceof Query.Screen ? Tag.SCREEN_SENT : Tag.SWEEP_SENT, event);
                lastQueryId = sent.queryId();
                writeQuery(sent.query());
            }
            case Event.QueryAnswered answered -> {
                writeHeader(Tag.QUERY_ANSWERED, event);
                writeNumber(lastQueryId - answered.queryId());
                writeResult(answered.result());
                output.writeBoolNoTag(answered.isStored());
            }
            case Event.QueryFailed failed -> {
                writeHeader(Tag.QUERY_FAILED, event);
                writeNumber(lastQueryId - failed.queryId());
                output.writeStringNoTag(failed.code().name());
                output.writeStringNoTag(failed.message());
            }
            case Event.StoreConfirmed confirmed -> {
                writeHeader(Tag.STORE_CONFIRMED, event);
                writeNumber(lastQueryId - confirmed.queryId());
            }
            case Event.ChangeSent sent -> {
                writeHeader(Tag.CHANGE_SENT, event);
                writeNumber(sent.changeIndex());
            }
            case Event.ChangeAcknowledged acknowledged -> {
                writeHeader(Tag.CHANGE_ACKNOWLEDGED, event);
                writeNumber(acknowledged.changeIndex());
                writeNumber(acknowledged.version());
            }
            case Event.RulesRead read -> {
                writeHeader(Tag.RULES_READ, event);
                writeNumber(read.startNanos());
                writeNumber(read.rules().version());
                writeNumber(read.rules().rules().size());
                for (Rule rule : read.rules().rules()) {
                    output.writeBytesNoTag(RuleCodec.encode(rule).toByteString());
                }
            }
        }
    }

    private void writeHeader(Tag tag, Event event) throws IOException {
        output.writeEnumNoTag(TAGS.indexOf(tag));
        writeNumber(event.timeNanos() - timeNanos);
        timeNanos = event.timeNanos();
    }

    private void writeQuery(Query query) throws IOException {
        writeNumber(query.classIndex());
        writeNumber(timeNanos - query.scheduledNanos());
        writeNumber(query.deadlineNanos());
        switch (query) {
            case Query.Screen screen -> {
                writeNumber(screen.firstScanId() - generator.getScanId(0, screen.scheduledNanos()));
                writeNumber(screen.scanCount());
                output.writeBoolNoTag(screen.isResend());
            }
            case Query.Sweep sweep -> {
                writeNumber(sweep.fromNanos() - timeNanos);
                writeNumber(sweep.toNanos() - timeNanos);
                output.writeByteArrayNoTag(sweep.stationIndexes().toByteArray());
                writeNumber(Objects.requireNonNullElse(sweep.maxWeightG(), -1L));
            }
        }
    }

    private void writeResult(QueryResult result) throws IOException {
        writeNumber(result.ruleVersion());
        writeNumber(result.rowCount());
        writeNumber(result.replanCount());
        boolean isNewDigest = !result.scorerDigest().equals(scorerDigest);
        output.writeBoolNoTag(isNewDigest);
        if (isNewDigest) {
            scorerDigest = result.scorerDigest();
            output.writeStringNoTag(scorerDigest);
        }
        writeNumber(result.failedRows().size());
        for (FailedRow row : result.failedRows()) {
            writeKeyAndTexts(row.rowKey(), row.station(), row.id(), row.parcel(), row.scorer(), row.message());
        }
        for (Verdict verdict : Verdict.values()) {
            writeNumber(result.verdictCounts().getOrDefault(verdict, 0L));
        }
        writeNumbers(result.ruleCounts());
        writeNumber(result.rows().size());
        long previousScanId = generator.getScanId(0, timeNanos);
        for (ResultRow row : result.rows()) {
            long scanId = generator.findScanId(row.parcel());
            RowEncoding encoding = chooseEncoding(row, scanId);
            output.writeEnumNoTag(ROW_ENCODINGS.indexOf(encoding));
            if (encoding != RowEncoding.PREDICTED) {
                writeNumber(VERDICTS.indexOf(row.verdict()));
                writeTexts(row.ruleIds());
            }
            if (encoding == RowEncoding.LITERAL) {
                writeKeyAndTexts(row.rowKey(), row.station(), row.id(), row.parcel());
                writeNumbers(row.scores());
                writeTexts(row.shadowRuleIds());
                output.writeBoolNoTag(row.isShadowTruncated());
            } else {
                writeNumber(scanId - previousScanId);
                previousScanId = scanId;
            }
        }
    }

    private RowEncoding chooseEncoding(ResultRow row, long scanId) {
        if (scanId < 0 || !row.equals(predictor.predictRow(scanId, row.verdict(), row.ruleIds()))) {
            return RowEncoding.LITERAL;
        }
        return row.verdict() == Verdict.CLEAR && row.ruleIds().isEmpty()
                ? RowEncoding.PREDICTED
                : RowEncoding.OWN_VERDICT;
    }

    private void writeKeyAndTexts(RowKey key, String... texts) throws IOException {
        output.writeFixed64NoTag(key.high());
        output.writeFixed64NoTag(key.low());
        for (String text : texts) {
            output.writeStringNoTag(text);
        }
    }

    private void writeTexts(List<String> texts) throws IOException {
        writeNumber(texts.size());
        for (String text : texts) {
            output.writeStringNoTag(text);
        }
    }

    private void writeNumbers(Map<String, ? extends Number> numbers) throws IOException {
        writeNumber(numbers.size());
        for (Map.Entry<String, ? extends Number> entry : numbers.entrySet()) {
            output.writeStringNoTag(entry.getKey());
            writeNumber(entry.getValue().longValue());
        }
    }

    private void writeNumber(long number) throws IOException {
        output.writeSInt64NoTag(number);
    }
}
