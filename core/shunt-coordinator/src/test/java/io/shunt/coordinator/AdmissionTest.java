package io.shunt.coordinator;

import static io.shunt.coordinator.TestCluster.createScans;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each sweep has 250 rows, whose join takes the four workers 25 ms. */
class AdmissionTest {
    private static final String PACING_MESSAGE = "admit a sweep after";

    private final TestCluster cluster = TestCluster.createWarm("adaptive", Map.of());

    @BeforeEach
    void learnSizeOfSweeps() {
        cluster.storeEverywhere(createScans(250));
        assertThat(runSweeps(10, 100)).allMatch(id -> cluster.await(id).hasResult());
    }

    @Test
    void refusesTheExcessOfABurstBeforeReadingIt() {
        List<Long> requestIds = runSweeps(30, 0);

        assertThat(requestIds).filteredOn(id -> cluster.await(id).hasResult()).hasSizeGreaterThanOrEqualTo(8);
        assertThat(requestIds.subList(15, 30)).allSatisfy(id -> {
            assertThat(getFailure(id).getCode()).isEqualTo("OVERLOADED");
            // A sweep reports its version when its reads start.
            assertThat(cluster.getReportedVersions(id)).isEmpty();
        });
    }

    @Test
    void refusesAsUnavailableWhileTheCatalogHasNoMajority() {
        cluster.catalogAvailable = false;

        List<Long> requestIds = runSweeps(30, 0);

        assertThat(requestIds).extracting(id -> getFailure(id).getCode()).containsOnly("CATALOG_UNAVAILABLE");
    }

    @Test
    void pacesSweepsOnlyWhileOverloadLasts() {
        addCompetingCoordinators(3);
        runSweeps(100, 5);
        List<Failure> failures =
                runSweeps(400, 5).stream().map(this::getFailure).toList();

        assertThat(failures).extracting(Failure::getCode).containsOnly("", "OVERLOADED");
        assertThat(failures)
                .filteredOn(failure -> failure.getMessage().contains(PACING_MESSAGE))
                .hasSizeGreaterThan(20);
        // The capacity is 80 sweeps in these 2 s, of which this coordinator's share is a quarter.
        assertThat(failures).filteredOn(failure -> failure.getCode().isEmpty()).hasSizeGreaterThan(20);

        runSweeps(10, 100);
        assertThat(runSweeps(5, 0)).allMatch(id -> cluster.await(id).hasResult());
    }

    /** Adds coordinators, each with a group that prefers it. */
    private void addCompetingCoordinators(int count) {
        ClusterState.Builder state = cluster.topology.getState().toBuilder().setEpoch(1);
        for (int index = 1; index <= count; index++) {
            state.addMembers(Member.newBuilder().setId("coordinator-" + index).setRole(NodeRole.COORDINATOR));
            state.addGroups(state.getGroups(0).toBuilder().setId(index).clearStations());
        }
        cluster.topology = new Topology(state.build());
    }

    private List<Long> runSweeps(int count, long intervalMillis) {
        List<Long> requestIds = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            requestIds.add(cluster.sweep(400));
            cluster.scheduler.runFor(Duration.ofMillis(intervalMillis));
        }
        return requestIds;
    }

    private Failure getFailure(long requestId) {
        return cluster.await(requestId).getFailure();
    }
}
