package io.shunt.catalog.scorer;

import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.ShuntException;
import io.shunt.catalog.CatalogState;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.RuleDelta;
import io.shunt.protocol.wire.ScorerUse;
import io.shunt.protocol.wire.StoredVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Keeps each scorer that any rule version uses in the catalog. Scores travel by index, and a recall matches old versions. */
public final class ScorerUsage {
    private ScorerUsage() {}

    /** Returns {@code topology}, which follows that of {@code state}, with the version up to which a recall spans a change of scorers. */
    public static ClusterState recordActivation(CatalogState state, ClusterState topology) {
        boolean mayChangeVerdicts = topology.getScorerDigest()
                        != state.topology().getScorerDigest()
                && (lacksVersions(state)
                        || state.listVersions(0, state.headVersion()).stream().anyMatch(ScorerUsage::hasUse));
        return mayChangeVerdicts
                ? topology.toBuilder()
                        .setScorerChangeVersion(Math.max(
                                state.headVersion(), topology.getLineage().getHighestVersion()))
                        .build()
                : topology;
    }

    private static boolean lacksVersions(CatalogState state) {
        return state.restoring()
                || state.headVersion() < state.topology().getLineage().getHighestVersion();
    }

    private static boolean hasUse(StoredVersion version) {
        List<ScorerUse> uses = new ArrayList<>();
        forEachUse(version, uses::add);
        return !uses.isEmpty();
    }

    /** Throws {@link ShuntException} unless the versions of {@code state} need no scorer beyond {@code remainingNames}. */
    public static void checkRemoval(CatalogState state, List<String> remainingNames) {
        if (lacksVersions(state)) {
            throw ShuntException.invalidArgument(
                    "scorers=%s omits an active scorer, which lost rule versions may use; restore a backup or publish rules first"
                            .formatted(remainingNames));
        }
        checkVersions(state.listVersions(0, state.headVersion()), remainingNames);
    }

    /** Throws {@link ShuntException} if a rule of {@code versions} uses a scorer that is not in {@code scorerNames}. */
    public static void checkVersions(List<StoredVersion> versions, List<String> scorerNames) {
        versions.forEach(version -> forEachUse(version, use -> checkUse(use, scorerNames)));
    }

    public static void checkUse(ScorerUse use, List<String> scorerNames) {
        if (!scorerNames.contains(use.getScorer())) {
            throw ShuntException.invalidArgument(
                    "scorers=%s lacks scorer=%s, which the rule id='%s' of version=%d uses; a stand-in can take that name"
                            .formatted(scorerNames, use.getScorer(), use.getRuleId(), use.getVersion()));
        }
    }

    public static void forEachUse(StoredVersion version, Consumer<ScorerUse> onUse) {
        for (Rule rule : CatalogCodec.viewUpserts(CatalogCodec.parse(RuleDelta.parser(), version.getDelta()))) {
            if (rule.conditions().minScore() != null) {
                onUse.accept(ScorerUse.newBuilder()
                        .setScorer(Objects.requireNonNullElse(rule.conditions().scorer(), Conditions.DEFAULT_SCORER))
                        .setRuleId(rule.id())
                        .setVersion(version.getInfo().getVersion())
                        .build());
            }
        }
    }
}
