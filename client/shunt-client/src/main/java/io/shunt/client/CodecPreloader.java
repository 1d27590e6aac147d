package io.shunt.client;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.ResultSummary;
import java.time.Instant;
import java.util.List;

/** Initializes the classes that a screen and its timeout need, which would otherwise take about 140 ms of the first one's deadline. */
final class CodecPreloader {
    private CodecPreloader() {}

    /** Returns at once. The work overlaps with the start of the transport and the first handshake. */
    static void startPreloading() {
        Thread.ofPlatform().name("shunt-client-preloader").daemon().start(CodecPreloader::preload);
    }

    private static void preload() {
        ResultSummary summary = ResultSummary.newBuilder()
                .putRuleCounts("rule", 1)
                .addRows(ByteString.EMPTY)
                .build();
        ByteString encoded = summary.toByteString();
        var _ = new ResultAssembler(/* isInCoordinator= */ false)
                .buildResult(CatalogCodec.parse(ResultSummary.parser(), encoded), Request.getDefaultInstance())
                .rows()
                .getFirst();
        Scan scan = Scan.builder("station", "id", Instant.EPOCH, "parcel").build();
        Requests.encodeScreen(new ScreenRequest(List.of(scan), Limits.MAX_DEADLINE), 0);
        String timeout = new Deadline(0, 0).describeTimeout("cause=%s %d".formatted("client", 0));
        var _ = Failures.toException(Failures.create(ErrorCode.DEADLINE_EXCEEDED, timeout));
    }
}
