package io.shunt.protocol.codec;

import io.shunt.api.ErrorCode;
import io.shunt.api.OnScoreError;
import io.shunt.api.RecallJob;
import io.shunt.api.RecallJobRequest;
import io.shunt.api.ShuntException;
import io.shunt.protocol.wire.RecallCheckpoint;
import io.shunt.protocol.wire.RecallJobRecord;
import io.shunt.protocol.wire.RecallJobSpec;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;

/** Converts recall jobs to and from their wire form. */
public final class RecallJobCodec {
    /** The progress of a job that has not succeeded stays below 1 when it is rounded to percent. */
    private static final double MAX_UNFINISHED_PROGRESS = 0.99;

    private RecallJobCodec() {}

    public static String formatId(long id) {
        return HexFormat.of().toHexDigits(id);
    }

    /** Throws {@code NOT_FOUND} if no job can have this id. */
    public static long parseId(String recallId) {
        if (!recallId.matches("[0-9a-f]{16}")) {
            throw new ShuntException(ErrorCode.NOT_FOUND, "recall_id is malformed, expected 16 hexadecimal digits");
        }
        return HexFormat.fromHexDigitsToLong(recallId);
    }

    public static ShuntException createUnknownJobError(long id) {
        return new ShuntException(
                ErrorCode.NOT_FOUND, "recall_id=%s is unknown, or newer jobs have replaced it".formatted(formatId(id)));
    }

    public static RecallJobSpec encodeRequest(RecallJobRequest request) {
        RecallJobSpec.Builder spec = RecallJobSpec.newBuilder()
                .setIncludeScans(request.includeScans())
                .setListFailedRows(request.onScoreError() == OnScoreError.LIST)
                .setIgnoresScorerChange(request.ignoresScorerChange())
                .setMatchDetails(request.matchDetails());
        if (request.sinceVersion() != null) {
            spec.setSinceVersion(request.sinceVersion());
        }
        if (request.sinceScorerDigest() != null) {
            if (!request.sinceScorerDigest().matches("[0-9a-fA-F]{16}")) {
                throw ShuntException.invalidArgument(
                        "since_scorer_digest is malformed, expected 16 hexadecimal digits");
            }
            spec.setSinceScorerDigest(HexFormat.fromHexDigitsToLong(request.sinceScorerDigest()));
        }
        if (request.from() != null) {
            spec.setFrom(ScanCodec.encodeTime(request.from()));
        }
        if (request.to() != null) {
            spec.setTo(ScanCodec.encodeTime(request.to()));
        }
        if (request.stations() != null) {
            if (request.stations().isEmpty()) {
                throw ShuntException.invalidArgument(
                        "stations is empty, expected at least one; omit it to read all stations");
            }
            spec.addAllStations(request.stations().stream().distinct().toList());
        }
        return spec.build();
    }

    public static RecallJob decodeJob(RecallJobRecord job) {
        return new RecallJob(
                formatId(job.getId()),
                RecallJob.State.valueOf(job.getState().name()),
                computeProgress(job),
                job.getAuthor(),
                Instant.ofEpochMilli(job.getCreatedAtMillis()),
                decodeRequest(job.getSpec()),
                job.getSnapshot().getRuleVersion(),
                HexFormat.of().toHexDigits(job.getSnapshot().getScorerDigest()),
                job.getCheckpoint().getRowCount(),
                job.getCheckpoint().getListedRowCount(),
                job.hasFailure() ? Failures.toException(job.getFailure()).getCode() : null,
                job.hasFailure() ? job.getFailure().getMessage() : job.getStallReason());
    }

    private static RecallJobRequest decodeRequest(RecallJobSpec spec) {
        return new RecallJobRequest(
                spec.hasSinceVersion() ? spec.getSinceVersion() : null,
                spec.hasSinceScorerDigest() ? HexFormat.of().toHexDigits(spec.getSinceScorerDigest()) : null,
                spec.hasFrom() ? ScanCodec.decodeTime(spec.getFrom()) : null,
                spec.hasTo() ? ScanCodec.decodeTime(spec.getTo()) : null,
                spec.getStationsCount() == 0 ? null : List.copyOf(spec.getStationsList()),
                spec.getIncludeScans(),
                spec.getListFailedRows() ? OnScoreError.LIST : OnScoreError.FAIL,
                spec.getIgnoresScorerChange(),
                spec.getMatchDetails());
    }

    private static double computeProgress(RecallJobRecord job) {
        if (job.getState() == RecallJobRecord.State.SUCCEEDED) {
            return 1;
        }
        long endSecond = job.getCreatedAtMillis() / 1_000;
        if (job.getSpec().hasTo()) {
            endSecond = Math.min(endSecond, job.getSpec().getTo().getEpochSecond());
        }
        double finishedGroupCount = job.getGroupCount() - job.getCheckpoint().getUnfinishedGroupsCount();
        for (RecallCheckpoint.GroupPosition group : job.getCheckpoint().getUnfinishedGroupsList()) {
            double readSeconds = group.getUnreadSlicesCount() == 0
                    ? 0
                    : (double) (group.getUnreadSlices(0).getFrom().getEpochSecond() - group.getFirstSecond());
            finishedGroupCount += Math.min(1, readSeconds / (double) Math.max(1, endSecond - group.getFirstSecond()));
        }
        return Math.min(MAX_UNFINISHED_PROGRESS, finishedGroupCount / Math.max(1, job.getGroupCount()));
    }
}
