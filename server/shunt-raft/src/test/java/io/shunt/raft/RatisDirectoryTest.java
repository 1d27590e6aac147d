package io.shunt.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RatisDirectoryTest {
    @TempDir
    Path root;

    @Test
    void restoresSyncedTermAndVoteAfterTruncationAtAnyLength() throws IOException {
        RatisDirectory directory = new RatisDirectory(root);
        Path termFile = createTermFile("#\nterm=10\nvotedFor=\n");
        directory.syncLog();
        String syncedContent = "#\nterm=11\nvotedFor=catalog-1\n";
        replaceFile(termFile, syncedContent);
        String nextContent = "#\nterm=12\nvotedFor=catalog-2\n";
        for (int length = 0; length < nextContent.length(); length++) {
            directory.syncLog();
            replaceFile(termFile, nextContent.substring(0, length));
            assertThatIOException().isThrownBy(directory::syncLog);
            assertThat(directory.needsRecovery()).isTrue();

            directory.recoverMetadata();

            assertThat(termFile).hasContent(syncedContent);
            assertThat(directory.needsRecovery()).isFalse();
        }
    }

    @Test
    void deletesTermFileOfFailedFormat() throws IOException {
        Path termFile = createTermFile("#");

        new RatisDirectory(root).recoverMetadata();

        assertThat(termFile).doesNotExist();
    }

    private Path createTermFile(String content) throws IOException {
        Path logDirectory = Files.createDirectories(root.resolve(RatisDirectory.GROUP_ID.getUuid() + "/current"));
        return Files.writeString(logDirectory.resolve("raft-meta"), content);
    }

    /** Creates a new inode, as Ratis does. */
    static void replaceFile(Path file, String content) throws IOException {
        Files.delete(file);
        Files.writeString(file, content);
    }
}
