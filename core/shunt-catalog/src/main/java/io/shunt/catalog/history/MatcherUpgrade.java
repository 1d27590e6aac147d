package io.shunt.catalog.history;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.catalog.CatalogState;
import io.shunt.catalog.ReplicaContext;
import io.shunt.catalog.recovery.Lineages;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.wire.RuleDelta;
import io.shunt.protocol.wire.StoredVersion;
import io.shunt.protocol.wire.VersionInfo;
import io.shunt.rules.MatchingVersion;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the leader, republishes the rules of an earlier release under the newest matcher that all nodes have. See
 * journal/decisions/pinned-matching-version.md.
 */
public final class MatcherUpgrade {
    public static final String AUTHOR = "(upgrade)";

    private static final Logger LOG = LoggerFactory.getLogger(MatcherUpgrade.class);
    private static final long RETRY_NANOS = SECONDS.toNanos(1);

    private final ReplicaContext replica;
    private final BackgroundExecutor compileExecutor;
    private final UpgradeSizes sizes = new UpgradeSizes();
    private final Runnable onRefused;
    private boolean isRunning;

    /** The content hash of the last version that was too large for the newest matcher. It stays on its own. */
    private ByteString refusedHash = ByteString.EMPTY;

    /** {@code onRefused} runs when {@link #isPending} has become false without a change of the state. */
    public MatcherUpgrade(ReplicaContext replica, BackgroundExecutor compileExecutor, Runnable onRefused) {
        this.replica = replica;
        this.compileExecutor = compileExecutor;
        this.onRefused = onRefused;
    }

    public UpgradeSizes getSizes() {
        return sizes;
    }

    /** Returns whether the newest rules keep an earlier matcher, because no worker could index them under the newest. */
    public boolean isRefused() {
        CatalogState state = replica.getState();
        return state.headVersion() > 0 && refusedHash.equals(state.getContentHash(state.headVersion()));
    }

    static MatchingVersion getTargetVersion(CatalogState state) {
        return MatchingVersion.getNewestAllowed(Topology.getClusterVersion(state.topology()));
    }

    /** Returns whether queries still use an earlier matcher than the cluster version allows, and will change to that. */
    public boolean isPending() {
        CatalogState state = replica.getState();
        return !isRefused()
                && state.activeVersion() > 0
                && state.getMatchingVersion(state.activeVersion())
                        < getTargetVersion(state).getNumber();
    }

    /** Called after each change of the state or of the leader. */
    public void update() {
        CatalogState state = replica.getState();
        if (state.getPublishedVersion() == 0 || isRunning) {
            return;
        }
        MatchingVersion target = getTargetVersion(state);
        int matchingVersion = state.getMatchingVersion(state.headVersion());
        if (matchingVersion == MatchingVersion.LATEST.getNumber()) {
            sizes.clear();
        } else if (matchingVersion < target.getNumber() && !isRefused() && replica.canPropose()) {
            isRunning = true;
            var cache = new ChangeCache();
            cache.removeLimit();
            replica.background()
                    .submit(
                            () -> replica.table()
                                    .getTable(state, state.headVersion())
                                    .copy(),
                            rules -> compileExecutor.submit(
                                    () -> sizes.measureRules(rules, target, cache),
                                    bytes -> appendVersion(state, bytes),
                                    this::retryLater),
                            this::retryLater);
        }
    }

    private void appendVersion(CatalogState measuredState, long compiledBytes) {
        CatalogState state = replica.getState();
        ByteString measuredHash = measuredState.getContentHash(measuredState.headVersion());
        if (!replica.canPropose()
                || state.getPublishedVersion() == 0
                || !measuredHash.equals(state.getContentHash(state.headVersion()))) {
            isRunning = false;
            update();
        } else if (!sizes.fitsWorker(compiledBytes)) {
            LOG.error(
                    "rule_version={} keeps its matcher: {}",
                    state.headVersion(),
                    sizes.describeExcess(getTargetVersion(state)));
            isRunning = false;
            refusedHash = measuredHash;
            onRefused.run();
        } else {
            replica.log().append(createCommand(state, compiledBytes), isApplied -> {
                isRunning = false;
                // The command has no effect if another has taken its version number.
                if (isApplied) {
                    update();
                }
            });
        }
    }

    private void retryLater(Exception failure) {
        LOG.error("Cannot measure the rules under the newest matcher", failure);
        replica.getLoop().schedule(RETRY_NANOS, () -> {
            isRunning = false;
            update();
        });
    }

    private ByteString createCommand(CatalogState state, long compiledBytes) {
        VersionInfo head = state.getVersion(state.headVersion()).getInfo();
        int matchingVersion = getTargetVersion(state).getNumber();
        ByteString delta = RuleDelta.newBuilder()
                .setMatchingVersion(matchingVersion)
                .build()
                .toByteString();
        VersionInfo.Builder info = Lineages.createNextVersionInfo(head.getVersion(), state.topology())
                .setAuthor(AUTHOR)
                .setComment("The rules of version %d, with matching version %d"
                        .formatted(head.getVersion(), matchingVersion))
                .setCreatedAtMillis(replica.getLoop().wallTimeMillis())
                .setRuleCount(head.getRuleCount())
                .setMatchingVersion(matchingVersion)
                .setContentHash(ContentHashes.extend(head.getContentHash(), delta));
        return CatalogState.createCommand()
                .setBaseState(state.getId())
                .setBaseEpoch(state.topology().getEpoch())
                .addVersions(StoredVersion.newBuilder()
                        .setInfo(info)
                        .setDelta(delta)
                        .setCompiledBytes(compiledBytes)
                        .setWriterId(info.getCreatedAtMillis())
                        .setRequestKey("upgrade:" + info.getVersion()))
                .build()
                .toByteString();
    }
}
