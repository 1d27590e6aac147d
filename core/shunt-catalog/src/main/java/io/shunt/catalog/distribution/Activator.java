package io.shunt.catalog.distribution;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.catalog.CatalogState;
import io.shunt.catalog.ReplicaContext;
import io.shunt.catalog.history.StagedChange;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.Readiness;
import io.shunt.protocol.wire.StoredVersion;
import io.shunt.protocol.wire.VersionInfo;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * On the leader, waits until the join workers that have built an index can carry the load. It then activates a committed version,
 * or lets a staged change proceed to its commit. A new leader resumes from the replicated state alone. See
 * journal/decisions/rule-distribution.md.
 */
public final class Activator {
    private static final long TICK_NANOS = MILLISECONDS.toNanos(20);

    /** An update visits every worker, so reports trigger one at most once in this time for each worker. */
    private static final long UPDATE_DELAY_PER_WORKER_NANOS = MICROSECONDS.toNanos(10);

    /** If most workers have long been silent, each wait lasts this long, in which those that have returned can answer. */
    private static final int MAJORITY_SILENT_TICK_COUNT = 10;

    /** The holders of a version need the capacity for the whole load, and this share of the fleet's spare capacity. */
    private static final double REQUIRED_SPARE_SHARE = 0.25;

    /** The longest wait for further holders, after those that the load itself needs. */
    private static final int MAX_GRACE_TICK_COUNT = 15;

    /**
     * Sweeps join their cached rows again after a large change, which can double the load. The holders then need that
     * capacity too, for at most this many ticks after they have the capacity for the present load.
     */
    private static final int MAX_REJOIN_GRACE_TICK_COUNT = 50;

    /** A change is large if it has over this many rules, and over a hundredth of the catalog. */
    private static final int MAX_SMALL_RULE_COUNT = 100;

    /** Even a saturated fleet may lose this share of its capacity. */
    private static final double TOLERATED_CAPACITY_LOSS = 0.03;

    /** The share of the capacity that may compile a staged change itself, if that halves the log entry. */
    private static final double MAX_STRAGGLER_SHARE = 0.1;

    /** A wait ends after this long, and longer for a large change, even if that costs misses. */
    private static final long BASE_TIMEOUT_NANOS = SECONDS.toNanos(10);

    /** While the holders cannot carry the load and others are still indexing, an activation would only make queries time out. */
    private static final long MAX_INDEXING_EXTENSION_NANOS = SECONDS.toNanos(120);

    private static final long TIMEOUT_PER_RULE_NANOS = MICROSECONDS.toNanos(100);

    /** Applies instead if it gives more, as for a few rules with long lists. */
    private static final long TIMEOUT_PER_BYTE_NANOS = 800;

    private static final long TIMEOUT_PER_COMPILED_BYTE_NANOS = 400;

    /** A version whose change was staged has the rest of that timeout, but at least this. */
    private static final long MIN_STAGED_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

    /** How long after an activation stragglers are still announced to. Later they rely on their subscriptions. */
    private static final long FOLLOW_UP_NANOS = SECONDS.toNanos(1);

    private final ReplicaContext replica;
    private final JoinWorkers workers;
    private final LongAdder updateCounter;
    private final NavigableMap<Long, Wait> waitByVersion = new TreeMap<>();
    private @Nullable Staging staging;
    private long announceUntilNanos;
    /** When a worker last reported a further index. */
    private long advancedAtTick;

    private boolean wasFollower;
    private boolean isActivating;
    private boolean isTickScheduled;
    private boolean isUpdateScheduled;

    /** The wait for the holders of one version or staged change. */
    private final class Wait {
        final long startTick = workers.getTickCount();
        final long deadlineNanos;
        final boolean expectsRejoins;
        final Predicate<JoinWorkers.Worker> isHolder;
        /** Until then, the holders must have almost all the capacity. */
        long graceEndTick;

        /** Until then, the holders must have the capacity for twice the load. */
        long rejoinGraceEndTick;

        boolean lacksHolders;

        Wait(long deadlineNanos, boolean expectsRejoins, Predicate<JoinWorkers.Worker> isHolder) {
            this.expectsRejoins = expectsRejoins;
            this.deadlineNanos = deadlineNanos;
            this.isHolder = isHolder;
        }

