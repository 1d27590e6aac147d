package io.shunt.bench.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.bench.http.HttpEndpoint.Response;
import io.shunt.testkit.SimulatedEventLoop;
import io.shunt.testkit.VirtualScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class HedgedCallTest {
    private final VirtualScheduler scheduler = new VirtualScheduler(1);
    private final List<Long> sentDeadlineMillis = new ArrayList<>();
    private final List<CompletableFuture<Response>> responses = new ArrayList<>();
    private final CompletableFuture<JsonNode> outcome = HedgedCall.start(
            new SimulatedEventLoop(scheduler), List.of(this::sendRequest, this::sendRequest), 0, 300_000_000);

    @Test
    void repeatsAfterAThirdOfTheDeadlineAndCancelsTheSlowerAttempt() {
        scheduler.runFor(Duration.ofMillis(150));
        responses.getLast().complete(new Response(true, "{}"));

        assertThat(sentDeadlineMillis).containsExactly(300L, 200L);
        assertThat(outcome).isCompleted();
        assertThat(responses.getFirst()).isCancelled();
    }

    @Test
    void failsWithTheLastTransientError() {
        failLastAttempt(ErrorCode.OVERLOADED);
        failLastAttempt(ErrorCode.CATALOG_UNAVAILABLE);

        assertThat(getErrorCode()).isEqualTo(ErrorCode.CATALOG_UNAVAILABLE);
    }

    @Test
    void doesNotRepeatAfterAPermanentError() {
        failLastAttempt(ErrorCode.INVALID_ARGUMENT);
        scheduler.runFor(Duration.ofSeconds(1));

        assertThat(getErrorCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
        assertThat(responses).hasSize(1);
    }

    @Test
    void endsAtTheDeadlineWithoutAResponse() {
        scheduler.runFor(Duration.ofMillis(300));

        assertThat(getErrorCode()).isEqualTo(ErrorCode.DEADLINE_EXCEEDED);
        assertThat(responses).hasSize(2).allMatch(CompletableFuture::isCancelled);
    }

    private CompletableFuture<Response> sendRequest(long remainingNanos) {
        sentDeadlineMillis.add(remainingNanos / 1_000_000);
        responses.add(new CompletableFuture<>());
        return responses.getLast();
    }

    private void failLastAttempt(ErrorCode code) {
        scheduler.runFor(Duration.ofMillis(60));
        String body = "{\"error\": {\"code\": \"%s\", \"message\": \"\"}}".formatted(code);
        responses.getLast().complete(new Response(false, body));
    }

    private ErrorCode getErrorCode() {
        return ((ShuntException) outcome.exceptionNow()).getCode();
    }
}
