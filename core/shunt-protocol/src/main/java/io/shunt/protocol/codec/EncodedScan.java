package io.shunt.protocol.codec;

import com.google.protobuf.ByteString;
import io.shunt.api.RowKey;
import io.shunt.api.Scan;
import java.time.Instant;

/** A validated scan with its canonical encoding and row key. */
public record EncodedScan(String station, Instant scannedAt, RowKey key, ByteString payload) {
    public static EncodedScan of(Scan scan) {
        ByteString payload = ScanCodec.encode(scan);
        return new EncodedScan(scan.station(), scan.scannedAt(), ScanCodec.computeKey(payload), payload);
    }
}
