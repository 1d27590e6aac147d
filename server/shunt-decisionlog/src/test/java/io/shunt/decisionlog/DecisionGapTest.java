package io.shunt.decisionlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Decision;
import io.shunt.api.DecisionHistory;
import io.shunt.api.RuleMatcher.Match;
import io.shunt.api.Scan;
import io.shunt.api.Verdict;
import io.shunt.json.JsonBuffer;
import io.shunt.protocol.codec.DecisionCodec;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.DecisionReport;
import io.shunt.protocol.wire.DecisionsRequest;
import io.shunt.testkit.KnownIssue;
import io.shunt.testkit.SimulatedBackgroundExecutor;
import io.shunt.testkit.SimulatedEventLoop;
import io.shunt.testkit.SimulatedNetwork;
import io.shunt.testkit.SimulatedNode;
import io.shunt.testkit.VirtualScheduler;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A search returns each verdict, or a gap that covers its time. */
class DecisionGapTest {
    private final VirtualScheduler scheduler = new VirtualScheduler(1);
    private Path directory;
    private SimulatedEventLoop loop;
    private DecisionLog log;
    private NodeContext context;

    @BeforeEach
    void setDirectory(@TempDir Path temporaryDirectory) {
        directory = temporaryDirectory.resolve("decisions");
    }

    @Test
    void coversTheVerdictOfALoopThatStalledBeforeACrash() throws IOException {
        startRun(1 << 30);
        var otherLoop = new SimulatedEventLoop(scheduler);
        Instant time =
                logScreen(new DecisionLog(log, otherLoop, new SimulatedBackgroundExecutor(otherLoop, () -> 0)), "P");
        otherLoop.pause();
        runFor(50);
        logScreen(log, "later");
        runFor(200);

        startRun(1 << 30);

        assertCovered("P", time);
    }

    @Test
    void coversTheVerdictsOfTwoLoopsThroughRotations() throws IOException {
        startRun(16_000);
        var otherLoop = new SimulatedEventLoop(scheduler);
        var otherLog = new DecisionLog(log, otherLoop, new SimulatedBackgroundExecutor(otherLoop, () -> 0));
        List<Instant> times = new ArrayList<>();
        for (int round = 0; round < 8; round++) {
            for (int count = 0; count < 17; count++) {
                times.add(logScreen(count % 2 == 0 ? log : otherLog, "P" + times.size()));
                runFor(15);
            }
            runFor(300);
            for (int index = 0; index < times.size(); index++) {
                assertCovered("P" + index, times.get(index));
            }
        }
    }

    @Test
    void findsTheVerdictsThatACrashLeftInTheBuffer() throws IOException {
        startRun(1 << 30);
        logScreen(log, "P");
        runFor(200);
        logScreen(log, "P");
        List<Decision> decisions = searchOffline("P").decisions();
        assertThat(decisions).hasSize(2);
        assertThat(searchOnline("P", null).decisions()).hasSize(1);

        for (int restartCount = 0; restartCount < 2; restartCount++) {
            startRun(1 << 30);
            assertThat(searchOnline("P", null).decisions()).hasSize(2);
            assertThat(searchOffline("P").decisions()).isEqualTo(decisions);
        }
    }

