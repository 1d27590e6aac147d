package io.shunt.node;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.node.ScorerPackageStore.PackageFile;
import io.shunt.node.config.ScorerConfig;
import io.shunt.protocol.KeptScorerVersions;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.PackageChunk;
import io.shunt.protocol.wire.PackageMessage;
import io.shunt.protocol.wire.PackageRead;
import io.shunt.protocol.wire.PackageReadReply;
import io.shunt.protocol.wire.PackageStatus;
import io.shunt.protocol.wire.ScorerVersion;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Receives scorer packages into a worker's archive, and sends that archive's versions to other workers. It runs none of their code. */
final class ScorerPackageServer implements Component {
    private static final Logger LOG = LoggerFactory.getLogger(ScorerPackageServer.class);

    /** Further readers find another worker, so that a version spreads along a tree. */
    private static final int MAX_READ_COUNT = 4;

    private static final int MAX_APPEND_COUNT = 32;

    /** For this long, a sender can poll for the outcome of its package, and a version that could not be packed is not tried again. */
    private static final long OUTCOME_NANOS = SECONDS.toNanos(10);

    private final EventLoop loop;
    private final ScorerPackageStore store;
    private final BackgroundExecutor chunkExecutor;
    private final BackgroundExecutor packageExecutor;
    private final Runnable onActivity;

    /** The packages that are being unpacked, or recently were. */
    private final Map<PackageId, PackageStatus> statusByPackage = new HashMap<>();

    private final Map<Long, Optional<PackageFile>> packageByDigest = new HashMap<>();
    private final Set<Long> packingDigests = new HashSet<>();
    private int readCount;
    private int appendCount;

    private record PackageId(
            ByteString sha256, long byteCount, @Nullable Long fetchedDigest) {}

    /** {@code onActivity} runs whenever files in transit must not be deleted yet. */
    ScorerPackageServer(
            EventLoop loop,
            ScorerPackageStore store,
            BackgroundExecutor chunkExecutor,
            BackgroundExecutor packageExecutor,
            Runnable onActivity) {
        this.loop = loop;
        this.store = store;
        this.chunkExecutor = chunkExecutor;
        this.packageExecutor = packageExecutor;
        this.onActivity = onActivity;
    }

    @Override
    public boolean receivesKind(Envelope.KindCase kind) {
        return kind == Envelope.KindCase.SCORER_PACKAGE;
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        PackageMessage message = envelope.getScorerPackage();
        if (message.hasUpload()) {
            receiveChunk(
                    message.getUpload(),
                    /* fetchedDigest= */ null,
                    status -> sendMessage(
                            sender,
                            PackageMessage.newBuilder().setId(message.getId()).setUploadStatus(status)));
        } else if (message.hasRead()) {
            readChunk(
                    message.getRead(),
                    reply -> sendMessage(
                            sender,
                            PackageMessage.newBuilder().setId(message.getId()).setReadReply(reply)));
        }
    }

    static void sendMessage(Peer peer, PackageMessage.Builder message) {
        peer.send(Envelope.newBuilder().setScorerPackage(message).build());
    }

    /** The sender of the last chunk polls with empty ones until the status has an outcome. {@code fetchedDigest} is null for an upload. */
    void receiveChunk(PackageChunk chunk, @Nullable Long fetchedDigest, Consumer<PackageStatus> onStatus) {
        onActivity.run();
        var id = new PackageId(chunk.getSha256(), chunk.getByteCount(), fetchedDigest);
        PackageStatus status = statusByPackage.get(id);
        if (status != null) {
            if (status.hasFailure()) {
                // A repeat of the upload starts from its first byte.
                statusByPackage.remove(id);
            }
            onStatus.accept(status);
        } else if (appendCount == MAX_APPEND_COUNT) {
            onStatus.accept(describeFailure(new IllegalStateException(appendCount + " chunks wait for the disk")));
        } else {
            appendChunk(id, chunk, onStatus);
        }
    }

