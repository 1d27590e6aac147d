package io.shunt.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.RuleSet;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts, bad disks and partitions in a seeded order, during continuous changes. Thread timing is not seeded. */
class RandomFaultsIT {
    private static final int STEP_COUNT = Integer.getInteger("shunt.faultSteps", 8);

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void keepsEveryAcknowledgedChange(int replicaCount, @TempDir Path root) throws Exception {
        Random random = new Random(Long.getLong("shunt.seed", 1));
        int[] allIndexes = IntStream.range(0, replicaCount).toArray();
        try (TestCatalog catalog = new TestCatalog(root, replicaCount)) {
            catalog.start(allIndexes);
            AtomicBoolean isStopping = new AtomicBoolean();
            AtomicLong acknowledgedVersion = new AtomicLong();
            FutureTask<Integer> writer = new FutureTask<>(() -> {
                int ruleCount = 0;
                for (long version = 1; !isStopping.get(); version++) {
                    int addedCount = version % 40 == 0 ? 12_000 : 1;
                    assertThat(catalog.addRules("change" + version, addedCount)).isEqualTo(version);
                    acknowledgedVersion.set(version);
                    ruleCount += addedCount;
                }
                return ruleCount;
            });
            Thread.ofPlatform().daemon().start(writer);
            Runnable awaitChanges = () -> {
                long target = acknowledgedVersion.get() + 3;
                catalog.waitUntil(() -> acknowledgedVersion.get() >= target || writer.isDone());
            };

            for (int step = 0; step < STEP_COUNT && !writer.isDone(); step++) {
                catalog.waitUntilReady(allIndexes);
                int first = random.nextBoolean() ? catalog.findLeader() : random.nextInt(replicaCount);
                int[] minority = IntStream.range(first, first + replicaCount / 2)
                        .map(index -> index % replicaCount)
                        .toArray();
                for (int index : minority) {
                    catalog.getNode(index).faults.setPartition(_ -> true, _ -> true);
                }
                awaitChanges.run();
                boolean isWholeCluster = random.nextInt(4) == 0;
                int[] restarted = isWholeCluster ? allIndexes : minority;
                catalog.stop(restarted);
                for (int index : minority) {
                    if (catalog.hasSavedDisk(index)) {
                        catalog.restoreSavedDisk(index);
                    } else {
                        catalog.saveDisk(index);
                        if (random.nextInt(3) == 0) {
                            catalog.eraseDisk(index);
                        }
                    }
                }
                if (isWholeCluster) {
                    // The majority that committed the last changes recovers by itself, and then restarts with the rest.
                    int[] majority = IntStream.range(first + replicaCount / 2, first + replicaCount)
                            .map(index -> index % replicaCount)
                            .toArray();
                    catalog.start(majority);
                    awaitChanges.run();
                    catalog.stop(majority);
                }
                catalog.start(restarted);
                awaitChanges.run();
            }

            isStopping.set(true);
            int expectedRuleCount = writer.get();
            catalog.waitUntilReady(allIndexes);
            catalog.restartCoordinator();
            RuleSet rules = catalog.getRules();
            assertThat(rules.version()).isEqualTo(acknowledgedVersion.get());
            assertThat(rules.rules().size()).isEqualTo(expectedRuleCount);
        }
    }
}
