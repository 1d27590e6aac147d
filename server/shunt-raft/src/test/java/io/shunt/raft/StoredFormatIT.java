package io.shunt.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.RuleSet;
import io.shunt.catalog.CatalogReplica;
import io.shunt.protocol.Topology;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.ForwardedReply;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.TokenGrant;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Releases 0.1.0, 0.2.0 and 0.4.0 wrote the fixtures: a token and 20 versions of two rules each, in a snapshot and the log after it. */
class StoredFormatIT {
    @ParameterizedTest
    @CsvSource({"/format-1, fixture, 21", "/format-2, test fixture, 21", "/format-4, test fixture, 21"})
    void opensLogAndSnapshotOfEarlierFormat(
            String resource, String expectedTokenNames, int expectedHeadVersion, @TempDir Path directory)
            throws Exception {
        TestCatalog.copyTree(Path.of(getClass().getResource(resource).toURI()), directory.resolve("catalog"));
        Topology clusterFile = new Topology(ClusterState.newBuilder()
                .addMembers(Member.newBuilder()
                        .setId("catalog-0")
                        .setRole(NodeRole.CATALOG)
                        .setAddress("127.0.0.1:0"))
                .build());
        try (TestNode node = new TestNode("catalog-0");
                RatisLog log =
                        new RatisLog(node.context, directory.resolve("catalog"), directory.resolve("admin.token"))) {
            CatalogReplica replica = new CatalogReplica(node.context, log, node.background, node.background, _ -> {});
            node.start(clusterFile, replica);

            RuleSet rules = CatalogCodec.decodeRuleSet(read(node, replica, TestCatalog.createRead()));
            ClusterState topology = read(
                            node,
                            replica,
                            CatalogRequest.newBuilder().setGetTopology(true).build())
                    .getTopology();

            // The leader adds one version to a catalog from before 0.5.0, which activates that release's matcher.
            long deadlineNanos = System.nanoTime() + SECONDS.toNanos(30);
            while (node.readMetric("catalog_head_version") < expectedHeadVersion
                    && System.nanoTime() - deadlineNanos < 0) {
                Thread.sleep(20);
            }
            assertThat(node.readMetric("catalog_head_version")).isEqualTo(expectedHeadVersion);
            assertThat(rules.rules())
                    .containsExactlyInAnyOrderElementsOf(IntStream.rangeClosed(1, 20)
                            .boxed()
                            .flatMap(version -> TestCatalog.createRules("change" + version, 2).stream())
                            .toList());
            assertThat(topology.getEpoch()).isEqualTo(2);
            assertThat(topology.getTokensList())
                    .extracting(TokenGrant::getName)
                    .containsExactly(expectedTokenNames.split(" "));
        }
    }

    /** No coordinator can reach the address in the fixture, so the request is passed in directly, until it is served. */
    private static CatalogResponse read(TestNode node, CatalogReplica replica, CatalogRequest request) {
        CompletableFuture<CatalogResponse> response = new CompletableFuture<>();
        Envelope.Builder message = Envelope.newBuilder();
        message.getCatalogBuilder()
                .getForwardedRequestBuilder()
                .setId(request.getKindCase().getNumber())
                .setRequest(request)
                .setPinnedVersion(20)
                .setAuthor("fixture")
                .setTokenHash(Tokens.hashToken("fixture"));
        Peer coordinator = new Peer() {
            @Override
            public String getId() {
                return "coordinator-0";
            }

            @Override
            public ByteString getTokenHash() {
                return null;
            }

            @Override
            public boolean isWritable() {
                return true;
            }

            @Override
            public void send(Envelope envelope) {
                ForwardedReply reply = envelope.getCatalog().getForwardedReply();
                if (reply.hasResponse()) {
                    response.complete(reply.getResponse().toBuilder()
                            .setPayload(reply.getPayload().getInlineContent())
                            .build());
                } else if (reply.hasRedirect()) {
                    node.context
                            .loop()
                            .schedule(MILLISECONDS.toNanos(20), () -> replica.onMessage(this, message.build(), 0));
                }
            }
        };
        node.context.loop().execute(() -> replica.onMessage(coordinator, message.build(), 0));
        return response.orTimeout(60, SECONDS).join();
    }
}
