package io.shunt.decisionlog.recall;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.RecallRunners;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.AdminMessage;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.RecallJobChange;
import io.shunt.protocol.wire.RecallJobHeartbeat;
import io.shunt.protocol.wire.RecallJobRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Runs the recall jobs that the catalog assigns to this coordinator, and claims those whose runner is silent or stalled. No result
 * depends on there being one runner. It runs on the first event loop.
 */
public final class RecallJobRunner implements Component {
    static final long CATALOG_TIMEOUT_NANOS = SECONDS.toNanos(10);

    private static final long TICK_NANOS = MILLISECONDS.toNanos(250);
    /** It doubles with each claim that no checkpoint has followed, so that coordinators which cannot reach each other let one finish a step. */
    private static final long SILENCE_TIMEOUT_NANOS = MILLISECONDS.toNanos(1_500);

    private static final int MAX_DOUBLING_COUNT = 6;
    /** Each coordinator waits this much longer than the one before it. */
    private static final long CLAIM_STAGGER_NANOS = MILLISECONDS.toNanos(500);

    private static final class WatchedJob {
        final JobRun.Start start;

        RecallJobRecord record;
        long heardNanos;
        String stallReason = "";
        boolean isClaiming;

        @Nullable
        JobRun run;

        WatchedJob(RecallJobRecord record, JobRun.Start start) {
            this.start = start;
            this.record = record;
            this.heardNanos = start.timeNanos();
        }

        void stopRun() {
            if (run != null) {
                run.stop();
                run = null;
            }
        }
    }

    private final NodeContext context;
    private final EventLoop loop;
    private final JobServices services;
    private final Map<Long, WatchedJob> jobById = new LinkedHashMap<>();
    private Topology topology = new Topology(ClusterState.getDefaultInstance());
    private boolean isTicking;
    private boolean isDraining;

    public RecallJobRunner(NodeContext context, JobServices services) {
        this.context = context;
        this.loop = context.loop();
        this.services = services;
        context.metrics()
                .registerGauge(
                        "recall_jobs_running",
                        () -> jobById.values().stream()
                                .filter(job -> job.run != null)
                                .count());
    }

    @Override
    public void onTopology(Topology newTopology) {
        topology = newTopology;
        if (!jobById.isEmpty() || topology.getState().getRecallJobsCount() > 0) {
            // The query engine may be in the middle of a pin.
            loop.execute(this::updateJobs);
        }
    }

    /** Leaves the jobs to other coordinators. */
    public void drain() {
        isDraining = true;
        jobById.values().forEach(WatchedJob::stopRun);
    }

    private void updateJobs() {
        Map<Long, WatchedJob> previousJobById = new LinkedHashMap<>(jobById);
        jobById.clear();
        for (RecallJobRecord record : topology.getState().getRecallJobsList()) {
            if (record.getState() == RecallJobRecord.State.RUNNING) {
                WatchedJob job = previousJobById.remove(record.getId());
                jobById.put(
                        record.getId(),
                        updateJob(
                                job == null
                                        ? new WatchedJob(
                                                record,
                                                new JobRun.Start(
                                                        loop.nanoTime(),
                                                        topology.getState().getRetentionMillis()))
                                        : job,
                                record));
            }
        }
        previousJobById.values().forEach(WatchedJob::stopRun);
        scheduleTick();
    }

    private WatchedJob updateJob(WatchedJob job, RecallJobRecord record) {
        if (!record.equals(job.record)) {
            job.heardNanos = loop.nanoTime();
            job.stallReason = "";
            job.record = record;
        }
        if (!record.getRunnerId().equals(context.nodeId())) {
            job.stopRun();
        } else if (job.run == null && !isDraining) {
            job.run = new JobRun(context, services, () -> topology, record, job.start);
            job.run.advance();
        }
        return job;
    }

    @Override
    public boolean receivesKind(Envelope.KindCase kind) {
        return kind == Envelope.KindCase.ADMIN;
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        if (envelope.getAdmin().hasRecallJobHeartbeat()) {
            recordHeartbeat(sender.getId(), envelope.getAdmin().getRecallJobHeartbeat());
        }
    }

    private void recordHeartbeat(String senderId, RecallJobHeartbeat heartbeat) {
        WatchedJob job = jobById.get(heartbeat.getJobId());
        if (job != null && job.record.getRunnerId().equals(senderId)) {
            job.stallReason = heartbeat.getStallReason();
            job.heardNanos = job.stallReason.isEmpty() ? loop.nanoTime() : job.heardNanos;
        }
    }

    private void scheduleTick() {
        if (!isTicking && !isDraining && !jobById.isEmpty()) {
            isTicking = true;
            long dueNanos = loop.nanoTime() + TICK_NANOS;
            loop.schedule(TICK_NANOS, () -> tick(loop.nanoTime() - dueNanos));
        }
    }

    private void tick(long lateNanos) {
        isTicking = false;
        scheduleTick();
        for (WatchedJob job : jobById.values()) {
            // Heartbeats may have waited through a pause of this process.
            job.heardNanos = Math.min(loop.nanoTime(), job.heardNanos + lateNanos);
            List<String> candidateIds = RecallRunners.listCandidateIds(topology, job.record.getId());
            if (job.run != null) {
                job.run.advance();
                sendHeartbeat(job.record.getId(), job.run.getStallReason(), candidateIds);
            }
            claimIfSilent(job, candidateIds);
        }
    }

    private void sendHeartbeat(long jobId, String stallReason, List<String> receiverIds) {
        RecallJobHeartbeat heartbeat = RecallJobHeartbeat.newBuilder()
                .setJobId(jobId)
                .setStallReason(stallReason)
                .build();
        Envelope envelope = Envelope.newBuilder()
                .setAdmin(AdminMessage.newBuilder().setRecallJobHeartbeat(heartbeat))
                .build();
        for (String receiverId : receiverIds) {
            if (receiverId.equals(context.nodeId())) {
                recordHeartbeat(receiverId, heartbeat);
            } else {
                context.network().getPeer(receiverId).send(envelope);
            }
        }
    }

    /** The runner's successor claims first, and the runner itself last, which only records why the job has stalled. */
    private void claimIfSilent(WatchedJob job, List<String> candidateIds) {
        Member member = topology.findMember(context.nodeId());
        if (job.isClaiming || isDraining || member == null) {
            return;
        }
        List<String> successorIds = new ArrayList<>(candidateIds);
        Collections.rotate(successorIds, -1 - candidateIds.indexOf(job.record.getRunnerId()));
        int rank = member.getDraining() ? successorIds.size() : successorIds.indexOf(context.nodeId());
        long timeoutNanos = SILENCE_TIMEOUT_NANOS << Math.min(job.record.getFruitlessClaimCount(), MAX_DOUBLING_COUNT);
        if (loop.nanoTime() - job.heardNanos < timeoutNanos + rank * CLAIM_STAGGER_NANOS) {
            return;
        }
        job.isClaiming = true;
        RecallJobChange claim = RecallJobChange.newBuilder()
                .setJobId(job.record.getId())
                .setCoordinatorId(context.nodeId())
                .setClaim(RecallJobChange.Claim.newBuilder()
                        .setBaseClaimNumber(job.record.getClaimNumber())
                        .setStallReason(job.stallReason))
                .build();
        services.catalog().changeRecallJob(claim, CATALOG_TIMEOUT_NANOS, _ -> {
            job.isClaiming = false;
            job.heardNanos = loop.nanoTime();
        });
    }
}
