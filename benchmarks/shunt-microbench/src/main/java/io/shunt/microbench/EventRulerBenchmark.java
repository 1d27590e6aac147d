package io.shunt.microbench;

import io.shunt.api.Rule;
import io.shunt.peer.RulerPatterns;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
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
import software.amazon.event.ruler.Machine;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/**
 * AWS event-ruler on the same rules and scans. It has no token matching, so it gets an easier job: a name or keyword must
 * equal the whole field, a name is sought in {@code consignee} only, and scores are ignored. Nothing is normalized.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(value = 3, jvmArgsAppend = "-XX:+UseSerialGC")
public class EventRulerBenchmark {
    private static final JsonFactory JSON_FACTORY = new JsonFactory();

    private Machine machine = Machine.builder().build();
    private List<List<String>> parsedScans = List.of();
    private int position;

    @Setup
    public void buildMachine(Fixture fixture) throws IOException {
        machine = build(fixture);
        parsedScans =
                fixture.jsonScans.stream().map(EventRulerBenchmark::flattenScan).toList();
    }

    @Benchmark
    public List<String> matchParsed() {
        return machine.rulesForEvent(parsedScans.get(position++ & (Fixture.SCAN_COUNT - 1)));
    }

    @Benchmark
    public List<String> matchJson(Fixture fixture) throws Exception {
        return machine.rulesForJSONEvent(fixture.jsonScans.get(position++ & (Fixture.SCAN_COUNT - 1)));
    }

    @Benchmark
    public Machine build(Fixture fixture) throws IOException {
        Machine built = Machine.builder().build();
        for (Rule rule : fixture.rules) {
            built.addRule(rule.id(), RulerPatterns.format(rule.conditions(), JsonGenerator::writeString));
        }
        return built;
    }

    /** Returns event-ruler's parsed form: names and JSON values in alternation, in order of name. */
    private static List<String> flattenScan(String json) {
        Map<String, String> fields = new TreeMap<>();
        try (JsonParser parser = JSON_FACTORY.createParser(ObjectReadContext.empty(), json)) {
            parser.nextToken();
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                String quote = parser.nextToken() == JsonToken.VALUE_STRING ? "\"" : "";
                fields.put(name, quote + parser.getString() + quote);
            }
        }
        return fields.entrySet().stream()
                .flatMap(field -> Stream.of(field.getKey(), field.getValue()))
                .toList();
    }
}
