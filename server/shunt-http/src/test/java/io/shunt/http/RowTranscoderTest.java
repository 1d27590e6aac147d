package io.shunt.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.ResultRow;
import io.shunt.api.RowKey;
import io.shunt.api.RuleMatcher;
import io.shunt.api.Scan;
import io.shunt.api.Verdict;
import io.shunt.json.JsonOutput;
import io.shunt.json.ResultJson;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.codec.RowVerdictCodec;
import io.shunt.protocol.codec.ScanCodec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RowTranscoderTest {
    private static final int[] SCORES = {0, 9, 10, -64, 999, Integer.MIN_VALUE, Integer.MAX_VALUE};

    private final SplittableRandom random = new SplittableRandom(1);
    private final ByteArrayOutputStream output = new ByteArrayOutputStream();

    @Test
    void writesTheSameBytesAsTheGeneralWriter() throws IOException {
        for (int round = 0; round < 5_000; round++) {
            Verdict verdict = List.of(Verdict.values()).get(round % 3);
            Map<String, Integer> scores = new LinkedHashMap<>();
            for (int count = random.nextInt(4); count > 0; count--) {
                scores.put("\"é" + createText(), SCORES[random.nextInt(SCORES.length)]);
            }
            List<String> ruleIds = Stream.generate(this::createText)
                    .limit(verdict == Verdict.CLEAR ? 0 : random.nextInt(1, 4))
                    .toList();

            assertTranscodes(new ResultRow(
                    new RowKey(random.nextLong(), round),
                    createText(),
                    createText(),
                    createText(),
                    verdict,
                    ruleIds,
                    scores));
        }
    }

    @Test
    void hasCapacityForTheRowThatExpandsMost() throws IOException {
        Map<String, Integer> scores = new LinkedHashMap<>();
        IntStream.range(0, 114).forEach(index -> scores.put("scorer-" + index, -64));

        assertTranscodes(new ResultRow(new RowKey(0, 0), "s", "i", "p", Verdict.CLEAR, List.of(), scores));
    }

    @Test
    void copiesTextOutsideAscii() throws IOException {
        assertTranscodes(createRow("Müller 包裹 📦"));
    }

    @Test
    void declinesLongRowsEscapesAndScans() throws IOException {
        var transcoder = new RowTranscoder(List.of("risk"));
        for (String parcel : List.of("a\"", "a\\", "a\n", "a".repeat(300))) {
            assertThat(transcoder.tryWriteRow(encodeRow(createRow(parcel), false), output))
                    .as(parcel)
                    .isFalse();
        }

        assertThat(transcoder.tryWriteRow(encodeRow(createRow("a"), true), output))
                .isFalse();
        assertThat(output.size()).isZero();
    }

    static ResultRow createRow(String parcel) {
        return new ResultRow(new RowKey(1, 2), "s", "i", parcel, Verdict.CLEAR, List.of(), Map.of("risk", 7));
    }

    static ByteString encodeRow(ResultRow row, boolean includesScan) {
        Scan scan = Scan.builder(row.station(), row.id(), Instant.EPOCH, row.parcel())
                .build();
        int[] scores =
                row.scores().values().stream().mapToInt(Integer::intValue).toArray();
        return new RowVerdictCodec()
                .encode(
                        row.rowKey(),
                        ScanCodec.encode(scan),
                        scores,
                        ScorerSet.NONE,
                        new RuleMatcher.Match(row.verdict(), row.ruleIds()),
                        includesScan);
    }

    private void assertTranscodes(ResultRow row) throws IOException {
        output.reset();
        var transcoder = new RowTranscoder(List.copyOf(row.scores().keySet()));

        assertThat(transcoder.tryWriteRow(encodeRow(row, false), output)).isTrue();
        assertThat(output.toString(UTF_8)).isEqualTo(JsonOutput.format(json -> ResultJson.writeRow(json, row)));
    }

    private String createText() {
        int[] characters = random.ints(' ', 128)
                .filter(character -> character != '"' && character != '\\')
                .limit(random.nextInt(12))
                .toArray();
        return "x" + new String(characters, 0, characters.length);
    }
}
