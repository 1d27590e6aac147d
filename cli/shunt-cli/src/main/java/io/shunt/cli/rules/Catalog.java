package io.shunt.cli.rules;

import io.shunt.api.ErrorCode;
import io.shunt.api.QueryResult;
import io.shunt.api.RecallRequest;
import io.shunt.api.RuleChange;
import io.shunt.api.RuleSet;
import io.shunt.api.ShuntException;
import io.shunt.cli.ConnectionOptions;
import io.shunt.client.ShuntClient;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ChangeRules;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.GetHistory;
import io.shunt.protocol.wire.VersionInfo;
import io.shunt.protocol.wire.VersionList;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Blocking access to a cluster's rule catalog. A refusal or timeout throws {@link ShuntException}. */
final class Catalog implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(60);
    static final int MAX_HISTORY_PAGE_SIZE = 1_000;

    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

    private final ShuntClient client;
    private final ClusterState cluster;

    /** Connects, so that an unreachable cluster fails after a short timeout. */
    Catalog(ConnectionOptions connection) throws IOException {
        client = connection.createClient();
        try {
            cluster = await(client.discover(CONNECT_TIMEOUT));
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
        return await(client.callCatalog(request, TIMEOUT)).getHistory();
    }

    VersionInfo getVersionInfo(long version) {
        return getHistory(version + 1, 1).getVersions(0);
    }

    /** Lists the versions from {@code newestVersion} back to one that is at most {@code baseVersion}, or else to the first. */
    VersionList getHistorySince(long baseVersion, long newestVersion) {
        VersionList.Builder history = VersionList.newBuilder();
        for (long beforeVersion = newestVersion + 1; beforeVersion > Math.max(1, baseVersion); ) {
            VersionList page = getHistory(beforeVersion, MAX_HISTORY_PAGE_SIZE);
            history.mergeFrom(page);
            beforeVersion = page.getVersionsCount() == 0
                    ? 0
                    : page.getVersionsList().getLast().getVersion();
        }
        return history.build();
    }

    /** Returns the newest version up to {@code version} that changed a rule, and so has the same rules. */
    VersionInfo findLastChange(long version) {
        List<VersionInfo> versions =
                getHistory(version + 1, MAX_HISTORY_PAGE_SIZE).getVersionsList();
        return versions.stream()
                .filter(info -> info.getAddedCount() + info.getModifiedCount() + info.getDeletedCount() > 0)
                .findFirst()
                .orElse(versions.getFirst());
    }

    /** {@code options} has the fields that a {@link RuleChange} lacks. */
    long changeRules(RuleChange change, ChangeRules options) {
        CatalogRequest.Builder request = CatalogCodec.encodeChange(change).toBuilder();
        request.getChangeRulesBuilder().mergeFrom(options);
        return await(client.callCatalog(request.build(), TIMEOUT)).getVersion();
    }

    QueryResult recall(RecallRequest request) {
        return await(client.recall(request));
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
