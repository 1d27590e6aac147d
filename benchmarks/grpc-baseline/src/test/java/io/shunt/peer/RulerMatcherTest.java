package io.shunt.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.Scan;
import io.shunt.rules.RuleIndex;
import io.shunt.workload.WorkloadParser;
import io.shunt.workload.generator.RuleGenerator;
import io.shunt.workload.generator.ScanGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RulerMatcherTest {
    @Test
    void agreesWithTheRuleIndexOnAGeneratedWorkload() throws IOException {
        var workload = WorkloadParser.parse(
                Path.of("../../workloads/larkspur.json"),
                Map.of("rules.count", "2000", "rules.hit_rate", "0.5", "scans.key_zipf", "0"));
        List<Rule> rules =
                new RuleGenerator(workload.seed()).createRules(workload.rules().count());
        RuleIndex index = RuleIndex.build(rules, List.of(Conditions.DEFAULT_SCORER));
        var matcher = new RulerMatcher();
        matcher.apply(1, rules, List.of());
        var generator = new ScanGenerator(workload, Instant.EPOCH);

        for (int scanId = 0; scanId < 20_000; scanId++) {
            Scan scan = generator.createScan(scanId);
            int score = scanId % 1_000;
            assertThat(matcher.match(scan, score, 1)).as("%s", scan).isEqualTo(index.match(scan, new int[] {score}));
        }
    }
}
