package io.shunt.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Rule;
import io.shunt.protocol.wire.WitnessRecord;
import io.shunt.testkit.KnownIssue;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Properties;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three replicas have started on disks that lack version 2, while the witnesses were down. Their current disks are saved. */
class OldDisksIT {
    @TempDir
    private Path root;

    private TestCatalog catalog;
    private long savedDiskTerm;

    @BeforeEach
    void serveFromOldDisks() throws IOException {
        catalog = new TestCatalog(root, 3);
        catalog.start(0, 1, 2);
        catalog.addRules("first", 1);
        waitUntilActive(1);
        // Without a restart, the current logs stay in a lower term than the old ones will have.
        for (int index = 0; index < 3; index++) {
            TestCatalog.copyTree(catalog.getDirectory(index), root.resolve("old-" + index));
        }
        catalog.waitUntilActivationWitnessed(catalog.addRules("second", 1));
        waitUntilActive(2);
        catalog.stop(0, 1, 2);
        catalog.stopWitnesses();
        catalog.restartCoordinator();
        for (int index = 0; index < 3; index++) {
            savedDiskTerm = Math.max(savedDiskTerm, readStoredTerm(index));
            catalog.saveDisk(index);
            catalog.eraseDisk(index);
            TestCatalog.copyTree(root.resolve("old-" + index), catalog.getDirectory(index));
        }
        catalog.start(0, 1, 2);
        assertThat(catalog.getRules().version()).isEqualTo(1);
        catalog.waitUntilReady(0, 1, 2);
    }

    @AfterEach
    void closeCatalog() throws IOException {
        catalog.close();
    }

    @ParameterizedTest
    @CsvSource({"1, false", "3, false", "1, true"})
    void catalogContinuesFromTheDisksThatArePutBack(int currentDiskCount, boolean isTrusted) throws IOException {
        stopAfterReport();
        for (int index = 0; index < currentDiskCount; index++) {
            catalog.restoreSavedDisk(index);
        }

        IntStream.of(2, 1, 0).forEach(index -> catalog.start(index, isTrusted));

        catalog.waitUntilReady(0, 1, 2);
        assertThat(catalog.getRules().rules()).map(Rule::id).containsExactly("first-0", "second-0");
        assertThat(catalog.addRules("third", 1)).isEqualTo(3);
    }

    /** With two current disks, only the witnesses know of the report. */
    @ParameterizedTest
    @CsvSource({"1, true, false", "2, false, false", "1, true, true"})
    void oldDiskThatMissedTheReportYieldsToACurrentOne(
            int currentDiskCount, boolean isTrusted, boolean havePeersRestarted) throws IOException {
        int absentIndex = (catalog.findLeader() + 1) % 3;
        int[] otherIndexes = {(absentIndex + 1) % 3, (absentIndex + 2) % 3};
        catalog.stop(absentIndex);
        if (havePeersRestarted) {
            catalog.stop(otherIndexes);
            catalog.start(otherIndexes);
        }
        catalog.startWitnesses();
        waitUntilReported("put a current disk back", otherIndexes);
        catalog.waitForRecords(WitnessRecord::hasOldLogReport);
        catalog.stop(otherIndexes);
        for (int count = 0; count < currentDiskCount; count++) {
            catalog.restoreSavedDisk(otherIndexes[count]);
        }

        IntStream.range(0, 3).forEach(index -> catalog.start(index, isTrusted));
        waitUntilReported("restart this replica", absentIndex);
        catalog.stop(absentIndex);
        catalog.start(absentIndex, isTrusted);

        catalog.waitUntilReady(0, 1, 2);
        assertThat(catalog.getRules().rules()).map(Rule::id).containsExactly("first-0", "second-0");
    }

