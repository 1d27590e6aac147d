package io.shunt.query.execution.screen;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.Scan;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.codec.ScanParser;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ScanDecoderTest {
    @Test
    void limitsAPageOfLongScansByItsBytes() {
        List<ByteString> payloads = IntStream.range(0, 500)
                .mapToObj(index ->
                        ScanCodec.encode(Scan.builder("intake-0", "id" + index, Instant.EPOCH, "x".repeat(2_048))
                                .build()))
                .toList();
        var decoder = new ScanDecoder(payloads);
        var parser = new ScanParser();

        for (boolean isDecoded = false; !isDecoded; ) {
            int previousCount = decoder.getScans().size();
            isDecoded = decoder.decodePage(parser);
            assertThat(decoder.getScans().size() - previousCount).isBetween(1, 64);
        }

        assertThat(decoder.getScans()).hasSize(500);
    }
}
