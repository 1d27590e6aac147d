package io.shunt.json;

import io.shunt.api.RecallJob;
import io.shunt.api.RecallJobPage;
import io.shunt.api.RecallJobRequest;
import java.util.Locale;
import tools.jackson.core.JsonGenerator;

/** The JSON form of recall jobs. */
public final class RecallJobJson {
    private RecallJobJson() {}

    public static String formatState(RecallJob.State state) {
        return state.name().toLowerCase(Locale.ROOT);
    }

    public static void writeJob(JsonGenerator json, RecallJob job) {
        json.writeStartObject();
        writeJobFields(json, job);
        json.writeEndObject();
    }

    /** Only a job that has succeeded has the fields of a result. */
    public static void writeJobFields(JsonGenerator json, RecallJob job) {
        json.writeStringProperty("recall_id", job.recallId());
        json.writeStringProperty("state", formatState(job.state()));
        json.writeNumberProperty("progress", Math.round(job.progress() * 1_000) / 1_000.0);
        json.writeStringProperty("author", job.author());
        json.writeStringProperty("created_at", job.createdAt().toString());
        writeRequestFields(json, job.request());
        if (job.state() == RecallJob.State.SUCCEEDED) {
            json.writeNumberProperty("rule_version", job.ruleVersion());
            json.writeStringProperty("scorer_digest", job.scorerDigest());
            json.writeNumberProperty("row_count", job.rowCount());
            json.writeNumberProperty("listed_row_count", job.listedRowCount());
        } else if (job.errorCode() != null) {
            json.writeObjectPropertyStart("error");
            json.writeStringProperty("code", job.errorCode().name());
            json.writeStringProperty("message", job.message());
            json.writeEndObject();
        } else if (!job.message().isEmpty()) {
            json.writeStringProperty("stall_reason", job.message());
        }
    }

    /** Writes the fields of a succeeded job's page, except {@code rows}. */
    public static void writePageFields(JsonGenerator json, RecallJobPage page) {
        writeJobFields(json, page.job());
        if (page.cursor() != null) {
            json.writeStringProperty("cursor", page.cursor());
        }
        JsonOutput.writeArray(json, "failed_rows", page.failedRows(), ResultJson::writeFailedRow);
    }

    private static void writeRequestFields(JsonGenerator json, RecallJobRequest request) {
        if (request.sinceVersion() != null) {
            json.writeNumberProperty("since_version", request.sinceVersion().longValue());
        }
        if (request.sinceScorerDigest() != null) {
            json.writeStringProperty("since_scorer_digest", request.sinceScorerDigest());
        }
        if (request.from() != null) {
            json.writeStringProperty("from", request.from().toString());
        }
        if (request.to() != null) {
            json.writeStringProperty("to", request.to().toString());
        }
        if (request.stations() != null) {
            JsonOutput.writeStrings(json, "stations", request.stations());
        }
    }
}
