package io.shunt.decisionlog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.shunt.api.Decision;
import io.shunt.api.DecisionHistory;
import io.shunt.api.RuleMatcher.Match;
import io.shunt.api.Scan;
import io.shunt.api.Verdict;
import io.shunt.json.JsonOutput;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.DecisionReport;
import io.shunt.protocol.wire.DecisionsRequest;
import io.shunt.query.execution.result.Decisions;
import io.shunt.testkit.SimulatedBackgroundExecutor;
import io.shunt.testkit.SimulatedEventLoop;
import io.shunt.testkit.SimulatedNetwork;
import io.shunt.testkit.SimulatedNode;
import io.shunt.testkit.VirtualScheduler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DecisionLogTest {
    private static final Match BLOCKED = new Match(Verdict.BLOCK, List.of("ivory", "z\"1"));
    private static final long MAX_BYTES = 1L << 30;
    private static final DecisionsRequest REQUEST =
            DecisionsRequest.newBuilder().setParcel("P").build();

    private final VirtualScheduler scheduler = new VirtualScheduler(1);
    private final SimulatedNode node = new SimulatedNetwork(scheduler).addNode("coordinator-0");
    private final NodeContext context = node.getContext();
    private Path directory;

    @BeforeEach
    void setDirectory(@TempDir Path temporaryDirectory) {
        directory = temporaryDirectory.resolve("decisions");
    }

    @Test
    void recordsEveryFieldOfScanAndVerdict() throws IOException {
        String parcel = "P\"\\\n é😀\u001b";
        Scan scan = new Scan(
                "intake-3",
                "tunnel-2",
                "88213",
                Instant.parse("2027-01-07T10:15:30.120000001Z"),
                parcel,
                "Łódź",
                "Norte SA",
                "gb",
                "NA",
                "0507",
                "UN3480",
                "\"parcel\":\"other\"",
                0L,
                Long.MAX_VALUE,
                1.5);
        DecisionLog log = openLog(MAX_BYTES);
        new TestQuery(false, scan, BLOCKED, 2).recordIn(log);
        settle();

        Decision expected = new Decision(
                "",
                directory.toString(),
                "screen",
                Instant.ofEpochMilli(VirtualScheduler.START_EPOCH_MILLIS),
                "00000000000000ff",
                8,
                TestQuery.MATCHING_VERSION,
                BLOCKED,
                Map.of("risk", 412),
                "00000000000000ab",
                scan);
        assertThat(search(parcel).decisions())
                .usingRecursiveFieldByFieldElementComparatorIgnoringFields("decisionId")
                .containsExactly(expected, expected);
        assertThat(search(parcel).decisions())
                .extracting(Decision::decisionId)
                .doesNotHaveDuplicates()
                .allMatch(id -> id.matches("[0-9a-f]{32}"));
        assertThat(search(parcel).gaps()).isEmpty();
        assertThat(search("other").decisions()).isEmpty();
        assertThat(Files.readAllLines(LogFiles.list(directory).getFirst()))
                .hasSize(4)
                .allMatch(line -> line.startsWith("{"));
    }

    @Test
    void formatsTimesAsInstantDoes() {
        var encoder = new RecordEncoder();
        for (long epochSecond : new long[] {0, -1, 1_800_000_000}) {
            for (int nano : new int[] {0, 1, 1_000, 1_000_000, 120_000_000, 999_999_999}) {
                Instant time = Instant.ofEpochSecond(epochSecond, nano);
                var query = new TestQuery(
                        false, Scan.builder("intake-0", "1", time, "P").build(), BLOCKED, 1);
                assertThat(UTF_8.decode(query.encodeLines(encoder, time.toEpochMilli()))
                                .toString())
                        .contains(
                                "\"scanned_at\":\"" + time + "\"",
                                "\"at\":\"" + Instant.ofEpochMilli(time.toEpochMilli()) + "\"");
            }
        }
    }

    @Test
    void escapesEachCharacterAtEachOffsetAsTheGeneratorDoes() {
        var encoder = new RecordEncoder();
        for (char character = 0; character < 0x100; character++) {
            for (int offset = 0; offset < 10; offset++) {
                String parcel = "p".repeat(offset) + character + "q".repeat(character % 3);
                var query = new TestQuery(false, createScan(parcel), BLOCKED, 1);
                assertThat(UTF_8.decode(query.encodeLines(encoder, 0)).toString())
                        .contains("\"parcel\":" + JsonOutput.format(json -> json.writeString(parcel)) + "}");
            }
        }
    }

    @Test
    void recordsScreensAndSweepsInOrder() throws IOException {
        DecisionLog log = openLog(MAX_BYTES);
        new TestQuery(false, createScan("P"), Match.CLEAR, 1).recordIn(log);
        new TestQuery(true, createScan("P"), BLOCKED, 1).recordIn(log);
        new TestQuery(false, createScan("P"), BLOCKED, 1).recordIn(log);
        settle();
        assertThat(search("P").decisions()).extracting(Decision::type).containsExactly("screen", "sweep", "screen");
        assertThat(getDroppedCount()).isZero();
    }

    @Test
    void deletesOldestFilesToStayWithinMaxBytes() throws IOException {
        DecisionLog log = openLog(32_000);
        for (int index = 0; index < 300; index++) {
            new TestQuery(false, createScan("P" + index), Match.CLEAR, 1).recordIn(log);
            settle();
        }
        assertThat(LogFiles.list(directory).stream()
                        .mapToLong(file -> file.toFile().length())
                        .sum())
                .isBetween(24_000L, 32_000L);
        assertThat(search("P0").decisions()).isEmpty();
        assertThat(search("P0").gaps()).singleElement().satisfies(gap -> {
            assertThat(gap.from()).isNull();
            assertThat(gap.to()).isEqualTo(search("P0").logs().getFirst().from());
            assertThat(gap.reason()).contains("the earlier records were deleted");
        });
        for (int index = 280; index < 300; index++) {
            Decision decision = search("P" + index).decisions().getFirst();
            DecisionHistory recent = search("P" + index, decision.at());
            assertThat(recent.decisions()).containsExactly(decision);
            assertThat(recent.gaps()).isEmpty();
            assertThat(DecisionSearch.findByParcel(
                                    List.of(directory),
                                    "P" + index,
                                    decision.at().plusMillis(1))
                            .decisions())
                    .isEmpty();
        }
        assertThat(search("P299").decisions()).hasSize(1);
    }

    @Test
    void writesLargeResultsInTheBackgroundAndLetsSmallOnesOvertakeThem() throws IOException {
        DecisionLog log = openLog(MAX_BYTES);
        var large = new TestQuery(true, createScan("other"), BLOCKED, 200_000).recordIn(log);
        var medium = new TestQuery(false, createScan("P"), BLOCKED, 5_000).recordIn(log);
        assertThat(new TestQuery(true, createScan("P"), BLOCKED, 3)
                        .recordIn(log)
                        .get())
                .isTrue();
        assertThat(medium.get()).isNull();
        scheduler.runFor(Duration.ofMillis(20));
        assertThat(medium.get()).isTrue();
        assertThat(search("P").decisions().stream().map(Decision::decisionId).distinct())
                .hasSize(5_003);
        assertThat(large.get()).isNull();
        settle();

        assertThat(large.get()).isTrue();
        assertThat(context.metrics().takeSnapshot()).containsEntry("decision_log_records_total", 205_003.0);
        assertThat(listGapReasons("P")).isEmpty();
    }

    @Test
    void keepsRecordsWhileTheDirectoryIsUnwritableAndRefusesThoseThatDoNotFit() throws IOException {
        Files.createFile(directory);
        DecisionLog log = openLog(MAX_BYTES);
        var screen = new TestQuery(false, createScan("P"), BLOCKED, 100);
        for (int index = 0; index <= RecordBuffer.SEGMENT_COUNT; index++) {
            var outcome = screen.recordIn(log);
            settle();
            assertThat(outcome.get()).isEqualTo(index < RecordBuffer.SEGMENT_COUNT);
        }
        assertThat(log.isOverloaded()).isTrue();
        assertThat(log.isExhausted()).isTrue();

        Files.delete(directory);
        settle();
        assertThat(log.isExhausted()).isFalse();
        assertThat(log.isOverloaded()).isFalse();
        assertThat(search("P").decisions()).hasSize(100 * RecordBuffer.SEGMENT_COUNT);
        assertThat(listGapReasons("P")).isEmpty();
    }

    @Test
    void continuesASegmentAtTheRecordThatFailedAndTellsASearchMeanwhile() throws IOException {
        var log = new DecisionLog(
                context, new SimulatedBackgroundExecutor(node.getLoop(), () -> 0), directory, MAX_BYTES / 64, 16 << 20);
        log.onEmptyCatalog();
        settle();
        // The first file has room for one write, and a dangling link prevents the next file's creation.
        Path secondFile = directory.resolve("decisions-0000000001.jsonl");
        Files.createSymbolicLink(secondFile, directory.resolve("missing"));
        for (int count = 0; count < 50; count++) {
            new TestQuery(true, createScan("other"), BLOCKED, 100).recordIn(log);
        }
        SearchScheduler searches = createSearchScheduler(log);
        searches.pollSearch(REQUEST);
        settle();
        assertThat(Files.readAllLines(LogFiles.list(directory).getFirst())).hasSizeBetween(3, 4_999);
        assertThat(searches.pollSearch(REQUEST).getGapsList())
                .anyMatch(gap -> gap.getReason().contains("waiting for a disk"));

        Files.delete(secondFile);
        settle();
        assertThat(search("other").decisions()).hasSize(5_000);
        assertThat(listGapReasons("other")).isEmpty();
    }

    @Test
    void divertsCallersBeforeScreensWaitForASlowDisk() throws IOException {
        DecisionLog log = openLog(MAX_BYTES);
        var screen = new TestQuery(false, createScan("P"), BLOCKED, 100);
        for (int index = 0; index < RecordBuffer.SEGMENT_COUNT; index++) {
            assertThat(log.isOverloaded()).isEqualTo(index > 4);
            assertThat(screen.recordIn(log).get()).isTrue();
        }
        var outcome = screen.recordIn(log);
        assertThat(outcome.get()).isNull();
        settle();

        assertThat(outcome.get()).isTrue();
        assertThat(search("P").decisions()).hasSize(900);
        assertThat(listGapReasons("P")).isEmpty();
    }

    @Test
    void appendsOnlyToSegmentsThatAreTooYoungForWriteback() throws IOException {
        DecisionLog log = openLog(MAX_BYTES);
        Decisions decisions = new TestQuery(false, createScan("P"), BLOCKED, 1).createDecisions();
        List<Path> firstFiles = BufferSegment.listFiles(RecordBuffer.locateDirectory(directory));
        for (int second = 0; second < 30; second++) {
            assertThat(log.tryRecordNow(decisions)).isTrue();
            settle();
        }
        assertThat(BufferSegment.listFiles(RecordBuffer.locateDirectory(directory)))
                .hasSameSizeAs(firstFiles)
                .doesNotContainAnyElementsOf(firstFiles);

        node.getLoop().pause();
        scheduler.runFor(Duration.ofSeconds(30));
        assertThat(log.tryRecordNow(decisions)).isFalse();
    }

    @Test
    void reportsCrashButNotCleanRestart() throws IOException {
        DecisionLog log = openLog(MAX_BYTES);
        new TestQuery(false, createScan("P"), BLOCKED, 1).recordIn(log);
        log.close(() -> {});
        settle();
        openLog(MAX_BYTES);
        settle();
        assertThat(search("P").decisions()).hasSize(1);
        assertThat(listGapReasons("P")).isEmpty();

        Files.writeString(LogFiles.list(directory).getLast(), "{\"parcel\":\"P\",\"sh", StandardOpenOption.APPEND);
        openLog(MAX_BYTES);
        settle();
        assertThat(listGapReasons("P")).hasSize(2).last().asString().contains("crashed");
    }

    @Test
    void reportsEachDamagedByteAndNeverReturnsAnAlteredRecord() throws IOException {
        Path file = writeRun(3);
        List<Decision> original = search("P1").decisions();
        byte[] content = Files.readAllBytes(file);
        for (int index = 0; index < content.length; index++) {
            byte[] damaged = content.clone();
            damaged[index] ^= 1;
            Files.write(file, damaged);

            assertThat(listGapReasons("P1")).as("index=%d", index).isNotEmpty();
            assertThat(search("P1").decisions()).isSubsetOf(original);
        }
    }

    @Test
    void reportsZeroedPageAndReadsPastIt() throws IOException {
        Path file = writeRun(50);
        byte[] content = Files.readAllBytes(file);
        Arrays.fill(content, 0, 4_096, (byte) 0);
        Files.write(file, content);

        assertThat(listGapReasons("P1")).first().asString().contains(file.getFileName() + ":1: the line is damaged");
        assertThat(search("P49").decisions()).hasSize(1);
    }

    @Test
    void reportsMissingLineAndTruncatedFileAndMissingFile() throws IOException {
        List<Path> files = List.of(writeRun(3), writeRun(3), writeRun(3), writeRun(3), writeRun(3));
        assertThat(listGapReasons("P1")).isEmpty();
        Files.writeString(files.get(0), Files.readString(files.get(0)).replaceFirst(".*\"P1\".*\n", ""));
        Files.write(files.get(1), Files.readAllLines(files.get(1)).subList(0, 2));
        Files.delete(files.get(3));

        assertThat(listGapReasons("P1"))
                .satisfiesExactly(
                        warning -> assertThat(warning)
                                .contains(files.get(0).getFileName() + ":4: the line is damaged, or"),
                        warning ->
                                assertThat(warning).contains(files.get(1).getFileName() + ":1: the previous file has"),
                        warning ->
                                assertThat(warning).contains(files.get(2).getFileName() + ":1: the previous file has"),
                        warning -> assertThat(warning)
                                .contains(files.get(4).getFileName() + ":1: the previous file is missing"));
    }

    @Test
    void readsFormat1AndReportsItsZeroedBytes() throws IOException {
        String content = """
                {"type":"header","at":"2027-01-08T09:39:30.311Z","format":1,"coordinator":"coordinator-0"}
                {"type":"start","at":"2027-01-08T09:39:30.300Z"}
                {"type":"screen","at":"2027-01-08T09:39:34.219Z","query_id":"0d889de09f9ecdb4","rule_version":1,"verdict":"block","rule_ids":["ivory"],"scores":{"risk":291},"scan":{"station":"intake-0","scanned_at":"2027-01-08T09:39:32Z","id":"1","parcel":"P1","hs_code":"0507"}}
                {"type":"stop","at":"2027-01-08T09:39:35.717Z"}
                """;
        Path file = Files.writeString(Files.createDirectory(directory).resolve("decisions-0000000000.jsonl"), content);
        writeRun(2);
        assertThat(search("P1").decisions())
                .extracting(Decision::matchingVersion)
                .containsExactlyInAnyOrder(1, TestQuery.MATCHING_VERSION);
        assertThat(listGapReasons("P1")).isEmpty();

        assertThat(search("P1").decisions())
                .isEqualTo(search("P1").decisions())
                .allMatch(decision -> decision.decisionId().matches("[0-9a-f]{32}"));

        Files.writeString(file, content.replace("P1", "\0\0"));
        assertThat(listGapReasons("P1")).singleElement().asString().contains(":3: the line is damaged");
    }

    @Test
    void reportsDirectoryWithoutLogFiles() throws IOException {
        Files.createDirectory(directory);

        assertThat(listGapReasons("P")).containsExactly("there is no decision log file");
    }

    @Test
    void boundsDamageByTheAdjacentIntactRecords() throws IOException {
        DecisionLog log = openLog(MAX_BYTES);
        for (String parcel : List.of("P0", "P1", "P2")) {
            new TestQuery(false, createScan(parcel), BLOCKED, 1).recordIn(log);
            settle();
        }
        Path file = LogFiles.list(directory).getFirst();
        Files.writeString(file, Files.readString(file).replace("P1", "PX"));

        assertThat(search("P1").gaps())
                .extracting(DecisionHistory.Gap::from, DecisionHistory.Gap::to)
                .containsExactly(tuple(
                        search("P0").decisions().getFirst().at(),
                        search("P2").decisions().getFirst().at()));
    }

    @Test
    void scheduledSearchFindsQueuedRecordsAndReportsTheUnreadRest() {
        DecisionLog log = openLog(MAX_BYTES);
        new TestQuery(false, createScan("other"), BLOCKED, 20_000).recordIn(log);
        new TestQuery(false, createScan("P"), BLOCKED, 1).recordIn(log);
        SearchScheduler searches = createSearchScheduler(log);

        assertThat(searches.pollSearch(REQUEST).getGapsList())
                .singleElement()
                .matches(gap -> !gap.hasFrom() && !gap.hasTo());
        // Without pauses, the 6 blocks would be read 160 ms after the first poll.
        scheduler.runFor(Duration.ofMillis(250));
        assertThat(searches.pollSearch(REQUEST).getGapsList())
                .singleElement()
                .matches(gap -> gap.hasFrom() && !gap.hasTo());
        settle();
        DecisionReport report = searches.pollSearch(REQUEST);
        assertThat(report.getFinished()).isTrue();
        assertThat(report.getEntriesList()).hasSize(1);
        assertThat(report.getGapsList()).isEmpty();
    }

    @Test
    void scheduledSearchEndsWithAGapAtItsSizeLimit() {
        DecisionLog log = openLog(MAX_BYTES);
        new TestQuery(false, createScan("P"), BLOCKED, 20_000).recordIn(log);
        SearchScheduler searches = createSearchScheduler(log);
        searches.pollSearch(REQUEST);
        settle();

        DecisionReport report = searches.pollSearch(REQUEST);
        assertThat(report.getFinished()).isTrue();
        assertThat(report.getEntriesCount()).isBetween(1_000, 10_000);
        assertThat(report.getGaps(0).getReason()).contains("size limit");
    }

    @Test
    void boundsTheSearchesAndForgetsThoseThatAreNotPolled() {
        SearchScheduler searches = createSearchScheduler(openLog(MAX_BYTES));
        for (int id = 1; id <= SearchScheduler.MAX_SEARCH_COUNT; id++) {
            searches.pollSearch(REQUEST.toBuilder().setSearchId(id).build());
        }
        assertThat(searches.pollSearch(REQUEST).getGaps(0).getReason()).contains("other searches");

        scheduler.runFor(Duration.ofNanos(SearchScheduler.POLL_TIMEOUT_NANOS).plusSeconds(1));
        searches.pollSearch(REQUEST);
        settle();
        assertThat(searches.pollSearch(REQUEST).getGapsList()).isEmpty();
    }

    private SearchScheduler createSearchScheduler(DecisionLog log) {
        return new SearchScheduler(
                context, new SimulatedBackgroundExecutor(node.getLoop(), () -> 10_000_000), log, /* cores= */ 1);
    }

    /** Logs the parcels P0, P1 and so on from a start to a clean stop, and returns their file. */
    private Path writeRun(int recordCount) throws IOException {
        DecisionLog log = openLog(MAX_BYTES);
        for (int index = 0; index < recordCount; index++) {
            new TestQuery(false, createScan("P" + index), BLOCKED, 1).recordIn(log);
        }
        log.close(() -> {});
        settle();
        return LogFiles.list(directory).getLast();
    }

    @Test
    void closeWritesTheRecordsOfEveryEventLoop() throws IOException {
        DecisionLog first = openLog(MAX_BYTES);
        var otherLoop = new SimulatedEventLoop(scheduler);
        var second = new DecisionLog(first, otherLoop, new SimulatedBackgroundExecutor(otherLoop, () -> 0));
        new TestQuery(false, createScan("P"), BLOCKED, 1).recordIn(first);
        new TestQuery(false, createScan("P"), BLOCKED, 2).recordIn(second);

        first.close(() -> {});
        settle();

        assertThat(search("P").decisions()).hasSize(3);
        assertThat(LogFiles.readLastLine(directory)).startsWith("{\"type\":\"stop\"");
    }

    private DecisionLog openLog(long maxBytes) {
        var executor = new SimulatedBackgroundExecutor(node.getLoop(), () -> 1_000_000);
        var log = new DecisionLog(context, executor, directory, maxBytes, /* bufferBytes= */ 320_000);
        log.onEmptyCatalog();
        return log;
    }

    private void settle() {
        scheduler.runFor(Duration.ofSeconds(1));
    }

    private DecisionHistory search(String parcel) throws IOException {
        return search(parcel, null);
    }

    /** Omits the gap at the end of a log that is still open, which {@link DecisionGapTest} covers. */
    private DecisionHistory search(String parcel, Instant from) throws IOException {
        DecisionHistory history = DecisionSearch.findByParcel(List.of(directory), parcel, from);
        return new DecisionHistory(
                history.decisions(),
                history.logs(),
                history.gaps().stream()
                        .filter(gap -> !gap.reason().contains("has no stop record"))
                        .toList());
    }

    private List<String> listGapReasons(String parcel) throws IOException {
        return search(parcel).gaps().stream().map(DecisionHistory.Gap::reason).toList();
    }

    private long getDroppedCount() {
        return context.metrics().getCounter("decision_log_dropped_total").sum();
    }

    private static Scan createScan(String parcel) {
        return Scan.builder("intake-0", "1", Instant.EPOCH, parcel).build();
    }
}