    @Test
    void knownIssueCurrentDiskIsCalledOldIfTheOldDisksRestartedBeforeTheReport() throws IOException {
        while (readAppliedTerm() <= savedDiskTerm) {
            catalog.transferLeadership(catalog.findLeader());
        }
        catalog.stop(0, 1, 2);
        catalog.start(1, 2);
        catalog.startWitnesses();
        waitUntilReported("put a current disk back", 1, 2);
        catalog.waitForRecords(WitnessRecord::hasOldLogReport);
        catalog.stop(1, 2);
        catalog.restoreSavedDisk(0);

        catalog.start(0, 1, 2);

        Supplier<String> readReason = catalog.getNode(0)::getUnreadyReason;
        catalog.waitUntil(() ->
                readReason.get() == null || String.valueOf(readReason.get()).contains("a catalog disk is old"));
        KnownIssue.expectFailure(
                "a catalog disk is old", () -> assertThat(readReason.get()).isNull());
    }

    @Test
    void oldDisksServeAgainOnlyUnderTheOverride() throws IOException {
        stopAfterReport();
        catalog.start(0, 1, 2);
        waitUntilReported("waiting for a replica with a current disk", 0, 1, 2);
        catalog.stop(0, 1, 2);

        IntStream.range(0, 3).forEach(index -> catalog.start(index, true));
        catalog.waitUntilReady(0, 1, 2);
        catalog.stop(0, 1, 2);
        catalog.start(0, 1, 2);

        assertThat(catalog.getRules().version()).isEqualTo(1_003);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void diskThatLacksAChangeOfTheOldDisksIsNotCurrent(boolean hasRestarted) throws IOException {
        if (hasRestarted) {
            catalog.addRules("other", 1);
            waitUntilActive(2);
            catalog.stop(0, 1, 2);
            catalog.start(0, 1, 2);
            catalog.getRules();
            catalog.waitUntilReady(0, 1, 2);
        } else {
            catalog.createToken("belt");
        }
        stopAfterReport();
        catalog.restoreSavedDisk(0);

        catalog.start(0, 1, 2);

        catalog.waitUntil(
                () -> String.valueOf(catalog.getNode(1).getUnreadyReason()).contains("no disk is current"));
        assertThat(catalog.call(TestCatalog.createRead(), Duration.ofSeconds(2))
                        .getFailure()
                        .getCode())
                .isEqualTo("CATALOG_UNAVAILABLE");

        catalog.stop(0, 1, 2);
        if (hasRestarted) {
            catalog.restartCoordinator();
        }
        IntStream.range(0, 3).forEach(index -> catalog.start(index, true));
        catalog.waitUntilReady(0, 1, 2);
        assertThat(catalog.getRules().rules()).map(Rule::id).containsExactly("first-0", "second-0");
        assertThat(catalog.getDirectory(1)).isDirectoryContaining("glob:**/old-log-*");
    }

    private long readStoredTerm(int index) throws IOException {
        Path file = catalog.getDirectory(index).resolve(RatisDirectory.GROUP_ID.getUuid() + "/current/raft-meta");
        Properties metadata = new Properties();
        metadata.load(new StringReader(Files.readString(file)));
        return Long.parseLong(metadata.getProperty("term"));
    }

    private long readAppliedTerm() {
        return catalog.getNode(0).callOnLoop(catalog.getLog(0)::getAppliedTerm);
    }

    private void waitUntilActive(long version) {
        catalog.waitUntil(() ->
                IntStream.range(0, 3).allMatch(index -> catalog.getNode(index).readMetric("rule_version") == version));
    }

    private void stopAfterReport() throws IOException {
        catalog.startWitnesses();
        waitUntilReported("put a current disk back", 0, 1, 2);
        catalog.stop(0, 1, 2);
    }

    private void waitUntilReported(String reasonPart, int... indexes) {
        catalog.waitUntil(() -> IntStream.of(indexes)
                .allMatch(index -> String.valueOf(catalog.getNode(index).getUnreadyReason())
                        .contains(reasonPart)));
    }
}
