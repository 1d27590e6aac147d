package io.shunt.microbench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shunt.api.Rule;
import io.shunt.api.RuleMatcher.Match;
import io.shunt.api.Scan;
import io.shunt.json.JsonInput;
import io.shunt.json.ScanJson;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.codec.ScanFields;
import io.shunt.rules.RuleIndex;
import java.io.ByteArrayInputStream;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** The time to match one scan, to build an index and to apply a change. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(value = 3, jvmArgsAppend = "-XX:+UseSerialGC")
public class RuleIndexBenchmark {
    private static final int RULES_PER_CHANGE = 20;

    private final int[] scores = {500};
    private RuleIndex index = RuleIndex.build(List.of(), Fixture.SCORERS);
    private List<ScanFields> parsedScans = List.of();
    private int position;

    /** Applies ten changes, so that matching pays for a delta segment as it does in production. */
    @Setup
    public void buildIndex(Fixture fixture) {
        parsedScans = fixture.encodedScans.stream().map(ScanCodec::locateFields).toList();
        index = build(fixture);
        for (int count = 0; count < 10; count++) {
            applyChange(fixture);
        }
    }

    @Benchmark
    public Match matchParsed() {
        return index.match(parsedScans.get(position++ & (Fixture.SCAN_COUNT - 1)), scores);
    }

    /** What a join worker does for each row. */
    @Benchmark
    public Match matchEncoded(Fixture fixture) {
        return index.match(
                ScanCodec.locateFields(fixture.encodedScans.get(position++ & (Fixture.SCAN_COUNT - 1))), scores);
    }

    @Benchmark
    public Match matchJson(Fixture fixture) {
        byte[] json =
                fixture.jsonScans.get(position++ & (Fixture.SCAN_COUNT - 1)).getBytes(UTF_8);
        Scan scan = JsonInput.readDocument(new ByteArrayInputStream(json), ScanJson::read);
        return index.match(scan, scores);
    }

    @Benchmark
    public RuleIndex build(Fixture fixture) {
        return RuleIndex.build(fixture.rules, Fixture.SCORERS);
    }

    /** Each change replaces other rules, so the mean includes the merges. */
    @Benchmark
    public RuleIndex applyChange(Fixture fixture) {
        int start = position++ % (fixture.ruleCount / RULES_PER_CHANGE) * RULES_PER_CHANGE;
        List<Rule> upserts = fixture.rules.subList(start, start + RULES_PER_CHANGE);
        index = index.apply(upserts, List.of());
        return index;
    }
}
