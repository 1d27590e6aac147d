package io.shunt.decisionlog.legacy;

import io.shunt.api.Decision;
import io.shunt.api.RuleMatcher.Match;
import io.shunt.api.Scan;
import io.shunt.api.Verdict;
import io.shunt.json.JsonInput;
import io.shunt.json.ResultJson;
import io.shunt.json.ScanJson;
import java.io.ByteArrayInputStream;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Parses the decision records of a log. */
final class RecordDecoder {
    private RecordDecoder() {}

    /** A record has the matching version of its file's header, and a hash of {@code line} as its id. */
    static Decision parseDecision(byte[] line, String coordinator, int fileMatchingVersion) {
        return JsonInput.readDocument(
                new ByteArrayInputStream(line), input -> readDecision(input, line, coordinator, fileMatchingVersion));
    }

    private static Decision readDecision(JsonInput input, byte[] line, String coordinator, int fileMatchingVersion) {
        input.beginObject();
        String type = moveToField(input, "type").readRequiredString();
        Instant at = input.requireField("at", moveToField(input, "at").readTime());
        String queryId = moveToField(input, "query_id").readRequiredString();
        long ruleVersion = input.requireField(
                "rule_version", moveToField(input, "rule_version").readLong());
        String verdictName = moveToField(input, "verdict").readRequiredString();
        Verdict verdict = Arrays.stream(Verdict.values())
                .filter(candidate -> ResultJson.formatVerdict(candidate).equals(verdictName))
                .findFirst()
                .orElseThrow(() -> input.createTypeError("a verdict"));
        List<String> ruleIds = input.requireField(
                "rule_ids", moveToField(input, "rule_ids").readList(Integer.MAX_VALUE, JsonInput::readRequiredString));
        Map<String, Integer> scores = new LinkedHashMap<>();
        moveToField(input, "scores").beginObject();
        for (String scorer = input.nextField(); scorer != null; scorer = input.nextField()) {
            scores.put(scorer, input.requireField(scorer, input.readLong()).intValue());
        }
        String field = input.nextField();
        String scorerDigest = null;
        if ("scorer_digest".equals(field)) {
            scorerDigest = input.readRequiredString();
            field = input.nextField();
        }
        Scan scan = ScanJson.read(requireName(input, field, "scan"), RecordDecoder::readScanTime);
        String decisionId = UUID.nameUUIDFromBytes(line).toString().replace("-", "");
        if (input.nextField() != null) {
            throw input.createUnknownFieldError();
        }
        return new Decision(
                decisionId,
                coordinator,
                type,
                at,
                queryId,
                ruleVersion,
                fileMatchingVersion,
                new Match(verdict, ruleIds),
                scores,
                scorerDigest,
                scan);
    }

    /** A screen judges a scan of any year, and RFC 3339 has only the years 0 to 9999. */
    private static Instant readScanTime(JsonInput input) {
        try {
            return Instant.parse(input.readRequiredString());
        } catch (DateTimeParseException _) {
            throw input.createTypeError("an ISO 8601 time");
        }
    }

    /** The format fixes the order of the fields. */
    private static JsonInput moveToField(JsonInput input, String expectedName) {
        return requireName(input, input.nextField(), expectedName);
    }

    private static JsonInput requireName(JsonInput input, @Nullable String name, String expectedName) {
        if (!expectedName.equals(name)) {
            throw input.createError("expected the field " + expectedName);
        }
        return input;
    }
}
