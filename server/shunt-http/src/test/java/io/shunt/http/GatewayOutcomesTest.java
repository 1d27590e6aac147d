package io.shunt.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.client.ShuntClient;
import io.shunt.http.spool.ScanSpool;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GatewayOutcomesTest {
    @Test
    void exportsARejectedScreenWithoutACoordinator(@TempDir Path directory) throws IOException {
        InetAddress loopback = InetAddress.ofLiteral("127.0.0.1");
        try (var silentSeed = new ServerSocket(0, 1, loopback);
                ShuntClient client =
                        ShuntClient.connect(List.of("127.0.0.1:" + silentSeed.getLocalPort()), TestServer.TOKEN);
                ScanSpool spool = ScanSpool.open(directory, List.of("test"), ScanSpool.DEFAULT_MAX_MIB, client);
                HttpServer server = HttpServer.start(
                        new InetSocketAddress(loopback, 0),
                        null,
                        new GatewayBackend(client, TestServer.TOKEN, spool),
                        client.getMetrics());
                var socket = new Socket(loopback, server.getPort())) {
            var connection = new RawConnection(socket);
            assertThat(connection
                            .send(RawConnection.formatPost("/v1/screen", "{"))
                            .readResponse()
                            .status())
                    .isEqualTo(400);

            connection.send("GET /metrics HTTP/1.1\r\nAuthorization: Bearer " + TestServer.TOKEN + "\r\n\r\n");

            assertThat(connection.readResponse().body())
                    .contains("shunt_gateway_queries_total{type=\"screen\",outcome=\"INVALID_ARGUMENT\"} 1");
        }
    }
}
