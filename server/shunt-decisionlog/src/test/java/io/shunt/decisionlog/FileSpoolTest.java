package io.shunt.decisionlog;

import static io.shunt.decisionlog.TestCluster.listParcels;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Decision;
import io.shunt.api.DecisionPage;
import io.shunt.api.RuleMatcher.Match;
import io.shunt.api.Scan;
import io.shunt.decisionlog.spool.SpoolDirectory;
import io.shunt.query.execution.result.Decisions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The spool's files yield each verdict, or a gap that covers its time. */
class FileSpoolTest {
    private final TestCluster cluster = new TestCluster(1);
    private Path dataDirectory;

    @BeforeEach
    void startCoordinator(@TempDir Path directory) {
        dataDirectory = directory;
        cluster.spoolFactory = (loop, executor) ->
                new SpoolDirectory(dataDirectory, 1 << 20, false, loop.wallTimeMillis()).openSpool(loop, executor);
        cluster.startCoordinator();
    }

    @Test
    void crashLosesNothingAndItsGapStartsAtTheLastSavedConfirmation() throws IOException {
        cluster.recordScreen("early");
        cluster.runFor(Duration.ofSeconds(35));
        Instant time = cluster.getTime();
        cluster.recordScreen("P");
        assertThat(OfflineSearch.findByParcel(List.of(dataDirectory), "P", null).decisions())
                .hasSize(1);

        DecisionPage feed = cluster.startCoordinator().readFeed(null);

        assertThat(listParcels(feed.decisions())).containsExactly("early", "P");
        assertThat(feed.gaps())
                .singleElement()
                .satisfies(gap -> assertThat(gap.from()).isBetween(time.minusSeconds(12), time));
    }

    /** A real coordinator of release 0.4.0 screened P20 and P21 while no replica group could store, and was killed. */
    @Test
    void shipsASpoolOfFormat1(@TempDir Path directory) throws IOException {
        Files.createDirectory(directory.resolve(SpoolDirectory.NAME));
        try (var input = new ZipInputStream(getClass().getResourceAsStream("spool-format-1.zip"))) {
            for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
                Files.copy(input, directory.resolve(entry.getName()));
            }
        }
        dataDirectory = directory;

        DecisionPage feed = cluster.startCoordinator().readFeed(null);

