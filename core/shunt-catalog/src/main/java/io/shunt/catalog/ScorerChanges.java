package io.shunt.catalog;

import static io.shunt.catalog.TopologyChanges.check;
import static io.shunt.protocol.KeptScorerVersions.formatDigest;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.ShuntException;
import io.shunt.protocol.ClusterIdentities;
import io.shunt.protocol.FeatureGate;
import io.shunt.protocol.KeptScorerVersions;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.ActivateScorers;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.ScorerVersion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** Applies an operator's change of the scorers to the next topology. A refusal is a {@link ShuntException}. */
public final class ScorerChanges {
    private static final int MAX_SCORER_COUNT = 1_000;

    private static final int CONTENT_HASH_BYTES = 32;

    /** Workers and caches hold the scores of a removed version for far fewer publications. */
    private static final int MAX_CONTENT_COUNT = 100;

    private ScorerChanges() {}

    /** The workers keep the version that it replaces, so that it can be activated again. */
    static void activateVersion(ClusterState.Builder topology, ActivateScorers request) {
        checkNames(topology, request.getNamesList(), request.getOnDemandNamesList());
        setActiveVersion(topology, request);
    }

    private static void setActiveVersion(ClusterState.Builder topology, ActivateScorers request) {
        ClusterState previous = topology.build();
        KeptScorerVersions.findVersion(previous, request.getDigest())
                .filter(ScorerVersion::getIsPublished)
                .ifPresent(published -> check(
                        published.getNamesList().equals(request.getNamesList())
                                && published.getOnDemandNamesList().equals(request.getOnDemandNamesList()),
                        "scorer_digest=%s was published with other scorers than %s",
                        formatDigest(request.getDigest()),
                        request.getNamesList()));
        if (request.getDigest() != previous.getScorerDigest()) {
            topology.clearScorerVersions();
            for (ScorerVersion version : KeptScorerVersions.listVersions(previous)) {
                if (version.getIsPublished() || version.getDigest() == previous.getScorerDigest()) {
                    topology.addScorerVersions(version);
                }
            }
        }
        topology.setScorerDigest(request.getDigest())
                .clearScorerNames()
                .addAllScorerNames(request.getNamesList())
                .clearOnDemandScorerNames()
                .addAllOnDemandScorerNames(request.getOnDemandNamesList());
    }

