package io.shunt.microbench;

import com.google.protobuf.ByteString;
import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.Scan;
import io.shunt.json.JsonOutput;
import io.shunt.json.ScanJson;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.workload.WorkloadParser;
import io.shunt.workload.generator.RuleGenerator;
import io.shunt.workload.generator.ScanGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;

/** The rules and scans of the larkspur workload. Run the benchmarks from the repository's root. */
@State(Scope.Benchmark)
public class Fixture {
    static final int SCAN_COUNT = 1 << 15;
    static final List<String> SCORERS = List.of(Conditions.DEFAULT_SCORER);

    @Param({"20000", "200000"})
    public int ruleCount;

    /** The percentage of rules that are replaced by a weight range and a value range, with no list to index. */
    @Param("0")
    public int rangeOnlyPercent;

    /** The skew of the scans' fields. 0 draws them uniformly, which defeats the CPU's caches. */
    @Param("1.1")
    public String keyZipf = "";

    List<Rule> rules = List.of();
    List<Scan> scans = List.of();
    List<String> jsonScans = List.of();
    List<ByteString> encodedScans = List.of();

    @Setup
    public void generate() throws IOException {
        var workload = WorkloadParser.parse(
                Path.of("workloads", "larkspur.json"),
                Map.of("rules.count", Integer.toString(ruleCount), "scans.key_zipf", keyZipf));
        rules = new ArrayList<>(new RuleGenerator(workload.seed()).createRules(ruleCount));
        ScanGenerator generator = new ScanGenerator(workload, Instant.EPOCH);
        scans = LongStream.range(0, SCAN_COUNT).mapToObj(generator::createScan).toList();
        jsonScans = scans.stream()
                .map(scan -> JsonOutput.format(json -> ScanJson.write(json, scan)))
                .toList();
        encodedScans = scans.stream().map(ScanCodec::encode).toList();
        replaceRulesWithRanges();
    }

    /** Draws the ranges around the scans' own values, and narrow enough that few scans match. */
    private void replaceRulesWithRanges() {
        Random random = new Random(1);
        for (int index = 0; index < (long) ruleCount * rangeOnlyPercent / 100; index++) {
            Long weightG = scans.get(random.nextInt(SCAN_COUNT)).weightG();
            Long valueCents = scans.get(random.nextInt(SCAN_COUNT)).valueCents();
            if (weightG != null && valueCents != null) {
                Conditions conditions = Conditions.builder()
                        .minWeightG(weightG)
                        .maxWeightG(weightG + 100)
                        .minValueCents(valueCents)
                        .maxValueCents(valueCents + 100)
                        .build();
                rules.set(index, new Rule("range-" + index, Action.INSPECT, "", conditions));
            }
        }
    }
}
