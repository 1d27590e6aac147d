package io.shunt.raft;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.RuleChange;
import io.shunt.api.RuleSet;
import io.shunt.catalog.witness.LogPositions;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.testkit.KnownIssue;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.util.AwaitToRun;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RatisLogIT {
    @TempDir
    Path root;

    private TestCatalog catalog;

    @AfterEach
    void stopCatalog() throws IOException {
        catalog.close();
    }

    @Test
    void singleReplicaKeepsLargeImportAcrossRestart() throws IOException {
        startCatalog(1);
        assertThat(catalog.addRules("import", 40_000)).isEqualTo(2);

        catalog.stop(0);
        catalog.start(0);

        assertRules(2, 40_001);
    }

    /** Segments have 32 KiB here. */
    @Test
    void singleReplicaSyncsTheNameOfANewSegment() throws IOException {
        startCatalog(1);

        List<String> syncedPaths = recordSyncedPaths(root, () -> catalog.addRules("import", 5_000));

        assertThat(syncedPaths).anyMatch(path -> path.endsWith("/current"));
    }

    /** The read lock makes the closing thread, and then the eviction of cached segments, wait for the write lock. */
    @Test
    void closesWhileTheLogEvictsItsCache() throws Exception {
        startCatalog(1);
        var stateMachine =
                FieldSupport.EXTRACTION.fieldValue("session.stateMachine", RatisStateMachine.class, catalog.getLog(0));
        var log = (RaftLogBase) stateMachine.getDivision().getRaftLog();
        var lock = FieldSupport.EXTRACTION.fieldValue("lock", ReentrantReadWriteLock.class, log);
        var eviction = FieldSupport.EXTRACTION.fieldValue("cacheEviction", AwaitToRun.class, log);
        var evictionThread = Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().equals(eviction.toString()))
                .findFirst()
                .orElseThrow();
        var cache = FieldSupport.EXTRACTION.fieldValue("cache", Object.class, log);
        var stop = new FutureTask<Void>(() -> {
            // Ratis closes itself this way after a failed write.
            stateMachine.getDivision().close();
            catalog.stop(0);
            return null;
        });

        try (var _ = log.readLock()) {
            Field limit = cache.getClass().getDeclaredField("maxCachedSegments");
            limit.setAccessible(true);
            Thread.ofPlatform().daemon().start(stop);
            catalog.waitUntil(lock::hasQueuedThreads);
            limit.setInt(cache, -1);
            eviction.signal();
            // The session may notice the closing server first, and then interrupts the thread.
            catalog.waitUntil(() -> lock.hasQueuedThread(evictionThread) || !evictionThread.isAlive());
        }

        stop.get(30, SECONDS);
        catalog.waitUntil(() -> !evictionThread.isAlive());
        catalog.start(0);
        assertRules(1, 1);
    }

    @Test
    void singleReplicaOnAnOldDiskServesOnlyAfterAForcedRecovery() throws IOException {
        startCatalog(1);
        catalog.stop(0);
        catalog.saveDisk(0);
        catalog.start(0);
        catalog.waitUntilWitnessed(catalog.addRules("second", 1));
        catalog.stop(0);
        catalog.restoreSavedDisk(0);

        catalog.start(0);

        assertUnavailable();
        catalog.waitUntil(() -> catalog.getNode(0).getUnreadyReason().contains("disks are old"));

        recoverCatalog(0, /* isForced= */ true);
        long version = catalog.addRules("third", 1);
        assertThat(version).isGreaterThan(2);
        catalog.stop(0);
        catalog.start(0);
        assertRules(version, 2);
    }

    @Test
    void anotherReplicaLeadsAfterTheLeaderStepsDown() throws IOException {
        startCatalog(3);
        int leaderIndex = catalog.findLeader();

        catalog.transferLeadership(leaderIndex);

        catalog.waitUntil(() -> catalog.findLeader() != leaderIndex);
        assertThat(catalog.addRules("second", 1)).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"coordinator-0", "coordinator-0|witness-.*"})
    void changeSucceedsWhileTheLeaderReachesItsPeersButNotTheCoordinator(String unreachableIds) throws IOException {
        startCatalog(3);
        Predicate<String> isUnreachable = id -> id.matches(unreachableIds);

        catalog.getNode(catalog.findLeader()).faults.setPartition(isUnreachable, isUnreachable);

        assertThat(catalog.addRules("second", 1)).isEqualTo(2);
    }

    /** The leader's event thread throws if a failed write closes the log just before its periodic check. */
    @Test
    void uncaughtExceptionInARatisThreadReopensTheLog() throws IOException {
        startCatalog(1);

        Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().endsWith("LeaderStateImpl"))
                // A thread that has ended meanwhile has no handler.
                .forEach(thread -> Optional.ofNullable(thread.getUncaughtExceptionHandler())
                        .ifPresent(handler ->
                                handler.uncaughtException(thread, new IllegalStateException("the log is closed"))));

        waitUntilFailed(0);
        assertThat(catalog.addRules("second", 1)).isEqualTo(2);
    }

    /** The eight chunks of one entry take longer than a call's timeout, and than any initial election timeout. */
    @Test
    void largeChangeCommitsOverSlowLinksBetweenReplicas() throws IOException {
        startCatalog(3);
        for (int index = 0; index < 3; index++) {
            catalog.getNode(index)
                    .faults
                    .setRoundTrip(id ->
                            id.startsWith("catalog-") ? Duration.ofMillis(130).toNanos() : 0);
        }

        assertThat(catalog.addRules("import", 20_000)).isEqualTo(2);
    }

    @Test
    void changeCommitsAtARoundTripAboveTheInitialElectionTimeout() throws IOException {
        startCatalog(3);
        int leader = catalog.findLeader();
        for (int index = 0; index < 3; index++) {
            catalog.getNode(index)
                    .faults
                    .setRoundTrip(id ->
                            id.startsWith("catalog-") ? Duration.ofMillis(500).toNanos() : 0);
        }

        catalog.stop(leader);

        assertThat(catalog.addRules("second", 1)).isEqualTo(2);
    }

    @Test
    void answersPinsWhileAMajorityCannotWriteItsLogs() throws IOException {
        startCatalog(3);
        int leader = catalog.findLeader();
        int[] followers = {(leader + 1) % 3, (leader + 2) % 3};
        for (int index : followers) {
            var _ = linkNextSegments(index, "missing/file");
        }
        RuleChange change = RuleChange.of(TestCatalog.createRules("import", 30_000), List.of());
        assertThat(catalog.call(CatalogCodec.encodeChange(change), Duration.ofSeconds(2))
                        .hasFailure())
                .isTrue();
        Arrays.stream(followers).forEach(this::waitUntilFailed);

        catalog.restartCoordinator();

        CatalogRequest pin =
                CatalogRequest.newBuilder().setGetActiveVersion(true).build();
        assertThat(catalog.call(pin, Duration.ofSeconds(30)).getVersion()).isEqualTo(1);

        catalog.stop(followers);
        for (int index : followers) {
            // A start deletes the links, so this makes its first write fail instead.
            Path lockFile = catalog.getDirectory(index).resolve(RatisDirectory.GROUP_ID.getUuid() + "/in_use.lock");
            Files.deleteIfExists(lockFile);
            Files.createDirectory(lockFile);
        }
        catalog.start(followers);
        catalog.restartCoordinator();

        String failureCode =
                catalog.call(pin, Duration.ofSeconds(2)).getFailure().getCode();
        KnownIssue.expectFailure(
                "CATALOG_UNAVAILABLE",
                () -> assertThat(failureCode).as("a pin after their restart").isEmpty());
    }

    @Test
    void firstStartWaitsForEveryReplica() throws IOException {
        catalog = new TestCatalog(root, 3);
        catalog.start(0, 1);
        assertUnavailable();
        catalog.waitUntil(() -> catalog.getNode(0).getUnreadyReason().contains("no answer from [catalog-2]"));

        catalog.start(2);

        assertThat(catalog.addRules("first", 1)).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void staysUnavailableWhileOnlyCopyOfAcknowledgedChangeIsDown(boolean isDiskEmpty) throws IOException {
        leaveSecondVersionOnlyOnFirstDisk();
        if (isDiskEmpty) {
            catalog.eraseDisk(1);
        }

        catalog.start(1, 2);
        assertUnavailable();
        catalog.start(0);

        assertRules(2, 2);
        assertThat(catalog.addRules("second", 1)).isEqualTo(2);
    }

    @Test
    void forcedRecoveryOnOldDiskLosesAcknowledgedChangeButNotItsNumber() throws IOException {
        leaveSecondVersionOnlyOnFirstDisk();

        catalog.start(1, 2);
        recoverCatalog(1, /* isForced= */ true);
        catalog.waitUntilReady(1, 2);
        long version = catalog.addRules("third", 1);
        catalog.stop(1, 2);
        catalog.start(1, 2);

        assertThat(version).isGreaterThan(2);
        assertRules(version, 2);
    }

    @ParameterizedTest
    @CsvSource({"3, 1, 1", "3, 1, 2", "5, 1, 2", "5, 2, 3"})
    void restartedMajorityAnswersWhileOthersStayDead(int replicaCount, int deadCount, int restartedCount)
            throws IOException {
        startCatalog(replicaCount);
        catalog.stop(IntStream.range(replicaCount - deadCount, replicaCount).toArray());
        catalog.addRules("second", 1);
        int[] restarted = IntStream.range(0, restartedCount).toArray();
        catalog.stop(restarted);
        catalog.stopWitnesses();

        catalog.start(restarted);
        catalog.startWitnesses();

        assertRules(2, 2);
        assertThat(catalog.addRules("third", 1)).isEqualTo(3);
    }

    @Test
    void allReplicasRestartOnlyWithMostWitnessesEvenEmptyOnes() throws IOException {
        startCatalog(3);
        catalog.stopWitnesses();
        catalog.stop(0, 1, 2);

        catalog.start(0, 1, 2);
        assertUnavailable();

        catalog.startEmptyWitnesses();
        assertThat(catalog.addRules("second", 1)).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"0", "2"})
    void staysUnavailableWhenEveryDiskIsOld(int lostEpochCount) throws IOException {
        startCatalog(3);
        catalog.stop(0, 1, 2);
        for (int index = 0; index < 3; index++) {
            catalog.saveDisk(index);
        }
        catalog.start(0, 1, 2);
        for (int index = 0; index < lostEpochCount; index++) {
            catalog.createToken("token-" + index);
        }
        catalog.waitUntilWitnessed(catalog.addRules("second", 1));
        catalog.stop(0, 1, 2);
        for (int index = 0; index < 3; index++) {
            catalog.restoreSavedDisk(index);
        }

        catalog.start(0, 1, 2);

        assertUnavailable();
        catalog.waitUntil(() -> catalog.getNode(0).getUnreadyReason().contains("a catalog disk is old"));
    }

    @Test
    void oldDisksWaitForLateWitnessesWhileNoCoordinatorRuns() throws Exception {
        startCatalog(3);
        catalog.stop(0, 1, 2);
        for (int index = 0; index < 3; index++) {
            catalog.saveDisk(index);
        }
        catalog.start(0, 1, 2);
        catalog.waitUntilWitnessed(catalog.addRules("second", 1));
        catalog.stop(0, 1, 2);
        catalog.stopWitnesses();
        catalog.stopCoordinator();
        for (int index = 0; index < 3; index++) {
            catalog.restoreSavedDisk(index);
        }

        catalog.start(0, 1, 2);
        // Exceeds the time for which replicas wait for the witnesses once a coordinator asks.
        Thread.sleep(Duration.ofSeconds(6));
        catalog.startWitnesses();

        catalog.waitUntil(
                () -> String.valueOf(catalog.getNode(0).getUnreadyReason()).contains("a catalog disk is old"));
        assertUnavailable();
    }

    @Test
    void diskOfAnEarlierCatalogFollowsTheLaterOne() throws IOException {
        startCatalog(3);
        // The earlier catalog gets the higher term.
        for (int count = 0; count < 3; count++) {
            catalog.transferLeadership(catalog.findLeader());
        }
        catalog.waitUntilWitnessed(catalog.addRules("second", 1));
        catalog.stop(0, 1, 2);
        catalog.stopWitnesses();
        catalog.saveDisk(2);
        for (int index = 0; index < 3; index++) {
            catalog.eraseDisk(index);
        }
        catalog.startWitnesses();
        catalog.start(0, 1, 2);
        catalog.restartCoordinator();
        long version = catalog.importRule("imported");
        catalog.waitUntilWitnessed(version);
        catalog.stop(0, 1, 2);
        catalog.restoreSavedDisk(2);

        catalog.start(2, 0, 1);
        catalog.restartCoordinator();

        assertRules(version, 1);
        assertThat(catalog.addRules("third", 1)).isEqualTo(version + 1);
        catalog.waitUntil(() -> catalog.getNode(2).readMetric("rule_version") == version + 1);
    }

    @Test
    void restartsAfterEveryReplicaWasReplaced() throws IOException {
        startCatalog(3);
        for (int index = 0; index < 3; index++) {
            catalog.replace(index);
            catalog.stopReplacedMachines();
            catalog.waitUntilReady(index);
        }
        catalog.stop(0, 1, 2);
        catalog.stopWitnesses();

        catalog.startWitnesses();
        catalog.start(0, 1, 2);

        catalog.waitUntilWitnessed(catalog.addRules("second", 1));
        assertRules(2, 2);
    }

    /** Links take the name of the next segment. A dangling one causes an I/O error, another an unchecked exception. */
    @ParameterizedTest
    @CsvSource({"missing/file, 1", "., 1", "., 0"})
    void replicaReportsAFailedWriteAndRecoversWithoutARestart(String linkTarget, int offsetFromLeader)
            throws IOException {
        startCatalog(3);
        int failedIndex = (catalog.findLeader() + offsetFromLeader) % 3;
        List<Path> links = linkNextSegments(failedIndex, linkTarget);
        catalog.addRules("import", 30_000);
        waitUntilFailed(failedIndex);

        for (Path link : links) {
            Files.deleteIfExists(link);
        }
        catalog.waitUntilReady(failedIndex);
        catalog.stop((failedIndex + 1) % 3);

        assertThat(catalog.addRules("third", 1)).isEqualTo(3);
        assertRules(3, 30_002);
    }

    /** A node halts on an uncaught exception, and a server that has closed itself throws when its log is read. */
    @Test
    void failingReplicaThrowsNothingWhenAPeerAsksForItsLogEnd() throws IOException {
        startCatalog(5);
        int leader = catalog.findLeader();
        int failedIndex = (leader + 1) % 5;
        int rejoiningIndex = (leader + 2) % 5;
        // Without a marker from the leader, the replica keeps asking its peers.
        Predicate<String> isRejoining = TestCatalog.getId(rejoiningIndex)::equals;
        catalog.stop(rejoiningIndex);
        catalog.getNode(leader).faults.setPartition(isRejoining, isRejoining);
        catalog.start(rejoiningIndex);
        linkNextSegments(failedIndex, ".");
        List<Throwable> uncaughtExceptions = new CopyOnWriteArrayList<>();
        Thread.UncaughtExceptionHandler previousHandler = Thread.getDefaultUncaughtExceptionHandler();
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> uncaughtExceptions.add(failure));
        try {
            catalog.addRules("import", 30_000);
            waitUntilFailed(failedIndex);
        } finally {
            Thread.setDefaultUncaughtExceptionHandler(previousHandler);
        }

        assertThat(uncaughtExceptions).isEmpty();
    }

    @Test
    void emptyReplicaCatchesUpFromSnapshotWhileAnotherStaysDead() throws IOException {
        startCatalog(5);
        int leader = catalog.findLeader();
        int erased = (leader + 1) % 5;
        catalog.addRules("import", 30_000);
        for (int index = 0; index < 20; index++) {
            catalog.addRules("change" + index, 1);
        }
        catalog.stop(erased, (leader + 2) % 5);
        catalog.eraseDisk(erased);

        List<String> syncedPaths = recordSyncedPaths(root, () -> {
            catalog.start(erased);
            catalog.waitUntilReady(erased);
        });
        catalog.stop(leader);

        assertThat(syncedPaths)
                .anyMatch(path -> path.matches(".*/tmp/snapshot-[^/]+/snapshot\\.[0-9_]+"))
                .anyMatch(path -> path.endsWith("/sm"));
        assertThat(catalog.addRules("last", 1)).isEqualTo(23);
        assertRules(23, 30_022);
        try (Stream<Path> paths = Files.walk(catalog.getDirectory(erased))) {
            assertThat(paths.map(path -> path.getFileName().toString()))
                    .anyMatch(name -> name.startsWith("snapshot."))
                    .noneMatch(name -> name.startsWith("log_0-"));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaderReplacesItsDamagedSnapshotForAReplicaThatNeedsIt(boolean isDeleted) throws IOException {
        startCatalog(3);
        catalog.addRules("import", 30_000);
        int erased = (catalog.findLeader() + 1) % 3;
        catalog.stop(erased);
        catalog.eraseDisk(erased);
        for (int index : List.of((erased + 1) % 3, (erased + 2) % 3)) {
            damageSnapshots(index, isDeleted);
        }

        catalog.start(erased);

        catalog.waitUntilReady(erased);
        assertThat(catalog.getNode(erased).readMetric("catalog_head_version")).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void majorityOfEmptyDisksRecoversFromTheCurrentOne(int replicaCount) throws IOException {
        startCatalog(replicaCount);
        catalog.waitUntilWitnessed(1);
        int leader = catalog.findLeader();
        int[] indexes = IntStream.range(0, replicaCount).toArray();
        for (int index : indexes) {
            if (index != leader) {
                catalog.stop(index);
                catalog.eraseDisk(index);
            }
        }
        catalog.stop(leader);

        catalog.start(indexes);

        catalog.waitUntilReady(indexes);
        assertRules(1, 1);
    }

    /** The witnesses are in this state between the first election and the leader's first refresh. */
    @Test
    void majorityOfEmptyDisksNeedsARecoveryIfTheWitnessesHaveOnlyVoted() throws IOException {
        startCatalog(3);
        catalog.waitUntilWitnessed(1);
        catalog.waitUntil(() -> catalog.getNode(0).readMetric("rule_version") == 1);
        catalog.stop(0, 1, 2);
        catalog.eraseDisk(1);
        catalog.eraseDisk(2);
        catalog.restartWitnesses(record ->
                record.toBuilder().setPosition(LogPositions.create(1, 0, 0)).build());

        catalog.start(0, 1, 2);

        catalog.waitUntil(
                () -> "waiting for a catalog leader".equals(catalog.getNode(0).getUnreadyReason()));
        assertUnavailable();
        assertThat(catalog.getNode(1).getUnreadyReason()).contains("confirm the log of one of [catalog-0]");

        recoverCatalog(0, /* isForced= */ false);
        assertThat(catalog.getRules().rules()).isEqualTo(TestCatalog.createRules("first", 1));
    }

    @Test
    void replicaThatCommittedBeyondTheRecoveredLogFollowsItsGeneration() throws IOException {
        startCatalog(3);
        catalog.stop(0, 1, 2);
        catalog.saveDisk(0);
        catalog.saveDisk(1);
        catalog.start(0, 1, 2);
        IntStream.range(0, 10).forEach(change -> catalog.addRules("lost" + change, 1_000));
        catalog.waitUntil(() -> catalog.getNode(2).readMetric("rule_version") == 11);
        catalog.stop(0, 1, 2);
        for (int index = 0; index < 2; index++) {
            catalog.restoreSavedDisk(index);
            catalog.start(index);
        }
        recoverCatalog(0, /* isForced= */ true);
        long version = catalog.addRules("second", 1);

        catalog.start(2);

        catalog.waitUntilReady(2);
        catalog.waitUntil(() -> catalog.getNode(2).readMetric("rule_version") == version);
        assertRules(version, 2);
    }

    @Test
    void majorityOfEmptyDisksDoesNotElectARunningReplicaThatLacksAChange() throws IOException {
        startCatalog(3);
        catalog.getNode(0).faults.setPartition(_ -> true, _ -> true);
        catalog.addRules("second", 1);
        catalog.stop(1, 2);
        catalog.eraseDisk(1);
        catalog.eraseDisk(2);
        catalog.getNode(0).faults.heal();

        catalog.start(1, 2);

        catalog.waitUntil(() -> IntStream.of(1, 2)
                .allMatch(index -> String.valueOf(catalog.getNode(index).getUnreadyReason())
                        .contains("this disk is empty")));
        assertUnavailable();
    }

    @Test
    void recoveryWithAnEmptyDiskKeepsTheOtherLog() throws IOException {
        startCatalog(3);
        catalog.waitUntil(() -> catalog.getNode(0).readMetric("rule_version") == 1);
        catalog.stop(0, 1, 2);
        catalog.eraseDisk(1);

        catalog.start(0, 1);
        recoverCatalog(0, /* isForced= */ false);

        assertThat(catalog.getRules().rules()).isEqualTo(TestCatalog.createRules("first", 1));
    }

    @ParameterizedTest
    @CsvSource({"3, 2", "3, 3", "5, 3"})
    void recoveryMovesAMajorityToNewAddressesAndKeepsTheSurvivingLog(int replicaCount, int startedCount)
            throws IOException {
        startCatalog(replicaCount);
        catalog.waitUntil(() -> catalog.getNode(0).readMetric("rule_version") == 1);
        catalog.stop(IntStream.range(0, replicaCount).toArray());
        int[] started = IntStream.range(0, startedCount).toArray();
        for (int index = 1; index < startedCount; index++) {
            catalog.assignNewAddress(index);
        }

        catalog.start(started);
        recoverCatalog(0, /* isForced= */ false);

        catalog.waitUntilReady(started);
        long version = catalog.addRules("second", 1);
        catalog.waitUntilWitnessed(version);
        catalog.stop(started);
        catalog.start(started);
        assertRules(version, 2);
    }

    @Test
    void leaderReplacesItsDamagedSnapshotForTheReplicaThatCompletesItsMajority() throws IOException {
        startCatalog(3);
        catalog.waitUntilWitnessed(1);
        int lagging = (catalog.findLeader() + 1) % 3;
        catalog.stop(lagging);
        catalog.addRules("import", 30_000);
        int leader = catalog.findLeader();
        damageSnapshots(leader, false);
        catalog.stop(3 - leader - lagging);

        catalog.start(lagging);

        assertThat(catalog.addRules("third", 1)).isEqualTo(3);
    }

    @Test
    void wholeClusterRestartRecoversWithMinorityOfBadDisks() throws IOException {
        startCatalog(5);
        catalog.stop(0);
        catalog.saveDisk(0);
        catalog.start(0);
        catalog.waitUntilReady(0);
        catalog.stop(3, 4);
        catalog.addRules("second", 1);
        catalog.stop(0, 1, 2);
        catalog.restoreSavedDisk(0);
        catalog.eraseDisk(1);

        catalog.start(0, 1, 3, 4);
        assertUnavailable();
        catalog.start(2);

        catalog.waitUntilReady(0, 1, 2, 3, 4);
        assertRules(2, 2);
    }

    @Test
    void formerLeaderRejoinsOnOldDiskUnderSameLeader() throws IOException {
        startCatalog(3);
        int leader = catalog.findLeader();
        Set<String> followerIds = Set.of(TestCatalog.getId((leader + 1) % 3), TestCatalog.getId((leader + 2) % 3));
        catalog.getNode(leader).faults.setPartition(followerIds::contains, followerIds::contains);
        catalog.addRules("second", 1);
        catalog.stop(leader);
        catalog.saveDisk(leader);
        catalog.start(leader);
        catalog.waitUntilReady(leader);
        catalog.addRules("third", 1);
        catalog.stop(leader);
        catalog.restoreSavedDisk(leader);

        catalog.start(leader);
        catalog.waitUntilReady(leader);
        catalog.stop((leader + 1) % 3);

        assertThat(catalog.addRules("fourth", 1)).isEqualTo(4);
        assertRules(4, 4);
    }

    @Test
    void isolatedLeaderCatchesUpAfterPartitionHeals() throws IOException {
        startCatalog(3);
        int leader = catalog.findLeader();
        catalog.getNode(leader).faults.setPartition(_ -> true, _ -> true);
        assertThat(catalog.addRules("second", 1)).isEqualTo(2);

        catalog.getNode(leader).faults.heal();
        catalog.stop((leader + 1) % 3);

        assertRules(2, 2);
        assertThat(catalog.addRules("third", 1)).isEqualTo(3);
    }

    @Test
    void oldReplicaWaitsForTheCurrentSurvivorWhileTheWitnessesAreDown() throws Exception {
        startCatalog(3);
        catalog.stop(0);
        catalog.addRules("second", 1);
        catalog.waitUntil(() -> catalog.getNode(2).readMetric("rule_version") == 2);
        catalog.stop(1, 2);
        catalog.eraseDisk(1);
        catalog.stopWitnesses();

        catalog.start(0, 1);
        // Exceeds the time for which replicas wait for the witnesses' positions, and an election.
        Thread.sleep(Duration.ofSeconds(7));
        catalog.startWitnesses();
        catalog.start(2);

        assertRules(2, 2);
    }

    @Test
    void replacementAtNewAddressTakesOverWhileOldMachineRuns() throws IOException {
        startCatalog(3);
        int leader = catalog.findLeader();

        TestNode oldMachine = catalog.replace(leader);
        catalog.waitUntilReady(leader);
        catalog.stop((leader + 1) % 3);

        assertThat(catalog.addRules("second", 1)).isEqualTo(2);
        assertRules(2, 2);
        assertThat(oldMachine.readMetric("catalog_head_version")).isEqualTo(1);
    }

    @Test
    void recoversFromTornLogTail() throws IOException {
        startCatalog(3);
        catalog.stop(0);
        try (Stream<Path> paths = Files.walk(catalog.getDirectory(0))) {
            Path segment = paths.filter(path -> path.getFileName().toString().startsWith("log_inprogress"))
                    .findFirst()
                    .orElseThrow();
            byte[] content = Files.readAllBytes(segment);
            Arrays.fill(content, content.length / 2, content.length, (byte) 7);
            Files.write(segment, content);
        }

        catalog.start(0);
        catalog.waitUntilReady(0);
        catalog.stop(0);
        catalog.start(0);
        catalog.waitUntilReady(0);
        catalog.stop(1);

        assertThat(catalog.addRules("second", 1)).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void recoversFromTruncatedMetadataOnEveryReplica(int replicaCount) throws IOException {
        startCatalog(replicaCount);
        int[] indexes = IntStream.range(0, replicaCount).toArray();
        catalog.stop(indexes);
        for (int index : indexes) {
            Path logDirectory = catalog.getDirectory(index).resolve(RatisDirectory.GROUP_ID.getUuid() + "/current");
            RatisDirectoryTest.replaceFile(logDirectory.resolve("raft-meta"), "#");
            RatisDirectoryTest.replaceFile(logDirectory.resolve("raft-meta.conf"), "\b");
        }

        catalog.start(indexes);

        catalog.waitUntilReady(indexes);
        assertThat(catalog.addRules("second", 1)).isEqualTo(2);
    }

    static List<String> recordSyncedPaths(Path root, Runnable action) throws IOException {
        Path recordingFile = root.resolve("syncs.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            action.run();
            recording.dump(recordingFile);
        }
        return RecordingFile.readAllEvents(recordingFile).stream()
                .map(event -> event.getString("path"))
                .toList();
    }

    private List<Path> linkNextSegments(int replicaIndex, String linkTarget) throws IOException {
        Path logDirectory = catalog.getDirectory(replicaIndex).resolve(RatisDirectory.GROUP_ID.getUuid() + "/current");
        List<Path> links = new ArrayList<>();
        for (int index = 1; index < 100; index++) {
            Path segment = logDirectory.resolve("log_inprogress_" + index);
            if (Files.notExists(segment)) {
                links.add(Files.createSymbolicLink(segment, root.resolve(linkTarget)));
            }
        }
        return links;
    }

    private void damageSnapshots(int index, boolean isDeleted) throws IOException {
        Path directory = catalog.getDirectory(index)
                .resolve(RatisDirectory.GROUP_ID.getUuid().toString());
        catalog.waitUntil(
                () -> directory.resolve("current").toFile().list((_, name) -> name.startsWith("log_0-")).length == 0
                        && directory.resolve("sm").toFile().list((_, name) -> name.endsWith(".md5")).length > 0);
        for (File snapshot :
                directory.resolve("sm").toFile().listFiles((_, name) -> name.matches("snapshot[.][0-9_]+"))) {
            if (isDeleted) {
                Files.delete(snapshot.toPath());
            } else {
                Files.write(snapshot.toPath(), new byte[] {1}, StandardOpenOption.WRITE);
            }
        }
    }

    private void waitUntilFailed(int replicaIndex) {
        catalog.waitUntil(() ->
                String.valueOf(catalog.getNode(replicaIndex).getUnreadyReason()).contains("after a failure"));
    }

    @Test
    void shrinksToOneReplicaAndGrowsAgainWithConsecutiveVersions() throws IOException {
        startCatalog(3);
        int leader = catalog.findLeader();
        int[] removed = {leader, (leader + 1) % 3};
        long version = 1;
        for (int index : removed) {
            catalog.removeReplica(index);
            catalog.stop(index);
            assertThat(catalog.addRules("without" + index, 1)).isEqualTo(++version);
        }
        catalog.eraseDisk(leader);
        for (int index : removed) {
            catalog.start(index);
            catalog.addReplica(index);
            assertThat(catalog.addRules("with" + index, 1)).isEqualTo(++version);
        }

        catalog.waitUntilReady(0, 1, 2);
        catalog.waitUntil(
                () -> IntStream.range(0, 3).allMatch(index -> listLogs(index).equals(List.of("generation-4"))));
        catalog.stop(0, 1, 2);
        catalog.start(removed);
        assertRules(5, 5);
    }

    private List<String> listLogs(int index) {
        return Stream.of(catalog.getDirectory(index).toFile().listFiles(File::isDirectory))
                .map(File::getName)
                .toList();
    }

    @Test
    void replicaThatIsLoadingASnapshotStaysInItsGenerationUntilItHasReadTheSeal() throws IOException {
        startCatalog(3);
        int leader = catalog.findLeader();
        int erased = (leader + 1) % 3;
        catalog.addRules("import", 30_000);
        for (int index = 0; index < 20; index++) {
            catalog.addRules("change" + index, 1);
        }
        catalog.stop(erased);
        catalog.eraseDisk(erased);
        var load = new CompletableFuture<Boolean>();
        try {
            catalog.startWithBlockedSnapshotLoad(erased, load);
            catalog.waitUntil(() -> load.getNumberOfDependents() > 0);
            assertThat(catalog.getLog(erased).isLoadingSnapshot()).isTrue();

            catalog.waitUntil(() -> {
                var _ = catalog.call(
                        CatalogRequest.newBuilder()
                                .setRemoveMember(TestCatalog.getId(leader))
                                .build(),
                        Duration.ofSeconds(1));
                return listLogs((leader + 2) % 3).contains("generation-1");
            });
            LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());

            assertThat(catalog.getNode(erased).getUnreadyReason()).doesNotContain("next catalog generation");
        } finally {
            load.complete(true);
        }
        catalog.stop(leader);
        assertThat(catalog.addRules("last", 1)).isEqualTo(23);
        assertThat(catalog.getLog(erased).isLoadingSnapshot()).isFalse();
    }

    private void recoverCatalog(int index, boolean isForced) {
        assertThat(catalog.recoverCatalog(index, isForced).getFailure().getMessage())
                .isEmpty();
    }

    private void startCatalog(int replicaCount) throws IOException {
        catalog = new TestCatalog(root, replicaCount);
        int[] indexes = IntStream.range(0, replicaCount).toArray();
        catalog.start(indexes);
        catalog.waitUntilReady(indexes);
        assertThat(catalog.addRules("first", 1)).isEqualTo(1);
    }

    private void leaveSecondVersionOnlyOnFirstDisk() throws IOException {
        startCatalog(3);
        catalog.waitUntil(() ->
                IntStream.range(0, 3).allMatch(index -> catalog.getNode(index).readMetric("rule_version") == 1));
        catalog.stop(1);
        catalog.saveDisk(1);
        catalog.start(1);
        catalog.waitUntilReady(1);
        catalog.stop(2);
        catalog.addRules("second", 1);
        catalog.stop(0, 1);
        catalog.restoreSavedDisk(1);
    }

    private void assertRules(long expectedVersion, int expectedRuleCount) {
        catalog.restartCoordinator();
        RuleSet rules = catalog.getRules();
        assertThat(rules.version()).isEqualTo(expectedVersion);
        assertThat(rules.rules()).hasSize(expectedRuleCount);
    }

    /** The timeout spans several elections. */
    private void assertUnavailable() {
        catalog.restartCoordinator();
        assertThat(catalog.call(TestCatalog.createRead(), Duration.ofSeconds(2))
                        .getFailure()
                        .getCode())
                .isEqualTo("CATALOG_UNAVAILABLE");
    }
}
