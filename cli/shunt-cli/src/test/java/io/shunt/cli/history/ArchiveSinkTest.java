package io.shunt.cli.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.Decision;
import io.shunt.api.DecisionHistory;
import io.shunt.api.DecisionPage;
import io.shunt.api.RuleMatcher;
import io.shunt.api.Scan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveSinkTest {
    @TempDir
    private Path directory;

    @Test
    void restartCutsOffAnUnsavedPageAndContinuesInTheNextFile() throws IOException {
        try (ArchiveSink sink = openSink(1 << 20)) {
            assertThat(sink.findCursor()).isNull();
            sink.encodePage(createPage("first")).run();
            sink.encodePage(createPage("second")).run();
        }
        Files.writeString(directory.resolve("decisions-0000000001.jsonl.gz.open"), "torn", StandardOpenOption.APPEND);

        try (ArchiveSink sink = openSink(1 << 20)) {
            assertThat(sink.findCursor()).isEqualTo("second");
            sink.encodePage(createPage("third")).run();
            sink.finish();
        }

        assertThat(readFile(1)).containsExactly(formatLine("first"), formatLine("second"));
        assertThat(readFile(2)).containsExactly(formatLine("third"));
    }

    @Test
    void savesThePagesOfABacklogTogether() throws IOException {
        try (ArchiveSink sink = openSink(1 << 20)) {
            sink.encodePage(createPage("first", /* isCaughtUp= */ false)).run();
            sink.encodePage(createPage("second")).run();
            sink.encodePage(createPage("unsaved", /* isCaughtUp= */ false)).run();
        }

        try (ArchiveSink sink = openSink(1)) {
            assertThat(sink.findCursor()).isEqualTo("second");
            sink.encodePage(createPage("rotated", /* isCaughtUp= */ false)).run();
        }

        try (ArchiveSink sink = openSink(1)) {
            assertThat(sink.findCursor()).isEqualTo("rotated");
        }
        assertThat(readFile(1)).containsExactly(formatLine("first"), formatLine("second"));
        assertThat(readFile(2)).containsExactly(formatLine("rotated"));
    }

    @Test
    void rotatesBySizeAndCompletesAnInterruptedRotation() throws IOException {
        try (ArchiveSink sink = openSink(1)) {
            sink.encodePage(createPage("first")).run();
            sink.encodePage(createPage("second")).run();
        }
        Files.delete(directory.resolve("decisions-0000000001.jsonl.gz"));
        Files.move(
                directory.resolve("decisions-0000000002.jsonl.gz"),
                directory.resolve("decisions-0000000002.jsonl.gz.open"));

        try (ArchiveSink sink = openSink(1)) {
            sink.encodePage(createPage("third")).run();
        }

        assertThat(readFile(2)).containsExactly(formatLine("second"));
        assertThat(readFile(3)).containsExactly(formatLine("third"));
    }

    @Test
    void refusesAShortenedFileAndALostState() throws IOException {
        try (ArchiveSink sink = openSink(1)) {
            sink.encodePage(createPage("first")).run();
        }
        try (ArchiveSink sink = openSink(1 << 20)) {
            sink.encodePage(createPage("second")).run();
        }

        Files.writeString(directory.resolve("decisions-0000000002.jsonl.gz.open"), "");
        assertThatThrownBy(() -> openSink(1)).hasMessageContaining("has size_bytes=0");
        Files.delete(directory.resolve("state"));
        assertThatThrownBy(() -> openSink(1)).hasMessageContaining("does not account for it");
    }

    @Test
    void writesEveryRecordOfALargePageInOrder() throws IOException {
        Scan scan = Scan.builder("intake-0", "1", Instant.EPOCH, "P").build();
        List<Decision> decisions = IntStream.range(0, 2_000)
                .mapToObj(index -> new Decision(
                        "id" + index,
                        "coordinator-0",
                        "screen",
                        Instant.EPOCH,
                        "ff",
                        1,
                        4,
                        RuleMatcher.Match.CLEAR,
                        Map.of(),
                        "",
                        scan))
                .toList();

        try (ArchiveSink sink = openSink(1)) {
            sink.encodePage(new DecisionPage(decisions, List.of(), "cursor", Instant.EPOCH, true))
                    .run();
        }

        assertThat(readFile(1).stream().map(line -> line.split("\"", -1)[3]).toList())
                .isEqualTo(decisions.stream().map(Decision::decisionId).toList());
    }

    private ArchiveSink openSink(long maxFileBytes) throws IOException {
        return new ArchiveSink(directory, maxFileBytes, Duration.ofHours(1), Duration.ofHours(1));
    }

    private static DecisionPage createPage(String name) {
        return createPage(name, /* isCaughtUp= */ true);
    }

    private static DecisionPage createPage(String name, boolean isCaughtUp) {
        return new DecisionPage(
                List.of(),
                List.of(new DecisionHistory.Gap("coordinator-0", null, null, name)),
                name,
                Instant.EPOCH,
                isCaughtUp);
    }

    private static String formatLine(String name) {
        return "{\"type\":\"gap\",\"coordinator\":\"coordinator-0\",\"reason\":\"" + name + "\"}";
    }

    private List<String> readFile(int number) throws IOException {
        try (var input = new GZIPInputStream(
                Files.newInputStream(directory.resolve("decisions-%010d.jsonl.gz".formatted(number))))) {
            return new String(input.readAllBytes(), UTF_8).lines().toList();
        }
    }
}
