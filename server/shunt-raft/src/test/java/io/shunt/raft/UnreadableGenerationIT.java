package io.shunt.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica cannot read the topology file of its generation when it starts. */
class UnreadableGenerationIT {
    @TempDir
    Path root;

    @Test
    void keepsItsLogAndOpensItOnceTheFileIsReadable() throws IOException {
        try (var catalog = new TestCatalog(root, 3)) {
            catalog.start(0, 1, 2);
            catalog.waitUntilReady(0, 1, 2);
            catalog.removeReplica(2);
            catalog.waitUntilWitnessed(catalog.addRules("first", 1));
            catalog.stop(0, 2);
            Path topologyFile = catalog.getDirectory(0).resolve("generation-1/topology");
            Path movedFile = Files.move(topologyFile, topologyFile.resolveSibling("moved"));

            catalog.start(0);

            // The second failure follows several probes, each of which catalog-1 answers with its generation.
            Files.createDirectory(topologyFile);
            String firstReason = catalog.getNode(0).getUnreadyReason();
            catalog.waitUntil(() -> !firstReason.equals(catalog.getNode(0).getUnreadyReason()));
            assertThat(catalog.getNode(0).getUnreadyReason()).contains("cannot open the catalog log");
            assertThat(catalog.recoverCatalog(0, true).getFailure().getMessage())
                    .contains("cannot open the catalog log");

            Files.delete(topologyFile);
            Files.move(movedFile, topologyFile);

            catalog.waitUntilReady(0, 1);
            assertThat(catalog.addRules("second", 1)).isEqualTo(2);
        }
    }
}
