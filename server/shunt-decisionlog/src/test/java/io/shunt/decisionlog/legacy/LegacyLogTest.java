package io.shunt.decisionlog.legacy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.shunt.api.Decision;
import io.shunt.api.DecisionHistory;
import io.shunt.decisionlog.OfflineSearch;
import io.shunt.protocol.codec.DecisionCodec;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.DecisionReport;
import io.shunt.protocol.wire.DecisionsRequest;
import io.shunt.testkit.SimulatedBackgroundExecutor;
import io.shunt.testkit.SimulatedNetwork;
import io.shunt.testkit.SimulatedNode;
import io.shunt.testkit.VirtualScheduler;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A search of a log from before release 0.4.0 returns each verdict, or a gap that covers its time. */
class LegacyLogTest {
    private static final Instant START = Instant.parse("2027-01-08T09:00:00Z");
    private static final DecisionsRequest REQUEST =
            DecisionsRequest.newBuilder().setParcel("P").build();

    private final VirtualScheduler scheduler = new VirtualScheduler(1);
    private final SimulatedNode node = new SimulatedNetwork(scheduler).addNode("coordinator-0");
    private Path directory;
    private Instant time = START;
    private long fileNumber;
    private long previousFileBytes;
    private Instant latestTime;
    private int queryCount;

    @BeforeEach
    void createDirectory(@TempDir Path temporaryDirectory) throws IOException {
        directory = Files.createDirectory(temporaryDirectory.resolve("decisions"));
    }

    @Test
    void readsFormat1AndReportsItsZeroedBytes() throws IOException {
        String content = """
                {"type":"header","at":"2027-01-08T09:39:30.311Z","format":1,"coordinator":"coordinator-0"}
                {"type":"start","at":"2027-01-08T09:39:30.300Z"}
                {"type":"screen","at":"2027-01-08T09:39:34.219Z","query_id":"0d889de09f9ecdb4","rule_version":1,"verdict":"block","rule_ids":["ivory"],"scores":{"risk":291},"scan":{"station":"intake-0","scanned_at":"2027-01-08T09:39:32Z","id":"1","parcel":"P1","hs_code":"0507"}}
                {"type":"stop","at":"2027-01-08T09:39:35.717Z"}
                """;
        Path file = Files.writeString(directory.resolve("decisions-0000000000.jsonl"), content);
        fileNumber = 1;
        previousFileBytes = Files.size(file);
        writeRun(2);

        assertThat(search("P1").decisions())
                .extracting(Decision::matchingVersion)
                .containsExactlyInAnyOrder(1, 3);
        assertThat(listGapReasons("P1")).isEmpty();
        assertThat(search("P1").decisions())
                .isEqualTo(search("P1").decisions())
                .allMatch(decision -> decision.decisionId().matches("[0-9a-f]{32}"));
        Files.writeString(file, content.replace("P1", "\0\0"));
        assertThat(listGapReasons("P1")).singleElement().asString().contains(":3: the line is damaged");
    }

    /** Release 0.2.0 wrote the file, which was copied while its coordinator ran. */
    @Test
    void readsFormat2AndStartsTheGapOfItsCrashWithItsRun() throws IOException {
        copyResource("format-2.jsonl");

        DecisionHistory history = search("LF1");

        assertThat(history.decisions()).extracting(Decision::matchingVersion).containsExactly(2, 2, 2);
        assertThat(history.gaps())
                .extracting(DecisionHistory.Gap::from)
                .containsExactly(history.logs().getFirst().from());
    }

