package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.wire.CatalogCommand;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.RecallCheckpoint;
import io.shunt.protocol.wire.RecallJobChange;
import io.shunt.protocol.wire.RecallJobRecord;
import io.shunt.protocol.wire.RecallJobRecord.State;
import io.shunt.protocol.wire.RecallJobSpec;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecallJobChangesTest {
    private static final RecallJobRecord RUNNING_JOB =
            RecallJobRecord.newBuilder().setId(1).setRunnerId("a").build();

    private CatalogState state = createState(List.of(RUNNING_JOB));

    @Test
    void changeAndControllerEachStartAJob() {
        var cluster = new TestCluster(3, 1, 1);
        TokenGrant controller = TestCluster.createGrant("belt", TokenRole.CONTROLLER);
        cluster.callSuccessfully(
                CatalogRequest.newBuilder().setCreateToken(controller).build());
        long version = cluster.upsert("ivory");
        CatalogRequest change =
                TestCluster.editOptions(TestCluster.createUpsert("jade"), options -> options.setRecall(true));
        CatalogRequest start = CatalogRequest.newBuilder()
                .setChangeRecallJob(RecallJobChange.newBuilder()
                        .setJobId(-1)
                        .setStart(RecallJobSpec.newBuilder().setSinceVersion(version)))
                .build();

        assertThat(callAs(cluster, controller, start).getRecallJob().getId()).isEqualTo(-1);
        long changeVersion = cluster.callSuccessfully(change).getVersion();
        assertThat(cluster.pin("coordinator-0")
                        .topology()
                        .findRecallJob(changeVersion)
                        .getSnapshot()
                        .getRuleVersion())
                .isEqualTo(changeVersion);
    }

    @Test
    void onlyTheFirstOfTwoClaimsCounts() {
        RecallJobChange.Claim claim = RecallJobChange.Claim.getDefaultInstance();

        applyChange("b", RecallJobChange.newBuilder().setClaim(claim));

        assertThat(applyChange("c", RecallJobChange.newBuilder().setClaim(claim))
                        .getRunnerId())
                .isEqualTo("b");
    }

    @Test
    void ignoresADelayedCheckpointAndAFormerRunnersFailure() {
        RecallJobRecord job = applyChange("a", createCheckpoint(2, 1));

        assertThat(applyChange("a", createCheckpoint(1, 1))).isEqualTo(job);
        assertThat(applyChange("b", createCheckpoint(3, 1))).isEqualTo(job);
        assertThat(applyChange("b", RecallJobChange.newBuilder().setFailure(Failure.getDefaultInstance())))
                .isEqualTo(job);
        assertThat(applyChange("b", createCheckpoint(1, 0)).getState()).isEqualTo(State.SUCCEEDED);
    }

    @Test
    void jobThatHasEndedNeverChanges() {
        RecallJobRecord job = applyChange("a", createCheckpoint(1, 0));

        assertThat(applyChange("b", createCheckpoint(2, 0))).isEqualTo(job);
        assertThat(applyChange("", RecallJobChange.newBuilder().setCancel(true)))
                .isEqualTo(job);
    }

    @Test
    void dropsTheJobsThatEndedFirstAndNoRunningOne() {
        for (long id = 2; id <= 2 * RecallJobChanges.MAX_JOB_COUNT; id++) {
            storeJob(RecallJobRecord.newBuilder()
                    .setId(id)
                    .setState(State.SUCCEEDED)
                    .build());
        }

        assertThat(state.topology().getRecallJobsList())
                .hasSize(RecallJobChanges.MAX_JOB_COUNT)
                .startsWith(RUNNING_JOB)
                .allMatch(job -> job.getId() == 1 || job.getId() > RecallJobChanges.MAX_JOB_COUNT);
    }

    private static CatalogResponse callAs(TestCluster cluster, TokenGrant grant, CatalogRequest request) {
        var response = cluster.startCall("coordinator-0", request, grant);
        cluster.runUntil(response::isDone);
        return response.join();
    }

    private static CatalogState createState(List<RecallJobRecord> jobs) {
        CatalogCommand command = CatalogState.createCommand()
                .setTopology(ClusterState.newBuilder().setEpoch(1).addAllRecallJobs(jobs))
                .build();
        return CatalogState.createEmpty().apply(command);
    }

    private static RecallJobChange.Builder createCheckpoint(long stepCount, int unfinishedGroupCount) {
        RecallCheckpoint.Builder checkpoint = RecallCheckpoint.newBuilder().setStepCount(stepCount);
        for (int groupId = 0; groupId < unfinishedGroupCount; groupId++) {
            checkpoint.addUnfinishedGroupsBuilder().setGroupId(groupId);
        }
        return RecallJobChange.newBuilder().setCheckpoint(checkpoint);
    }

    private RecallJobRecord applyChange(String coordinatorId, RecallJobChange.Builder change) {
        RecallJobRecord job = new RecallJobChanges(state, 0)
                .applyChange(change.setJobId(1).setCoordinatorId(coordinatorId).build(), "");
        storeJob(job);
        return job;
    }

    private void storeJob(RecallJobRecord job) {
        state = createState(RecallJobChanges.storeJob(state.topology(), job).getRecallJobsList());
    }
}
