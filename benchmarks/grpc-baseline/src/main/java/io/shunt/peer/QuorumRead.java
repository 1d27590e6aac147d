package io.shunt.peer;

import io.grpc.Channel;
import io.grpc.Context;
import io.shunt.peer.wire.Task;
import io.shunt.peer.wire.TaskOutput;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.ScanPage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads one replica group. A gRPC hedging policy cannot ask for distinct backends, so this starts a read quorum of the
 * least busy replicas, and all others after the hedging delay or a failure. The first replica also scores its rows, and so does
 * a hedged one while the scores are missing, which spares the join workers that cost.
 */
final class QuorumRead {
    /** An intake node, with the number of reads that this coordinator has open on it, and the time until which it is
     * avoided because a hedge overtook it. */
    static final class Replica {
        final Channel channel;
        int openReadCount;
        long ejectionEndNanos;

        Replica(Channel channel) {
            this.channel = channel;
        }
    }

    private final EventLoop loop;
    private final Context.CancellableContext context;
    private final Task task;
    private final List<Replica> replicas;
    private final CompletableFuture<List<TaskOutput>> pages = new CompletableFuture<>();
    private final List<TaskOutput> receivedPages = new ArrayList<>();
    private final List<Replica> completeReplicas = new ArrayList<>();
    private final int readQuorum;
    private boolean isHedged;

    QuorumRead(EventLoop loop, Context queryContext, Task task, List<Replica> replicas, int readQuorum) {
        this.loop = loop;
        this.context = queryContext.withCancellation();
        this.task = task;
        this.replicas = new ArrayList<>(replicas);
        this.readQuorum = readQuorum;
    }

    /** The future does not complete without a quorum; the query's deadline ends it. */
    CompletableFuture<List<TaskOutput>> start() {
        Collections.shuffle(replicas, loop.random());
        long nowNanos = loop.nanoTime();
        replicas.sort(Comparator.comparing((Replica replica) -> replica.ejectionEndNanos > nowNanos)
                .thenComparingInt(replica -> replica.openReadCount));
        for (int index = 0; index < readQuorum; index++) {
            readPage(
                    replicas.get(index),
                    task.toBuilder().setScoreReadRows(index == 0).build());
        }
        Cancellable hedge = loop.schedule(PeerTuning.READ_HEDGE_MS.getNanos(), this::hedgeOnce);
        return pages.whenComplete((_, _) -> {
            hedge.cancel();
            replicas.subList(0, readQuorum).stream()
                    .filter(replica -> !completeReplicas.contains(replica))
                    .forEach(replica -> replica.ejectionEndNanos = loop.nanoTime() + PeerTuning.EJECTION_MS.getNanos());
            context.close();
        });
    }

    private void hedgeOnce() {
        if (isHedged || context.isCancelled()) {
            return;
        }
        isHedged = true;
        boolean hasScores = receivedPages.stream().anyMatch(page -> page.getScoresCount() > 0);
        Task hedgedTask = task.toBuilder().setScoreReadRows(!hasScores).build();
        replicas.subList(readQuorum, replicas.size()).forEach(replica -> readPage(replica, hedgedTask));
    }

    private void readPage(Replica replica, Task pageTask) {
        replica.openReadCount++;
        var _ = Calls.start(loop, context, replica.channel, Methods.READ, pageTask)
                .whenComplete((output, failure) -> {
                    replica.openReadCount--;
                    if (pages.isDone()) {
                        return;
                    }
                    if (failure != null) {
                        hedgeOnce();
                        return;
                    }
                    receivedPages.add(output);
                    ScanPage page = output.getPage();
                    if (page.getStatus() == ScanPage.Status.PARTIAL) {
                        readPage(
                                replica,
                                pageTask.toBuilder()
                                        .setRange(task.getRange().toBuilder().setCursor(page.getNextCursor()))
                                        .build());
                    } else if (page.getStatus() == ScanPage.Status.COMPLETE) {
                        completeReplicas.add(replica);
                        if (completeReplicas.size() == readQuorum) {
                            pages.complete(receivedPages);
                        }
                    }
                });
    }
}