    @Test
    void reportsEachDamagedByteAndNeverReturnsAnAlteredRecord() throws IOException {
        Path file = writeRun(3);
        List<Decision> original = search("P1").decisions();
        byte[] content = Files.readAllBytes(file);
        assertThat(original).hasSize(1);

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
                        reason ->
                                assertThat(reason).contains(files.get(0).getFileName() + ":4: the line is damaged, or"),
                        reason -> assertThat(reason).contains(files.get(1).getFileName() + ":1: the previous file has"),
                        reason -> assertThat(reason).contains(files.get(2).getFileName() + ":1: the previous file has"),
                        reason -> assertThat(reason)
                                .contains(files.get(4).getFileName() + ":1: the previous file is missing"));
    }

    @Test
    void reportsDirectoryWithoutLogFiles() throws IOException {
        assertThat(listGapReasons("P")).containsExactly("there is no decision log file");
    }

    @Test
    void boundsDamageByTheAdjacentIntactRecords() throws IOException {
        Path file = writeRun(3);
        Files.writeString(file, Files.readString(file).replace("P1", "PX"));

        assertThat(search("P1").gaps())
                .extracting(DecisionHistory.Gap::from, DecisionHistory.Gap::to)
                .containsExactly(tuple(
                        search("P0").decisions().getFirst().at(),
                        search("P2").decisions().getFirst().at()));
    }

    @Test
    void reportsTheOldestFilesAsDeleted() throws IOException {
        Path first = writeRun(1);
        writeRun(1);
        Files.delete(first);

        assertThat(search("P0").gaps()).singleElement().satisfies(gap -> {
            assertThat(gap.from()).isNull();
            assertThat(gap.to()).isEqualTo(search("P0").logs().getFirst().from());
        });
    }

    /** No later run reports the end of the last one, so the online search must too. */
    @Test
    void reportsALastRunThatDidNotStopOrWhoseFilesAreGone() throws IOException {
        writeRun(1);
        Path marker = Files.createFile(directory.resolveSibling("decisions.unlogged"));
        assertThat(searchOnline("P0", null).gaps())
                .singleElement()
                .matches(gap -> gap.reason().contains("no stop record"));

        Files.move(marker, directory.resolveSibling("decisions.last-1"));
        assertThat(searchOnline("P0", null).gaps())
                .singleElement()
                .matches(gap -> gap.reason().contains("were deleted"));

        writeFile(3, List.of(formatEvent("start"), formatRecord("P0", 0)));
        assertThat(searchOnline("P0", null).gaps())
                .singleElement()
                .matches(gap -> gap.to() == null && gap.from().equals(time));
    }

    @Test
    void findsAVerdictFromBeforeARunWithASlowClock() throws IOException {
        time = Instant.parse("2099-01-01T00:00:00Z");
        Instant future = time;
        writeRun(1);
        time = START;
        writeRun(0);

        assertThat(searchOnline("P0", future).decisions()).hasSize(1);
    }

    @Test
    void coversADeletedVerdictFromBeforeABackwardStepOfTheClock() throws IOException {
        Path first = writeRun(1);
        Instant verdictTime = search("P0").decisions().getFirst().at();
        time = START.minusSeconds(600);
        writeRun(0);
        Files.delete(first);

        assertThat(searchOnline("P0", verdictTime).gaps())
                .anyMatch(gap -> !gap.to().isBefore(verdictTime));
        assertThat(searchOnline("P0", verdictTime.plusSeconds(10)).gaps()).isEmpty();
    }

    @Test
    void searchFromATimeSkipsTheEarlierPartOfAFile() throws IOException {
        writeFile(3, listLinesAroundParcel(80_000, 2_000));

        assertThat(countBlocks(search("P").decisions().getFirst().at())).isLessThan(10);
    }

    @Test
    void searchFromATimeSkipsTheEarlierPartOfTheFileAfterABackwardStep() throws IOException {
        writeFile(3, List.of(formatEvent("start"), formatRecord("filler", 0)));
        time = time.minusSeconds(60);
        writeFile(3, listLinesAroundParcel(80_000, 2_000));

        int blockCount = countBlocks(search("P").decisions().getFirst().at());

        assertThat(blockCount).isLessThan(10);
    }

    @Test
    void seekAfterABackwardStepSkipsNoGapRecordThatReportsLaterTimes() throws IOException {
        writeFile(3, List.of(formatEvent("start"), formatRecord("filler", 0)));
        Instant lostTime = time;
        time = time.minusSeconds(60);
        List<String> lines = listLinesAroundParcel(20_000, 0);
        lines.set(
                10_000,
                "{\"type\":\"gap\",\"at\":\"%s\",\"from\":\"%s\",\"reason\":\"the buffer was full\""
                        .formatted(RecordTimes.parseTime(lines.get(10_000)), lostTime));
        writeFile(3, lines);

        DecisionHistory history =
                searchOnline("P", search("P").decisions().getFirst().at());

        assertThat(history.decisions()).hasSize(1);
        assertThat(history.gaps()).anyMatch(gap -> gap.reason().contains("the buffer was full"));
    }

    /** The times of the second file repeat those of the first, so no time marks the progress in the first. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void continuedSearchesEndAlthoughEachIsTooShortForTheFileBeforeABackwardStep(int pauseSeconds) throws IOException {
        writeFile(3, listLinesAroundParcel(30_000, 0));
        time = START;
        writeRun(0);
        SearchScheduler searches = createSearches(1, 1 << 20);
        DecisionsRequest.Builder request = REQUEST.toBuilder();
        DecisionReport report;

        do {
            assertThat(request.setSearchId(request.getSearchId() + 1).getSearchId())
                    .as("search count")
                    .isLessThan(30);
            searches.pollSearch(request.build());
            scheduler.runFor(Duration.ofMillis(100));
            report = searches.pollSearch(request.build());
            if (!report.getFinished() && report.getGapsList().getLast().hasFrom()) {
                request.setFrom(report.getGapsList().getLast().getFrom());
            }
            scheduler.runFor(Duration.ofSeconds(pauseSeconds));
        } while (!report.getFinished());

        assertThat(report.getEntriesList()).hasSize(1);
    }

    @Test
    void searchFromATimeIsNotMisledByDamagedTimes() throws IOException {
        Path file = writeFile(3, listLinesAroundParcel(20_000, 60_000));
        Instant verdictTime = search("P").decisions().getFirst().at();
        String content = Files.readString(file);
        int offset = content.indexOf('\n', content.indexOf("\"P\""));
        Files.writeString(
                file,
                content.substring(0, offset) + content.substring(offset).replace("\"at\":\"2027", "\"at\":\"1000"));

        assertThat(searchOnline("P", verdictTime).decisions()).hasSize(1);
    }

    @Test
    void continuedSearchesReturnEveryRecordOfOneLargeQueryOnce() throws IOException {
        List<String> lines = new ArrayList<>(List.of(formatEvent("start")));
        for (int count = 0; count < 10_000; count++) {
            time = START.plusSeconds(1);
            lines.add(formatRecord("P", 0));
        }
        lines.add(formatEvent("stop"));
        writeFile(3, lines);

        DecisionHistory page = searchOnline("P", null);
        List<Decision> decisions = new ArrayList<>(page.decisions());
        assertThat(page.gaps()).singleElement().matches(gap -> gap.reason().contains("size limit"));
        for (int pageCount = 1; pageCount < 20 && !page.gaps().isEmpty(); pageCount++) {
            page = searchOnline("P", page.gaps().getFirst().from());
            decisions.addAll(page.decisions());
        }

        assertThat(decisions.size()).isEqualTo(10_000);
    }

    /** Each search times out after four of the ten files, whose records are out of order. */
    @Test
    void continuedSearchesOfARotatedFormat2LogAdvanceAndReturnEveryRecord() throws IOException {
        List<Instant> times = new ArrayList<>();
        fileNumber = 7;
        for (int index = 0; index < 10; index++) {
            Instant base = Instant.EPOCH.plusSeconds(100L * (index + 1));
            List<String> lines = new ArrayList<>();
            for (Instant recordTime : List.of(base.plusSeconds(9), index == 7 ? base.minusSeconds(30) : base)) {
                time = recordTime;
                lines.add(formatRecord("P", 0));
                times.add(time);
            }
            time = base.plusSeconds(10);
            writeFile(2, lines);
        }
        SearchScheduler searches = createSearches(4, 1 << 20);
        Set<Instant> foundTimes = new HashSet<>();
        DecisionsRequest.Builder request = REQUEST.toBuilder();
        DecisionReport report;

        do {
            assertThat(request.setSearchId(request.getSearchId() + 1).getSearchId())
                    .as("search count")
                    .isLessThan(12);
            searches.pollSearch(request.build());
            scheduler.runFor(Duration.ofMillis(55));
            report = searches.pollSearch(request.build());
            report.getEntriesList().forEach(entry -> foundTimes.add(ScanCodec.decodeTime(entry.getAt())));
            if (!report.getFinished() && report.getGapsList().getLast().hasFrom()) {
                request.setFrom(report.getGapsList().getLast().getFrom());
            }
            scheduler.runFor(Duration.ofSeconds(5));
        } while (!report.getFinished());

        assertThat(request.getSearchId()).isGreaterThan(2);
        assertThat(foundTimes).containsExactlyInAnyOrderElementsOf(times);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"-0001-12-31T23:00:00Z", "+10000-01-01T00:59:59.5Z", "+1000000000-12-31T23:59:59.999999999Z"})
    void returnsAScanOfAnyYear(Instant scannedAt) throws IOException {
        writeFile(
                3,
                List.of(
                        formatEvent("start"),
                        formatRecord("P", 0).replace(Instant.EPOCH.toString(), scannedAt.toString())));

        assertThat(search("P").decisions())
                .extracting(decision -> decision.scan().scannedAt())
                .containsExactly(scannedAt);
    }

    @Test
    void concurrentSearchesShareTheMemoryForALargeRecord() throws IOException {
        writeFile(3, List.of(formatEvent("start"), formatRecord("P", 6_000), formatEvent("stop")));

        List<DecisionHistory> histories = searchConcurrently("P", "P", "P");

        assertThat(histories).extracting(history -> history.decisions().size()).containsExactly(1, 0, 0);
        assertThat(histories.getLast().gaps())
                .extracting(DecisionHistory.Gap::from)
                .containsExactly(histories.getFirst().decisions().getFirst().at());
    }

    @Test
    void reportsARecordPastTheMemoryLimitAsAGapOfItsParcelUnlessItIsDamaged() throws IOException {
        Path file = writeFile(
                3,
                List.of(
                        formatEvent("start"),
                        formatRecord("P", 50_000),
                        formatRecord("later", 0),
                        formatEvent("stop")));
        Instant verdictTime = search("P").decisions().getFirst().at();

        List<DecisionHistory> histories = searchConcurrently("P", "later");

        assertThat(histories.getFirst().gaps())
                .singleElement()
                .matches(gap -> verdictTime.equals(gap.from()) && verdictTime.equals(gap.to()));
        assertThat(histories.getLast().decisions()).hasSize(1);
        assertThat(histories.getLast().gaps()).isEmpty();
        Files.writeString(file, Files.readString(file).replace("\"2000-", "\"2OOO-"));
        assertThat(searchConcurrently("later").getFirst().gaps()).hasSize(1);
    }

    @Test
    void scheduledSearchPausesBetweenBlocksAndReportsTheUnreadRest() throws IOException {
        writeFile(3, listLinesAroundParcel(20_000, 0));
        SearchScheduler searches = createSearches(1, 1 << 20);
        assertThat(searches.pollSearch(REQUEST).getGapsList())
                .singleElement()
                .matches(gap -> !gap.hasFrom() && !gap.hasTo());

        // Without pauses, the 6 blocks would be read 70 ms after the first poll.
        scheduler.runFor(Duration.ofMillis(120));
        assertThat(searches.pollSearch(REQUEST).getGapsList())
                .singleElement()
                .matches(gap -> gap.hasFrom() && !gap.hasTo());
        scheduler.runFor(Duration.ofSeconds(1));

        DecisionReport report = searches.pollSearch(REQUEST);
        assertThat(report.getFinished()).isTrue();
        assertThat(report.getEntriesList()).hasSize(1);
        assertThat(report.getGapsList()).isEmpty();
    }

    @Test
    void boundsTheSearchesAndForgetsThoseThatAreNotPolled() throws IOException {
        writeRun(0);
        SearchScheduler searches = createSearches(1, 1 << 20);
        for (int id = 1; id <= SearchScheduler.MAX_SEARCH_COUNT; id++) {
            searches.pollSearch(REQUEST.toBuilder().setSearchId(id).build());
        }
        assertThat(searches.pollSearch(REQUEST).getGaps(0).getReason()).contains("other searches");

        scheduler.runFor(Duration.ofNanos(SearchScheduler.POLL_TIMEOUT_NANOS).plusSeconds(2));
        searches.pollSearch(REQUEST);
        scheduler.runFor(Duration.ofSeconds(3));

        assertThat(searches.pollSearch(REQUEST).getGapsList()).isEmpty();
    }

    @Test
    void parcelLookupGetsAGapInsteadOfASearch() throws IOException {
        writeRun(1);

        DecisionReport report = createSearches(1, 1 << 20)
                .pollSearch(REQUEST.toBuilder().setIsParcelLookup(true).build());

        assertThat(report.getFinished()).isTrue();
        assertThat(report.getGapsList())
                .singleElement()
                .matches(gap -> gap.hasTo() && gap.getReason().contains("no index"));
    }

    private void copyResource(String name) throws IOException {
        try (InputStream content = getClass().getResourceAsStream(name)) {
            Files.copy(content, directory.resolve("decisions-0000000000.jsonl"));
        }
    }

    /** Logs the parcels P0, P1 and so on from a start to a clean stop, and returns their file. */
    private Path writeRun(int recordCount) throws IOException {
        List<String> lines = new ArrayList<>(List.of(formatEvent("start")));
        IntStream.range(0, recordCount).forEach(index -> lines.add(formatRecord("P" + index, 0)));
        lines.add(formatEvent("stop"));
        return writeFile(3, lines);
    }

    private List<String> listLinesAroundParcel(int earlierCount, int laterCount) {
        List<String> lines = new ArrayList<>(List.of(formatEvent("start")));
        IntStream.rangeClosed(-earlierCount, laterCount)
                .forEach(index -> lines.add(formatRecord(index == 0 ? "P" : "filler", 0)));
        lines.add(formatEvent("stop"));
        return lines;
    }

    private String formatEvent(String type) {
        time = time.plusMillis(1);
        return "{\"type\":\"" + type + "\",\"at\":\"" + time + "\"";
    }

    /** Each rule id takes about 100 bytes. */
    private String formatRecord(String parcel, int ruleCount) {
        String ruleIds = IntStream.range(0, ruleCount)
                .mapToObj(index -> "\"" + index + "-" + "x".repeat(92) + "\"")
                .collect(Collectors.joining(","));
        return formatEvent("screen") + ",\"query_id\":\"" + HexFormat.of().toHexDigits((long) queryCount++)
                + "\",\"rule_version\":8,\"verdict\":\"" + (ruleCount == 0 ? "clear" : "block") + "\",\"rule_ids\":["
                + ruleIds
                + "],\"scores\":{\"risk\":412},\"scorer_digest\":\"00000000000000ab\",\"scan\":{\"station\":\"intake-0\",\"scanned_at\":\""
                + Instant.EPOCH + "\",\"id\":\"1\",\"parcel\":\"" + parcel + "\"}";
    }

    /** Writes the next file as releases 0.2.0 and 0.3.0 did. A line lacks its checksum and its closing brace. */
    private Path writeFile(int format, List<String> lines) throws IOException {
        Instant headerTime = format == 2 ? time : RecordTimes.parseTime(lines.getFirst());
        String header =
                "{\"type\":\"header\",\"at\":\"%s\",\"format\":%d,\"matching\":%<d,\"coordinator\":\"coordinator-0\"%s,\"previous_file_bytes\":%d"
                        .formatted(
                                headerTime,
                                format,
                                latestTime == null || format == 2
                                        ? ""
                                        : ",\"previous_files_end\":\"" + latestTime + "\"",
                                previousFileBytes);
        var content = new StringBuilder();
        String checksum = "";
        for (String line : Stream.concat(Stream.of(header), lines.stream()).toList()) {
            var crc = new CRC32C();
            crc.update((checksum + line).getBytes(UTF_8));
            checksum = HexFormat.of().toHexDigits((int) crc.getValue());
            content.append(line).append(",\"crc32c\":\"").append(checksum).append("\"}\n");
        }
        latestTime = latestTime == null || time.isAfter(latestTime) ? time : latestTime;
        previousFileBytes = content.length();
        return Files.writeString(directory.resolve("decisions-%010d.jsonl".formatted(fileNumber++)), content);
    }

    private int countBlocks(Instant from) throws IOException {
        var search = new DecisionSearch("coordinator-0", directory, "P", from);
        int blockCount = 1;
        while (!search.searchBlock().getFinished()) {
            blockCount++;
        }
        assertThat(searchOnline("P", from).decisions()).hasSize(1);
        return blockCount;
    }

    /** A block takes 10 ms. */
    private SearchScheduler createSearches(double cores, int maxBytes) throws IOException {
        return new SearchScheduler(
                node.getContext(),
                new SimulatedBackgroundExecutor(node.getLoop(), () -> 10_000_000),
                directory,
                cores,
                maxBytes);
    }

    private List<DecisionHistory> searchConcurrently(String... parcels) throws IOException {
        SearchScheduler searches = createSearches(4, 1 << 20);
        List<DecisionsRequest> requests = IntStream.range(0, parcels.length)
                .mapToObj(index -> DecisionsRequest.newBuilder()
                        .setSearchId(index)
                        .setParcel(parcels[index])
                        .build())
                .toList();
        requests.forEach(searches::pollSearch);
        scheduler.runFor(Duration.ofSeconds(1));
        return requests.stream()
                .map(request -> DecisionCodec.mergeReports(List.of(searches.pollSearch(request)), null))
                .toList();
    }

    private DecisionHistory searchOnline(String parcel, Instant from) throws IOException {
        var search = new DecisionSearch("coordinator-0", directory, parcel, from);
        DecisionReport report;
        do {
            report = search.searchBlock();
        } while (!report.getFinished());
        return DecisionCodec.mergeReports(List.of(report), from);
    }

    private DecisionHistory search(String parcel) throws IOException {
        return OfflineSearch.findByParcel(List.of(directory), parcel, null);
    }

    private List<String> listGapReasons(String parcel) throws IOException {
        return search(parcel).gaps().stream().map(DecisionHistory.Gap::reason).toList();
    }
}