        /** Rebases and rescreens follow a change, so holders that can carry the load still wait briefly for others. */
        boolean canEnd(long now) {
            JoinWorkers.Capacity capacity = workers.measureCapacity(isHolder);
            boolean awaitsIndexes = capacity.isAnyIndexing() && capacity.holderCores() <= capacity.reportedBusyCores();
            if (now >= deadlineNanos + (awaitsIndexes ? MAX_INDEXING_EXTENSION_NANOS : 0)) {
                return true;
            }
            if (capacity.isMajoritySilent() && workers.getTickCount() < startTick + MAJORITY_SILENT_TICK_COUNT) {
                return false;
            }
            // Each poll briefly raises busyCores, which must not prolong the wait.
            boolean lackedHolders = lacksHolders;
            lacksHolders = capacity.holderCores() <= capacity.reportedBusyCores();
            if (lacksHolders || lackedHolders) {
                // The longer the necessary holders took, the longer the others take to follow.
                graceEndTick = advancedAtTick + Math.clamp((advancedAtTick - startTick) / 4, 0, MAX_GRACE_TICK_COUNT);
                rejoinGraceEndTick = expectsRejoins ? advancedAtTick + MAX_REJOIN_GRACE_TICK_COUNT : 0;
            }
            double spareShare = workers.getTickCount() < graceEndTick ? 1 : REQUIRED_SPARE_SHARE;
            double spareCores = Math.max(
                    spareShare * (capacity.totalCores() - capacity.busyCores()),
                    workers.getTickCount() < rejoinGraceEndTick ? capacity.busyCores() : 0);
            double requiredCores =
                    Math.min(capacity.busyCores() + spareCores, (1 - TOLERATED_CAPACITY_LOSS) * capacity.totalCores());
            return capacity.holderCores() > requiredCores || capacity.areAllHolders();
        }
    }

    /** Learns that a staged change may be committed. */
    @FunctionalInterface
    public interface StagingListener {
        /** {@code hasFewStragglers} tells that nearly all workers have the index, and so will fetch nothing after the commit. */
        void onStaged(boolean hasFewStragglers);
    }

    /** {@code onStaged} is null once it has run. */
    private record Staging(
            StagedChange change, Wait holderWait, @Nullable StagingListener onStaged) {}

    public Activator(ReplicaContext replica) {
        this.replica = replica;
        workers = new JoinWorkers(replica);
        updateCounter = replica.node().metrics().getCounter("catalog_activation_checks_total");
    }

    public void onTopology(Topology topology) {
        workers.onTopology(topology);
    }

    /** Offers {@code change} to the workers, in place of any earlier one. {@code onStaged} never runs within this call. */
    public void stageChange(StagedChange change, StagingListener onStaged) {
        long deadlineNanos =
                replica.getLoop().nanoTime() + BASE_TIMEOUT_NANOS + computeAllowanceNanos(change.version());
        staging = new Staging(
                change,
                new Wait(
                        deadlineNanos, isLarge(change.version().getInfo()), worker -> worker.hasStaged(change.getId())),
                onStaged);
        update();
    }

    /** Called once the staged change is committed, refused or forgotten. */
    public void endStaging() {
        staging = null;
    }

    public @Nullable StagedChange getStagedChange() {
        return staging == null ? null : staging.change();
    }

    public void onReadiness(String senderId, Readiness readiness) {
        if (!workers.addReport(senderId, readiness)) {
            return;
        }
        advancedAtTick = workers.getTickCount();
        if (!isUpdateScheduled) {
            isUpdateScheduled = true;
            replica.getLoop().schedule(UPDATE_DELAY_PER_WORKER_NANOS * workers.getCount(), () -> {
                isUpdateScheduled = false;
                update();
            });
        }
    }

