package io.shunt.cli.rules;

import io.shunt.api.ErrorCode;
import io.shunt.api.Proposal;
import io.shunt.api.QueryResult;
import io.shunt.api.RecallRequest;
import io.shunt.api.Rule;
import io.shunt.api.RuleChangePreview;
import io.shunt.api.RuleSet;
import io.shunt.api.ShuntException;
import io.shunt.cli.ConnectionOptions;
import io.shunt.client.Previews;
import io.shunt.client.ProposalClient;
import io.shunt.client.ShuntClient;
import io.shunt.client.WireClient;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.ProposalCodec;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.GetHistory;
import io.shunt.protocol.wire.GetRules;
import io.shunt.protocol.wire.VersionInfo;
import io.shunt.protocol.wire.VersionList;
import io.shunt.rules.MatchingVersion;
import io.shunt.rules.RuleDiff;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Blocking access to a cluster's rule catalog. A refusal or timeout throws {@link ShuntException}. */
final class Catalog implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(60);
    static final int MAX_HISTORY_PAGE_SIZE = 1_000;

    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

    private final ShuntClient client;
    private final ClusterState cluster;

    record MatchedRules(List<Rule> rules, MatchingVersion matchingVersion) {}

    /** Connects, so that an unreachable cluster fails after a short timeout. */
    Catalog(ConnectionOptions connection) throws IOException {
        client = connection.createClient();
        try {
            cluster = await(WireClient.of(client).discover(CONNECT_TIMEOUT));
        } catch (ShuntException e) {
            client.close();
            throw e;
        }
    }

    List<String> getScorerNames() {
        return cluster.getScorerNamesList();
    }

    long getScorerDigest() {
        if (cluster.getEpoch() == 0) {
            throw new ShuntException(
                    ErrorCode.CATALOG_UNAVAILABLE,
                    "the coordinator has not read the active scorers from the catalog yet");
        }
        return cluster.getScorerDigest();
    }

    Duration getScanRetention() {
        return Duration.ofMillis(cluster.getRetentionMillis());
    }

    /** Returns that version, or the active one if {@code version} is null. */
    RuleSet getRules(@Nullable Long version) {
        return await(version == null ? client.getRules(TIMEOUT) : client.getRules(version, TIMEOUT));
    }

    /** Like {@link #getRules}, with the matcher that the cluster uses for that version. */
    MatchedRules getMatchedRules(@Nullable Long version) {
        GetRules.Builder rules = GetRules.newBuilder();
        if (version != null) {
            rules.setVersion(version);
        }
        CatalogResponse response = await(WireClient.of(client)
                .callCatalog(CatalogRequest.newBuilder().setGetRules(rules).build(), TIMEOUT));
        if (response.getMatchingVersion() > MatchingVersion.LATEST.getNumber()) {
            throw new IllegalArgumentException(
                    "rule_version=%d has matching_version=%d, which this release lacks; use the cluster's release"
                            .formatted(response.getVersion(), response.getMatchingVersion()));
        }
        return new MatchedRules(
                CatalogCodec.decodeRuleSet(response).rules(),
                MatchingVersion.fromNumber(response.getMatchingVersion()));
    }

    /** Returns the active version, or an empty version 0 before the first one. */
    RuleSet getActiveOrEmptyRules() {
        try {
            return getRules(null);
        } catch (ShuntException e) {
            if (e.getCode() != ErrorCode.NO_RULE_VERSION) {
                throw e;
            }
            return new RuleSet(0, List.of());
        }
    }

    /** Lists up to {@code limit} versions below {@code beforeVersion}, newest first; 0 starts at the active version. */
    VersionList getHistory(long beforeVersion, int limit) {
        CatalogRequest request = CatalogRequest.newBuilder()
                .setGetHistory(
                        GetHistory.newBuilder().setBeforeVersion(beforeVersion).setLimit(limit))
                .build();
        return await(WireClient.of(client).callCatalog(request, TIMEOUT)).getHistory();
    }

    VersionInfo getVersionInfo(long version) {
        return getHistory(version + 1, 1).getVersions(0);
    }

    /** Returns the newest version up to {@code version} that changed or repeated a rule, and so has the same rules. */
    VersionInfo findLastChange(long version) {
        List<VersionInfo> versions =
                getHistory(version + 1, MAX_HISTORY_PAGE_SIZE).getVersionsList();
        return versions.stream().filter(CatalogCodec::writesRules).findFirst().orElse(versions.getFirst());
    }

    long getActiveVersion() {
        return await(client.getActiveVersion(TIMEOUT));
    }

    boolean requiresApproval() {
        CatalogRequest request =
                CatalogRequest.newBuilder().setGetActiveVersion(true).build();
        return await(WireClient.of(client).callCatalog(request, TIMEOUT)).getRequiresApproval();
    }

    long changeRules(CatalogRequest change) {
        return await(WireClient.of(client).callCatalog(change, TIMEOUT)).getVersion();
    }

    RuleChangePreview previewChange(CatalogRequest change) {
        return CatalogCodec.decodePreview(
                await(WireClient.of(client).callCatalog(CatalogCodec.toPreviewRequest(change), TIMEOUT)));
    }

    /** If no rule would change, the result has the id 0, and nothing is stored. */
    Proposal proposeChange(CatalogRequest change, @Nullable Instant activateAt) {
        CatalogRequest.Builder request = ProposalCodec.toProposalRequest(change, activateAt).toBuilder();
        request.getProposeChangeBuilder().setSkipsEmptyDiff(true);
        return ProposalCodec.decodeProposal(await(WireClient.of(client).callCatalog(request.build(), TIMEOUT))
                .getProposal());
    }

    <T> T callProposals(Function<ProposalClient, CompletableFuture<T>> call) {
        return await(call.apply(client.getProposals()));
    }

    /** Returns the preview's diff with the previous content of each rule. */
    RuleDiff computeDiff(RuleChangePreview preview) {
        return computeDiff(preview.baseVersion(), preview.upsert(), preview.delete());
    }

    RuleDiff computeDiff(long baseVersion, List<Rule> upserts, List<String> deletedIds) {
        Set<String> changedIds = new HashSet<>(deletedIds);
        upserts.forEach(rule -> changedIds.add(rule.id()));
        return RuleDiff.compute(
                changedIds.isEmpty()
                        ? List.of()
                        : listRules(baseVersion).stream()
                                .filter(rule -> changedIds.contains(rule.id()))
                                .toList(),
                upserts);
    }

    /** Returns all rules of the version that the previewed change would publish. */
    List<Rule> listRulesAfter(RuleChangePreview preview) {
        Map<String, Rule> ruleById = new TreeMap<>();
        listRules(preview.baseVersion()).forEach(rule -> ruleById.put(rule.id(), rule));
        preview.upsert().forEach(rule -> ruleById.put(rule.id(), rule));
        preview.delete().forEach(ruleById::remove);
        return List.copyOf(ruleById.values());
    }

    /** Version 0 is the empty catalog. */
    List<Rule> listRules(long version) {
        return version == 0 ? List.of() : getRules(version).rules();
    }

    QueryResult previewEffect(BiFunction<Long, Duration, RecallRequest> createRequest) {
        return await(Previews.previewChange(client, createRequest, TIMEOUT));
    }

    private static <T> T await(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof ShuntException refusal ? refusal : e;
        }
    }

    @Override
    public void close() {
        client.close();
    }
}