    /** Repeating it changes nothing. */
    static void publishVersion(ClusterState.Builder topology, ScorerVersion request) {
        ClusterState previous = topology.build();
        checkNames(topology, request.getNamesList(), request.getOnDemandNamesList());
        ScorerVersion version = KeptScorerVersions.findVersion(previous, request.getDigest())
                .orElse(ScorerVersion.newBuilder()
                        .setDigest(request.getDigest())
                        .addAllNames(request.getNamesList())
                        .addAllOnDemandNames(request.getOnDemandNamesList())
                        .build());
        List<ScorerVersion> versions = listOtherVersions(previous, request.getDigest());
        if (versions.stream().filter(ScorerVersion::getIsPublished).count()
                >= Limits.MAX_PUBLISHED_SCORER_VERSION_COUNT) {
            throw new ShuntException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the cluster has the limit of %d published versions of the scorers; remove one with: shunt scorers remove DIGEST"
                            .formatted(Limits.MAX_PUBLISHED_SCORER_VERSION_COUNT));
        }
        versions.add(version.toBuilder().setIsPublished(true).build());
        topology.clearScorerVersions().addAllScorerVersions(versions);
        if (FeatureGate.V0_6.isOpen(previous) && !request.getContentSha256().isEmpty()) {
            recordContent(topology, request.getDigest(), request.getContentSha256());
        }
    }

    private static void recordContent(ClusterState.Builder topology, long digest, ByteString sha256) {
        ClusterState state = topology.build();
        check(
                sha256.size() == CONTENT_HASH_BYTES,
                "content_sha256 has %d bytes, expected %d",
                sha256.size(),
                CONTENT_HASH_BYTES);
        check(
                KeptScorerVersions.findContentHash(state, digest).orElse(sha256).equals(sha256),
                "scorer_digest=%s was published with other content; change any file of the package to obtain another digest",
                formatDigest(digest));
        if (KeptScorerVersions.findContentHash(state, digest).isPresent()) {
            return;
        }
        if (state.getScorerContentsCount() >= MAX_CONTENT_COUNT) {
            state.getScorerContentsList().stream()
                    .filter(content -> KeptScorerVersions.findVersion(state, content.getDigest())
                            .isEmpty())
                    .findFirst()
                    .ifPresent(oldest -> topology.removeScorerContents(
                            state.getScorerContentsList().indexOf(oldest)));
        }
        topology.addScorerContentsBuilder().setDigest(digest).setSha256(sha256);
    }

    /**
     * Activates the scorers of {@code backup} if those of {@code topology} come from an earlier record of its catalog, or from an
     * outdated cluster file. Their names may differ at any index, because the catalog has no active rule version yet. Until the
     * workers have them, scoring fails.
     */
    public static void restoreScorers(ClusterState.Builder topology, ClusterState backup) {
        ClusterState current = topology.build();
        topology.setScorerChangeVersion(Math.max(current.getScorerChangeVersion(), backup.getScorerChangeVersion()));
        ScorerVersion restored = KeptScorerVersions.listVersions(backup).getFirst();
        if (!hasOutdatedScorers(current, backup)) {
            return;
        }
        setActiveVersion(
                topology,
                ActivateScorers.newBuilder()
                        .setDigest(restored.getDigest())
                        .addAllNames(restored.getNamesList())
                        .addAllOnDemandNames(restored.getOnDemandNamesList())
                        .build());
        if (restored.getIsPublished()) {
            publishVersion(
                    topology,
                    restored.toBuilder()
                            .setContentSha256(KeptScorerVersions.findContentHash(backup, restored.getDigest())
                                    .orElse(ByteString.EMPTY))
                            .build());
        }
    }

    /** Returns whether {@link #restoreScorers} replaces the scorers of {@code current} by those of {@code backup}. */
    public static boolean hasOutdatedScorers(ClusterState current, ClusterState backup) {
        boolean isEarlierRecord =
                ClusterIdentities.getOriginalCatalogId(current) == ClusterIdentities.getOriginalCatalogId(backup);
        return isEarlierRecord || hasOutdatedClusterFile(current, backup);
    }

    /**
     * A file with a version that {@code backup} has published is newer than it only if the backup shows no activation at all,
     * because a version that is dropped and published again loses {@code has_been_active}.
     */
    private static boolean hasOutdatedClusterFile(ClusterState current, ClusterState backup) {
        boolean isFileReplaced = KeptScorerVersions.findVersion(backup, current.getScorerDigest())
                        .isPresent()
                && (hasActivation(backup) || backup.getScorerChangeVersion() > 0);
        return !hasActivation(current)
                && (isFileReplaced
                        || KeptScorerVersions.listVersions(backup).getFirst().getIsPublished());
    }

    private static boolean hasActivation(ClusterState topology) {
        return topology.getScorerVersionsList().stream().anyMatch(ScorerVersion::getHasBeenActive);
    }

    static void removeVersion(ClusterState.Builder topology, long digest) {
        ClusterState previous = topology.build();
        check(
                digest != previous.getScorerDigest(),
                "scorer_digest=%s is active; activate another version first",
                formatDigest(digest));
        check(
                KeptScorerVersions.findVersion(previous, digest).isPresent(),
                "the workers do not keep scorer_digest=%s",
                formatDigest(digest));
        topology.clearScorerVersions().addAllScorerVersions(listOtherVersions(previous, digest));
    }

    private static List<ScorerVersion> listOtherVersions(ClusterState state, long digest) {
        List<ScorerVersion> versions = new ArrayList<>(state.getScorerVersionsList());
        versions.removeIf(version -> version.getDigest() == digest);
        return versions;
    }

    private static void checkNames(ClusterState.Builder topology, List<String> names, List<String> onDemandNames) {
        List<String> activeNames = List.copyOf(topology.getScorerNamesList());
        check(names.size() <= MAX_SCORER_COUNT, "scorer_count=%d, expected at most %d", names.size(), MAX_SCORER_COUNT);
        names.forEach(name -> TopologyChanges.checkName("scorer", name, Topology.NAME_PATTERN));
        check(Set.copyOf(names).size() == names.size(), "scorers=%s repeats a name", names);
        check(
                differOnlyAtEnd(names, activeNames),
                "scorers=%s may differ from the active %s only by names that are added or removed at the end",
                names,
                activeNames);
        check(
                onDemandNames.size() <= names.size() && names.containsAll(onDemandNames),
                "on_demand_names=%s, expected some of scorers=%s",
                onDemandNames,
                names);
    }

    private static boolean differOnlyAtEnd(List<String> names, List<String> otherNames) {
        return Collections.indexOfSubList(names, otherNames) == 0 || Collections.indexOfSubList(otherNames, names) == 0;
    }
}
