package io.shunt.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.RuleChange;
import io.shunt.api.ShuntException;
import io.shunt.api.SweepRequest;
import io.shunt.json.JsonInput;
import java.io.ByteArrayInputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RequestJsonTest {
    private static final String SCAN = """
            {"station": "intake-3", "scanner": "tunnel-2", "id": "88213", "scanned_at": "2027-01-07T10:15:30.120+01:00",
             "parcel": "LF00412299", "shipper": "Açme \\u0041", "origin": "GB", "weight_g": 1200, "cost_factor": 1.5}""";
    private static final Map<String, String> BODY_BY_ROUTE = Map.of(
            "screen", "{\"deadline_ms\": 150, \"explain\": true, \"scans\": [" + SCAN + ", " + SCAN + "]}",
            "sweep", """
                {"deadline_ms": 400.5, "from": "2027-01-07T10:00:00Z", "to": "2027-01-07T11:00:00Z", "stations": ["intake-0"],
                 "where": {"origin": "GB", "hs_prefix": ["05"], "min_weight_g": 1}, "include": "all"}""",
            "change", """
                {"upsert": [{"id": "ivory", "action": "block", "keyword": ["ivory"], "min_score": 500, "note": "n"}],
                 "delete": ["old"], "comment": "c", "base_version": 7, "idempotency_key": "k", "allow_mass_delete": true}""");
    private static final Pattern JSON_TOKEN = Pattern.compile("\"(?:[^\"\\\\]|\\\\.)*\"|[\\w.]+|\\S");
    private static final List<String> FUZZ_TOKENS = List.of(
            "null",
            "true",
            "{",
            "}",
            "[",
            "]",
            ",",
            ":",
            "{}",
            "[]",
            "[null]",
            "\"\"",
            "\"\\ud800\"",
            "\"\\u0000\"",
            "0",
            "-1",
            "-0.0",
            "1e400",
            "1e-400",
            "1e99999999999",
            "99999999999999999999",
            "2147483648",
            "[".repeat(2_000),
            "\"9999-12-31T23:59:60.9999999999-23:59\"",
            '"' + "x".repeat(3_000) + '"');

    @Test
    void appliesDefaultsToOmittedAndNullFields() {
        assertThat(parse(
                        "sweep",
                        "{\"from\": \"2027-01-07T10:00:00Z\", \"to\": \"2027-01-07T10:00:00Z\", \"where\": null}"))
                .isEqualTo(new SweepRequest(
                        Instant.parse("2027-01-07T10:00:00Z"),
                        Instant.parse("2027-01-07T10:00:00Z"),
                        null,
                        null,
                        false,
                        RequestJson.DEFAULT_DEADLINE,
                        false));
        assertThat(parse("change", "{\"comment\": \"\", \"idempotency_key\": \"\", \"base_version\": null}"))
                .isEqualTo(RuleChange.of(List.of(), List.of()));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            screen | ''                                      | found no content, expected an object
            screen | []                                      | found an array, expected an object
            screen | {}                                      | scans is required
            screen | {"scans": {}}                           | scans: found an object, expected an array
            screen | {"scans": [null]}                       | scans[0]: found null, expected an object
            screen | {"scans": [{"station": "s"}]}           | scans[0]: id is required
            screen | {"scans": [{"Station": "s"}]}           | scans[0].Station: unknown field
            screen | {"scans": [], "scans": []}              | Duplicate
            screen | {"scans": []} x                         | malformed JSON
            screen | {"scans": [], "deadline_ms": 0}         | deadline_ms: found 0, expected over 0
            screen | {"scans": [], "deadline_ms": 60001}     | at most 60000
            screen | {"scans": [], "deadline_ms": "150"}     | deadline_ms: found "150", expected a number
            screen | {"scans": [], "explain": 1}             | explain: found 1, expected true or false
            store  | {"scans": [], "explain": true}          | explain: unknown field
            sweep  | {"to": "2027-01-07T10:00:00Z"}          | from is required
            sweep  | {"from": 1799316000}                    | from: found 1799316000, expected a string
            sweep  | {"include": "none"}                     | include: found "none"
            sweep  | {"stations": "intake-0"}                | stations: found "intake-0", expected an array
            sweep  | {"stations": [null]}                    | stations[0]: found null
            sweep  | {"where": {"action": "block"}}          | where.action: unknown field
            change | {"base_version": -1}                    | base_version: found -1
            change | {"base_version": ""}                    | base_version: found ""
            change | {"delete": [7]}                         | delete[0]: found 7, expected a string
            change | {"upsert": [{"hs_prefix": 507}]}        | upsert[0].hs_prefix: found 507
            """)
    void refusesAnInvalidBodyAndNamesThePath(String route, String body, String expectedMessage) {
        assertThatThrownBy(() -> parse(route, body))
                .isInstanceOfSatisfying(
                        ShuntException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT))
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void refusesMoreScansThanTheLimit() {
        String body = "{\"scans\": [" + (SCAN + ",").repeat(Limits.MAX_SCANS_PER_REQUEST) + SCAN + "]}";

        assertThatThrownBy(() -> parse("screen", body))
                .isInstanceOfSatisfying(
                        ShuntException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));
    }

    /** A mutation must lead to a request or to a refusal, and never to another exception. */
    @ParameterizedTest
    @ValueSource(strings = {"screen", "sweep", "change"})
    void acceptsOrRefusesEveryMutationOfAValidBody(String route) {
        RandomGenerator random = new SplittableRandom(route.hashCode());
        List<String> tokens = JSON_TOKEN
                .matcher(BODY_BY_ROUTE.get(route))
                .results()
                .map(match -> match.group())
                .toList();
        int acceptedCount = 0;
        int refusedCount = 0;
        for (int iteration = 0; iteration < 30_000; iteration++) {
            byte[] body = mutate(tokens, random);
            try {
                parse(route, body);
                acceptedCount++;
            } catch (ShuntException e) {
                refusedCount++;
            } catch (RuntimeException e) {
                throw new AssertionError("body=" + new String(body, UTF_8), e);
            }
        }
        assertThat(acceptedCount).isGreaterThan(300);
        assertThat(refusedCount).isGreaterThan(300);
    }

    private static byte[] mutate(List<String> original, RandomGenerator random) {
        List<String> tokens = new ArrayList<>(original);
        for (int count = random.nextInt(3); count > 0; count--) {
            int index = random.nextInt(tokens.size());
            switch (random.nextInt(4)) {
                case 0 -> tokens.remove(index);
                case 1 -> tokens.set(index, original.get(random.nextInt(original.size())));
                default -> tokens.set(index, FUZZ_TOKENS.get(random.nextInt(FUZZ_TOKENS.size())));
            }
        }
        byte[] body = String.join("", tokens).getBytes(UTF_8);
        if (tokens.equals(original)) {
            body[random.nextInt(body.length)] = (byte) random.nextInt();
        }
        return random.nextInt(10) == 0 ? Arrays.copyOf(body, random.nextInt(body.length)) : body;
    }

    private static Object parse(String route, String body) {
        return parse(route, body.getBytes(UTF_8));
    }

    private static Object parse(String route, byte[] body) {
        return JsonInput.readDocument(new ByteArrayInputStream(body), input -> switch (route) {
            case "sweep" -> RequestJson.readSweep(input);
            case "change" -> RequestJson.readRuleChange(input);
            default -> RequestJson.readScans(input, route.equals("screen"));
        });
    }
}
