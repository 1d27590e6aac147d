package io.shunt.http;

import io.shunt.api.QueryResult;
import io.shunt.api.ResultRow;
import io.shunt.json.JsonOutput;
import io.shunt.json.ResultJson;
import io.shunt.protocol.codec.EncodedRows;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Writes a query result as JSON, in parts. */
final class ResultWriter {
    private final QueryResult result;
    private final Iterator<Map.Entry<String, Long>> ruleCounts;
    private final List<ResultRow> rows;
    private final OutputStream target;
    /** Writes everything but the rows, which go to the target directly. */
    private final JsonGenerator json;

    private @Nullable RowTranscoder transcoder;
    /** Writes the rows that the transcoder declines. */
    private @Nullable JsonGenerator rowJson;

    private boolean hasWrittenSummary;
    private int nextIndex;

    ResultWriter(QueryResult result, @Nullable Boolean stored, OutputStream target) {
        this.result = result;
        this.rows = result.rows();
        this.target = target;
        json = JsonOutput.createGenerator(target);
        json.writeStartObject();
        ruleCounts = ResultJson.startSummary(json, result, stored);
    }

    /** Returns whether the summary is complete. */
    private boolean writeRuleCounts() {
        for (int count = 0; count < Reply.ITEMS_PER_PART && ruleCounts.hasNext(); count++) {
            ResultJson.writeRuleCount(json, ruleCounts.next());
        }
        hasWrittenSummary = !ruleCounts.hasNext();
        if (hasWrittenSummary) {
            ResultJson.finishSummary(json, result);
            json.writeArrayPropertyStart("rows");
        }
        json.flush();
        return hasWrittenSummary;
    }

    /** Writes the next part, and returns whether more parts follow. */
    boolean writePart() {
        if (!hasWrittenSummary && !writeRuleCounts()) {
            return true;
        }
        try {
            for (int endIndex = Math.min(rows.size(), nextIndex + Reply.ITEMS_PER_PART);
                    nextIndex < endIndex;
                    nextIndex++) {
                if (nextIndex > 0) {
                    target.write(',');
                }
                if (!tryTranscodeRow(nextIndex)) {
                    writeDecodedRow(rows.get(nextIndex));
                    // Such a row can have megabytes of rule ids.
                    endIndex = nextIndex + 1;
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (nextIndex < rows.size()) {
            return true;
        }
        json.writeEndArray();
        json.writeEndObject();
        json.close();
        if (rowJson != null) {
            rowJson.close();
        }
        return false;
    }

    private boolean tryTranscodeRow(int index) throws IOException {
        if (!(rows instanceof EncodedRows encodedRows)) {
            return false;
        }
        if (transcoder == null) {
            transcoder = new RowTranscoder(encodedRows.getScorerNames());
        }
        return transcoder.tryWriteRow(encodedRows.getEncodedRow(index), target);
    }

    private void writeDecodedRow(ResultRow row) {
        if (rowJson == null) {
            rowJson = JsonOutput.createGenerator(target);
        }
        ResultJson.writeRow(rowJson, row);
        rowJson.flush();
    }
}
