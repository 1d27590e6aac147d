package io.shunt.catalog;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.shunt.api.ShuntException;
import io.shunt.catalog.audit.AuditEvents;
import io.shunt.catalog.audit.AuditLog;
import io.shunt.catalog.history.HistoryLimits;
import io.shunt.catalog.proposal.Proposals;
import io.shunt.catalog.recovery.Lineages;
import io.shunt.protocol.ProtocolVersions;
import io.shunt.protocol.codec.CanonicalEncoding;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.Sha256;
import io.shunt.protocol.wire.AuditRecord;
import io.shunt.protocol.wire.CatalogCommand;
import io.shunt.protocol.wire.CatalogPosition;
import io.shunt.protocol.wire.CatalogStateId;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.HistoryHead;
import io.shunt.protocol.wire.StateRelation;
import io.shunt.protocol.wire.StoredVersion;
import io.shunt.protocol.wire.VersionId;
import io.shunt.protocol.wire.VersionRange;
import io.shunt.rules.MatchingVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state after some prefix of the log. Immutable: later states share {@code history} and only append to
 * it, and this one reads no further than {@code headVersion}.
 *
 * @param headVersion the newest committed version, which may not be active yet
 * @param restoring whether the versions are the first pages of a backup, which must not be served
 * @param recentChanges the newest requested changes of the topology
 * @param rejectedCommandCount the commands whose base state was no ancestor of this one
 * @param isSealed whether the topology names the next generation, so that no later command has an effect
 */
