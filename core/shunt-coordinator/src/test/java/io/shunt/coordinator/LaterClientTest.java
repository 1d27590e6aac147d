package io.shunt.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.UnknownFieldSet;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.ScreenQuery;
import io.shunt.protocol.wire.StoreRequest;
import io.shunt.protocol.wire.SweepQuery;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Requests from a client of a later release. */
class LaterClientTest {
    private static final UnknownFieldSet LATER_FIELD = UnknownFieldSet.newBuilder()
            .addField(9_999, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();

    private final TestCluster cluster = TestCluster.createWarm("adaptive", Map.of());

    @Test
    void refusesAQueryWithAnUnknownField() {
        SweepQuery.Builder filteredSweep = TestCluster.createSweep();
        filteredSweep.getWhereBuilder().addKeyword("ivory").setUnknownFields(LATER_FIELD);
        SweepQuery.Builder recall = TestCluster.createSweep().setIncludeAll(false);
        recall.getRecallBuilder().setSinceVersion(1).setUnknownFields(LATER_FIELD);

        for (Request.Builder request : List.of(
                Request.newBuilder().setScreen(createScreen().setUnknownFields(LATER_FIELD)),
                Request.newBuilder().setStore(StoreRequest.newBuilder().setUnknownFields(LATER_FIELD)),
                Request.newBuilder().setSweep(TestCluster.createSweep().setUnknownFields(LATER_FIELD)),
                Request.newBuilder().setSweep(filteredSweep),
                Request.newBuilder().setSweep(recall))) {
            Failure failure = cluster.await(cluster.submit(request, 500)).getFailure();

            assertThat(failure.getCode()).isEqualTo("INVALID_ARGUMENT");
            assertThat(failure.getMessage()).contains("[9999] of a later release", "finalize-upgrade");
        }
    }

    @Test
    void ignoresAnUnknownHintOfARequest() {
        Request.Builder request = Request.newBuilder().setScreen(createScreen()).setUnknownFields(LATER_FIELD);

        assertThat(cluster.await(cluster.submit(request, 500)).getResult().getRowCount())
                .isOne();
    }

    @Test
    void refusesAnUnknownKindOfRequest() {
        Request.Builder request = Request.newBuilder().setUnknownFields(LATER_FIELD);

        assertThat(cluster.await(cluster.submit(request, 500)).getFailure().getMessage())
                .contains("later release");
    }

    private static ScreenQuery.Builder createScreen() {
        return ScreenQuery.newBuilder()
                .addScans(TestCluster.createScans(1).getFirst().payload());
    }
}
