package io.shunt.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.ErrorCode;
import io.shunt.api.Scan;
import io.shunt.api.ShuntException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScanJsonTest {
    private static final String REQUIRED =
            "\"station\": \"intake-0\", \"id\": \"1\", \"scanned_at\": \"2027-01-07T10:15:30.120Z\", \"parcel\": \"P\"";
    private static final Scan MINIMAL = Scan.builder("intake-0", "1", Instant.parse("2027-01-07T10:15:30.120Z"), "P")
            .build();

    @Test
    void roundTripsEveryField() {
        Scan scan = new Scan(
                "intake-3",
                "tunnel-2",
                "88213",
                Instant.parse("2027-01-07T10:15:30.123456789Z"),
                "LF1",
                "Acme \"Tools\"",
                "Nørte 😀",
                "GB",
                "na",
                "050710",
                "UN3480",
                "line\nbreak",
                0L,
                Long.MAX_VALUE,
                2.5);

        assertThat(readScan(JsonOutput.format(json -> ScanJson.write(json, scan))))
                .isEqualTo(scan);
    }

    @Test
    void treatsNullAndEmptyStringAsAbsent() {
        assertThat(readScan("{" + REQUIRED
                        + ", \"shipper\": \"\", \"origin\": null, \"weight_g\": \"\", \"value_cents\": null}"))
                .isEqualTo(MINIMAL);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1200", "1200.0", "1.2e3"})
    void acceptsAnyNotationOfAnInteger(String number) {
        assertThat(readScan("{" + REQUIRED + ", \"weight_g\": " + number + "}").weightG())
                .isEqualTo(1200);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "wieght_g": 1                     | wieght_g: unknown field
            "wieght_g": null                  | wieght_g: unknown field
            "parcel": "Q"                     | Duplicate
            "weight_g": "12"                  | weight_g: found "12", expected an integer
            "weight_g": 1.5                   | weight_g: found 1.5, expected a 64-bit integer
            "weight_g": 9223372036854775808   | expected a 64-bit integer
            "weight_g": 1e999999999           | expected a 64-bit integer
            "weight_g": 1e-999999999          | expected a 64-bit integer
            "weight_g": -1                    | weight_g=-1
            "weight_g": true                  | weight_g: found true
            "hs_code": 507                    | hs_code: found 507, expected a string
            "shipper": ["a"]                  | shipper: found an array, expected a string
            "shipper": {"a": {"a": {}}}       | shipper: found an object, expected a string
            "origin": "UK"                    | origin="UK"
            "cost_factor": 1e999              | cost_factor
            "description": "\\ud800"          | surrogate
            "weight_g": 1} {                  | unexpected content after the JSON document
            "weight_g": NaN                   | malformed JSON at line=1
            "weight_g": 1,                    | malformed JSON at line=1
            """)
    void refusesInvalidField(String field, String expectedMessage) {
        assertThatThrownBy(() -> readScan("{" + REQUIRED + ", " + field + "}"))
                .isInstanceOfSatisfying(
                        ShuntException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT))
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({
        "2027-01-07t10:15:30z, 2027-01-07T10:15:30Z",
        "2027-01-07 10:15:30.5-00:00, 2027-01-07T10:15:30.500Z",
        "2027-01-07T10:15:30+23:59, 2027-01-06T10:16:30Z",
        "2027-01-07T10:15:30.1234567899Z, 2027-01-07T10:15:30.123456789Z",
        "2027-01-07T10:15:30.120+0000, 2027-01-07T10:15:30.120Z",
        "2027-01-07T10:15:30-0330, 2027-01-07T13:45:30Z",
        "2027-01-07 10:15:30+01, 2027-01-07T09:15:30Z",
        "'2027-01-07T10:15:30,5Z', 2027-01-07T10:15:30.500Z",
        "2016-12-31T23:59:60Z, 2016-12-31T23:59:59Z"
    })
    void parsesRfc3339Variants(String text, Instant expected) {
        assertThat(Rfc3339.parseTime(text)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2027-01-07T10:15:30",
                "2027-01-07T10:15Z",
                "2027-01-07",
                "2027-02-30T10:15:30Z",
                "2027-01-07T24:00:00Z",
                "2027-01-07T10:15:30.Z",
                "2027-01-07T10:15:30+100",
                "2027-01-07T10:15:30+01:",
                "2027-01-07T10:15:30+01:00[Europe/Paris]",
                "+12027-01-07T10:15:30Z"
            })
    void refusesOtherTimeFormats(String text) {
        assertThat(Rfc3339.parseTime(text)).isNull();
    }

    @Property(seed = "1")
    void parsesTheSameInstantAtAnyOffset(
            @ForAll @LongRange(max = 200_000_000_000L) long epochSecond,
            @ForAll @IntRange(max = 999_999_999) int nano,
            @ForAll @IntRange(min = -1080, max = 1080) int offsetMinutes) {
        Instant time = Instant.ofEpochSecond(epochSecond, nano);
        OffsetDateTime local = time.atOffset(ZoneOffset.ofTotalSeconds(offsetMinutes * 60));

        assertThat(Rfc3339.parseTime(DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(local)))
                .isEqualTo(time);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SCAN\r\nSCAN\n", "[SCAN, SCAN]", "\uFEFF { \"scans\": [SCAN, SCAN]}"})
    void readsEveryShapeOfScanFile(String shape) throws IOException {
        assertThat(ScanFile.readScans(openStream(shape.replace("SCAN", "{" + REQUIRED + "}"))))
                .containsExactly(MINIMAL, MINIMAL);
    }

    @Test
    void namesTheLineOfAnInvalidScanInAFile() {
        assertThatThrownBy(() -> ScanFile.readScans(openStream("{" + REQUIRED + "}\n\n{\"station\": \"s\"}")))
                .hasMessage("the value at line=3: id is required");
    }

    private static Scan readScan(String json) {
        return JsonInput.readDocument(openStream(json), ScanJson::read);
    }

    private static InputStream openStream(String text) {
        return new ByteArrayInputStream(text.getBytes(UTF_8));
    }
}
