package io.shunt.decisionlog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Decision;
import io.shunt.api.DecisionHistory;
import io.shunt.api.RuleMatcher.Match;
import io.shunt.api.Scan;
import io.shunt.protocol.DecisionCodec;
import io.shunt.protocol.wire.DecisionReport;
import io.shunt.testkit.KnownIssue;
import io.shunt.testkit.SimulatedBackgroundExecutor;
import io.shunt.testkit.SimulatedEventLoop;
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
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A search returns each verdict, or a gap that covers its time. */
class DecisionGapTest {
    private final VirtualScheduler scheduler = new VirtualScheduler(1);
    private Path directory;
    private SimulatedEventLoop loop;
    private DecisionLog log;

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
    void reportsDroppedVerdictsBeforeAnyLaterRecord() throws IOException {
        startRun(1 << 30);
        for (int count = 0; count < 2; count++) {
            log.onQueryEnded(new DecisionLogTest.Query(false, createScan("backlog"), Match.CLEAR, 2_000));
        }
        Instant time = logScreen(log, "P");
        runFor(10);
        log.onQueryEnded(new DecisionLogTest.Query(true, createScan("later"), Match.CLEAR, 1));
        runFor(200);
        // A crash directly after the sweep's line.
        Path file = LogFiles.list(directory).getLast();
        String content = Files.readString(file);
        Files.writeString(file, content.substring(0, content.indexOf('\n', content.indexOf("later")) + 1));

        startRun(1 << 30);

        assertCovered("P", time);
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

    @Test
    void continuedSearchesReturnEveryRecordOfOneLargeQueryOnce() throws IOException {
        startRun(1 << 30);
        log.onQueryEnded(new DecisionLogTest.Query(true, createScan("P"), Match.CLEAR, 10_000));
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

    @Test
    void knownIssueUnfinishedSearchOfARotatedFormat2LogCannotContinue() throws IOException {
        Files.createDirectory(directory);
        List<String> lines;
        try (InputStream content = getClass().getResourceAsStream("format-2.jsonl")) {
            lines = new String(content.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.contains("\"start\""))
                    .toList();
        }
        Files.write(directory.resolve("decisions-0000000007.jsonl"), lines);
        Files.write(directory.resolve("decisions-0000000008.jsonl"), lines);

        DecisionReport report = new DecisionSearch("coordinator-0", directory, "LF1", null).searchBlock();

        DecisionReport.Gap gap = report.getGapsList().getLast();
        assertThat(gap.getReason()).contains("did not finish in time");
        KnownIssue.expectFailure(
                "has a start",
                () -> assertThat(gap.hasFrom()).as("the gap has a start").isTrue());
    }

    /** The previous run ends as in a crash, unless it was stopped. */
    private void startRun(long maxBytes) {
        if (loop != null) {
            loop.pause();
        }
        SimulatedNode node = new SimulatedNetwork(scheduler).addNode("coordinator-0");
        loop = node.getLoop();
        log = new DecisionLog(
                node.getContext(), new SimulatedBackgroundExecutor(loop, () -> 0), directory, maxBytes, 1 << 20);
        runFor(200);
    }

    private void stopRun() {
        log.close(() -> {});
        runFor(200);
    }

    private Instant logScreen(DecisionLog target, String parcel) {
        target.onQueryEnded(new DecisionLogTest.Query(false, createScan(parcel), Match.CLEAR, 1));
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
