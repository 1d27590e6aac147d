package io.shunt.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.Limits;
import io.shunt.api.Scan;
import io.shunt.api.ShuntException;
import io.shunt.protocol.wire.ScanRecord;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class ScanParserTest {
    private static final Scan FULL_SCAN = new Scan(
            "intake-3",
            "tunnel-2",
            "88213",
            Instant.parse("2027-01-07T10:15:30.120Z"),
            "LF00412299",
            "Łódź 😀",
            "N".repeat(200),
            "gb",
            "NA",
            "0507",
            "UN3480",
            "carved figures",
            0L,
            Long.MAX_VALUE,
            1.5);
    private static final Scan ASCII_SCAN = Scan.builder("a", "b", Instant.ofEpochSecond(1_800_000_000, 5), "c")
            .origin("GB")
            .destination("na")
            .description("text")
            .weightG(300L)
            .build();
    private static final Scan MINIMAL_SCAN =
            Scan.builder("a", "b", Instant.EPOCH, "c").build();

    @Test
    void parsesWhatTheCodecEncodes() {
        for (Scan scan : List.of(FULL_SCAN, MINIMAL_SCAN)) {
            assertThat(new ScanParser().decode(ScanCodec.encode(scan))).isEqualTo(scan);
        }
    }

    @Test
    void refusesAnAsciiFieldThatIsTooLong() {
        ByteString payload = ScanRecord.newBuilder()
                .setStation("a")
                .setId("b")
                .setScannedAt(ScanCodec.encodeTime(Instant.EPOCH))
                .setParcel("c".repeat(Limits.MAX_SCAN_FIELD_LENGTH + 1))
                .build()
                .toByteString();

        assertThat(captureOutcome(() -> new ScanParser().canonicalize(payload)))
                .asString()
                .startsWith("parcel has length=");
    }

    @Test
    void keepsNoFieldOfThePreviousScan() {
        var parser = new ScanParser();

        for (Scan scan : List.of(FULL_SCAN, MINIMAL_SCAN, ASCII_SCAN)) {
            assertThat(parser.decode(ScanCodec.encode(scan))).isEqualTo(scan);
        }
    }

    @Test
    void leavesRareScansToTheProtobufParser() {
        Scan scan = Scan.builder("a", "\uFFFD", Instant.ofEpochSecond(-1), "c").build();

        assertThat(new ScanParser().canonicalize(ScanCodec.encode(scan))).isEqualTo(EncodedScan.of(scan));
    }

    @Test
    void agreesWithTheProtobufParserOnMutatedBytes() {
        var random = new SplittableRandom(1);
        var parser = new ScanParser();
        List<Scan> scans = List.of(FULL_SCAN, MINIMAL_SCAN, ASCII_SCAN);
        int acceptedCount = 0;
        for (int round = 0; round < 150_000; round++) {
            ByteString mutated = ScanCodec.encode(scans.get(random.nextInt(scans.size())));
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                mutated = mutateBytes(mutated, random);
            }
            ByteString payload = mutated;
            Object expected = captureOutcome(() -> EncodedScan.of(ScanCodec.decodeRecord(payload)));

            assertThat(captureOutcome(() -> parser.canonicalize(payload)))
                    .as("round=%d", round)
                    .isEqualTo(expected);
            acceptedCount += expected instanceof EncodedScan ? 1 : 0;
        }
        assertThat(acceptedCount).isGreaterThan(1_000);
    }

    @Test
    void reencodesPaddedVarintsAndExplicitDefaults() {
        String prefix = "0a0161";
        String suffix = "1a0162220163";
        for (String hex : List.of(
                "0a8100611200" + suffix,
                prefix + "12020800" + suffix,
                prefix + "12021000" + suffix,
                prefix + "1200" + suffix + "2a00",
                suffix + prefix + "1200")) {
            assertThat(new ScanParser().canonicalize(ByteString.fromHex(hex)))
                    .as(hex)
                    .isEqualTo(EncodedScan.of(MINIMAL_SCAN));
        }
    }

    /** Replaces up to two bytes by up to two others, which are often tags, small lengths or varint padding. */
    private static ByteString mutateBytes(ByteString bytes, SplittableRandom random) {
        int start = random.nextInt(bytes.size() + 1);
        byte[] inserted = new byte[random.nextInt(3)];
        for (int index = 0; index < inserted.length; index++) {
            inserted[index] =
                    (byte) (random.nextBoolean() ? random.nextInt(256) : random.nextInt(3) | random.nextInt(2) << 7);
        }
        return bytes.substring(0, start)
                .concat(ByteString.copyFrom(inserted))
                .concat(bytes.substring(Math.min(bytes.size(), start + random.nextInt(3))));
    }

    private static Object captureOutcome(Supplier<EncodedScan> decoder) {
        try {
            return decoder.get();
        } catch (ShuntException e) {
            return e.getMessage();
        }
    }
}
