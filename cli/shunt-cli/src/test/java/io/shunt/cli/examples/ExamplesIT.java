package io.shunt.cli.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.Scan;
import io.shunt.cli.TestCluster;
import io.shunt.examples.SortController;
import io.shunt.examples.SortController.Lane;
import io.shunt.examples.ValueDensityScorer;
import io.shunt.node.config.ScorerConfig;
import java.io.File;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The examples, against a real cluster that loads the example scorer from its own jar. */
class ExamplesIT {
    private static final String EXAMPLES_JAR = Path.of(URI.create(ValueDensityScorer.class
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation()
                    .toString()))
            .toString();

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(TestCluster.createSmallSpec()
            .setScorers(List.of(ScorerConfig.createForClass(
                    "density",
                    ValueDensityScorer.class.getName(),
                    List.of(EXAMPLES_JAR),
                    Map.of("max_cents_per_gram", "200")))));

    private final Map<String, Lane> laneByParcel = new ConcurrentHashMap<>();
    private final SortController controller = new SortController(
            CLUSTER.getClient(), TestCluster.TIMEOUT, (scan, lane) -> laneByParcel.put(scan.parcel(), lane));

    @BeforeAll
    static void publishRules() {
        List<Rule> rules = List.of(
                TestCluster.IVORY_RULE,
                new Rule(
                        "dense",
                        Action.INSPECT,
                        "",
                        Conditions.builder().scorer("density").minScore(500).build()));
        TestCluster.publishRules(CLUSTER.getClient(), rules);
    }

    @Test
    void divertsByTheCustomScore() {
        controller
                .sortParcel(createScan("intake-0", "below", 9_999), System.nanoTime())
                .join();
        controller
                .sortParcel(createScan("intake-0", "at", 10_000), System.nanoTime())
                .join();

        assertThat(laneByParcel).isEqualTo(Map.of("below", Lane.OUTBOUND, "at", Lane.INSPECTION));
    }

    @Test
    void recirculatesLateParcelAndStillStoresItsScan() {
        controller
                .sortParcel(createScan("intake-0", "late", 1), System.nanoTime() - TestCluster.TIMEOUT.toNanos())
                .join();

        assertThat(laneByParcel).isEqualTo(Map.of("late", Lane.RECIRCULATION));
    }

    @Test
    void invalidScanFailsOnlyItsOwnParcel() {
        var invalid = controller.sortParcel(createScan("nowhere", "invalid", 1), System.nanoTime());
        controller
                .sortParcel(createScan("intake-0", "valid", 1), System.nanoTime())
                .join();

        assertThatThrownBy(invalid::join).hasMessageContaining("nowhere");
        assertThat(laneByParcel).isEqualTo(Map.of("invalid", Lane.RECIRCULATION, "valid", Lane.OUTBOUND));
    }

    @Test
    void sortsStandardInputAsProgram() throws Exception {
        ProcessBuilder command = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("shunt.classpath") + File.pathSeparator + EXAMPLES_JAR,
                SortController.class.getName(),
                "intake-0",
                "30000");
        command.environment()
                .put(
                        "SHUNT_COORDINATOR",
                        String.join(",", CLUSTER.getDirectory().getSeedAddresses()));
        command.environment().put("SHUNT_TOKEN", CLUSTER.getDirectory().readToken());
        Process process = command.redirectError(ProcessBuilder.Redirect.INHERIT).start();
        try (var input = process.outputWriter(UTF_8)) {
            input.write("LF1 carved ivory\nLF2 books\n");
        }

        assertThat(process.inputReader(UTF_8).lines()).containsExactlyInAnyOrder("LF1 QUARANTINE", "LF2 OUTBOUND");
        assertThat(process.waitFor()).isZero();
    }

    private static Scan createScan(String station, String parcel, long valueCents) {
        return Scan.builder(station, parcel, Instant.now(), parcel)
                .weightG(100L)
                .valueCents(valueCents)
                .build();
    }
}
