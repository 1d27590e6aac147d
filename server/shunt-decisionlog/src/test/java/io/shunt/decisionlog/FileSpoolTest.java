package io.shunt.decisionlog;

import static io.shunt.decisionlog.TestCluster.listParcels;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Decision;
import io.shunt.api.DecisionFeedRequest;
import io.shunt.api.DecisionHistory;
import io.shunt.api.DecisionPage;
import io.shunt.api.ErrorCode;
import io.shunt.api.RuleMatcher.Match;
import io.shunt.api.Scan;
import io.shunt.api.ShuntException;
import io.shunt.decisionlog.spool.Spool;
import io.shunt.decisionlog.spool.SpoolDirectory;
import io.shunt.protocol.codec.Failures;
import io.shunt.query.execution.result.Decisions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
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
    private SpoolDirectory spoolDirectory;

    @BeforeEach
    void startCoordinator(@TempDir Path directory) {
        dataDirectory = directory;
        cluster.spoolFactory = (loop, executor) -> {
            spoolDirectory = new SpoolDirectory(dataDirectory, 1 << 20, false, loop.wallTimeMillis());
            return spoolDirectory.openSpool(loop, executor);
        };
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
        assertThat((long) cluster.getMetric("decision_log_last_gap_seconds{loop=\"0\"}"))
                .isEqualTo(time.getEpochSecond());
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

    /** The first loop goes on confirming records and saving the marker. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoversOrCoversTheVerdictOfALoopThatStalledBeforeACrash(boolean losesFiles) throws IOException {
        TestCluster.OtherLoop other = cluster.startOtherLoop(spoolDirectory);
        cluster.runFor(Duration.ofSeconds(12));
        Instant time = cluster.getTime();
        assertThat(other.log().tryRecordNow(createScreen(1))).isTrue();
        other.node().getLoop().pause();
        cluster.runFor(Duration.ofSeconds(1));
        cluster.recordScreen("later");
        cluster.runFor(Duration.ofSeconds(25));
        other.node().crash();
        if (losesFiles) {
            deleteFiles();
        }

        DecisionPage feed = cluster.startCoordinator().readFeed(null);

        assertThat(listParcels(feed.decisions())).isEqualTo(losesFiles ? List.of("later") : List.of("later", "P0"));
        assertThat(feed.gaps()).singleElement().matches(gap -> gap.from() != null && covers(gap, time));
    }

    /** The groups are down in every second round, so that both loops rotate, sync and replay files. */
    @Test
    void keepsTheVerdictsOfTwoLoopsThroughOutagesAndACleanStop() {
        TestCluster.OtherLoop other = cluster.startOtherLoop(spoolDirectory);
        List<String> parcels = new ArrayList<>();
        for (int round = 0; round < 8; round++) {
            if (round % 2 == 1) {
                cluster.crashIntakes(0, 1, 2, 3);
            } else {
                cluster.restartIntakes(0, 1, 2, 3);
            }
            for (int count = 0; count < 17; count++) {
                parcels.add("P" + parcels.size());
                Decisions screen = cluster.createDecisions(
                        Decisions.QueryType.SCREEN, List.of(cluster.createScan(0, parcels.getLast())), Match.CLEAR);
                assertThat((count % 2 == 0 ? cluster.log : other.log()).tryRecordNow(screen))
                        .isTrue();
                cluster.runFor(Duration.ofMillis(300));
            }
        }
        cluster.stopLoop(other.node(), other.log());
        cluster.stopCoordinator();
        cluster.restartIntakes(0, 1, 2, 3);

        DecisionPage feed = cluster.startCoordinator().readFeed(null);

        assertThat(listParcels(feed.decisions())).hasSameElementsAs(parcels);
        assertThat(feed.gaps()).isEmpty();
    }

    @Test
    void stopIsCleanOnlyIfEveryLoopHasClosed() {
        TestCluster.OtherLoop other = cluster.startOtherLoop(spoolDirectory);
        cluster.stopCoordinator();
        other.node().crash();

        assertThat(cluster.startCoordinator().readFeed(null).gaps()).hasSize(1);
    }

    @Test
    void recoversTheVerdictsOfSeveralRunsThatNoGroupConfirmed() {
        cluster.crashIntakes(0, 1, 2, 3);
        List<Instant> times = new ArrayList<>();
        for (int run = 0; run < 4; run++) {
            times.add(cluster.getTime().truncatedTo(ChronoUnit.MILLIS));
            cluster.recordScreen("P");
            cluster.runFor(Duration.ofSeconds(run));
            cluster.startCoordinator();
        }
        cluster.restartIntakes(0, 1, 2, 3);
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(cluster.findParcel("P").decisions()).extracting(Decision::at).isEqualTo(times);
        assertThat(cluster.findParcel("P", times.getLast()).decisions()).hasSize(1);
    }

    /** The second crash is before, during or after the write of the recovered records, or the deletion of their file. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100, 190, 192, 194, 196, 198, 200, 1_000, 3_000})
    void recoversEachVerdictOnceAfterACrashDuringItsCopy(int delayMillis) throws IOException {
        assertThat(cluster.log.tryRecordNow(createScreen(5))).isTrue();
        cluster.startCoordinator().runFor(Duration.ofMillis(delayMillis));

        DecisionPage feed = cluster.startCoordinator().readFeed(null);

        assertThat(feed.decisions().stream().map(Decision::decisionId).distinct())
                .hasSize(5);
        for (int index = 0; index < 5; index++) {
            assertThat(cluster.findParcel("P" + index).decisions()).hasSize(1);
        }
        assertThat(OfflineSearch.findByParcel(List.of(dataDirectory), "P0", null)
                        .decisions())
                .isEmpty();
    }

    @Test
    void reportsEachDamagedByteAndNeverShipsAnAlteredRecord() throws IOException {
        cluster.crashIntakes(0, 1, 2, 3);
        Instant time = cluster.getTime();
        cluster.recordScreen("P");
        cluster.recordScreen("P");
        List<Decision> expected = cluster.findParcel("P").decisions();
        cluster.stopCoordinator();
        Path marker = findMarker();
        Path file = listFiles().stream()
                .min(Comparator.comparingLong(path -> path.toFile().length()))
                .orElseThrow();
        byte[] content = Files.readAllBytes(file);
        assertThat(expected).hasSize(2);

        for (int offset = 0; offset < content.length; offset++) {
            Path copy = dataDirectory.resolve("copy-" + offset);
            byte[] damaged = content.clone();
            damaged[offset] ^= (byte) (1 << offset % Byte.SIZE);
            Files.write(
                    Files.createDirectories(copy.resolve(SpoolDirectory.NAME)).resolve(file.getFileName()), damaged);
            Files.copy(marker, copy.resolve(marker.getFileName()));
            var restarted = new TestCluster(1);
            restarted.runFor(Duration.between(restarted.getTime(), cluster.getTime()));
            restarted.spoolFactory = (loop, executor) ->
                    new SpoolDirectory(copy, 1 << 16, false, loop.wallTimeMillis()).openSpool(loop, executor);

            DecisionPage feed = restarted
                    .startCoordinator()
                    .readFeed(
                            DecisionFeedRequest.fromStart(), restarted.getTime().plusSeconds(2));

            assertThat(feed.decisions())
                    .as("offset=%d", offset)
                    .isEqualTo(expected.subList(0, 2 * offset / content.length));
            assertThat(feed.gaps()).as("offset=%d", offset).singleElement().matches(gap -> covers(gap, time));
        }
    }

    @Test
    void gapOutlastsAStopBeforeItIsReplicated() throws IOException {
        cluster.crashIntakes(0, 1, 2, 3);
        Instant time = cluster.getTime();
        cluster.recordScreen("P");
        deleteFiles();
        cluster.startCoordinator().runFor(Duration.ofSeconds(30));
        cluster.stopCoordinator();
        cluster.restartIntakes(0, 1, 2, 3);

        assertLostAndCovered(cluster.startCoordinator().readFeed(null), time);
    }

    @Test
    void coversTheRunsAfterABackupOfTheDisk(@TempDir Path backup) throws IOException {
        cluster.runFor(Duration.ofSeconds(2));
        cluster.stopCoordinator();
        try (Stream<Path> files = Files.list(dataDirectory)) {
            for (Path file : files.toList()) {
                Files.copy(file, backup.resolve(file.getFileName()));
            }
        }
        Instant time = cluster.startCoordinator().getTime();
        cluster.recordScreen("P");
        dataDirectory = backup;

        assertLostAndCovered(cluster.startCoordinator().readFeed(null), time);
    }

    /** A directory in place of the file fails every read. */
    @Test
    void unreadableFileIsAGapHoldsBackNoBarrierAndIsShippedOnceItIsReadable() throws IOException {
        cluster.crashIntakes(0, 1, 2, 3);
        Instant time = cluster.getTime();
        cluster.recordScreen("P");
        cluster.stopCoordinator();
        cluster.restartIntakes(0, 1, 2, 3);
        Path file = listFiles().stream()
                .min(Comparator.comparingLong(path -> path.toFile().length()))
                .orElseThrow();
        byte[] content = Files.readAllBytes(file);
        TestCluster.SpoolFactory factory = cluster.spoolFactory;
        cluster.spoolFactory = (loop, executor) -> {
            Spool spool = factory.openSpool(loop, executor);
            Files.delete(file);
            Files.createDirectory(file);
            return spool;
        };
        var isConfirmed = new AtomicBoolean();

        cluster.startCoordinator().log.runAfterConfirmation(() -> isConfirmed.set(true));

        assertThat(isConfirmed).isTrue();
        DecisionPage feed = cluster.readFeed(null);
        assertLostAndCovered(feed, time);
        assertThat(cluster.getMetric("decision_log_gaps_total")).isEqualTo(1);
        assertThat(cluster.getMetric("decision_log_backlog_bytes")).isEqualTo(content.length);
        Files.delete(file);
        Files.write(file, content);
        assertThat(listParcels(cluster.readFeed(feed.cursor()).decisions())).containsExactly("P");
    }

    @Test
    void gapOfAPowerLossCoversARecordWhoseFileTookLongToWrite() throws IOException {
        cluster.runFor(Duration.ofSeconds(5));
        cluster.crashIntakes(0, 1, 2, 3);
        Instant time = cluster.getTime();
        cluster.spoolStepNanos = SECONDS.toNanos(6);
        cluster.log.recordInBackground(createScreen(10), () -> {}, _ -> {});
        cluster.spoolStepNanos = 1_000_000;
        cluster.runFor(Duration.ofMillis(6_500));
        deleteFiles();
        cluster.coordinator.crash();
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
        assertThat(cluster.tryRecord(createScreen(10_000))).isTrue();
        assertThat(cluster.readFeed(null).decisions()).hasSize(16_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"spool", "groups"})
    void refusesAResultWhileTheSpoolAndAllGroupsFailAndRecordsOnceEitherRecovers(String recoveredStore)
            throws IOException {
        cluster.crashIntakes(0, 1, 2, 3);
        // The failed shipments of this record mark every group as unusable.
        cluster.recordScreen("before");
        cluster.runFor(Duration.ofSeconds(3));
        Path spool = dataDirectory.resolve(SpoolDirectory.NAME);
        Path movedSpool = Files.move(spool, dataDirectory.resolve("moved"));
        Files.createFile(spool);
        var refusal = new CompletableFuture<ShuntException>();

        assertThat(cluster.log.tryRecordNow(createScreen(10_000))).isFalse();
        cluster.log.recordInBackground(
                createScreen(10_000),
                () -> refusal.completeExceptionally(new AssertionError("onRecorded ran without a spool or a group")),
                failure -> refusal.complete(Failures.toException(failure)));

        assertThat(cluster.await(refusal).getCode()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(refusal.join()).hasMessageContaining("cause=decision_log");

        if (recoveredStore.equals("spool")) {
            Files.delete(spool);
            Files.move(movedSpool, spool);
        } else {
            cluster.restartIntakes(0, 1, 2, 3);
        }
        cluster.runFor(Duration.ofSeconds(5));
        List<Scan> scans = IntStream.range(0, 10_000)
                .mapToObj(index -> cluster.createScan(0, "after" + index))
                .toList();

        assertThat(cluster.tryRecord(cluster.createDecisions(Decisions.QueryType.SCREEN, scans, Match.CLEAR)))
                .isTrue();
        if (recoveredStore.equals("spool")) {
            cluster.restartIntakes(0, 1, 2, 3);
        }
        DecisionPage feed = cluster.readFeed(null);
        assertThat(listParcels(feed.decisions())).contains("before");
        assertThat(listParcels(feed.decisions()).stream()
                        .filter(parcel -> parcel.startsWith("after"))
                        .distinct()
                        .count())
                .isEqualTo(scans.size());
        assertThat(feed.gaps()).isEmpty();
    }

    /** After 28 s no mapped file is left. The crash loses the disk too, so only the replica group can have the records. */
    @ParameterizedTest
    @ValueSource(ints = {1, 10_000})
    void recordsInAReplicaGroupWhileTheDiskHangs(int scanCount, @TempDir Path emptyDirectory) {
        cluster.spoolStepNanos = Duration.ofHours(1).toNanos();
        cluster.runFor(Duration.ofSeconds(35));

        for (int count = 0; count < 3; count++) {
            Instant startTime = cluster.getTime();
            assertThat(cluster.tryRecord(createScreen(scanCount))).isTrue();
            assertThat(cluster.getTime()).isBefore(startTime.plusMillis(count == 0 ? 100 : 50));
        }

        cluster.spoolStepNanos = 1_000_000;
        dataDirectory = emptyDirectory;
        assertThat(cluster.startCoordinator().readFeed(null).decisions()).hasSize(3 * scanCount);
    }

    @Test
    void directWriteContinuesAfterTheRecordsThatTheSpoolHasTaken() {
        cluster.runFor(Duration.ofMillis(100));
        var isRecorded = new CompletableFuture<Boolean>();
        cluster.log.recordInBackground(
                createScreen(50_000), () -> isRecorded.complete(true), _ -> isRecorded.complete(false));
        cluster.spoolStepNanos = Duration.ofHours(1).toNanos();

        assertThat(cluster.await(isRecorded)).isTrue();
        assertThat(listParcels(cluster.readFeed(null).decisions()))
                .hasSize(50_000)
                .doesNotHaveDuplicates();
    }

    @Test
    void returnsToTheDiskIfTheReplicaGroupFailsDuringItsStall() {
        cluster.runFor(Duration.ofMillis(100));
        cluster.crashIntakes(0, 1);
        cluster.spoolStepNanos = Duration.ofMillis(100).toNanos();
        Instant startTime = cluster.getTime();

        assertThat(cluster.tryRecord(createScreen(5_000))).isTrue();
        assertThat(cluster.getTime()).isBefore(startTime.plusSeconds(1));
    }

    @Test
    void waitsForASlowDiskIfNoReplicaGroupConfirms() {
        cluster.crashIntakes(0, 1, 2, 3);
        cluster.recordScreen("first");
        cluster.runFor(Duration.ofSeconds(3));
        cluster.spoolStepNanos = Duration.ofMillis(300).toNanos();

        assertThat(cluster.tryRecord(createScreen(5_000))).isTrue();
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

    private Path findMarker() throws IOException {
        try (Stream<Path> files = Files.list(dataDirectory)) {
            return files.filter(Files::isRegularFile).findFirst().orElseThrow();
        }
    }

    private void deleteFiles() throws IOException {
        for (Path file : listFiles()) {
            Files.delete(file);
        }
    }

    static boolean covers(DecisionHistory.Gap gap, Instant time) {
        return (gap.from() == null || !gap.from().isAfter(time))
                && !gap.to().isBefore(time.truncatedTo(ChronoUnit.MILLIS));
    }

    private List<Path> listFiles() throws IOException {
        try (Stream<Path> files = Files.list(dataDirectory.resolve(SpoolDirectory.NAME))) {
            return files.toList();
        }
    }

    private static void assertLostAndCovered(DecisionPage feed, Instant time) {
        assertThat(feed.decisions()).isEmpty();
        assertThat(feed.gaps()).anyMatch(gap -> covers(gap, time));
    }
}
