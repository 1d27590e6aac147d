package io.shunt.protocol;

import com.google.protobuf.ByteString;
import io.shunt.api.ShuntException;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.ScorerContent;
import io.shunt.protocol.wire.ScorerVersion;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The versions of the scorers that a topology makes every worker keep loaded. See journal/decisions/scorer-rollout.md. */
public final class KeptScorerVersions {
    private KeptScorerVersions() {}

    /** Returns the active version, and then the others from the oldest. */
    public static List<ScorerVersion> listVersions(ClusterState state) {
        long activeDigest = state.getScorerDigest();
        ScorerVersion active = ScorerVersion.newBuilder()
                .setDigest(activeDigest)
                .addAllNames(state.getScorerNamesList())
                .addAllOnDemandNames(state.getOnDemandScorerNamesList())
                .setIsPublished(state.getScorerVersionsList().stream()
                        .anyMatch(version -> version.getDigest() == activeDigest && version.getIsPublished()))
                .setHasBeenActive(true)
                .build();
        return Stream.concat(
                        Stream.of(active),
                        state.getScorerVersionsList().stream().filter(version -> version.getDigest() != activeDigest))
                .toList();
    }

    public static Optional<ScorerVersion> findVersion(ClusterState state, long digest) {
        return listVersions(state).stream()
                .filter(version -> version.getDigest() == digest)
                .findFirst();
    }

    /** Like {@link #findVersion}, but throws {@code INVALID_ARGUMENT} for a version that is not kept. */
    public static ScorerVersion getVersion(ClusterState state, long digest) {
        return findVersion(state, digest)
                .orElseThrow(() -> ShuntException.invalidArgument(
                        "the workers do not keep scorer_digest=%s, expected one of %s; publish that version first"
                                .formatted(
                                        formatDigest(digest),
                                        listVersions(state).stream()
                                                .map(version -> formatDigest(version.getDigest()))
                                                .toList())));
    }

    /** Returns the hash of the only content that {@code digest} may have, if that version was published at cluster version 7 or later. */
    public static Optional<ByteString> findContentHash(ClusterState state, long digest) {
        return state.getScorerContentsList().stream()
                .filter(content -> content.getDigest() == digest)
                .map(ScorerContent::getSha256)
                .findFirst();
    }

    public static String formatDigest(long digest) {
        return HexFormat.of().toHexDigits(digest);
    }

    /** Throws {@code INVALID_ARGUMENT} unless {@code text} is a result of {@link #formatDigest}, in any letter case. */
    public static long parseDigest(String text) {
        if (!text.matches("[0-9a-fA-F]{16}")) {
            throw ShuntException.invalidArgument("a scorer digest has 16 hexadecimal digits");
        }
        return HexFormat.fromHexDigitsToLong(text);
    }
}
