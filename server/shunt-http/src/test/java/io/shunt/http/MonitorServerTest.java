package io.shunt.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MonitorServerTest {
    private Optional<String> unreadyReason = Optional.of("waiting for catalog-1");

    private final MonitorServer.Source source = new MonitorServer.Source() {
        @Override
        public CompletableFuture<Optional<String>> checkReadiness() {
            return CompletableFuture.completedFuture(unreadyReason);
        }

        @Override
        public CompletableFuture<Map<String, Double>> collectMetrics() {
            return CompletableFuture.completedFuture(Map.of("queries_total", 3.0));
        }
    };

    @Test
    void servesReadinessAndMetricsOnLoopbackWithoutAToken() throws Exception {
        try (var server = MonitorServer.start(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), source)) {
            assertThat(sendRequest(server, "/health/ready")).startsWith("503").contains("waiting for catalog-1");
            assertThat(sendRequest(server, "/metrics")).startsWith("200").contains("\nshunt_queries_total 3\n");
            assertThat(sendRequest(server, "/v1/status")).startsWith("404");
            unreadyReason = Optional.empty();
            assertThat(sendRequest(server, "/health/ready")).isEqualTo("200 {\"ready\":true}");
        }
    }

    @Test
    void tellsARemoteCallerOnlyWhetherTheNodeIsReady() {
        assertThat(answerRemoteCaller("/metrics").status()).isEqualTo(403);
        assertThat(answerRemoteCaller("/health/ready").failure().getMessage()).isEqualTo("the node is not ready");
    }

    private Reply answerRemoteCaller(String path) {
        var request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, path);
        return MonitorServer.createReply(request, InetAddress.ofLiteral("192.0.2.1"), source)
                .join();
    }

    private static String sendRequest(MonitorServer server, String path) throws Exception {
        try (var client = HttpClient.newHttpClient()) {
            URI uri = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + path);
            HttpResponse<String> response =
                    client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
            return response.statusCode() + " " + response.body();
        }
    }
}
