package io.shunt.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.CoordinatorStatus;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Progress;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.ResultPage;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.StoreOutcome;
import io.shunt.testkit.SimulatedNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** A coordinator that answers pings and discovery, and answers other requests as a test configures it. */
final class ScriptedCoordinator implements Component {
    final SimulatedNode node;
    final List<Exchange> exchanges = new ArrayList<>();
    final Set<Long> cancelledIds = new HashSet<>();
    Consumer<Exchange> handler = Exchange::answer;
    boolean acceptingQueries = true;
    long messageCpuNanos;

    /** The load that each request of the last 100 ms adds to the status. */
    float loadPerRequest;

    float baseLoad;

    /** An earlier load, which the status still remembers. */
    float peakLoad;

    float deferredShare;
    int pingCount;

    private final TestCluster cluster;
    private final Deque<Long> requestTimesNanos = new ArrayDeque<>();

    ScriptedCoordinator(TestCluster cluster, SimulatedNode node) {
        this.cluster = cluster;
        this.node = node;
    }

    private float computeLoad() {
        requestTimesNanos.removeIf(timeNanos -> node.getLoop().nanoTime() - timeNanos > 100_000_000);
        return baseLoad + loadPerRequest * requestTimesNanos.size();
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        if (envelope.getClient().hasRequest() && loadPerRequest > 0) {
            requestTimesNanos.add(node.getLoop().nanoTime());
        }
        node.getLoop().consumeCpu(messageCpuNanos);
        ClientMessage message = envelope.getClient();
        Exchange exchange = new Exchange(sender, message.getRequest());
        if (message.hasPing()) {
            pingCount++;
            exchange.send(ClientMessage.newBuilder().setMoves(cluster.moves));
        } else if (message.hasCancelRequestId()) {
            cancelledIds.add(message.getCancelRequestId());
        } else if (message.getRequest().hasDiscovery()) {
            exchange.respond(Response.newBuilder().setDiscovery(cluster.topology));
        } else {
            exchanges.add(exchange);
            cluster.exchanges.add(exchange);
            handler.accept(exchange);
        }
    }

    /** One received request, pinned to the rule version that was active when it arrived. */
    final class Exchange {
        final Request request;
        final long ruleVersion = cluster.ruleVersion;
        private final Peer client;

        Exchange(Peer client, Request request) {
            this.client = client;
            this.request = request;
        }

        ScriptedCoordinator getCoordinator() {
            return ScriptedCoordinator.this;
        }

        boolean isCancelled() {
            return cancelledIds.contains(request.getId());
        }

        void answer() {
            answerAfter(8);
        }

        void reportProgress() {
            send(ClientMessage.newBuilder()
                    .setProgress(Progress.newBuilder()
                            .setRequestId(request.getId())
                            .setRuleVersion(ruleVersion)
                            .addPartCoordinators(node.getId())));
        }

        void answerAfter(long delayMillis) {
            long intervalMillis = request.getProgressIntervalMicros() / 1_000;
            for (long millis = 0; intervalMillis > 0 && millis < delayMillis; millis += intervalMillis) {
                runAfter(millis, this::reportProgress);
            }
            runAfter(delayMillis, () -> {
                if (request.hasStore()) {
                    respond(Response.newBuilder().setStored(true));
                } else if (request.getCatalog().hasGetHistory()) {
                    CatalogResponse.Builder response = CatalogResponse.newBuilder();
                    response.getHistoryBuilder().addVersionsBuilder().setVersion(ruleVersion);
                    respond(Response.newBuilder().setCatalog(response));
                } else if (request.hasCatalog()) {
                    respond(Response.newBuilder()
                            .setCatalog(CatalogResponse.newBuilder().setVersion(ruleVersion)));
                } else if (!isCancelled()) {
                    respond(Response.newBuilder().setResult(createSummary().setStored(true)));
                }
            });
        }

        /** Sends pages of one row, which cannot be decoded, and then the summary. */
        void answerInPages(int pageCount, int rowBytes, long intervalMillis) {
            for (int index = 0; index < pageCount; index++) {
                ResultPage.Builder page = ResultPage.newBuilder()
                        .setRequestId(request.getId())
                        .setPageIndex(index)
                        .addRows(ByteString.copyFrom(new byte[rowBytes]));
                runAfter(
                        index * intervalMillis,
                        () -> send(ClientMessage.newBuilder().setResultPage(page)));
            }
            runAfter(pageCount * intervalMillis, () -> {
                if (!isCancelled()) {
                    respond(Response.newBuilder().setResult(createSummary().setPageCount(pageCount)));
                }
            });
        }

        void answerUnstored() {
            runAfter(8, () -> respond(Response.newBuilder().setResult(createSummary())));
        }

        void confirmStore() {
            send(ClientMessage.newBuilder()
                    .setStoreOutcome(StoreOutcome.newBuilder().setRequestId(request.getId())));
        }

        void fail(ErrorCode code) {
            respond(Response.newBuilder().setFailure(Failures.create(code, "scripted")));
        }

        ResultSummary.Builder createSummary() {
            return ResultSummary.newBuilder().setQueryId(request.getId()).setRuleVersion(ruleVersion);
        }

        void runAfter(long delayMillis, Runnable task) {
            node.getLoop().schedule(MILLISECONDS.toNanos(delayMillis), task);
        }

        void respond(Response.Builder response) {
            send(ClientMessage.newBuilder().setResponse(response.setRequestId(request.getId())));
        }

        void send(ClientMessage.Builder message) {
            message.setStatus(CoordinatorStatus.newBuilder()
                    .setDraining(!acceptingQueries)
                    .setLoad(Math.max(peakLoad, computeLoad()))
                    .setOwnLoad(computeLoad())
                    .setDeferredShare(deferredShare)
                    .setPeerLoad(cluster.peerLoad)
                    .setMovesVersion(cluster.moves.getVersion())
                    .setTopologyEpoch(cluster.topology.getEpoch()));
            client.send(Envelope.newBuilder().setClient(message).build());
        }
    }
}
