package io.shunt.cli.cluster;

import static io.shunt.api.ErrorCode.CATALOG_UNAVAILABLE;
import static io.shunt.api.ErrorCode.OUTCOME_UNKNOWN;
import static io.shunt.api.ErrorCode.VERSION_CONFLICT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.FleetStatus;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.NodeStatus;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

class ReplicaChangeTest {
    private static final CatalogRequest ADDITION = CatalogRequest.newBuilder()
            .setAddMember(Member.newBuilder().setId("catalog-3"))
            .build();
    private static final CatalogRequest REMOVAL =
            CatalogRequest.newBuilder().setRemoveMember("catalog-3").build();

    @Test
    void waitsUntilTheNextGenerationRecognizesTheRepetition() throws InterruptedException {
        ErrorCode[] codes = {OUTCOME_UNKNOWN, CATALOG_UNAVAILABLE, OUTCOME_UNKNOWN, VERSION_CONFLICT};

        assertThat(executeChange(ADDITION, createStatus(4, 1), codes)).isEqualTo(7);
        assertThat(executeChange(REMOVAL, createStatus(3, 1), codes)).isEqualTo(7);
    }

    @Test
    void failsUnlessTheChangeIsInEffectAndMostReplicasRun() {
        for (FleetStatus status : List.of(createStatus(3, 0), createStatus(4, 2))) {
            assertThatThrownBy(() -> executeChange(ADDITION, status, OUTCOME_UNKNOWN, VERSION_CONFLICT))
                    .hasMessageContaining("OUTCOME_UNKNOWN");
        }
        assertThatThrownBy(() -> executeChange(ADDITION, createStatus(4, 0), VERSION_CONFLICT))
                .hasMessageContaining("VERSION_CONFLICT");
    }

    private static long executeChange(CatalogRequest request, FleetStatus status, ErrorCode... codes)
            throws InterruptedException {
        Iterator<ErrorCode> remainingCodes = List.of(codes).iterator();
        return new ReplicaChange(
                        request,
                        _ -> {
                            ErrorCode code = remainingCodes.next();
                            throw new CompletionException(new ShuntException(code, code.name()));
                        },
                        () -> status,
                        Duration.ZERO)
                .execute(new PrintWriter(new StringWriter()));
    }

    private static FleetStatus createStatus(int replicaCount, int unreachableCount) {
        FleetStatus.Builder status = FleetStatus.newBuilder().setTopologyEpoch(7);
        for (int index = 0; index < replicaCount; index++) {
            status.addNodesBuilder()
                    .setId("catalog-" + index)
                    .setRole(NodeRole.CATALOG)
                    .setHealth(index < unreachableCount ? NodeStatus.Health.UNREACHABLE : NodeStatus.Health.UNREADY);
        }
        return status.build();
    }
}
