package io.shunt.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.RowKey;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.storage.TestCluster.Intake;
import io.shunt.storage.TestCluster.Write;
import io.shunt.storage.store.StateFiles;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Cuts the power of a single replica during a random sync, also during its start. No peer can hide a loss. */
class PowerLossTest {
    @ParameterizedTest
    @MethodSource("io.shunt.storage.RandomFaultTest#listSeeds")
    void keepsEveryConfirmedRowAndReportsNoCorruption(int seed) throws IOException {
        var random = new SplittableRandom(seed);
        var cluster = new TestCluster(seed, 1, 1);
        cluster.waitUntilAllReady();
        Set<RowKey> confirmedKeys = new HashSet<>();
        for (int round = 0; round < 40; round++) {
            Intake intake = cluster.restart(0, cluster.get(0).disk);
            intake.remainingSyncCount = random.nextInt(random.nextInt(8) == 0 ? 300 : 16);
            while (intake.remainingSyncCount >= 0) {
                if (intake.isReady()) {
                    List<EncodedScan> scans =
                            cluster.createScans(random.nextInt(1, random.nextInt(20) == 0 ? 1_200 : 5));
                    Write write = cluster.startWrite(scans, Duration.ofMillis(50));
                    cluster.waitUntil(() -> write.outcome != null);
                    if (write.outcome.equals("CONFIRMED")) {
                        confirmedKeys.addAll(TestCluster.getKeys(scans));
                    }
                }
                cluster.runFor(Duration.ofMillis(1));
                assertThat(intake.getMetric("storage_corruptions_total")).isZero();
            }
            if (random.nextInt(4) > 0) {
                intake.disk.losePower(random);
            }
            assertThat(new StateFiles(intake.disk.copy()).read()).isNotEmpty();
        }
        cluster.restartAll();

        confirmedKeys.removeAll(cluster.readKeys(0));
        assertThat(confirmedKeys).isEmpty();
    }
}