public record CatalogState(
        History history,
        long headVersion,
        long activeVersion,
        boolean restoring,
        ClusterState topology,
        ByteString topologyHash,
        RecentTopologyChanges recentChanges,
        long rejectedCommandCount,
        boolean isSealed,
        Proposals proposals,
        AuditLog audit) {
    /**
     * Format 2 adds gaps between versions and between epochs, and format 3 a command's base state and discarded versions.
     * Format 4 adds generations, and format 5 proposals and the audit trail. Data in an
     * earlier format is valid in each later one.
     */
    public static final int FORMAT_VERSION = 5;

    /** Every version, by number and by request key. Thread-safe. */
    public static final class History {
        private final NavigableMap<Long, StoredVersion> versionByNumber = new TreeMap<>();
        private final Map<String, StoredVersion> versionByRequestKey = new HashMap<>();
        private final List<VersionRange> ranges = new ArrayList<>();

        private final NavigableMap<Long, Integer> matchingVersionByFirstVersion =
                new TreeMap<>(Map.of(0L, MatchingVersion.V3.getNumber()));
        private long byteCount;

        synchronized void append(StoredVersion version) {
            byteCount += HistoryLimits.estimateBytes(version);
            versionByNumber.put(version.getInfo().getVersion(), version);
            versionByRequestKey.put(version.getRequestKey(), version);
            if (version.getInfo().getMatchingVersion() != 0) {
                matchingVersionByFirstVersion.put(
                        version.getInfo().getVersion(), version.getInfo().getMatchingVersion());
            }
            long number = version.getInfo().getVersion();
            boolean extendsRange = !ranges.isEmpty()
                    && ranges.getLast().getWriterId() == version.getWriterId()
                    && ranges.getLast().getLastVersion() == number - 1;
            long firstVersion = extendsRange ? ranges.removeLast().getFirstVersion() : number;
            ranges.add(VersionRange.newBuilder()
                    .setFirstVersion(firstVersion)
                    .setLastVersion(number)
                    .setWriterId(version.getWriterId())
                    .build());
        }

        /** Returns the newest {@code maxCount} ranges of the versions up to {@code lastVersion}. */
        public synchronized List<VersionRange> listRanges(long lastVersion, int maxCount) {
            return ranges.reversed().stream()
                    .filter(range -> range.getFirstVersion() <= lastVersion)
                    .limit(maxCount)
                    .map(range -> range.getLastVersion() <= lastVersion
                            ? range
                            : range.toBuilder().setLastVersion(lastVersion).build())
                    .toList();
        }

        synchronized int getMatchingVersion(long version) {
            return matchingVersionByFirstVersion.floorEntry(version).getValue();
        }

        /** A recovery leaves gaps between the versions' numbers. */
        synchronized int getVersionCount() {
            return versionByNumber.size();
        }

        public synchronized long getByteCount() {
            return byteCount;
        }

        public synchronized int size() {
            return versionByNumber.size();
        }

        synchronized @Nullable StoredVersion get(long version) {
            return versionByNumber.get(version);
        }

        synchronized List<StoredVersion> list(long afterVersion, long lastVersion) {
            return List.copyOf(versionByNumber
                    .subMap(Math.min(afterVersion, lastVersion), false, lastVersion, true)
                    .values());
        }

        synchronized @Nullable StoredVersion find(String requestKey) {
            return versionByRequestKey.get(requestKey);
        }
    }

    static CatalogState createEmpty() {
        return new CatalogState(
                new History(),
                0,
                0,
                false,
                ClusterState.getDefaultInstance(),
                Sha256.hash(ByteString.EMPTY),
                new RecentTopologyChanges(List.of()),
                0,
                false,
                Proposals.EMPTY,
                AuditLog.EMPTY);
    }

    public static CatalogCommand.Builder createCommand() {
        return CatalogCommand.newBuilder().setFormatVersion(FORMAT_VERSION);
    }

    /** Returns the command with which the leader itself replaces {@code base}. It has no effect if another has taken its epoch. */
    public static ByteString createTopologyCommand(ClusterState base, ClusterState next, long wallTimeMillis) {
        return createCommand()
                .setBaseState(identifyTopology(base))
                .setTopology(next)
                .setOrigin(AuditEvents.createOrigin(AuditEvents.CATALOG_ACTOR, wallTimeMillis))
                .build()
                .toByteString();
    }

    public static void checkFormatVersion(int formatVersion) {
        if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
            throw ShuntException.invalidArgument(
                    "catalog format_version=%d, expected 1 to %d".formatted(formatVersion, FORMAT_VERSION));
        }
    }

    /** Returns the base state of a command that depends on the topology alone. */
    public static CatalogStateId identifyTopology(ClusterState topology) {
        return CatalogStateId.newBuilder()
                .setCatalogId(topology.getCatalogId())
                .setEpoch(topology.getEpoch())
                .setTopologyHash(Sha256.hash(CanonicalEncoding.encode(topology)))
                .build();
    }

    public CatalogStateId getId() {
        return CatalogStateId.newBuilder()
                .setCatalogId(topology.getCatalogId())
                .setEpoch(topology.getEpoch())
                .setTopologyHash(topologyHash)
                .setHead(VersionId.newBuilder().setVersion(headVersion).setContentHash(getContentHash(headVersion)))
                .setActiveVersion(activeVersion)
                .setRejectedCommandCount(rejectedCommandCount)
                .build();
    }

    /** Returns whether this state has that number with that content. */
    public boolean hasVersion(VersionId id) {
        return hasVersion(id.getVersion()) && getContentHash(id.getVersion()).equals(id.getContentHash());
    }

    public boolean hasVersion(long version) {
        return version == 0 || (version <= headVersion && history.get(version) != null);
    }

    public boolean isAmbiguous(long version) {
        return topology.getAmbiguousVersionsList().stream()
                .anyMatch(range -> range.getFirstVersion() <= version && version <= range.getLastVersion());
    }

    public void checkNotSkipped(long version) {
        if (!hasVersion(version) || isAmbiguous(version)) {
            throw ShuntException.invalidArgument(
                    "version=%d was lost or skipped in a recovery of the catalog".formatted(version));
        }
    }

    /** Version 0 is the empty catalog, with an empty hash. */
    public StoredVersion getVersion(long version) {
        Objects.checkIndex(version, headVersion + 1);
        return version == 0 ? StoredVersion.getDefaultInstance() : requireNonNull(history.get(version));
    }

    /** Returns the versions above {@code afterVersion} up to {@code lastVersion}, in order. */
    public List<StoredVersion> listVersions(long afterVersion, long lastVersion) {
        return history.list(afterVersion, Math.min(lastVersion, headVersion));
    }

    /** For a version after the head, it returns that of the head. */
    public int getMatchingVersion(long version) {
        return history.getMatchingVersion(Math.min(version, headVersion));
    }

    public ByteString getContentHash(long version) {
        return getVersion(version).getInfo().getContentHash();
    }

    public @Nullable StoredVersion findVersion(String requestKey) {
        StoredVersion version = history.find(requestKey);
        return version != null && version.getInfo().getVersion() <= headVersion ? version : null;
    }

    /** Returns the newest version that workers may fetch. */
    public long getPublishedVersion() {
        return restoring ? 0 : headVersion;
    }

    /** Returns what a witness records of the versions. */
    public HistoryHead getHistoryHead() {
        long version = getPublishedVersion();
        return HistoryHead.newBuilder()
                .setGenerationNumber(topology.getGeneration().getNumber())
                .setId(VersionId.newBuilder().setVersion(version).setContentHash(getContentHash(version)))
                .build();
    }

    /** Includes the topology only if it is newer than {@code receiverEpoch}. */
    CatalogPosition getPosition(long receiverEpoch) {
        CatalogPosition.Builder position = CatalogPosition.newBuilder()
                .setCatalogId(topology.getCatalogId())
                .setActiveVersion(activeVersion)
                .setContentHash(getContentHash(activeVersion))
                .setMatchingVersion(getMatchingVersion(activeVersion))
                .setEpoch(topology.getEpoch());
        if (topology.getEpoch() > receiverEpoch) {
            position.setTopology(topology);
        }
        return position.build();
    }

    /** Returns what {@code other} is to this state. The active version is not compared. */
    StateRelation compareState(CatalogStateId other) {
        long epoch = topology.getEpoch();
        int order = other.getEpoch() == epoch
                ? Long.compare(other.getHead().getVersion(), headVersion)
                : Long.compare(other.getEpoch(), epoch);
        int rejectionOrder = Long.compare(other.getRejectedCommandCount(), rejectedCommandCount);
        boolean hasHead = hasVersion(other.getHead());
        if (contradictsTopology(other)
                || (!hasHead && hasVersion(other.getHead().getVersion()))
                || order * rejectionOrder < 0) {
            return StateRelation.STATE_RELATION_DIVERGED;
        }
        if (other.getEpoch() != epoch || rejectionOrder != 0 || !hasHead) {
            return StateRelation.STATE_RELATION_UNKNOWN;
        }
        return order == 0 ? StateRelation.STATE_RELATION_EQUAL : StateRelation.STATE_RELATION_ANCESTOR;
    }

    private boolean contradictsTopology(CatalogStateId other) {
        return other.getEpoch() == topology.getEpoch()
                ? !other.getTopologyHash().equals(topologyHash)
                : other.getEpoch() > 0 && topology.getEpoch() > 0 && other.getCatalogId() != topology.getCatalogId();
    }

    /** Returns this state if the command was planned against an older one. Only the newest state may be extended. */
    public CatalogState apply(CatalogCommand command) {
        checkFormatVersion(command.getFormatVersion());
        ProtocolVersions.RELEASE.checkClusterVersion(command.getTopology().getClusterVersion());
        if (isSealed) {
            return this;
        }
        CatalogStateId base = command.getBaseState();
        if (command.hasBaseState()
                && (base.getEpoch() > topology.getEpoch()
                        || contradictsTopology(base)
                        || !hasVersion(base.getHead()))) {
            return new CatalogState(
                    history,
                    headVersion,
                    activeVersion,
                    restoring,
                    topology,
                    topologyHash,
                    recentChanges,
                    rejectedCommandCount + 1,
                    isSealed,
                    proposals,
                    audit);
        }
        if (command.hasBaseHeadVersion() && command.getBaseHeadVersion() != headVersion) {
            return this;
        }
        if (command.getFirstDiscardedVersion() > 0) {
            return base.equals(getId())
                    ? discardVersions(command.getFirstDiscardedVersion()).extend(command)
                    : this;
        }
        return extend(command);
    }

    /** Returns the state without {@code firstVersion} and all later versions. */
    public CatalogState discardVersions(long firstVersion) {
        long lastVersion =
                CatalogCodec.getPreviousVersion(getVersion(firstVersion).getInfo());
        History remaining = new History();
        listVersions(0, lastVersion).forEach(remaining::append);
        return new CatalogState(
                remaining,
                lastVersion,
                Math.min(activeVersion, lastVersion),
                restoring,
                topology,
                topologyHash,
                recentChanges,
                rejectedCommandCount,
                isSealed,
                proposals,
                audit);
    }

    private CatalogState extend(CatalogCommand command) {
        boolean hasVersions = command.getVersionsCount() > 0;
        boolean followsEpoch = command.hasBaseEpoch()
                ? command.getBaseEpoch() == topology.getEpoch()
                : !command.hasTopology() || command.getTopology().getEpoch() == topology.getEpoch() + 1;
        if (!followsEpoch
                || (hasVersions
                        && CatalogCodec.getPreviousVersion(
                                        command.getVersions(0).getInfo())
                                != headVersion)) {
            return this;
        }
        command.getVersionsList().forEach(history::append);
        long nextHeadVersion =
                hasVersions ? command.getVersionsList().getLast().getInfo().getVersion() : headVersion;
        Proposals nextProposals =
                command.hasRestoredProposals() ? Proposals.decode(command.getRestoredProposals()) : proposals;
        AuditLog nextAudit = command.hasRestoredAudit() ? AuditLog.decode(command.getRestoredAudit()) : audit;
        return new CatalogState(
                history,
                nextHeadVersion,
                Math.max(activeVersion, command.getActivatedVersion()),
                command.getRestoring() || (restoring && !hasVersions),
                command.hasTopology() ? command.getTopology() : topology,
                command.hasTopology() ? identifyTopology(command.getTopology()).getTopologyHash() : topologyHash,
                command.hasTopologyChange() ? recentChanges.append(command.getTopologyChange()) : recentChanges,
                rejectedCommandCount,
                command.hasTopology() && !command.getTopology().getGeneration().equals(topology.getGeneration()),
                command.hasProposal() ? nextProposals.put(command.getProposal()) : nextProposals,
                // An approval precedes its version.
                nextAudit.append(listAuditEvents(command), command.hasProposal() ? headVersion : nextHeadVersion));
    }

    private List<AuditRecord> listAuditEvents(CatalogCommand command) {
        if (!command.hasTopology()) {
            return List.of();
        }
        var events = new AuditEvents(topology, command.getTopology(), command.getOrigin());
        if (command.hasProposal()) {
            events.addProposalEvent(proposals.findProposal(command.getProposal().getId()), command.getProposal());
        } else if (activeVersion == 0 && command.getActivatedVersion() > 0) {
            events.addEvent("catalog_restored", "", "version=" + command.getActivatedVersion());
        }
        events.addTopologyEvents();
        return events.getEvents();
    }

    /** Returns the state after {@code commands}, which may be uncommitted. It shares no history with this one. */
    public CatalogState applyToCopy(List<ByteString> commands) {
        History copy = new History();
        listVersions(0, headVersion).forEach(copy::append);
        CatalogState state = new CatalogState(
                copy,
                headVersion,
                activeVersion,
                restoring,
                topology,
                topologyHash,
                recentChanges,
                rejectedCommandCount,
                isSealed,
                proposals,
                audit);
        for (ByteString command : commands) {
            if (!command.isEmpty()) {
                state = state.apply(CatalogCodec.parse(CatalogCommand.parser(), command));
            }
        }
        return state;
    }

    /** Returns the first state of the generation that this sealed state names. */
    CatalogState createSealSeed() {
        return createSeed(topology, recentChanges, audit);
    }

    /** Returns the first state of the recovered generation of {@code nextTopology}, with the versions of this one. */
    public CatalogState createRecoverySeed(ClusterState nextTopology, long wallTimeMillis) {
        var events = new AuditEvents(
                topology, nextTopology, AuditEvents.createOrigin(Lineages.RECOVERY_AUTHOR, wallTimeMillis));
        events.addEvent(
                "catalog_recovered",
                "",
                "version=%d, forced=%b"
                        .formatted(headVersion, nextTopology.getLineage().getIsForced()));
        if (topology.getEpoch() > 0) {
            events.addTopologyEvents();
        }
        return createSeed(
                nextTopology,
                RecentTopologyChanges.createAfterRecovery(nextTopology.getEpoch()),
                audit.append(events.getEvents(), headVersion));
    }

    private CatalogState createSeed(ClusterState nextTopology, RecentTopologyChanges changes, AuditLog nextAudit) {
        return new CatalogState(
                history,
                headVersion,
                activeVersion,
                restoring,
                nextTopology,
                identifyTopology(nextTopology).getTopologyHash(),
                changes,
                0,
                false,
                proposals,
                nextAudit);
    }
}