        assertThat(listParcels(feed.decisions())).containsExactly("P20", "P21");
    }

    @Test
    void gapOfACrashSoonAfterTheFirstStartHasAStart() {
        cluster.runFor(Duration.ofMillis(1_100));
        Instant time = cluster.getTime();
        cluster.recordScreen("P");

        assertThat(cluster.startCoordinator().readFeed(null).gaps())
                .singleElement()
                .satisfies(gap -> assertThat(gap.from()).isBetween(time.minusSeconds(1), time));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cleanStopLeavesNoGap(boolean hasBacklog) {
        cluster.recordScreen("P");
        if (hasBacklog) {
            cluster.crashIntakes(0, 1, 2, 3);
        }
        cluster.stopCoordinator();
        cluster.restartIntakes(0, 1, 2, 3);

        DecisionPage feed = cluster.startCoordinator().readFeed(null);

        assertThat(listParcels(feed.decisions())).containsExactly("P");
        assertThat(feed.gaps()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"deleted", "truncated", "damaged", "zeroed"})
    void coversABacklogThatWasLostWhileTheCoordinatorWasStopped(String fault) throws IOException {
        cluster.crashIntakes(0, 1, 2, 3);
        Instant time = cluster.getTime();
        cluster.recordScreen("P");
        cluster.stopCoordinator();
        for (Path file : listFiles()) {
            byte[] content = Files.readAllBytes(file);
            content[20] ^= 1;
            switch (fault) {
                case "deleted" -> Files.delete(file);
                case "truncated" -> Files.write(file, Arrays.copyOf(content, 20));
                case "damaged" -> Files.write(file, content);
                default -> Files.write(file, new byte[content.length]);
            }
        }
        cluster.restartIntakes(0, 1, 2, 3);

        assertLostAndCovered(cluster.startCoordinator().readFeed(null), time);
    }

    @Test
    void gapOutlastsAStopBeforeItIsReplicated() throws IOException {
        cluster.crashIntakes(0, 1, 2, 3);
        Instant time = cluster.getTime();
        cluster.recordScreen("P");
        for (Path file : listFiles()) {
            Files.delete(file);
        }
        cluster.startCoordinator().runFor(Duration.ofSeconds(30));
        cluster.stopCoordinator();
        cluster.restartIntakes(0, 1, 2, 3);

        assertLostAndCovered(cluster.startCoordinator().readFeed(null), time);
    }

    @Test
    void coversARunWithoutRecords() throws IOException {
        cluster.stopCoordinator();
        SpoolDirectory.markUnrecordedRun(dataDirectory);
        cluster.runFor(Duration.ofSeconds(5));
        Instant time = cluster.getTime();

        assertLostAndCovered(cluster.startCoordinator().readFeed(null), time);
    }

    /** An append to a truncated file raises SIGBUS, as one on a full copy-on-write file system does. */
    @Test
    void survivesTruncatedFiles() throws IOException {
        cluster.recordScreen("P");
        for (Path file : listFiles()) {
            Files.write(file, new byte[0]);
        }

        cluster.recordScreen("later");

        assertThat(listParcels(cluster.readFeed(null).decisions())).containsExactly("P", "later");
        assertThat(cluster.log.tryRecordNow(createScreen(1))).isTrue();
    }

    @Test
    void continuesInItsMappedFilesWhileNoFileCanBeCreated() throws IOException {
        Path spool = dataDirectory.resolve(SpoolDirectory.NAME);
        Files.move(spool, dataDirectory.resolve("moved"));
        Files.createFile(spool);

        for (int second = 0; second < 60; second++) {
            assertThat(cluster.log.tryRecordNow(createScreen(100))).isTrue();
            cluster.runFor(Duration.ofSeconds(1));
        }

        assertThat(cluster.log.isOverloaded()).isFalse();
        assertThat(cluster.tryRecord(createScreen(10_000))).isFalse();
        assertThat(cluster.readFeed(null).decisions()).hasSize(6_000);
    }

    @Test
    void divertsAndThenRefusesCallersAtTheSizeLimitAndLosesNothing() {
        cluster.crashIntakes(0, 1, 2, 3);
        int recordedCount = 0;
        while (!cluster.log.isOverloaded()) {
            assertThat(cluster.tryRecord(createScreen(1_000))).isTrue();
            recordedCount += 1_000;
            cluster.runFor(Duration.ofSeconds(1));
        }
        assertThat(cluster.log.isExhausted()).isFalse();
        for (; recordedCount < 100_000 && cluster.tryRecord(createScreen(1_000)); recordedCount += 1_000) {
            cluster.runFor(Duration.ofSeconds(1));
        }
        assertThat(cluster.log.isExhausted()).isTrue();

        cluster.restartIntakes(0, 1, 2, 3);

        assertThat(cluster.readFeed(null).decisions().stream()
                        .map(Decision::decisionId)
                        .distinct()
                        .count())
                .isEqualTo(recordedCount);
        assertThat(cluster.log.isOverloaded()).isFalse();
    }

    @Test
    void appendsOnlyToFilesThatAreTooYoungForWriteback() throws IOException {
        List<Path> firstFiles = listFiles();

        for (int second = 0; second < 20; second++) {
            assertThat(cluster.log.tryRecordNow(createScreen(1))).isTrue();
            cluster.runFor(Duration.ofSeconds(1));
        }

        assertThat(listFiles())
                .hasSizeLessThanOrEqualTo(firstFiles.size() + 1)
                .filteredOn(firstFiles::contains)
                .hasSizeLessThanOrEqualTo(1);
        cluster.coordinator.getLoop().pause();
        cluster.runFor(Duration.ofSeconds(30));
        assertThat(cluster.log.tryRecordNow(createScreen(1))).isFalse();
    }

    private Decisions createScreen(int scanCount) {
        List<Scan> scans = IntStream.range(0, scanCount)
                .mapToObj(index -> cluster.createScan(0, "P" + index))
                .toList();
        return cluster.createDecisions(Decisions.QueryType.SCREEN, scans, Match.CLEAR);
    }

    private List<Path> listFiles() throws IOException {
        try (Stream<Path> files = Files.list(dataDirectory.resolve(SpoolDirectory.NAME))) {
            return files.toList();
        }
    }

    private static void assertLostAndCovered(DecisionPage feed, Instant time) {
        assertThat(feed.decisions()).isEmpty();
        assertThat(feed.gaps())
                .anyMatch(gap -> (gap.from() == null || !gap.from().isAfter(time))
                        && !gap.to().isBefore(time.truncatedTo(ChronoUnit.MILLIS)));
    }
}