    /** Called after each change of the state or of the leader. */
    public void update() {
        CatalogState state = replica.getState();
        long now = replica.getLoop().nanoTime();
        if (state.getPublishedVersion() > state.activeVersion() || staging != null) {
            announceUntilNanos = now + FOLLOW_UP_NANOS;
        }
        boolean isLeader = replica.canPropose();
        // A replica that leads from its start is busy with the workers' subscriptions.
        if (isLeader && wasFollower) {
            workers.connectToWorkers();
        }
        wasFollower = !isLeader && (wasFollower || !replica.isLeader()) && replica.isCurrent();
        if (!isLeader || now >= announceUntilNanos) {
            waitByVersion.clear();
            return;
        }
        updateCounter.increment();
        waitByVersion.headMap(state.activeVersion(), true).clear();
        for (StoredVersion stored : state.listVersions(state.activeVersion(), state.headVersion())) {
            waitByVersion.computeIfAbsent(stored.getInfo().getVersion(), _ -> createWait(stored, now));
        }
        workers.pollWorkers(getStagedChange());
        waitByVersion.descendingMap().forEach((version, wait) -> {
            if (!isActivating && replica.barrier().hasRecordedVersion(version) && wait.canEnd(now)) {
                activateVersion(version);
            }
        });
        if (staging != null
                && staging.onStaged() != null
                && staging.holderWait().canEnd(now)) {
            JoinWorkers.Capacity capacity = workers.measureCapacity(staging.holderWait().isHolder);
            boolean hasFewStragglers = capacity.holderCores() > (1 - MAX_STRAGGLER_SHARE) * capacity.totalCores();
            StagingListener listener = staging.onStaged();
            replica.getLoop().execute(() -> listener.onStaged(hasFewStragglers));
            staging = new Staging(staging.change(), staging.holderWait(), null);
        }
        if (!isTickScheduled) {
            isTickScheduled = true;
            replica.getLoop().schedule(TICK_NANOS, () -> {
                isTickScheduled = false;
                workers.advanceTick();
                update();
            });
        }
    }

    /** Activating a version also activates those before it, which workers index first, so their conditions apply too. */
    private Wait createWait(StoredVersion stored, long now) {
        long version = stored.getInfo().getVersion();
        Map.Entry<Long, Wait> previous = waitByVersion.lowerEntry(version);
        long previousDeadlineNanos = previous == null ? now : previous.getValue().deadlineNanos;
        boolean followsRejoins = previous != null && previous.getValue().expectsRejoins;
        Predicate<JoinWorkers.Worker> isHolder = worker -> worker.holdsVersion(version);
        if (staging != null
                && replica.stateMachine().isStagedVersion(staging.change().getId(), stored)) {
            long minDeadlineNanos = Math.max(previousDeadlineNanos, now + MIN_STAGED_TIMEOUT_NANOS);
            return new Wait(Math.max(staging.holderWait().deadlineNanos, minDeadlineNanos), followsRejoins, isHolder);
        }
        return new Wait(
                Math.max(now + BASE_TIMEOUT_NANOS, previousDeadlineNanos) + computeAllowanceNanos(stored),
                followsRejoins || isLarge(stored.getInfo()),
                isHolder);
    }

    private static boolean isLarge(VersionInfo info) {
        return (info.getVersion() > 1 && info.getMatchingVersion() != 0)
                || info.getAddedCount() + info.getModifiedCount() + info.getDeletedCount()
                        > Math.max(MAX_SMALL_RULE_COUNT, info.getRuleCount() / 100);
    }

    private static long computeAllowanceNanos(StoredVersion stored) {
        VersionInfo info = stored.getInfo();
        int compiledRuleCount =
                info.getMatchingVersion() != 0 ? info.getRuleCount() : info.getAddedCount() + info.getModifiedCount();
        // The delta of a new matcher is empty, although workers compile every rule again.
        long compiledBytes = info.getMatchingVersion() != 0 ? stored.getCompiledBytes() : 0;
        return Math.max(
                TIMEOUT_PER_RULE_NANOS * compiledRuleCount,
                Math.max(
                        TIMEOUT_PER_BYTE_NANOS * stored.getDelta().size(),
                        TIMEOUT_PER_COMPILED_BYTE_NANOS * compiledBytes));
    }

    private void activateVersion(long version) {
        isActivating = true;
        ByteString command = CatalogState.createCommand()
                .setBaseState(replica.getState().getId())
                .setActivatedVersion(version)
                .build()
                .toByteString();
        replica.log().append(command, _ -> isActivating = false);
    }
}