    private void appendChunk(PackageId id, PackageChunk chunk, Consumer<PackageStatus> onStatus) {
        appendCount++;
        chunkExecutor.submit(
                () -> store.appendChunk(chunk),
                storedBytes -> {
                    appendCount--;
                    PackageStatus status = PackageStatus.newBuilder()
                            .setStoredByteCount(storedBytes)
                            .build();
                    if (storedBytes == chunk.getByteCount() && statusByPackage.putIfAbsent(id, status) == null) {
                        installPackage(id, chunk);
                    }
                    onStatus.accept(statusByPackage.getOrDefault(id, status));
                },
                exception -> {
                    appendCount--;
                    onStatus.accept(describeFailure(exception));
                });
    }

    private void installPackage(PackageId id, PackageChunk chunk) {
        packageExecutor.submit(
                () -> store.installPackage(chunk, id.fetchedDigest()),
                version -> {
                    long digest = ScorerPackageStore.selectDigest(version, id.fetchedDigest());
                    packageByDigest.remove(digest, Optional.empty());
                    recordOutcome(
                            id,
                            PackageStatus.newBuilder()
                                    .setStoredByteCount(chunk.getByteCount())
                                    .setVersion(ScorerVersion.newBuilder()
                                            .setDigest(digest)
                                            .setContentSha256(store.getPublishedHash(version))
                                            .addAllNames(version.scorers().stream()
                                                    .map(ScorerConfig::name)
                                                    .toList())
                                            .addAllOnDemandNames(ScorerConfig.listOnDemandNames(version.scorers())))
                                    .build());
                },
                exception -> recordOutcome(id, describeFailure(exception)));
    }

    private void recordOutcome(PackageId id, PackageStatus status) {
        onActivity.run();
        statusByPackage.put(id, status);
        loop.schedule(OUTCOME_NANOS, () -> statusByPackage.remove(id, status));
    }

    /** Any failure but a refusal of the package is this worker's, and another may succeed. */
    private static PackageStatus describeFailure(Exception exception) {
        return PackageStatus.newBuilder()
                .setFailure(
                        exception instanceof ShuntException refusal
                                ? Failures.fromException(refusal)
                                : Failures.create(ErrorCode.INPUT_UNAVAILABLE, exception.toString()))
                .build();
    }

    private void readChunk(PackageRead read, Consumer<PackageReadReply> onReply) {
        long digest = read.getScorerDigest();
        Optional<PackageFile> file = packageByDigest.get(digest);
        if (packingDigests.contains(digest)) {
            onReply.accept(PackageReadReply.newBuilder().setIsPacking(true).build());
            return;
        }
        if (readCount == MAX_READ_COUNT || (file != null && file.isEmpty())) {
            onReply.accept(PackageReadReply.getDefaultInstance());
            return;
        }
        readCount++;
        chunkExecutor.submit(
                () -> createReply(read, file == null ? null : file.orElseThrow()),
                reply -> {
                    readCount--;
                    if (reply.hasChunk()) {
                        onActivity.run();
                    } else if (reply.getIsPacking()
                            && !packageByDigest.containsKey(digest)
                            && packingDigests.add(digest)) {
                        createPackage(digest);
                    }
                    onReply.accept(reply);
                },
                _ -> {
                    // The file was deleted while it was unused, and the next read packs it again.
                    readCount--;
                    packageByDigest.remove(digest, file);
                    onReply.accept(PackageReadReply.getDefaultInstance());
                });
    }

    private PackageReadReply createReply(PackageRead read, @Nullable PackageFile file) throws IOException {
        if (file != null) {
            return PackageReadReply.newBuilder()
                    .setChunk(ScorerPackageStore.readChunk(file, read.getOffset()))
                    .build();
        }
        return store.mayHaveVersion(read.getScorerDigest())
                ? PackageReadReply.newBuilder().setIsPacking(true).build()
                : PackageReadReply.getDefaultInstance();
    }

    private void createPackage(long digest) {
        onActivity.run();
        packageExecutor.submit(() -> store.createPackage(digest), file -> recordPackage(digest, file), exception -> {
            LOG.warn("Cannot pack scorer_digest={}: {}", KeptScorerVersions.formatDigest(digest), exception.toString());
            recordPackage(digest, Optional.empty());
        });
    }

    private void recordPackage(long digest, Optional<PackageFile> file) {
        packingDigests.remove(digest);
        packageByDigest.put(digest, file);
        if (file.isEmpty()) {
            loop.schedule(OUTCOME_NANOS, () -> packageByDigest.remove(digest, file));
        }
    }
}
