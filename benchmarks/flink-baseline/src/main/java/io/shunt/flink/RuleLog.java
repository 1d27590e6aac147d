package io.shunt.flink;

import io.shunt.protocol.wire.RuleDelta;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;

/** The deltas of all rule versions, one file each, in the cluster's directory. It stands in for a replicated topic. */
final class RuleLog {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    /** An encoded {@link RuleDelta} from the previous version. */
    @SuppressWarnings("ArrayRecordComponent") // Flink serializes arrays natively.
    public record Entry(long version, byte[] delta) {}

    /** Receives the entries in order. */
    @FunctionalInterface
    interface Subscriber {
        void acceptEntry(Entry entry) throws InterruptedException;
    }

    private final Path directory;

    RuleLog(Path clusterDirectory) {
        directory = clusterDirectory.resolve("rule-log");
    }

    void appendEntry(Entry entry) throws IOException {
        Path draft = Files.write(Files.createDirectories(directory).resolve("draft"), entry.delta());
        Files.move(draft, getFile(entry.version()), StandardCopyOption.ATOMIC_MOVE);
    }

    /** Starts a thread that delivers every entry from version 1 on, until it is interrupted. */
    Thread subscribe(Subscriber subscriber) {
        return Thread.ofPlatform().name("rule-log").daemon().start(() -> {
            try {
                for (long version = 1; ; version++) {
                    while (!Files.exists(getFile(version))) {
                        Thread.sleep(POLL_INTERVAL);
                    }
                    subscriber.acceptEntry(new Entry(version, Files.readAllBytes(getFile(version))));
                }
            } catch (InterruptedException | ClosedByInterruptException _) {
                // The subscription has ended.
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private Path getFile(long version) {
        return directory.resolve(Long.toString(version));
    }
}
