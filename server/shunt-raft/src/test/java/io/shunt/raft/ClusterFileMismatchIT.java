package io.shunt.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica starts with a cluster file that lists other replicas than the catalog's three, which have version 1. */
class ClusterFileMismatchIT {
    @TempDir
    Path root;

    private TestCatalog catalog;

    @BeforeEach
    void startCatalog() throws IOException {
        catalog = new TestCatalog(root, 3);
        catalog.start(0, 1, 2);
        catalog.waitUntilReady(0, 1, 2);
        catalog.waitUntilWitnessed(catalog.addRules("first", 1));
    }

    @AfterEach
    void stopCatalog() throws IOException {
        catalog.close();
    }

    @Test
    void majorityRestartsAndAddsAReplicaThatOnlyTheClusterFileLists() throws IOException {
        catalog.stop(1, 2);
        catalog.enterReplicaInClusterFile(3);

        catalog.start(1, 3);

        catalog.waitUntilReady(0, 1);
        catalog.addReplica(3);
        assertSecondVersion();
    }

    @Test
    void emptyReplicaCountsTheReplicasOfTheLogThatItReceives() throws IOException {
        catalog.stop(1);
        catalog.eraseDisk(1);
        catalog.enterReplicaInClusterFile(3);
        catalog.start(1);
        catalog.waitUntilReady(1);
        catalog.waitUntil(() -> {
            catalog.transferLeadership(catalog.findLeader());
            return catalog.findLeader() == 1;
        });

        catalog.stop(2);

        assertSecondVersion();
    }

    @Test
    void emptyReplicaWaitsForTheReplicasThatItsFileLacksAndJoinsThemWithTheRightFile() throws IOException {
        catalog.stop(0);
        catalog.eraseDisk(0);

        catalog.startAsOnlyReplica(0);

        catalog.waitUntil(
                () -> String.valueOf(catalog.getNode(0).getUnreadyReason()).contains("[catalog-1, catalog-2], which"));
        catalog.stop(0);
        catalog.start(0);
        catalog.waitUntilReady(0);
        assertSecondVersion();
    }

    @Test
    void emptyReplicaJoinsALaterGenerationWhoseReplicasItsFileLacks() throws IOException {
        catalog.removeReplica(2);
        catalog.stop(0, 2);
        catalog.eraseDisk(0);

        catalog.startAsOnlyReplica(0);

        catalog.waitUntilReady(0);
        assertSecondVersion();
    }

    private void assertSecondVersion() {
        assertThat(catalog.addRules("second", 1)).isEqualTo(2);
        assertThat(catalog.getRules().rules()).hasSize(2);
    }
}
