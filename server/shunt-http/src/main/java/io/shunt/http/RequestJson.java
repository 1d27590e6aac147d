package io.shunt.http;

import io.shunt.api.Conditions;
import io.shunt.api.Limits;
import io.shunt.api.OnScoreError;
import io.shunt.api.RecallJobRequest;
import io.shunt.api.RecallRequest;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.api.SweepRequest;
import io.shunt.json.JsonInput;
import io.shunt.json.ScanJson;
import io.shunt.rules.RuleValidator;
import io.shunt.rules.format.RuleJson;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the request bodies of the query, store and rule change routes. */
final class RequestJson {
    static final Duration DEFAULT_DEADLINE = Duration.ofSeconds(30);
    private static final int MAX_STATION_COUNT = 100_000;

    private RequestJson() {}

    /** Reads the body of {@code /v1/screen}, or that of {@code /v1/scans}, which has none of the options of a query. */
    static ScreenRequest readScans(JsonInput input, boolean isQuery) {
        List<Scan> scans = null;
        OnScoreError onScoreError = OnScoreError.FAIL;
        Duration deadline = DEFAULT_DEADLINE;
        boolean explain = false;
        boolean matchDetails = false;
        input.beginObject();
        for (String field = input.nextField(); field != null; field = input.nextField()) {
            switch (field) {
                case "scans" -> scans = input.readList(Limits.MAX_SCANS_PER_REQUEST, ScanJson::read);
                case "deadline_ms" -> deadline = readDeadline(input);
                case String name when name.equals("explain") && isQuery -> explain = input.readBoolean();
                case String name when name.equals("match_details") && isQuery -> matchDetails = input.readBoolean();
                case String name
                when name.equals("on_score_error") && isQuery -> onScoreError = readOnScoreError(input);
                default -> throw input.createUnknownFieldError();
            }
        }
        return new ScreenRequest(input.requireField("scans", scans), deadline, explain, onScoreError, matchDetails);
    }

    static SweepRequest readSweep(JsonInput input) {
        Instant from = null;
        Instant to = null;
        List<String> stations = null;
        Conditions where = null;
        boolean includeAll = false;
        boolean includeScans = false;
        OnScoreError onScoreError = OnScoreError.FAIL;
        Duration deadline = DEFAULT_DEADLINE;
        boolean explain = false;
        boolean matchDetails = false;
        String scorerDigest = null;
        input.beginObject();
        for (String field = input.nextField(); field != null; field = input.nextField()) {
            switch (field) {
                case "from" -> from = input.readTime();
                case "to" -> to = input.readTime();
                case "stations" -> stations = input.readList(MAX_STATION_COUNT, JsonInput::readRequiredString);
                case "where" -> where = input.readOptional(RuleJson::readConditions);
                case "include_scans" -> includeScans = input.readBoolean();
                case "include" ->
                    includeAll = switch (input.readString()) {
                        case null -> false;
                        case "flagged" -> false;
                        case "all" -> true;
                        default -> throw input.createTypeError("\"flagged\" or \"all\"");
                    };
                case "deadline_ms" -> deadline = readDeadline(input);
                case "scorer_digest" -> scorerDigest = input.readString();
                case "explain" -> explain = input.readBoolean();
                case "match_details" -> matchDetails = input.readBoolean();
                case "on_score_error" -> onScoreError = readOnScoreError(input);
                default -> throw input.createUnknownFieldError();
            }
        }
        return new SweepRequest(
                input.requireField("from", from),
                input.requireField("to", to),
                stations,
                where,
                includeAll,
                deadline,
                explain,
                includeScans,
                onScoreError,
                matchDetails,
                scorerDigest);
    }

    static RecallRequest readRecall(JsonInput input) {
        Long sinceVersion = null;
        boolean ignoresScorerChange = false;
        Instant from = null;
        Instant to = null;
        List<String> stations = null;
        boolean includeScans = false;
        OnScoreError onScoreError = OnScoreError.FAIL;
        Duration deadline = DEFAULT_DEADLINE;
        boolean explain = false;
        boolean matchDetails = false;
        input.beginObject();
        for (String field = input.nextField(); field != null; field = input.nextField()) {
            switch (field) {
                case "since_version" -> sinceVersion = input.readLong();
                case "ignore_scorer_change" -> ignoresScorerChange = input.readBoolean();
                case "from" -> from = input.readTime();
                case "to" -> to = input.readTime();
                case "stations" -> stations = input.readList(MAX_STATION_COUNT, JsonInput::readRequiredString);
                case "include_scans" -> includeScans = input.readBoolean();
                case "deadline_ms" -> deadline = readDeadline(input);
                case "explain" -> explain = input.readBoolean();
                case "match_details" -> matchDetails = input.readBoolean();
                case "on_score_error" -> onScoreError = readOnScoreError(input);
                default -> throw input.createUnknownFieldError();
            }
        }
        return new RecallRequest(
                input.requireField("since_version", sinceVersion),
                from,
                to,
                stations,
                deadline,
                explain,
                includeScans,
                onScoreError,
                /* proposal= */ null,
                // HTTP promises no order among overlapping results, and a gateway's client also serves screens.
                /* allowsOlderVersion= */ true,
                ignoresScorerChange,
                matchDetails);
    }

