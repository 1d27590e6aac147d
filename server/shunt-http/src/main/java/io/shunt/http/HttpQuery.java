package io.shunt.http;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.shunt.api.ErrorCode;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.codec.Sha256;
import io.shunt.protocol.metrics.OutcomeRecorder;
import io.shunt.protocol.wire.Failure;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** A screen or sweep as its caller sees it. It has an id from its headers on, so that every refusal can name it. */
record HttpQuery(long id, boolean isSweep, long arrivalNanos, OutcomeRecorder recorder) {
    private static final Failure ABANDONED =
            Failures.create(ErrorCode.DEADLINE_EXCEEDED, "cause=client: the caller disconnected at its deadline");

    /** Returns null for any other kind of request. */
    static @Nullable HttpQuery createFor(HttpRequest head, long arrivalNanos, OutcomeRecorder recorder) {
        boolean isSweep =
                head.uri().contains(QueryRoutes.SWEEP_PATH) || head.uri().contains(QueryRoutes.RECALL_PATH);
        return head.method().equals(HttpMethod.POST) && (isSweep || head.uri().contains(QueryRoutes.SCREEN_PATH))
                ? new HttpQuery(recorder.createQueryId(createIdBits(head)), isSweep, arrivalNanos, recorder)
                : null;
    }

    /** The repetitions of one query have one id, so they share the work that is running. */
    private static long createIdBits(HttpRequest head) {
        String key = head.headers().get(Exchange.IDEMPOTENCY_KEY_HEADER);
        return key == null
                ? ThreadLocalRandom.current().nextLong()
                : Sha256.hash(ByteString.copyFromUtf8(key))
                        .asReadOnlyByteBuffer()
                        .getLong();
    }

    void recordReply(Reply reply) {
        Failure failure = reply.failure();
        // REQUEST_TIMEOUT exists only in HTTP.
        boolean isUploadTimeout = reply.status() == 408;
        recorder.recordOutcome(
                id,
                isSweep,
                System.nanoTime() - arrivalNanos,
                failure != null && isUploadTimeout
                        ? Failures.create(ErrorCode.DEADLINE_EXCEEDED, failure.getMessage())
                        : failure);
    }

    /** A caller that disconnects near its deadline has timed out. One that does so earlier has cancelled the query. */
    void recordDisconnect(long timeoutNanos) {
        long elapsedNanos = System.nanoTime() - arrivalNanos;
        if (elapsedNanos >= timeoutNanos * 0.9) {
            recorder.recordOutcome(id, isSweep, elapsedNanos, ABANDONED);
        }
    }
}