    @Test
    void recoversTheVerdictsOfSeveralRunsThatCouldNotWriteTheLog() throws IOException {
        Files.createFile(directory);
        List<Instant> times = new ArrayList<>();
        for (int count = 0; count < 4; count++) {
            startRun(1 << 30);
            times.add(logScreen(log, "P"));
            runFor(1_000);
        }
        Files.delete(directory);

        startRun(1 << 30);

        assertThat(searchOnline("P", null).decisions()).extracting(Decision::at).isEqualTo(times);
        assertThat(searchOnline("P", times.getLast()).decisions()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 30, 500, 1_000})
    void recoversEachVerdictOnceAfterACrashDuringItsCopy(int unwrittenBytes) throws IOException {
        startRun(1 << 30);
        new TestQuery(false, createScan("P"), Match.CLEAR, 5).recordIn(log);
        Map<Path, byte[]> contentBySegment = new HashMap<>();
        for (Path segment : listSegments()) {
            contentBySegment.put(segment, Files.readAllBytes(segment));
        }
        runFor(200);
        for (Path segment : listSegments()) {
            Files.write(segment, contentBySegment.get(segment));
        }
        Path file = LogFiles.list(directory).getLast();
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - unwrittenBytes));
        assertThat(searchOffline("P").decisions()).hasSize(5);

        startRun(1 << 30);

        assertThat(searchOnline("P", null).decisions())
                .extracting(Decision::decisionId)
                .hasSize(5)
                .doesNotHaveDuplicates();
    }

    @Test
    void coversAVerdictThatAPowerLossTookBeforeARecoveredOne() throws IOException {
        startRun(1 << 30);
        Path file = LogFiles.list(directory).getLast();
        byte[] syncedContent = Files.readAllBytes(file);
        Instant time = logScreen(log, "P");
        runFor(200);
        logScreen(log, "later");
        Files.write(file, syncedContent);

        startRun(1 << 30);

        assertThat(searchOnline("later", null).decisions()).hasSize(1);
        assertCovered("P", time);
    }

    /** An append to a truncated file raises SIGBUS, as one on a full copy-on-write file system does. */
    @Test
    void survivesTruncatedSegmentsAndCoversTheirVerdicts() throws IOException {
        startRun(1 << 30);
        Instant time = logScreen(log, "P");
        for (Path segment : listSegments()) {
            Files.write(segment, new byte[0]);
        }

        logScreen(log, "later");
        runFor(3_000);

        assertCovered("P", time);
        assertThat(searchOnline("later", null).decisions()).hasSize(1);
        assertThat(new TestQuery(false, createScan("last"), Match.CLEAR, 1)
                        .recordIn(log)
                        .get())
                .isTrue();
    }

    @Test
    void coversTheVerdictsOfALostDisk() throws IOException {
        startRun(1 << 30);
        Instant time = logScreen(log, "P");
        stopRun();
        directory = Files.createDirectory(directory.resolveSibling("new-disk")).resolve("decisions");

        openLog(1 << 30);
        runFor(200);

        assertCovered("P", time);
        assertThat(searchOnline("P", Instant.ofEpochMilli(loop.wallTimeMillis()))
                        .gaps())
                .isEmpty();
    }

    private List<Path> listSegments() throws IOException {
        return BufferSegment.listFiles(RecordBuffer.locateDirectory(directory));
    }

    @Test
    void offlineSearchReportsAGapUnlessTheLogWasClosed() throws IOException {
        startRun(1 << 30);
        logScreen(log, "P");
        assertThat(searchOffline("P").gaps()).singleElement().matches(gap -> gap.to() == null);

        stopRun();

        assertThat(searchOffline("P").gaps()).isEmpty();
    }

    @Test
    void coversARunThatCouldCreateNoFile() throws IOException {
        startRun(1 << 30);
        stopRun();
        Path movedDirectory = Files.move(directory, directory.resolveSibling("moved"));
        Files.createFile(directory);
        startRun(1 << 30);
        Instant time = logScreen(log, "P");
        stopRun();
        Files.delete(directory);
        Files.move(movedDirectory, directory);
        assertThat(searchOffline("P").gaps()).isNotEmpty();

        startRun(1 << 30);

        assertCovered("P", time);
    }

    @Test
    void findsAVerdictFromBeforeARunWithASlowClock() throws IOException {
        Instant future = Instant.parse("2099-01-01T00:00:00Z");
        startRun(1 << 30);
        loop.stepWallClock(future.toEpochMilli() - loop.wallTimeMillis());
        logScreen(log, "P");
        stopRun();

        startRun(1 << 30);

        assertThat(searchOnline("P", future).decisions()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void coversADeletedVerdictFromBeforeABackwardStepOfTheClock(boolean restarts) throws IOException {
        startRun(16_000);
        Instant time = logLargeRecord("P", restarts ? 100 : 200_000);
        loop.stepWallClock(-600_000);
        for (int count = 0; count < 60; count++) {
            logScreen(log, "later");
            runFor(200);
            if (restarts && count == 3) {
                startRun(16_000);
                loop.stepWallClock(-600_000);
            }
            assertCovered("P", time);
        }

        assertThat(searchOnline("P", time.minusSeconds(1)).decisions()).isEmpty();
        assertThat(searchOnline("P", time.minusSeconds(1)).gaps()).isNotEmpty();
        assertThat(searchOnline("P", time.plusSeconds(10)).gaps()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void searchFromATimeSkipsTheEarlierPartOfAFile(boolean stepsClock) throws IOException {
        startRun(1 << 30);
        logFiller(2);
        if (stepsClock) {
            loop.stepWallClock(-1_000);
            logFiller(1);
            startRun(1 << 30);
        }
        logFiller(40);
        Instant time = logScreen(log, "P");
        logFiller(1);

        var search = new DecisionSearch("coordinator-0", directory, "P", time);
        int blockCount = 1;
        while (!search.searchBlock().getFinished()) {
            blockCount++;
        }

        assertThat(blockCount).isLessThan(10);
        assertThat(searchOnline("P", time).decisions()).hasSize(1);
        assertThat(searchOnline("P", time).gaps()).isEmpty();
    }

    /** Known issue: any record of that file can report a loss at later times. */
    @Test
    void searchFromATimeSkipsTheEarlierPartOfTheFileAfterABackwardStep() throws IOException {
        startRun(1 << 30);
        logFiller(2);
        loop.stepWallClock(-60_000);
        logFiller(40);
        Instant time = logScreen(log, "P");
        logFiller(1);

        var search = new DecisionSearch("coordinator-0", directory, "P", time);
        long blockCount = Stream.generate(search::searchBlock)
                .takeWhile(report -> !report.getFinished())
                .count();

        KnownIssue.expectFailure("less than", () -> assertThat(blockCount).isLessThan(10));
    }

    @Test
    void searchFromATimeIsNotMisledByDamagedTimes() throws IOException {
        startRun(1 << 30);
        logFiller(10);
        Instant time = logScreen(log, "P");
        runFor(200);
        logFiller(30);
        stopRun();
        Path file = LogFiles.list(directory).getLast();
        String content = Files.readString(file);
        int offset = content.indexOf('\n', content.indexOf("\"P\""));
        String year = "\"at\":\"" + time.toString().substring(0, 4);
        Files.writeString(
                file, content.substring(0, offset) + content.substring(offset).replace(year, "\"at\":\"1000"));

        assertThat(searchOnline("P", time).decisions()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void coversTheVerdictsOfAFileThatWasDeletedWhileItWasOpen(boolean restarts) throws IOException {
        startRun(1 << 30);
        stopRun();
        startRun(1 << 30);
        Instant time = logScreen(log, "P");
        runFor(200);

        Files.delete(LogFiles.list(directory).getLast());
        if (restarts) {
            stopRun();
            startRun(1 << 30);
        }
        logScreen(log, "later");
        runFor(200);

        assertCovered("P", time);
        assertThat(searchOnline("later", null).decisions()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void coversTheVerdictsOfFilesThatWereDeletedWhileTheCoordinatorWasStopped(boolean deletesAll) throws IOException {
        startRun(1 << 30);
        stopRun();
        startRun(1 << 30);
        Instant time = logScreen(log, "P");
        stopRun();
        assertThat(searchOffline("P").gaps()).isEmpty();

        for (Path file : LogFiles.list(directory).subList(deletesAll ? 0 : 1, 2)) {
            Files.delete(file);
        }

        assertThat(searchOffline("P").gaps()).isNotEmpty();
        startRun(1 << 30);
        assertCovered("P", time);
    }

    @Test
    void coversTheVerdictsOfAFileThatWasDeletedBeforeACrash() throws IOException {
        startRun(1 << 30);
        stopRun();
        startRun(1 << 30);
        Instant time = logScreen(log, "P");
        runFor(200);

        Files.delete(LogFiles.list(directory).getLast());
        startRun(1 << 30);

        assertCovered("P", time);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void coversTheVerdictsOfAnOpenFileThatWasReplacedOrTruncated(boolean replaces) throws IOException {
        startRun(1 << 30);
        Path file = LogFiles.list(directory).getLast();
        Path copy = Files.copy(file, directory.resolveSibling("copy"));
        Instant time = logScreen(log, "P");
        runFor(200);

        if (replaces) {
            Files.move(copy, file, StandardCopyOption.REPLACE_EXISTING);
        } else {
            Files.write(file, new byte[0]);
        }
        logScreen(log, "later");
        runFor(200);

        assertCovered("P", time);
        assertThat(searchOnline("later", null).decisions()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void coversALostVerdictBetweenAnOlderFileAndABackwardStep(boolean deletesFile) throws IOException {
        startRun(1 << 30);
        stopRun();
        startRun(1 << 30);
        runFor(2_000);
        Instant time = logScreen(log, "P");
        runFor(200);
        Path file = LogFiles.list(directory).getLast();
        loop.stepWallClock(-1_000);
        logScreen(log, "later");
        runFor(200);

        if (deletesFile) {
            Files.delete(file);
        } else {
            Files.writeString(file, Files.readString(file).replace("\"P\"", "\"Q\""));
        }

        assertCovered("P", time);
    }

    @Test
    void continuedSearchesReturnEveryRecordOfOneLargeQueryOnce() throws IOException {
        startRun(1 << 30);
        new TestQuery(true, createScan("P"), Match.CLEAR, 10_000).recordIn(log);
        runFor(200);
        logScreen(log, "P");
        runFor(200);

        DecisionHistory page = searchOnline("P", null);
        List<Decision> decisions = new ArrayList<>(page.decisions());
        for (int pageCount = 1; pageCount < 20 && !page.gaps().isEmpty(); pageCount++) {
            page = searchOnline("P", page.gaps().getFirst().from());
            decisions.addAll(page.decisions());
        }

        assertThat(decisions.size()).isEqualTo(10_001);
    }

    /** Release 0.2.0 wrote the file, which was copied while its coordinator ran. */
    @Test
    void readsFormat2AndStartsTheGapOfItsCrashWithItsRun() throws IOException {
        try (InputStream content = getClass().getResourceAsStream("format-2.jsonl")) {
            Files.copy(content, Files.createDirectory(directory).resolve("decisions-0000000000.jsonl"));
        }

        DecisionHistory history = searchOffline("LF1");

        assertThat(history.decisions()).extracting(Decision::matchingVersion).containsExactly(2, 2, 2);
        assertThat(history.gaps())
                .extracting(DecisionHistory.Gap::from)
                .containsExactly(history.logs().getFirst().from());
    }

    /** Each search times out after four of the ten files, whose records are out of order. */
    @Test
    void continuedSearchesOfARotatedFormat2LogAdvanceAndReturnEveryRecord() throws IOException {
        Files.createDirectory(directory);
        List<Instant> times = new ArrayList<>();
        for (int index = 0; index < 10; index++) {
            Instant time = Instant.EPOCH.plusSeconds(100L * (index + 1));
            List<Instant> fileTimes = List.of(time.plusSeconds(9), index == 7 ? time.minusSeconds(30) : time);
            writeFormat2File(index + 7, time.plusSeconds(10), fileTimes);
            times.addAll(fileTimes);
        }
        startRun(1 << 30);
        SearchScheduler searches = createSearches(1 << 20);

        Set<Instant> foundTimes = new HashSet<>();
        DecisionsRequest.Builder request = DecisionsRequest.newBuilder().setParcel("P");
        DecisionReport report;
        do {
            assertThat(request.setSearchId(request.getSearchId() + 1).getSearchId())
                    .as("search count")
                    .isLessThan(12);
            searches.pollSearch(request.build());
            runFor(145);
            report = searches.pollSearch(request.build());
            report.getEntriesList().forEach(entry -> foundTimes.add(ScanCodec.decodeTime(entry.getAt())));
            if (!report.getFinished() && report.getGapsList().getLast().hasFrom()) {
                request.setFrom(report.getGapsList().getLast().getFrom());
            }
            runFor(5_000);
        } while (!report.getFinished());

        assertThat(request.getSearchId()).isGreaterThan(2);
        assertThat(foundTimes).containsExactlyInAnyOrderElementsOf(times);
    }

    @Test
    void coversEachDamagedLineOfTwoLoops() throws IOException {
        startRun(1 << 30);
        var otherLoop = new SimulatedEventLoop(scheduler);
        var otherLog = new DecisionLog(log, otherLoop, new SimulatedBackgroundExecutor(otherLoop, () -> 0));
        List<Instant> times = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            times.add(logScreen(index % 2 == 0 ? log : otherLog, "P" + index));
            runFor(15);
        }
        stopRun();
        Path file = LogFiles.list(directory).getLast();
        String content = Files.readString(file);

        for (int index = 0; index < times.size(); index++) {
            Files.writeString(file, content.replace("\"P" + index + "\"", "\"damaged\""));
            assertCovered("P" + index, times.get(index));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"-0001-12-31T23:00:00Z", "+10000-01-01T00:59:59.5Z", "+1000000000-12-31T23:59:59.999999999Z"})
    void returnsAScanOfAnyYear(Instant scannedAt) throws IOException {
        startRun(1 << 30);
        Scan scan = Scan.builder("intake-0", "1", scannedAt, "P").build();
        new TestQuery(false, scan, Match.CLEAR, 1).recordIn(log);
        stopRun();

        assertThat(searchOffline("P").decisions()).extracting(Decision::scan).containsExactly(scan);
    }

    @Test
    void concurrentSearchesShareTheMemoryForALargeRecord() throws IOException {
        startRun(1 << 30);
        Instant time = logLargeRecord("P", 600_000);

        List<DecisionHistory> histories = searchConcurrently(createSearches(1 << 20), "P", "P", "P");

        assertThat(histories).extracting(history -> history.decisions().size()).containsExactly(1, 0, 0);
        assertThat(histories.getLast().gaps())
                .extracting(DecisionHistory.Gap::from)
                .containsExactly(time);
    }

    @Test
    void reportsARecordPastTheMemoryLimitAsAGapOfItsParcelUnlessItIsDamaged() throws IOException {
        startRun(1 << 30);
        Instant time = logLargeRecord("P", 5_000_000);
        logScreen(log, "later");

        List<DecisionHistory> histories = searchConcurrently(createSearches(1 << 20), "P", "later");

        assertThat(histories.getFirst().gaps())
                .singleElement()
                .matches(gap -> time.equals(gap.from()) && time.equals(gap.to()));
        assertThat(histories.getLast().decisions()).hasSize(1);
        assertThat(histories.getLast().gaps()).isEmpty();
        assertThat(searchOffline("P").decisions()).hasSize(1);
        Path file = LogFiles.list(directory).getLast();
        Files.writeString(file, Files.readString(file).replace("\"2000-", "\"2OOO-"));
        assertThat(searchConcurrently(createSearches(1 << 20), "later")
                        .getFirst()
                        .gaps())
                .hasSize(1);
    }

    private Instant logLargeRecord(String parcel, int byteCount) {
        List<String> ruleIds = IntStream.range(0, byteCount / 100)
                .mapToObj(index -> index + "-" + "x".repeat(92))
                .toList();
        new TestQuery(false, createScan(parcel), new Match(Verdict.BLOCK, ruleIds), 1).recordIn(log);
        Instant time = Instant.ofEpochMilli(loop.wallTimeMillis());
        runFor(200);
        return time;
    }

    /** Each query's records take about half of a block. */
    private void logFiller(int queryCount) {
        for (int count = 0; count < queryCount; count++) {
            new TestQuery(true, createScan("filler"), Match.CLEAR, 2_000).recordIn(log);
            runFor(200);
        }
    }

    /** A block takes 10 ms. */
    private SearchScheduler createSearches(int maxBytes) {
        return new SearchScheduler(context, new SimulatedBackgroundExecutor(loop, () -> 10_000_000), log, 4, maxBytes);
    }

    private List<DecisionHistory> searchConcurrently(SearchScheduler searches, String... parcels) {
        List<DecisionsRequest> requests = IntStream.range(0, parcels.length)
                .mapToObj(index -> DecisionsRequest.newBuilder()
                        .setSearchId(index)
                        .setParcel(parcels[index])
                        .build())
                .toList();
        requests.forEach(searches::pollSearch);
        runFor(1_000);
        return requests.stream()
                .map(request -> DecisionCodec.mergeReports(List.of(searches.pollSearch(request))))
                .toList();
    }

    private void writeFormat2File(int sequenceNumber, Instant headerTime, List<Instant> recordTimes)
            throws IOException {
        var encoder = new RecordEncoder();
        var checksums = new LineChecksums();
        var output = new JsonBuffer();
        checksums.addChecksums(
                ByteBuffer.wrap(RecordEncoder.encodeEvent("header", headerTime.toEpochMilli(), json -> {
                    json.writeNumberProperty("format", 2);
                    json.writeStringProperty("coordinator", "coordinator-0");
                })),
                output);
        recordTimes.forEach(time -> checksums.addChecksums(
                new TestQuery(false, createScan("P"), Match.CLEAR, 1).encodeLines(encoder, time.toEpochMilli()),
                output));
        Files.write(directory.resolve("decisions-%010d.jsonl".formatted(sequenceNumber)), output.takeBytes());
    }

    /** The previous run ends as in a crash, unless it was stopped. */
    private void startRun(long maxBytes) {
        openLog(maxBytes);
        log.onEmptyCatalog();
        runFor(200);
    }

    private void openLog(long maxBytes) {
        if (loop != null) {
            loop.pause();
        }
        SimulatedNode node = new SimulatedNetwork(scheduler).addNode("coordinator-0");
        loop = node.getLoop();
        context = node.getContext();
        log = new DecisionLog(
                node.getContext(), new SimulatedBackgroundExecutor(loop, () -> 0), directory, maxBytes, 1 << 20);
    }

    private void stopRun() {
        log.close(() -> {});
        runFor(200);
    }

    private Instant logScreen(DecisionLog target, String parcel) {
        new TestQuery(false, createScan(parcel), Match.CLEAR, 1).recordIn(target);
        return Instant.ofEpochMilli(loop.wallTimeMillis());
    }

    private void assertCovered(String parcel, Instant time) throws IOException {
        DecisionHistory history = searchOnline(parcel, null);
        if (history.decisions().isEmpty()) {
            assertThat(history.gaps())
                    .as("gaps for parcel=%s at %s", parcel, time)
                    .anyMatch(gap -> (gap.from() == null || !gap.from().isAfter(time))
                            && (gap.to() == null || !gap.to().isBefore(time)));
        }
    }

    private DecisionHistory searchOnline(String parcel, Instant from) throws IOException {
        var search = new DecisionSearch("coordinator-0", directory, parcel, from);
        DecisionReport report;
        do {
            report = search.searchBlock();
        } while (!report.getFinished());
        return DecisionCodec.mergeReports(List.of(report));
    }

    private DecisionHistory searchOffline(String parcel) throws IOException {
        return DecisionSearch.findByParcel(List.of(directory), parcel, null);
    }

    private void runFor(long millis) {
        scheduler.runFor(Duration.ofMillis(millis));
    }

    private static Scan createScan(String parcel) {
        return Scan.builder("intake-0", "1", Instant.EPOCH, parcel).build();
    }
}
