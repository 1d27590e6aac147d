package io.shunt.client;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.OnScoreError;
import io.shunt.api.RecallRequest;
import io.shunt.api.RuleChange;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.api.ShuntException;
import io.shunt.api.SweepRequest;
import io.shunt.protocol.KeptScorerVersions;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.RuleCodec;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.RecallQuery;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.ScreenQuery;
import io.shunt.protocol.wire.StoreRequest;
import io.shunt.protocol.wire.SweepQuery;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes requests on the caller's thread, and throws {@link ShuntException} for one that is past a limit. */
final class Requests {
    private Requests() {}

    static Request encodeScreen(ScreenRequest request, long queryId) {
        validateDeadline(request.deadline());
        return build(Request.newBuilder()
                .setScreen(ScreenQuery.newBuilder()
                        .setQueryId(queryId)
                        .addAllScans(encodeScans(request.scans()))
                        .setListFailedRows(request.onScoreError() == OnScoreError.LIST)
                        .setMatchDetails(request.matchDetails())
                        .setExplain(request.explain())));
    }

    static Request encodeSweep(SweepRequest request, long queryId) {
        validateDeadline(request.deadline());
        if (request.stations() != null && request.stations().isEmpty()) {
            throw ShuntException.invalidArgument(
                    "stations is empty, expected at least one; omit it to sweep all stations");
        }
        SweepQuery.Builder sweep = SweepQuery.newBuilder()
                .setQueryId(queryId)
                .setFrom(ScanCodec.encodeTime(request.from()))
                .setTo(ScanCodec.encodeTime(request.to()))
                .setAllStations(request.stations() == null)
                .setIncludeAll(request.includeAll())
                .setIncludeScans(request.includeScans())
                .setListFailedRows(request.onScoreError() == OnScoreError.LIST)
                .setMatchDetails(request.matchDetails())
                .setExplain(request.explain());
        if (request.stations() != null) {
            // Like a large where, this list would make the coordinator close the connection that other calls share.
            requireAtMost("station_count", request.stations().size(), Limits.MAX_SCANS_PER_REQUEST);
            sweep.addAllStations(request.stations());
        }
        if (request.scorerDigest() != null) {
            sweep.setScorerDigest(KeptScorerVersions.parseDigest(request.scorerDigest()));
        }
        if (request.where() != null) {
            sweep.setWhere(RuleCodec.encode(request.where()));
            requireAtMost("where has byte_count", sweep.getWhere().getSerializedSize(), Limits.MAX_FILTER_BYTES);
        }
        return build(Request.newBuilder().setSweep(sweep));
    }

    static Request encodeRecall(RecallRequest request, long queryId) {
        var sweep = new SweepRequest(
                requireNonNullElse(request.from(), Instant.MIN),
                requireNonNullElse(request.to(), Instant.MAX),
                request.stations(),
                /* where= */ null,
                /* includeAll= */ false,
                request.deadline(),
                request.explain(),
                request.includeScans(),
                request.onScoreError(),
                request.matchDetails());
        RecallQuery.Builder recall = RecallQuery.newBuilder()
                .setSinceVersion(request.sinceVersion())
                .setIgnoresScorerChange(request.ignoresScorerChange())
                .setSkipsExpiredRows(request.from() == null);
        if (request.proposal() != null) {
            if (!(request.proposal().kind() instanceof RuleChange.Edit)) {
                throw ShuntException.invalidArgument(
                        "proposal has kind=%s, expected upserts and deletions; previewRuleChange returns those of any change"
                                .formatted(request.proposal().kind()));
            }
            recall.setProposal(CatalogCodec.encodeChange(request.proposal()).getPayload());
        }
        return build(Request.newBuilder()
                .setSweep(encodeSweep(sweep, queryId).getSweep().toBuilder().setRecall(recall)));
    }

    static Request encodeStore(List<Scan> scans) {
        return build(Request.newBuilder().setStore(StoreRequest.newBuilder().addAllScans(encodeScans(scans))));
    }

    static Request encodeResend(List<Scan> scans) {
        return build(Request.newBuilder()
                .setStore(StoreRequest.newBuilder()
                        .addAllScans(encodeScans(scans))
                        .setSkipsScansOutsideRetention(true)));
    }

    /** Returns a request that stores the scans of {@code screen}. */
    static Request encodeStoreOf(Request screen) {
        return screen.toBuilder()
                .setStore(StoreRequest.newBuilder()
                        .addAllScans(screen.getScreen().getScansList())
                        .setSkipsScansOutsideRetention(true))
                .build();
    }

    /** Returns the station by which a request with these scans is routed. */
    static @Nullable String findStation(List<Scan> scans) {
        return scans.isEmpty() ? null : scans.getFirst().station();
    }

    static Request build(Request.Builder builder) {
        Request request = builder.build();
        if (request.getSerializedSize() > Limits.MAX_REQUEST_BYTES) {
            throw new ShuntException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "request has size=%d bytes, expected at most %d"
                            .formatted(request.getSerializedSize(), Limits.MAX_REQUEST_BYTES));
        }
        return request;
    }

    private static List<ByteString> encodeScans(List<Scan> scans) {
        requireAtMost("scan_count", scans.size(), Limits.MAX_SCANS_PER_REQUEST);
        List<ByteString> payloads = new ArrayList<>(scans.size());
        scans.forEach(scan -> payloads.add(ScanCodec.encode(scan)));
        return payloads;
    }

    private static void requireAtMost(String name, int value, int limit) {
        if (value > limit) {
            throw new ShuntException(
                    ErrorCode.LIMIT_EXCEEDED, "%s=%d, expected at most %d".formatted(name, value, limit));
        }
    }

    private static void validateDeadline(Duration deadline) {
        if (!deadline.isPositive() || deadline.compareTo(Limits.MAX_DEADLINE) > 0) {
            throw ShuntException.invalidArgument("deadline_ms=%d, expected more than 0 and at most %d"
                    .formatted(MILLISECONDS.convert(deadline), Limits.MAX_DEADLINE.toMillis()));
        }
    }
}
