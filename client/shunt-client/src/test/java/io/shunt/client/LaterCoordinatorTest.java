package io.shunt.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.ErrorCode;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Responses from a coordinator of a later release. */
class LaterCoordinatorTest {
    private final TestCluster cluster = new TestCluster(2);

    @Test
    void reportsAnUnknownErrorCodeWithItsMessage() {
        cluster.setHandler(exchange -> exchange.respond(Response.newBuilder()
                .setFailure(Failure.newBuilder().setCode("LATER_CODE").setMessage("scripted"))));

        for (CompletableFuture<?> call : List.of(cluster.screen(0), cluster.sweep())) {
            cluster.waitFor(call);

            assertThat(TestCluster.getErrorCode(call)).isEqualTo(ErrorCode.INTERNAL);
            assertThat(call.exceptionNow()).hasMessageContaining("LATER_CODE: scripted");
        }
    }
}
