package io.shunt.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeaderLimitTest {
    @ParameterizedTest
    @CsvSource({"false, 128, 200", "false, 129, 413", "true, 128, 200", "true, 129, 413"})
    void limitsTheNumberOfFields(boolean isTrailer, int fieldCount, int expectedStatus) throws IOException {
        try (var server = new TestServer(TestServer.LIMITS, null);
                var connection = new RawConnection(new Socket(InetAddress.getLoopbackAddress(), server.getPort()))) {
            connection.send("GET /health/ready HTTP/1.1\r\n"
                    + (isTrailer ? "Transfer-Encoding: chunked\r\n\r\n0\r\n" : "")
                    + "a:\r\n".repeat(fieldCount)
                    + "\r\n");

            assertThat(connection.readResponse().status()).isEqualTo(expectedStatus);
        }
    }
}