    static RecallJobRequest readRecallJob(JsonInput input) {
        Long sinceVersion = null;
        String sinceScorerDigest = null;
        Instant from = null;
        Instant to = null;
        List<String> stations = null;
        boolean includeScans = false;
        OnScoreError onScoreError = OnScoreError.FAIL;
        boolean ignoresScorerChange = false;
        boolean matchDetails = false;
        input.beginObject();
        for (String field = input.nextField(); field != null; field = input.nextField()) {
            switch (field) {
                case "since_version" -> sinceVersion = input.readLong();
                case "since_scorer_digest" -> sinceScorerDigest = input.readText();
                case "from" -> from = input.readTime();
                case "to" -> to = input.readTime();
                case "stations" -> stations = input.readList(MAX_STATION_COUNT, JsonInput::readRequiredString);
                case "include_scans" -> includeScans = input.readBoolean();
                case "on_score_error" -> onScoreError = readOnScoreError(input);
                case "ignore_scorer_change" -> ignoresScorerChange = input.readBoolean();
                case "match_details" -> matchDetails = input.readBoolean();
                default -> throw input.createUnknownFieldError();
            }
        }
        return new RecallJobRequest(
                sinceVersion,
                sinceScorerDigest,
                from,
                to,
                stations,
                includeScans,
                onScoreError,
                ignoresScorerChange,
                matchDetails);
    }

    record ScheduledChange(RuleChange change, @Nullable Instant activateAt) {}

    static RuleChange readRuleChange(JsonInput input) {
        return readChange(input, /* isProposal= */ false).change();
    }

    static ScheduledChange readChange(JsonInput input, boolean isProposal) {
        Instant activateAt = null;
        List<Rule> upsert = null;
        List<String> delete = null;
        boolean replaceAll = false;
        String source = null;
        String baseDigest = null;
        Long revertVersion = null;
        Long rollbackVersion = null;
        String comment = null;
        Long baseVersion = null;
        String idempotencyKey = null;
        boolean allowMassDelete = false;
        boolean recall = false;
        input.beginObject();
        for (String field = input.nextField(); field != null; field = input.nextField()) {
            switch (field) {
                case "upsert" -> upsert = input.readList(Limits.MAX_RULE_COUNT, RuleJson::readRule);
                case "delete" -> delete = input.readList(Limits.MAX_RULE_COUNT, JsonInput::readRequiredString);
                case "replace_all" -> replaceAll = input.readBoolean();
                case "source" -> source = input.readString();
                case "base_digest" -> baseDigest = input.readText();
                case "revert_version" -> revertVersion = input.readLong();
                case "rollback_version" -> rollbackVersion = input.readLong();
                case "comment" -> comment = input.readString();
                case "base_version" -> {
                    baseVersion = input.readLong();
                    if (baseVersion != null && baseVersion < 0) {
                        throw input.createTypeError("a version, or 0 for an empty catalog");
                    }
                }
                case "idempotency_key" -> idempotencyKey = input.readText();
                case "allow_mass_delete" -> allowMassDelete = input.readBoolean();
                case "activate_at" -> {
                    if (!isProposal) {
                        throw input.createError("only POST /v1/rules/proposals takes this field");
                    }
                    activateAt = input.readTime();
                }
                case "recall" -> recall = input.readBoolean();
                default -> throw input.createUnknownFieldError();
            }
        }
        if (source != null) {
            RuleValidator.validateSource(source);
        }
        List<RuleChange.Kind> kinds = new ArrayList<>();
        if (replaceAll) {
            kinds.add(new RuleChange.Replacement(source == null ? "" : source, baseDigest == null ? "" : baseDigest));
        } else if (source != null || baseDigest != null) {
            throw input.createError("source and base_digest require replace_all");
        }
        if (revertVersion != null) {
            kinds.add(new RuleChange.Revert(revertVersion));
        }
        if (rollbackVersion != null) {
            kinds.add(new RuleChange.Rollback(rollbackVersion));
        }
        if (kinds.size() > 1) {
            throw input.createError("expected at most one of replace_all, revert_version and rollback_version");
        }
        var change = new RuleChange(
                upsert == null ? List.of() : upsert,
                delete == null ? List.of() : delete,
                kinds.isEmpty() ? new RuleChange.Edit() : kinds.getFirst(),
                comment == null ? "" : comment,
                baseVersion,
                idempotencyKey,
                allowMassDelete,
                recall);
        return new ScheduledChange(change, activateAt);
    }

    private static OnScoreError readOnScoreError(JsonInput input) {
        return switch (input.readString()) {
            case null -> OnScoreError.FAIL;
            case "fail" -> OnScoreError.FAIL;
            case "list" -> OnScoreError.LIST;
            default -> throw input.createTypeError("\"fail\" or \"list\"");
        };
    }

    private static Duration readDeadline(JsonInput input) {
        Double millis = input.readDouble();
        if (millis == null) {
            return DEFAULT_DEADLINE;
        }
        if (!(millis > 0 && millis <= (double) Limits.MAX_DEADLINE.toMillis())) {
            throw input.createTypeError("over 0 and at most " + Limits.MAX_DEADLINE.toMillis());
        }
        return Duration.ofNanos((long) Math.ceil(millis * 1e6));
    }
}
