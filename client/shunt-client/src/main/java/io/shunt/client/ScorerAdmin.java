package io.shunt.client;

import io.shunt.api.ErrorCode;
import io.shunt.api.ScorerVersionStatus;
import io.shunt.api.ShuntException;
import io.shunt.protocol.KeptScorerVersions;
import io.shunt.protocol.codec.PackageChunks;
import io.shunt.protocol.codec.Sha256;
import io.shunt.protocol.wire.ActivateScorers;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.FleetStatus;
import io.shunt.protocol.wire.HeldScorers;
import io.shunt.protocol.wire.KeptScorers;
import io.shunt.protocol.wire.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** The calls that roll out scorers; see docs/scorers.md. Each needs the role {@code operator}. */
public final class ScorerAdmin {
    private final ClientEngine engine;
    private final ClusterAdmin cluster;
    private final WireClient wire;

    ScorerAdmin(ClientEngine engine, ClusterAdmin cluster) {
        this.engine = engine;
        this.cluster = cluster;
        wire = new WireClient(engine);
    }

    /** Lists the active version, the other kept ones, and then any that a running worker has loaded. The role {@code monitor} suffices. */
    public CompletableFuture<List<ScorerVersionStatus>> listVersions(Duration timeout) {
        return CallFutures.mapResult(cluster.requestStatus(timeout), response -> decodeVersions(response.getStatus()));
    }

    /**
     * Uploads a zip file with {@code scorers.yaml} and its class paths, and returns the digest of those scorers. The workers then
     * obtain and load them, which {@link #listVersions} shows. It changes no score, and a repeat continues an interrupted upload.
     *
     * @throws IOException if {@code packageFile} cannot be read, which this thread does once in full
     */
    public CompletableFuture<String> publishVersion(Path packageFile, Duration timeout) throws IOException {
        long byteCount = Files.size(packageFile);
        try {
            PackageChunks.checkPackageSize(byteCount);
        } catch (ShuntException e) {
            return CompletableFuture.failedFuture(e);
        }
        var upload = new ScorerUpload(
                wire, Sha256.hashFile(packageFile), byteCount, 0, byteCount, ScorerUpload.readFrom(packageFile));
        return CallFutures.mapResult(
                upload.start(timeout),
                status -> KeptScorerVersions.formatDigest(status.getVersion().getDigest()));
    }

    /**
     * Makes every later query use the scorers of {@code digest}, and returns the topology epoch.
     *
     * @param allowsPartial confirms that some running workers lack them, which otherwise fails with {@code CONFIRMATION_REQUIRED}
     */
    public CompletableFuture<Long> activateVersion(String digest, boolean allowsPartial, Duration timeout) {
        Deadline deadline = Deadline.after(engine.nanoTime(), timeout);
        return CallFutures.composeResult(
                wire.submitCatalogCall(
                        CatalogRequest.newBuilder().setGetTopology(true).build(), deadline),
                base -> CallFutures.composeResult(listVersions(timeout), versions -> {
                    CatalogRequest request = CatalogRequest.newBuilder()
                            .setBaseEpoch(base.getTopology().getEpoch())
                            .setActivateScorers(
                                    createActivation(versions, KeptScorerVersions.parseDigest(digest), allowsPartial))
                            .build();
                    return CallFutures.mapResult(wire.submitCatalogCall(request, deadline), CatalogResponse::getEpoch);
                }));
    }

    private static ActivateScorers createActivation(
            List<ScorerVersionStatus> versions, long digest, boolean allowsPartial) {
        String text = KeptScorerVersions.formatDigest(digest);
        ScorerVersionStatus version = versions.stream()
                .filter(other ->
                        other.digest().equals(text) && !other.holdingWorkerIds().isEmpty())
                .findFirst()
                .orElseThrow(() -> ShuntException.invalidArgument("no running worker holds digest=" + text));
        if (!version.lackingWorkerIds().isEmpty() && !allowsPartial) {
            throw new ShuntException(
                    ErrorCode.CONFIRMATION_REQUIRED,
                    "digest=%s is missing on %s; %s, or set allow_partial (--allow-partial)"
                            .formatted(
                                    text,
                                    String.join(", ", version.lackingWorkerIds()),
                                    version.kept() ? "wait until they have loaded it" : "publish it"));
        }
        return ActivateScorers.newBuilder()
                .setDigest(digest)
                .addAllNames(version.names())
                .addAllOnDemandNames(version.onDemandNames())
                .build();
    }

    /** Makes the workers unload and delete an inactive version, and returns the topology epoch. */
    public CompletableFuture<Long> removeVersion(String digest, Duration timeout) {
        return CallFutures.composeResult(
                CompletableFuture.completedFuture(digest),
                text -> CallFutures.mapResult(
                        wire.callCatalog(
                                CatalogRequest.newBuilder()
                                        .setRemoveScorers(KeptScorerVersions.parseDigest(text))
                                        .build(),
                                timeout),
                        CatalogResponse::getEpoch));
    }

    private static List<ScorerVersionStatus> decodeVersions(FleetStatus status) {
        List<NodeStatus> workers = status.getNodesList().stream()
                .filter(NodeStatus::hasScorerDigest)
                .toList();
        Map<String, HeldScorers> heldByDigest = new LinkedHashMap<>();
        workers.forEach(worker ->
                worker.getHeldScorersList().forEach(held -> heldByDigest.putIfAbsent(held.getDigest(), held)));
        List<ScorerVersionStatus> versions = new ArrayList<>();
        for (KeptScorers kept : status.getKeptScorersList()) {
            heldByDigest.remove(kept.getDigest());
            versions.add(decodeVersion(kept, status.getScorerDigest(), /* isKept= */ true, workers));
        }
        for (HeldScorers held : heldByDigest.values()) {
            versions.add(
                    decodeVersion(describeHeld(held).build(), status.getScorerDigest(), /* isKept= */ false, workers));
        }
        return List.copyOf(versions);
    }

    private static KeptScorers.Builder describeHeld(HeldScorers held) {
        return KeptScorers.newBuilder()
                .setDigest(held.getDigest())
                .addAllNames(held.getNamesList())
                .addAllOnDemandNames(held.getOnDemandNamesList());
    }

    private static ScorerVersionStatus decodeVersion(
            KeptScorers version, String activeDigest, boolean isKept, List<NodeStatus> workers) {
        String digest = version.getDigest();
        Predicate<NodeStatus> holdsVersion = worker -> worker.getHeldScorersList().stream()
                .anyMatch(held -> held.getDigest().equals(digest));
        Map<String, String> errorByWorkerId = new LinkedHashMap<>();
        workers.forEach(worker -> worker.getScorerLoadErrorsList().stream()
                .filter(error -> error.getDigest().equals(digest))
                .forEach(error -> errorByWorkerId.put(worker.getId(), error.getMessage())));
        return new ScorerVersionStatus(
                digest,
                List.copyOf(version.getNamesList()),
                List.copyOf(version.getOnDemandNamesList()),
                digest.equals(activeDigest),
                version.getPublished(),
                isKept,
                version.getHasBeenActive(),
                listIds(workers, holdsVersion),
                listIds(workers, holdsVersion.negate()),
                listIds(workers, worker -> worker.getScorerDigest().equals(digest)),
                Collections.unmodifiableMap(errorByWorkerId));
    }

    private static List<String> listIds(List<NodeStatus> workers, Predicate<NodeStatus> condition) {
        return workers.stream().filter(condition).map(NodeStatus::getId).toList();
    }
}
