package io.shunt.raft;

import static io.shunt.raft.ScriptedGroup.createEntry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica starts on the files that a kill, a full disk or corruption can leave. It had flushed entries 0 to 3. */
class FileRecoveryIT {
    private static final LogEntryProto[] ENTRIES = {
        createEntry(1, 0, "a"), createEntry(1, 1, "b"), createEntry(2, 2, "c"), createEntry(2, 3, "d")
    };

    @TempDir
    Path root;

    private ScriptedGroup group;

    @BeforeEach
    void startGroup() throws IOException {
        group = new ScriptedGroup(root);
        group.firstPeer.replicate(2, null, -1, ENTRIES);
    }

    @AfterEach
    void stopGroup() throws IOException {
        group.close();
    }

    /** The snapshot contradicts the log at index 1 to 3, and is past its end at index 9. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 9})
    void discardsTheLogThatAnInstalledSnapshotReplaces(int snapshotIndex) throws IOException {
        group.stopReplica();
        String name = "sm/snapshot.3_" + snapshotIndex;
        writeFile(name, group.encodeSnapshot("restored"));

        assertContinuesAfter(createEntry(3, snapshotIndex, ""), "restored", "next");

        assertThat(group.listFileNames())
                .containsExactlyInAnyOrder(name, name + ".md5", "current/log_inprogress_" + (snapshotIndex + 1));
    }

    @Test
    void keepsThePreviousSnapshotAfterAKillBetweenTheRenamesOfAnInstallation() throws IOException {
        stopWithSnapshot();
        Files.move(group.resolvePath("sm"), group.resolvePath("sm.tmp20260101-120000_000"));
        writeFile("tmp/snapshot-1/snapshot.3_9", group.encodeSnapshot("received"));

        assertContinuesAfter(ENTRIES[3], "a", "b", "c", "d", "next");

        assertThat(group.listFileNames()).noneMatch(name -> name.contains("tmp"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sm/snapshot.1_1.md5",
                "sm/snapshot.1_0.md5",
                "sm/snapshot.2_3.tmp",
                "current/raft-meta.bootstrap"
            })
    void repairsAFileThatAFullDiskLeftEmpty(String name) throws IOException {
        stopWithSnapshot();
        writeFile("sm/snapshot.1_0", group.encodeSnapshot("a"));
        writeFile(name, new byte[0]);

        assertContinuesAfter(ENTRIES[3], "a", "b", "c", "d", "next");

        assertThat(group.listFileNames()).noneMatch(fileName -> fileName.contains("tmp"));
    }

    @Test
    void completesATruncationThatEndedBeforeItsRename() throws IOException {
        group.stopReplica();
        Files.delete(group.resolvePath("current/log_inprogress_2"));
        byte[] content = Files.readAllBytes(group.resolvePath("current/log_0-1"));
        int entryBytes = Byte.BYTES + ENTRIES[1].getSerializedSize() + Integer.BYTES;
        writeFile("current/log_0-1", Arrays.copyOf(content, content.length - entryBytes));

        assertContinuesAfter(ENTRIES[0], "a", "next");

        assertThat(group.listFileNames()).containsExactlyInAnyOrder("current/log_0-0", "current/log_inprogress_1");
    }

    @Test
    void syncsTheLastSegmentBeforeItAcknowledgesItsEntries() throws IOException {
        group.stopReplica();

        List<String> syncedPaths = RatisLogIT.recordSyncedPaths(root, () -> {
            group.startReplica();
            group.waitUntilReady();
        });

        assertThat(syncedPaths).anyMatch(path -> path.endsWith("log_inprogress_2"));
    }

    @Test
    void refusesALogWithACorruptFirstEntryAndKeepsItsFiles() throws IOException {
        group.stopReplica();
        byte[] content = Files.readAllBytes(group.resolvePath("current/log_0-1"));
        content[20] ^= 1;
        writeFile("current/log_0-1", content);

        group.startReplica();

        group.waitUntilUnready("from index=0");
        assertThat(group.resolvePath("current/log_0-1")).hasBinaryContent(content);
    }

    @ParameterizedTest
    @ValueSource(strings = {"current/log_0-1", "current/log_inprogress_2"})
    void keepsASegmentAfterAReadError(String name) throws IOException {
        group.stopReplica();
        Path segment = group.resolvePath(name);

        assertThatThrownBy(() -> SegmentFiles.recoverFiles(segment.getParent(), TermIndex.INITIAL_VALUE, file -> {
                    if (file.equals(segment)) {
                        throw new IOException("Input/output error");
                    }
                    return Files.readAllBytes(file);
                }))
                .hasMessageContaining("cannot read " + segment);

        assertContinuesAfter(ENTRIES[3], "a", "b", "c", "d", "next");
    }

    /** Ratis loads the snapshot after the check of the segments, and before it reads them itself. */
    @Test
    void keepsASegmentThatRatisFailsToLoad() throws IOException {
        group.stopReplica();
        writeFile("sm/snapshot.1_0", group.encodeSnapshot("a"));
        byte[] content = Files.readAllBytes(group.resolvePath("current/log_0-1"));
        content[20] ^= 1;
        Set<Thread> earlierThreads = Thread.getAllStackTraces().keySet();
        group.onSnapshotRestored = () ->
                assertThatCode(() -> writeFile("current/log_0-1", content)).doesNotThrowAnyException();

        group.startReplica();

        group.waitUntilUnready("after a failure");
        assertThat(group.resolvePath("current/log_0-1")).hasBinaryContent(content);
        assertThat(Thread.getAllStackTraces().keySet())
                .filteredOn(thread ->
                        !earlierThreads.contains(thread) && thread.getName().contains("cacheEviction"))
                .allSatisfy(thread ->
                        assertThat(thread.join(Duration.ofSeconds(30))).isTrue());
    }

