package io.shunt.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.catalog.CatalogMessages;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.LegacySettings;
import io.shunt.protocol.wire.Member;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether the legacy digest of the configured scorers stands for their settings, and answers other workers that ask.
 * Only a copy of the scorers has the settings of a legacy digest.
 */
final class LegacySettingsExchange {
    private static final Logger LOG = LoggerFactory.getLogger(LegacySettingsExchange.class);
    private static final long REQUEST_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

    private final NodeContext context;
    private final ScorerArchive.Version configuredVersion;
    private final LongFunction<@Nullable LoadedScorers> findHeldScorers;
    private List<Member> workers = List.of();
    private Cancellable requestTimer = () -> {};

    /** Present while other workers are asked. */
    private @Nullable Runnable onConfirmed;

    LegacySettingsExchange(
            NodeContext context,
            ScorerArchive.Version configuredVersion,
            LongFunction<@Nullable LoadedScorers> findHeldScorers) {
        this.context = context;
        this.configuredVersion = configuredVersion;
        this.findHeldScorers = findHeldScorers;
    }

    void setWorkers(List<Member> newWorkers) {
        workers = newWorkers;
    }

    /** Asks one worker after another until one has the configured order of settings, and runs {@code listener} if its settings are the configured ones. */
    void requestSettings(Runnable listener) {
        cancelRequests();
        onConfirmed = listener;
        sendRequest(context.loop().random().nextInt(Math.max(1, workers.size())));
    }

    private void sendRequest(int workerIndex) {
        int nextIndex = (workerIndex + 1) % Math.max(1, workers.size());
        requestTimer = context.loop().schedule(REQUEST_INTERVAL_NANOS, () -> sendRequest(nextIndex));
        if (workerIndex < workers.size() && !workers.get(workerIndex).getId().equals(context.nodeId())) {
            CatalogMessages.send(
                    context.network().getPeer(workers.get(workerIndex).getId()),
                    CatalogMessage.newBuilder().setLegacySettingsRequest(configuredVersion.legacyDigest()));
        }
    }

    void cancelRequests() {
        requestTimer.cancel();
        onConfirmed = null;
    }

    void onMessage(Peer sender, CatalogMessage message) {
        Runnable listener = onConfirmed;
        if (message.hasLegacySettingsRequest()) {
            answerRequest(sender, message.getLegacySettingsRequest());
        } else if (message.hasLegacySettings()
                && listener != null
                && message.getLegacySettings().getLegacyDigest() == configuredVersion.legacyDigest()
                && message.getLegacySettings()
                        .getSettingKeysList()
                        .equals(SettingsOrder.listKeys(configuredVersion.scorers()))) {
            cancelRequests();
            if (message.getLegacySettings().getExactDigest() == ScorerDigests.computeExactDigest(configuredVersion)) {
                LOG.info(
                        "Worker {} holds the configured scorers under the active digest, so this worker scores too",
                        sender.getId());
                listener.run();
            }
        }
    }

    private void answerRequest(Peer sender, long legacyDigest) {
        LoadedScorers held = findHeldScorers.apply(legacyDigest);
        if (held != null) {
            CatalogMessages.send(
                    sender,
                    CatalogMessage.newBuilder()
                            .setLegacySettings(LegacySettings.newBuilder()
                                    .setLegacyDigest(legacyDigest)
                                    .addAllSettingKeys(SettingsOrder.listKeys(
                                            held.version().scorers()))
                                    .setExactDigest(ScorerDigests.computeExactDigest(held.version()))));
        }
    }
}
