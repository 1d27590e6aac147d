package io.shunt.catalog.history;

import com.google.protobuf.ByteString;
import io.shunt.catalog.CatalogState;
import io.shunt.catalog.ReplicaContext;
import io.shunt.catalog.recovery.Lineages;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.RuleDelta;
import io.shunt.protocol.wire.StoredVersion;
import io.shunt.protocol.wire.VersionInfo;
import io.shunt.rules.MatchingVersion;

/**
 * On the leader, republishes the rules of an earlier release under the newest matcher that all nodes have. See
 * journal/decisions/pinned-matching-version.md.
 */
public final class MatcherUpgrade {
    public static final String AUTHOR = "(upgrade)";

    private final ReplicaContext replica;
    private boolean isAppending;

    public MatcherUpgrade(ReplicaContext replica) {
        this.replica = replica;
    }

    static MatchingVersion getTargetVersion(CatalogState state) {
        return MatchingVersion.getNewestAllowed(Topology.getClusterVersion(state.topology()));
    }

    /** Returns whether queries still use an earlier matcher than the cluster version allows. */
    public static boolean isPending(CatalogState state) {
        return state.activeVersion() > 0
                && state.getMatchingVersion(state.activeVersion())
                        < getTargetVersion(state).getNumber();
    }

    /** Called after each change of the state or of the leader. */
    public void update() {
        CatalogState state = replica.getState();
        if (!isAppending
                && state.getPublishedVersion() > 0
                && state.getMatchingVersion(state.headVersion())
                        < getTargetVersion(state).getNumber()
                && replica.canPropose()) {
            isAppending = true;
            replica.log().append(createCommand(state), isApplied -> {
                isAppending = false;
                // The command has no effect if another has taken its version number.
                if (isApplied) {
                    update();
                }
            });
        }
    }

    /** It records no compiled size, so the next change measures all rules again. */
    private ByteString createCommand(CatalogState state) {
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
                        .setWriterId(info.getCreatedAtMillis())
                        .setRequestKey("upgrade:" + info.getVersion()))
                .build()
                .toByteString();
    }
}
