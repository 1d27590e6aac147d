package io.shunt.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Rule;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three replicas have started on disks that lack version 2, while the witnesses were down. Their current disks are saved. */
class OldDisksIT {
    @TempDir
    private Path root;

    private TestCatalog catalog;

    @BeforeEach
    void startOnOldDisks() throws IOException {
        catalog = new TestCatalog(root, 3);
        catalog.start(0, 1, 2);
        catalog.addRules("first", 1);
        waitUntilActive(1);
        for (int index = 0; index < 3; index++) {
            TestCatalog.copyTree(catalog.getDirectory(index), root.resolve("old-" + index));
        }
        catalog.addRules("second", 1);
        waitUntilActive(2);
        catalog.stop(0, 1, 2);
        catalog.stopWitnesses();
        catalog.restartCoordinator();
        for (int index = 0; index < 3; index++) {
            catalog.saveDisk(index);
            catalog.eraseDisk(index);
            TestCatalog.copyTree(root.resolve("old-" + index), catalog.getDirectory(index));
        }
        catalog.start(0, 1, 2);
        waitUntilReported("waiting for most nodes outside the catalog");
    }

    @AfterEach
    void closeCatalog() throws IOException {
        catalog.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void catalogContinuesFromTheDisksThatArePutBack(int currentDiskCount) throws IOException {
        catalog.startWitnesses();
        waitUntilReported("a catalog disk is old");
        catalog.stop(0, 1, 2);
        for (int index = 0; index < currentDiskCount; index++) {
            catalog.restoreSavedDisk(index);
        }

        catalog.start(2, 1, 0);

        catalog.waitUntilReady(0, 1, 2);
        assertThat(catalog.getRules().rules()).map(Rule::id).containsExactly("first-0", "second-0");
        assertThat(catalog.addRules("third", 1)).isEqualTo(3);
    }

    @Test
    void oldDisksServeOnlyAfterAForcedRecoveryWhichAFormerlyCurrentDiskFollows() throws IOException {
        catalog.startWitnesses();
        assertThat(catalog.recoverCatalog(0, /* isForced= */ false).getFailure().getMessage())
                .contains("--force");

        long version = catalog.recoverCatalog(0, /* isForced= */ true).getVersion();
        catalog.waitUntilReady(0, 1, 2);
        catalog.stop(0, 1, 2);
        catalog.restoreSavedDisk(2);
        catalog.start(0, 1, 2);

        catalog.waitUntilReady(0, 1, 2);
        assertThat(catalog.getRules().version()).isEqualTo(version).isGreaterThan(2);
        assertThat(catalog.getRules().rules()).map(Rule::id).containsExactly("first-0");
    }

    private void waitUntilActive(long version) {
        catalog.waitUntil(() ->
                IntStream.range(0, 3).allMatch(index -> catalog.getNode(index).readMetric("rule_version") == version));
    }

    private void waitUntilReported(String reasonPart) {
        catalog.waitUntil(() -> IntStream.range(0, 3)
                .allMatch(index -> String.valueOf(catalog.getNode(index).getUnreadyReason())
                        .contains(reasonPart)));
    }
}