    @Test
    void keepsTheEntriesBeforeEveryTruncationAndEveryCorruptByteOfTheLastSegment() throws IOException {
        group.stopReplica();
        Path segment = group.resolvePath("current/log_inprogress_2");
        int entryBytes = Byte.BYTES + ENTRIES[2].getSerializedSize() + Integer.BYTES;
        int headerBytes = "RaftLog1".length();
        byte[] padded = Arrays.copyOf(Files.readAllBytes(segment), headerBytes + 3 * entryBytes);

        for (int offset = 0; offset < padded.length; offset++) {
            byte[] corrupt = padded.clone();
            corrupt[offset] ^= (byte) 0x82;
            int intactEntryCount = Math.max(0, offset - headerBytes) / entryBytes;
            for (byte[] damaged : List.of(corrupt, Arrays.copyOf(padded, offset))) {
                Files.write(segment, damaged);

                SegmentFiles.recoverFiles(segment.getParent(), TermIndex.INITIAL_VALUE);

                if (intactEntryCount == 0) {
                    assertThat(segment).doesNotExist();
                } else {
                    assertThat(segment)
                            .hasBinaryContent(Arrays.copyOf(padded, headerBytes + intactEntryCount * entryBytes));
                }
            }
        }
    }

    @Test
    void refusesALogWhoseSnapshotIsMissing() throws IOException {
        stopWithSnapshot();
        Files.delete(group.resolvePath("sm/snapshot.1_1"));

        group.startReplica();

        group.waitUntilUnready("from index=0");
    }

    @Test
    void corruptSnapshotWithAMatchingDigestReplacesNothing() throws IOException {
        byte[] content = group.encodeSnapshot("corrupt");
        content[content.length - 1] ^= 1;

        assertThat(group.firstPeer.sendFirstChunk(createEntry(2, 9, ""), content, true))
                .isFalse();

        assertThat(group.listFileNames()).containsExactlyInAnyOrder("current/log_0-1", "current/log_inprogress_2");
    }

    @Test
    void keepsOnlyTheLastOfSeveralInterruptedTransfers() throws IOException {
        for (int attempt = 0; attempt < 3; attempt++) {
            assertThat(group.firstPeer.sendFirstChunk(createEntry(2, 9, ""), new byte[100], false))
                    .isTrue();
        }

        assertThat(group.listFileNames())
                .filteredOn(name -> name.startsWith("tmp/"))
                .hasSize(1);
    }

    private void stopWithSnapshot() throws IOException {
        group.stopReplica();
        writeFile("sm/snapshot.1_1", group.encodeSnapshot("a", "b"));
        Files.delete(group.resolvePath("current/log_0-1"));
    }

    private void writeFile(String name, byte[] content) throws IOException {
        Files.createDirectories(group.resolvePath(name).getParent());
        Files.write(group.resolvePath(name), content);
    }

    private void assertContinuesAfter(LogEntryProto previous, String... expectedCommands) {
        group.startReplica();
        group.waitUntilReady();
        LogEntryProto next = createEntry(3, previous.getIndex() + 1, "next");
        group.firstPeer.replicate(3, previous, next.getIndex(), next);
        group.assertAppliedCommands(expectedCommands);
    }
}
