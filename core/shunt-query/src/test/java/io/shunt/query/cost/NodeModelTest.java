package io.shunt.query.cost;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.WorkerLoad;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeModelTest {
    @Test
    void predictsTheJoinBacklogFromTheLastReportAndLaterTasks() {
        NodeModel node = new NodeModel(Member.getDefaultInstance());
        node.recordLoad(
                WorkerLoad.newBuilder()
                        .setParallelism(2)
                        .setJoinBacklogNanos(30)
                        .build(),
                0,
                100);
        node.extendJoinBacklog(20, 110);

        assertThat(node.predictJoinBacklogNanos(115)).isEqualTo(25);
        assertThat(node.predictJoinBacklogNanos(200)).isZero();
    }

    @Test
    void findsHeldVersionsBelowTheMask() {
        NodeModel node = new NodeModel(Member.getDefaultInstance());
        node.recordLoad(
                WorkerLoad.newBuilder()
                        .setNewestRuleVersion(1_004)
                        .setRuleVersionMask(1)
                        .addEarlierRuleVersions(3)
                        .build(),
                1_004,
                0);

        assertThat(List.of(2L, 3L, 1_003L, 1_004L))
                .filteredOn(node::lacksVersion)
                .containsExactly(2L, 1_003L);
    }
}
