package io.shunt.cli.query;

import static io.shunt.cli.query.ApiCaller.JSON;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.ClusterStatus;
import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.RuleChange;
import io.shunt.api.SweepRequest;
import io.shunt.cli.TestCluster;
import io.shunt.cli.query.ApiCaller.Outcome;
import io.shunt.client.WireClient;
import io.shunt.node.config.ClusterSpec;
import io.shunt.node.fault.FaultSettings;
import io.shunt.protocol.ProtocolVersions;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.NodeRole;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Walks the HTTP contract on real processes. Each case uses its own second of scan times. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class HttpContractIT {
    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster(new ClusterSpec().setNodeCounts(2, 2, 0, 2, 1).setStandInCosts(1, 1));

    private static Instant start;
    private static ApiCaller api;
    private static ApiCaller otherApi;

    @BeforeAll
    static void createCallers() throws IOException {
        start = Instant.now().truncatedTo(ChronoUnit.SECONDS).minusSeconds(600);
        api = ApiCaller.create(CLUSTER, "coordinator-0");
        otherApi = ApiCaller.create(CLUSTER, "coordinator-1");
    }

    @Test
    @Order(1)
    void refusesQueriesUntilTheFirstVersionExists() {
        TestCluster.waitUntilAsserted(
                () -> api.withToken("unknown").get("/health/ready").assertSuccess());
        screen(formatScan(0, "a", "")).assertError(409, "NO_RULE_VERSION");
        sweep(0, "").assertError(409, "NO_RULE_VERSION");
        api.get("/v1/rules").assertError(409, "NO_RULE_VERSION");

        assertThat(changeRules("""
                "upsert": [{"id": "ivory", "action": "block", "hs_prefix": "0507", "note": "CITES"},
                           {"id": "heavy", "action": "inspect", "min_weight_g": 1000, "origin": ["gb", "NA"]}]""").assertSuccess()).isEqualTo(JSON.readTree("{\"version\": 1}"));
    }

    /** A hedge can run elsewhere, so only {@code HomeCoordinatorTest} compares the home with the coordinator of the result. */
    @Test
    void everyCoordinatorNamesAHomeForAScreen() {
        String body = "{\"deadline_ms\": 10000, \"scans\": [%s]}".formatted(formatScan(77, "home", ""));

        for (ApiCaller caller : List.of(api, otherApi)) {
            ApiCaller.Outcome outcome = caller.post("/v1/screen", body);

            outcome.assertSuccess();
            assertThat(outcome.headers().allValues("Shunt-Home"))
                    .singleElement()
                    .isIn(
                            ApiCaller.getBaseUrl(CLUSTER, "coordinator-0"),
                            ApiCaller.getBaseUrl(CLUSTER, "coordinator-1"));
        }
    }

    @Test
    void listsOneVerdictForEachDistinctRowInRequestOrder() {
        String blocked = formatScan(1, "b", ", \"hs_code\": \"0507.10\", \"origin\": \"GB\", \"weight_g\": 1000");
        String sameInstant = blocked.replace(
                formatTime(1),
                DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
                        start.plusSeconds(1).atOffset(ZoneOffset.ofHours(2))));
        String clear = formatScan(1, "a", "");

        JsonNode result = screen(
                        blocked,
                        clear,
                        sameInstant,
                        formatScan(1, "a", ", \"shipper\": \"\""),
                        formatScan(1, "a", ", \"weight_g\": 0"))
                .assertSuccess();

        assertThat(listValues(result, "rows", "id")).containsExactly("b", "a", "a");
        assertThat(listValues(result, "rows", "row_key")).doesNotHaveDuplicates();
        assertThat(result.get("row_count").asInt()).isEqualTo(3);
        assertThat(result.get("stored").asBoolean()).isTrue();
        assertThat(result.get("verdict_counts"))
                .isEqualTo(JSON.readTree("{\"clear\": 2, \"inspect\": 0, \"block\": 1}"));
        assertThat(result.get("rule_counts")).isEqualTo(JSON.readTree("{\"heavy\": 1, \"ivory\": 1}"));
        assertThat(result.at("/rows/0/rule_ids")).isEqualTo(JSON.readTree("[\"heavy\", \"ivory\"]"));
        CRC32 checksum = new CRC32();
        checksum.update("risk:parcel-b".getBytes(UTF_8));
        assertThat(result.at("/rows/0/scores/risk").asLong()).isEqualTo(checksum.getValue() % 1000);
        assertThat(listValues(sweep(1, ", \"include\": \"all\"").assertSuccess(), "rows", "row_key"))
                .containsExactlyInAnyOrderElementsOf(listValues(result, "rows", "row_key"));
        assertThat(screen().assertSuccess().get("row_count").asInt()).isZero();
    }

    @Test
    void matchesWrittenCodesAndNameVariantsInScreensAndFilters() {
        String party = "\"party\": \"OOO Nora\", \"except_party\": \"Nora Berg\"";
        changeRules("\"upsert\": [{\"id\": \"nora\", \"action\": \"inspect\", " + party + "}]")
                .assertSuccess();
        Outcome outcome = screen(
                formatScan(40, "code", ", \"hs_code\": \"HS ５07-10\", \"origin\": \"N/A\", \"destination\": \"XK\"")
                        .replace("Z\"", "+0000\""),
                formatScan(40, "name", ", \"shipper\": \"N\\u043era OOO\""),
                formatScan(40, "exempt", ", \"shipper\": \"NORA BERG\""));
        changeRules("\"delete\": [\"nora\"]").assertSuccess();

        assertThat(listValues(outcome.assertSuccess(), "rows", "verdict")).containsExactly("block", "inspect", "clear");
        assertThat(listValues(
                        sweep(40, ", \"include\": \"all\", \"where\": {" + party + "}")
                                .assertSuccess(),
                        "rows",
                        "id"))
                .containsExactly("name");
    }

    @Test
    void listsShadowRulesAndTheDetailsOfFuzzyAndWholeNames() {
        changeRules("""
                "upsert": [{"id": "fuzzy", "action": "block", "party": "Bank Velma", "match": "fuzzy"},
                           {"id": "whole", "action": "inspect", "party": "IAN LIMITED", "match": "whole_name"},
                           {"id": "trial", "action": "block", "party": "Tarvelli", "mode": "shadow"}]
                """).assertSuccess();
        screen(
                        formatScan(47, "a", ", \"shipper\": \"Bank Vema\", \"consignee\": \"Ian Ltd\""),
                        formatScan(47, "b", ", \"shipper\": \"Ian Tarvelli\""))
                .assertSuccess();

        JsonNode result =
                sweep(47, ", \"include\": \"all\", \"match_details\": true").assertSuccess();
        screen(formatScan(47, "b", ", \"shipper\": \"Ian Tarvelli\"")).assertSuccess();
        JsonNode statistics = otherApi.get("/v1/rules/statistics?unmatched=true&to=" + Instant.now())
                .assertSuccess();
        String table = CLUSTER.run("rules", "statistics", "--from", "1h").output();
        changeRules("\"delete\": [\"fuzzy\", \"whole\", \"trial\"]").assertSuccess();

        assertThat(statistics.at("/rule_counts/fuzzy").asInt()).isEqualTo(1);
        assertThat(statistics.get("shadow_rule_counts").toString()).isEqualTo("{\"trial\":1}");
        assertThat(statistics.get("unmatched_rule_ids").toString()).doesNotContain("fuzzy", "trial");
        assertThat(statistics.get("gaps")).isEmpty();
        assertThat(table).containsPattern("trial +shadow +1");
        api.get("/v1/rules/statistics?from=2027-01-02T00:00:00Z&to=2027-01-01T00:00:00Z")
                .assertError(400, "INVALID_ARGUMENT");

        assertThat(result.path("rows")
                        .valueStream()
                        .map(row -> "%s %s %s"
                                .formatted(
                                        row.path("verdict").asString(),
                                        row.path("shadow_rule_ids"),
                                        row.path("matches"))))
                .containsExactlyInAnyOrder("clear [\"trial\"] ", """
                        block  [{"rule_id":"fuzzy","field":"shipper","item":"Bank Velma"},\
                        {"rule_id":"whole","field":"consignee","item":"IAN LIMITED"}]""");
    }

    @Test
    void sweepsAHalfOpenRangeWithFilters() {
        String scans = String.join(
                ",",
                formatScan(2, "ivory", ", \"hs_code\": \"050710\""),
                formatScan(2, "light", ", \"weight_g\": 5").replace("intake-0", "intake-1"),
                formatScan(3, "excluded", ""));
        api.post("/v1/scans", "{\"scans\": [" + scans + "]}").assertSuccess();
        otherApi.post("/v1/scans", "{\"scans\": [" + scans + "]}").assertSuccess();

        JsonNode flagged =
                sweep(2, ", \"explain\": true, \"include_scans\": true").assertSuccess();
        assertThat(flagged.get("row_count").asInt()).isEqualTo(2);
        assertThat(listValues(flagged, "rows", "id")).containsExactly("ivory");
        assertThat(listValues(flagged.get("explain"), "revisions", "trigger")).startsWith("initial");
        assertThat(flagged.at("/rows/0/scan/hs_code").asString()).isEqualTo("050710");
        assertThat(flagged.at("/explain/attempts")).isNotEmpty();
        for (String filter : List.of(
                "\"stations\": [\"intake-1\"]",
                "\"where\": {\"max_weight_g\": 5}",
                "\"where\": {\"parcel\": \"parcel-light\"}",
                "\"where\": {\"parcel\": [\"parcel-light\", \"PARCEL-IVORY\", \"parcel-excluded\"]}",
                "\"where\": {\"parcel\": [\"parcel-light\", \"parcel-ivory\"], \"missing\": \"hs_code\"}")) {
            JsonNode filtered = sweep(2, ", \"include\": \"all\", " + filter).assertSuccess();
            assertThat(listValues(filtered, "rows", "id")).containsExactly("light");
            assertThat(filtered.get("row_count").asInt()).isEqualTo(1);
        }
        sweep(2, ", \"where\": {\"parcel\": \"\"}").assertError(400, "INVALID_ARGUMENT");
        assertThat(sweep(2, ", \"where\": {}").assertSuccess().get("row_count").asInt())
                .isEqualTo(2);
    }

    @Test
    void findsAParcelsDecisionsOnEveryCoordinator() {
        String scan = formatScan(51, "logged", ", \"hs_code\": \"050710\"");
        String firstId = screen(scan).assertSuccess().get("query_id").asString();
        // A screen of this size is not forwarded to its station's coordinator.
        String secondId = otherApi.post("/v1/screen", "{\"scans\": [" + (scan + ",").repeat(16) + scan + "]}")
                .assertSuccess()
                .get("query_id")
                .asString();
        String path = "/v1/decisions?parcel=parcel-logged";

        JsonNode history = api.get(path).assertSuccess();

        assertThat(listValues(history, "decisions", "query_id")).containsExactly(firstId, secondId);
        assertThat(listValues(history, "decisions", "coordinator"))
                .containsExactly("coordinator-0", "coordinator-1")
                .isEqualTo(listValues(history, "logs", "coordinator"));
        assertThat(listValues(history, "decisions", "verdict")).containsOnly("block");
        assertThat(history.at("/decisions/1/scan/hs_code").asString()).isEqualTo("050710");
        assertThat(history.get("gaps")).isEmpty();
        assertThat(api.get(path + "&from=" + Instant.now().plusSeconds(60))
                        .assertSuccess()
                        .get("decisions"))
                .isEmpty();
        for (String invalidPath : List.of("/v1/decisions", "/v1/decisions?parcel=", path + "&from=yesterday")) {
            api.get(invalidPath).assertError(400, "INVALID_ARGUMENT");
        }
        JsonNode monitor = api.post("/v1/tokens/create", "{\"name\": \"viewer\", \"roles\": [\"monitor\"]}")
                .assertSuccess();
        api.withToken(monitor.get("token").asString()).get(path).assertError(403, "PERMISSION_DENIED");
    }

    @Test
    void looksUpAParcelAndFollowsItsVerdicts(@TempDir Path directory) throws IOException {
        String scan = formatScan(54, "fed/ä", ", \"hs_code\": \"050710\"");
        String queryId = screen(scan).assertSuccess().get("query_id").asString();

        JsonNode history = api.get("/v1/parcels/parcel-fed%2F%C3%A4").assertSuccess();

        assertThat(listValues(history, "scans", "parcel")).containsExactly("parcel-fed/ä");
        assertThat(listValues(history, "decisions", "query_id")).containsExactly(queryId);
        assertThat(history.get("gaps")).isEmpty();
        assertThat(JSON.readTree(CLUSTER.run("parcel", "parcel-fed/ä").output()))
                .isEqualTo(history);
        String decisionId = history.at("/decisions/0/decision_id").asString();
        List<String> decisionIds = new ArrayList<>();
        String cursor = "";
        for (int pageCount = 0; pageCount < 100 && !decisionIds.contains(decisionId); pageCount++) {
            JsonNode page = (pageCount % 2 == 0 ? api : otherApi)
                    .get("/v1/decisions/feed?verdict=block&wait_ms=1000&consumer=test&cursor=" + cursor)
                    .assertSuccess();
            assertThat(listValues(page, "decisions", "verdict")).isSubsetOf("block");
            decisionIds.addAll(listValues(page, "decisions", "decision_id"));
            cursor = page.get("cursor").asString();
        }
        assertThat(decisionIds).contains(decisionId);
        for (String query : List.of(
                "cursor=" + cursor.substring(1), "verdict=blocked", "partition=2/2", "wait_ms=30001", "consumer=%22")) {
            api.get("/v1/decisions/feed?" + query).assertError(400, "INVALID_ARGUMENT");
        }
        String cursorFile = directory.resolve("cursor").toString();
        String[] follow = {"decisions", "follow", "--until-now", "--verdict", "block", "--cursor-file", cursorFile};
        assertThat(CLUSTER.run(follow).output()).contains(decisionId);
        assertThat(CLUSTER.run(follow).output()).doesNotContain(decisionId);
    }

    @Test
    void forwardsASmallScreenToItsStationsCoordinator() {
        String body = "{\"explain\": true, \"scans\": [" + formatScan(53, "forwarded", "") + "]}";
        // The first screen opens the connections. A busy host can divert any single one.
        List<String> coordinators = Stream.generate(() -> otherApi.post("/v1/screen", body)
                        .assertSuccess()
                        .at("/explain/coordinator")
                        .asString())
                .limit(20)
                .toList();

        assertThat(coordinators).contains("coordinator-0");
    }

    @Test
    @Order(Integer.MAX_VALUE - 2)
    void namesACoordinatorWhoseDecisionsItCannotSearch() throws Exception {
        screen(formatScan(52, "kept", "")).assertSuccess();
        CLUSTER.getProcesses().kill(List.of("coordinator-1"));

        JsonNode history = api.get("/v1/decisions?parcel=parcel-kept").assertSuccess();
        TestCluster.CommandResult command = CLUSTER.run("decisions", "parcel-kept");
        CLUSTER.start("coordinator-1");

        assertThat(history.get("decisions")).hasSize(1);
        assertThat(history.get("gaps"))
                .isEqualTo(JSON.readTree(
                        "[{\"coordinator\": \"coordinator-1\", \"reason\": \"the coordinator did not answer\"}]"));
        assertThat(command.output()).contains("parcel-kept");
        assertThat(command.errors()).contains("coordinator-1 was not searched: the coordinator did not answer");
        TestCluster.waitUntilAsserted(() -> assertThat(CLUSTER.getClient()
                        .findDecisions("parcel-kept", null, TestCluster.TIMEOUT)
                        .join()
                        .gaps())
                .singleElement()
                .satisfies(gap -> {
                    assertThat(gap.reason()).contains("crashed");
                    assertThat(gap.from()).isBefore(gap.to());
                }));
    }

    @Test
    void changesNothingOnARejectedRequest() {
        JsonNode rulesBefore = api.get("/v1/rules").assertSuccess();
        assertThat(rulesBefore.get("digest").asString())
                .isEqualTo(CatalogCodec.formatDigest(WireClient.of(CLUSTER.getClient())
                        .callCatalog(CatalogCodec.encodeHistoryRequest(0, 1), TestCluster.TIMEOUT)
                        .join()
                        .getHistory()
                        .getVersions(0)
                        .getContentHash()));
        String valid = formatScan(4, "valid", "");
        List<Outcome> outcomes = new ArrayList<>();
        for (String invalid : List.of(
                valid.replace("intake-0", "intake-9"),
                valid.replace("intake-0", "rule-0"),
                formatScan(4, "x", ", \"shiper\": \"a\""),
                formatScan(4, "x", ", \"origin\": \"ZZ\""))) {
            outcomes.add(screen(valid, invalid));
            outcomes.add(api.post("/v1/scans", "{\"scans\": [" + valid + ", " + invalid + "]}"));
        }
        Stream.of(
                        "\"stations\": []",
                        "\"stations\": [\"intake-9\"]",
                        "\"where\": {\"min_score\": 1}",
                        "\"where\": {\"origin\": \"ZZ\"}",
                        "\"limit\": 1")
                .forEach(field -> outcomes.add(sweep(4, ", " + field)));
        outcomes.add(
                api.post("/v1/sweep", "{\"from\": \"%s\", \"to\": \"%s\"}".formatted(formatTime(5), formatTime(4))));
        Stream.of(
                        "",
                        ", \"hs_prefix\": \"507\"",
                        ", \"origin\": \"ZZ\"",
                        ", \"scorer\": \"other\", \"min_score\": 1",
                        ", \"colour\": \"red\"")
                .forEach(fields -> outcomes.add(
                        changeRules("\"delete\": [\"ivory\"], \"upsert\": [{\"id\": \"new\", \"action\": \"block\""
                                + fields + "}]")));
        outcomes.add(api.get("/v1/rules?version=999999"));

        assertThat(outcomes).allSatisfy(outcome -> outcome.assertError(400, "INVALID_ARGUMENT"));
        assertThat(sweep(4, "").assertSuccess().get("row_count").asInt()).isZero();
        assertThat(api.get("/v1/rules").assertSuccess()).isEqualTo(rulesBefore);
    }

    @Test
    void countsAndFindsAScreenWhoseDeadlinePassesDuringItsUpload() throws Exception {
        String missed = "shunt_queries_missed_total{type=\"screen\"}";
        String answered = "shunt_query_duration_seconds_count{type=\"screen\"}";
        String latency = "shunt_query_duration_seconds_sum{type=\"screen\"}";
        String before = api.getText("/metrics");

        JsonNode timeout = screenWithSlowUpload(1);
        JsonNode result = screenWithSlowUpload(30_000);

        String after = api.getText("/metrics");
        assertThat(result.get("row_count").asInt()).isOne();
        assertThat(readMetric(after, missed) - readMetric(before, missed)).isOne();
        assertThat(readMetric(after, answered) - readMetric(before, answered)).isOne();
        assertThat(readMetric(after, latency) - readMetric(before, latency)).isGreaterThan(0.2);
        assertThat(timeout.at("/error/query_id")).isEqualTo(timeout.get("query_id"));
        assertThat(otherApi.get("/v1/traces?query_id=" + timeout.get("query_id").asString())
                        .assertSuccess()
                        .at("/queries/0/failure/code")
                        .asString())
                .isEqualTo("DEADLINE_EXCEEDED");
    }

    @Test
    void storesTheOtherScansOfAScreenWithAnExpiredScan() {
        JsonNode result =
                screen(formatScan(-7_200, "old", ""), formatScan(41, "new", "")).assertSuccess();

        assertThat(result.get("stored").asBoolean()).isFalse();
        assertThat(sweep(41, "").assertSuccess().get("row_count").asInt()).isOne();
    }

    @Test
    void refusesTimesOutsideRetention() {
        sweep(-7_200, "").assertError(400, "OUTSIDE_RETENTION");
        api.post("/v1/scans", "{\"scans\": [" + formatScan(-7_200, "old", "") + "]}")
                .assertError(400, "OUTSIDE_RETENTION");
    }

    @Test
    void versionsChangesAndRepeatsThemByIdempotencyKey() {
        JsonNode before = api.get("/v1/rules").assertSuccess();
        long base = before.get("version").asLong();
        String change = """
                {"upsert": [{"id": "fur", "action": "inspect", "keyword": "Fur"}], "comment": "why", "base_version": %d,
                 "idempotency_key": "key-1"}""".formatted(base);

        long version = api.post("/v1/rules/changes", change)
                .assertSuccess()
                .get("version")
                .asLong();

        assertThat(version).isEqualTo(base + 1);
        assertThat(otherApi.post("/v1/rules/changes", change)
                        .assertSuccess()
                        .get("version")
                        .asLong())
                .isEqualTo(version);
        api.post("/v1/rules/changes", change.replace("Fur", "Pelt")).assertError(400, "INVALID_ARGUMENT");
        api.post("/v1/rules/changes", change.replace("key-1", "key-2")).assertError(409, "VERSION_CONFLICT");
        assertThat(otherApi.get("/v1/rules").assertSuccess().get("version").asLong())
                .isEqualTo(version);
        assertThat(otherApi.get("/v1/rules?version=" + base).assertSuccess()).isEqualTo(before);
        assertThat(screen(formatScan(5, "a", ""))
                        .assertSuccess()
                        .get("rule_version")
                        .asLong())
                .isEqualTo(version);
        assertThat(listValues(api.get("/v1/rules/history?limit=1").assertSuccess(), "versions", "comment"))
                .containsExactly("why");
        assertThat(listValues(api.get("/v1/rules/diff?from=" + base).assertSuccess(), "added", "id"))
                .containsExactly("fur");
        assertThat(listValues(api.get("/v1/rules/search?text=cites").assertSuccess(), "rules", "id"))
                .containsExactly("ivory");
    }

    @Test
    void removesARuleOnlyIfTheAuthorOfTheChangeHasSeenIt() {
        JsonNode export = api.get("/v1/rules").assertSuccess();
        long base = export.get("version").asLong();
        String upsert = "\"upsert\": [{\"id\": \"%1$s\", \"action\": \"block\", \"keyword\": \"%1$s\"}]";
        String replacement = "\"replace_all\": true, \"upsert\": " + export.get("rules");
        changeRules(upsert.formatted("feed") + ", \"replace_all\": true, \"source\": \"ofac\"")
                .assertSuccess();
        changeRules(upsert.formatted("urgent")).assertSuccess();

        changeRules(replacement).assertError(409, "VERSION_CONFLICT");
        changeRules("\"rollback_version\": " + base).assertError(409, "VERSION_CONFLICT");
        changeRules(upsert.formatted("feed") + ", \"source\": \"ofac\"").assertError(400, "INVALID_ARGUMENT");
        changeRules(replacement + ", \"source\": \"\"").assertError(400, "INVALID_ARGUMENT");
        changeRules(replacement + ", \"revert_version\": 1").assertError(400, "INVALID_ARGUMENT");
        changeRules(replacement + ", \"base_digest\": " + export.get("digest")).assertSuccess();
        JsonNode preview =
                otherApi.post("/v1/rules/preview", "{" + replacement + "}").assertSuccess();
        assertThat(preview.get("delete").toString()).isEqualTo("[\"urgent\"]");
        assertThat(listValues(preview, "refusals", "code")).containsExactly("VERSION_CONFLICT");

        changeRules(replacement + ", \"base_version\": " + preview.get("base_version"))
                .assertSuccess();
        assertThat(listValues(api.get("/v1/rules/diff?from=" + base).assertSuccess(), "added", "source"))
                .containsExactly("ofac");
        assertThat(CLUSTER.getClient()
                        .previewRuleChange(RuleChange.revertVersion(base + 1), TestCluster.TIMEOUT)
                        .join()
                        .delete())
                .containsExactly("feed");
        changeRules("\"revert_version\": " + (base + 1)).assertSuccess();
        assertThat(api.get("/v1/rules").assertSuccess().get("rules")).isEqualTo(export.get("rules"));
    }

    @Test
    void takes10000ScansAndConfirmsAMassDeletion() {
        changeRules("\"upsert\": ["
                        + joinItems(
                                5_000,
                                index -> "{\"id\": \"bulk-%d\", \"action\": \"block\", \"keyword\": \"w%d\"}"
                                        .formatted(index, index))
                        + "]")
                .assertSuccess();
        JsonNode result = screen(
                        joinItems(10_000, index -> formatScan(6, "s" + index, ", \"description\": \"w" + index + '"')))
                .assertSuccess();
        assertThat(listValues(result, "rows", "id"))
                .isEqualTo(IntStream.range(0, 10_000)
                        .mapToObj(index -> "s" + index)
                        .toList());
        assertThat(result.at("/verdict_counts/block").asInt()).isEqualTo(5_000);

        String deletion = "\"delete\": [" + joinItems(5_000, index -> "\"bulk-" + index + '"') + "]";
        assertThat(changeRules(deletion).assertError(409, "CONFIRMATION_REQUIRED"))
                .contains("5000");
        changeRules(deletion + ", \"allow_mass_delete\": true").assertSuccess();
        api.post("/v1/scans", " ".repeat(Limits.MAX_REQUEST_BYTES + 1)).assertError(413, "LIMIT_EXCEEDED");
    }

    @Test
    void refusesAScreenWithTooManyRuleMatches() {
        String rule = "{\"id\": \"broad-%d\", \"action\": \"inspect\", \"keyword\": \"broad\"}";
        changeRules("\"upsert\": [" + joinItems(2_001, rule::formatted) + "]").assertSuccess();

        Outcome outcome = screen(joinItems(5_000, index -> formatScan(43, "" + index, ", \"description\": \"broad\"")));
        changeRules("\"allow_mass_delete\": true, \"delete\": [" + joinItems(2_001, "\"broad-%d\""::formatted) + "]")
                .assertSuccess();

        outcome.assertError(413, "LIMIT_EXCEEDED");
        assertThat(outcome.body().at("/error/message").asString()).contains("over 10000000 rule matches");
        assertThat(sweep(43, "").assertSuccess().get("row_count").asInt()).isZero();
    }

    @Test
    void enforcesTheRolesOfATokenUntilItIsRevoked() throws Exception {
        String token = api.post("/v1/tokens/create", "{\"name\": \"belt\", \"roles\": [\"controller\"]}")
                .assertSuccess()
                .get("token")
                .asString();
        ApiCaller controller = api.withToken(token);

        controller
                .post("/v1/scans", "{\"scans\": [" + formatScan(7, "a", "") + "]}")
                .assertSuccess();
        TestCluster.waitUntilAsserted(
                () -> assertThat(controller.getText("/metrics")).contains("shunt_ready 1"));
        controller.post("/v1/rules/changes", "{\"delete\": [\"ivory\"]}").assertError(403, "PERMISSION_DENIED");
        controller.get("/v1/status").assertError(403, "PERMISSION_DENIED");
        controller.post("/v1/nodes/drain", "{\"id\": \"rule-0\"}").assertError(403, "PERMISSION_DENIED");
        assertThat(listValues(api.get("/v1/topology").assertSuccess(), "tokens", "name"))
                .contains("belt");
        api.post("/v1/tokens/revoke", "{\"name\": \"belt\"}").assertSuccess();
        controller.get("/v1/rules").assertError(401, "UNAUTHENTICATED");
    }

    @Test
    void closesAStationAndRebalances() {
        String station = "{\"station\": \"intake-0\"}";
        api.post("/v1/stations/close", station).assertSuccess();
        assertThat(api.get("/v1/topology").assertSuccess().get("closed_stations"))
                .hasSize(1);
        api.post("/v1/stations/open", station).assertSuccess();
        assertThat(api.get("/v1/topology").assertSuccess().get("closed_stations"))
                .isEmpty();

        api.post("/v1/cluster/rebalance", "{}").assertSuccess();
        api.post("/v1/nodes/cancel-decommission", "{\"id\": \"intake-0\"}").assertSuccess();
        api.post("/v1/nodes/decommission", "{\"id\": \"absent\"}").assertError(400, "INVALID_ARGUMENT");
        api.post("/v1/stations/close", "{\"station\": \"absent\"}").assertError(400, "INVALID_ARGUMENT");
        // Other cases compare topology epochs, and the end of the rebalance takes one.
        TestCluster.waitUntilAsserted(() -> assertThat(WireClient.of(CLUSTER.getClient())
                        .callCatalog(
                                CatalogRequest.newBuilder().setGetTopology(true).build(), TestCluster.TIMEOUT)
                        .join()
                        .getTopology()
                        .getRebalancing())
                .isFalse());
    }

    @Test
    void repeatedFinalizationKeepsTheClusterVersion() {
        int version = ProtocolVersions.RELEASE.maxVersion();

        assertThat(api.post("/v1/cluster/finalize-upgrade", "{}")
                        .assertSuccess()
                        .get("cluster_version")
                        .intValue())
                .isEqualTo(version);

        assertThat(api.get("/v1/status").assertSuccess().get("cluster_version").intValue())
                .isEqualTo(version);
        ClusterStatus status =
                CLUSTER.getClient().getAdmin().getStatus(TestCluster.TIMEOUT).join();
        assertThat(status.clusterVersion()).isEqualTo(version);
        assertThat(status.upgradeNotice()).isEmpty();
        assertThat(status.healthByNodeId()).containsKey("catalog-0");
    }

    @Test
    void changesSettings() {
        api.post("/v1/cluster/set", "{\"retention_s\": 3601, \"repair_after_s\": 0}")
                .assertSuccess();
        api.post("/v1/cluster/set", "{\"retention_s\": 3600}").assertError(409, "CONFIRMATION_REQUIRED");
        api.post("/v1/cluster/set", "{\"retention_s\": \"3600\"}").assertError(400, "INVALID_ARGUMENT");
        api.post("/v1/cluster/set", "{\"retention\": 3600}").assertError(400, "INVALID_ARGUMENT");

        JsonNode topology = api.get("/v1/topology").assertSuccess();
        assertThat(topology.get("retention_s").intValue()).isEqualTo(3601);
        assertThat(topology.get("repair_after_s").intValue()).isZero();
        api.post("/v1/cluster/set?allow_data_loss=true", "{\"retention_s\": 3600}")
                .assertSuccess();
    }

    @Test
    void changesMembersAndReportsThemInStatus() throws Exception {
        String member = "{\"id\": \"rule-9\", \"role\": \"rule\", \"rack\": 0, \"address\": \"%s\"}"
                .formatted(CLUSTER.getDirectory()
                        .allocateMember("rule-9", NodeRole.RULE, 0, null)
                        .address());
        long additionEpoch =
                api.post("/v1/nodes/add", member).assertSuccess().get("epoch").asLong();
        api.post("/v1/nodes/remove?base_epoch=" + (additionEpoch - 1), "{\"id\": \"rule-9\"}")
                .assertError(409, "VERSION_CONFLICT");
        api.post("/v1/nodes/replace", member.replace("\"rack\": 0", "\"rack\": 1"))
                .assertSuccess();
        api.post("/v1/nodes/drain", "{\"id\": \"rule-1\"}").assertSuccess();

        TestCluster.waitUntilAsserted(() -> {
            JsonNode status = api.get("/v1/status").assertSuccess();
            assertThat(status.get("catalog_leader").asString()).isEqualTo("catalog-0");
            assertThat(status.get("rule_version"))
                    .isEqualTo(api.get("/v1/rules").assertSuccess().get("version"));
            assertThat(status.get("nodes")
                            .valueStream()
                            .map(node -> node.get("id").asString() + " "
                                    + node.get("health").asString()))
                    .contains("rule-1 draining", "rule-9 unreachable");
        });

        api.post("/v1/nodes/resume", "{\"id\": \"rule-1\"}").assertSuccess();
        api.post("/v1/nodes/remove", "{\"id\": \"rule-9\"}").assertSuccess();
        api.post("/v1/nodes/drain", "{\"id\": \"rule-9\"}").assertError(400, "INVALID_ARGUMENT");
    }

    @Test
    void compressesMetricsOnRequest() throws Exception {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(ApiCaller.getBaseUrl(CLUSTER, "coordinator-0") + "/metrics/cluster"))
                .header("Authorization", "Bearer " + CLUSTER.getDirectory().readToken())
                .header("Accept-Encoding", "br, gzip")
                .build();

        HttpResponse<InputStream> response = ApiCaller.HTTP.send(request, HttpResponse.BodyHandlers.ofInputStream());

        assertThat(response.headers().firstValue("Content-Encoding")).contains("gzip");
        try (var input = new GZIPInputStream(response.body())) {
            assertThat(new String(input.readAllBytes(), UTF_8)).contains("shunt_node_up");
        }
    }

    @Test
    void exportsEveryMetricThatTheDashboardAlertsAndManualName() {
        String cursor =
                api.get("/v1/decisions/feed").assertSuccess().get("cursor").asString();
        api.get("/v1/decisions/feed?consumer=metrics&cursor=" + cursor).assertSuccess();
        TestCluster.waitUntilAsserted(() -> {
            String text = api.getText("/metrics/cluster");
            List<String> exportedNames = findMetricNames(text);
            assertThat(exportedNames.stream()
                            .filter(name ->
                                    text.contains("# TYPE " + name + " ") && !text.contains("# HELP " + name + " ")))
                    .as("metrics without a line in metrics.properties")
                    .isEmpty();

            for (String file :
                    List.of("deploy/grafana-dashboard.json", "deploy/prometheus-alerts.yaml", "docs/monitoring.md")) {
                assertThat(findMetricNames(Files.readString(Path.of("../..", file))))
                        .as(file)
                        .isNotEmpty()
                        // It needs TLS, so ProductionClusterIT checks it.
                        .filteredOn(name -> !name.equals("shunt_certificate_expiry_timestamp_seconds"))
                        // Only a gateway has it, so GatewayOutcomesTest checks it.
                        .filteredOn(name -> !name.equals("shunt_gateway_queries_total"))
                        .isSubsetOf(exportedNames);
            }
        });
    }

    @Test
    @Order(Integer.MAX_VALUE - 2)
    void returnsVerdictsWithStoredFalseWhileDisksAreSlow() throws Exception {
        applyIntakeFaults(
                FaultSettings.builder().fsyncDelayNanos(SECONDS.toNanos(4)).build());
        String body = "{\"deadline_ms\": 2000, \"scans\": [" + formatScan(8, "a", "") + "]}";

        JsonNode result = api.post("/v1/screen", body).assertSuccess();

        assertThat(result.get("stored").asBoolean()).isFalse();
        assertThat(listValues(result, "rows", "verdict")).containsExactly("clear");
        applyIntakeFaults(FaultSettings.NONE);
        assertThat(screen(formatScan(8, "a", "")).assertSuccess().get("stored").asBoolean())
                .isTrue();
    }

    @Test
    @Order(Integer.MAX_VALUE - 1)
    void refusesASweepWithoutAReadQuorumAndKeepsItsTrace() throws Exception {
        CLUSTER.getProcesses().kill(List.of("intake-0", "intake-1"));

        Outcome outcome = sweep(1, ", \"deadline_ms\": 1000");

        outcome.assertError(503, "INPUT_UNAVAILABLE");
        assertThat(outcome.body().at("/error/message").asString()).contains("stations=[intake-");
        TestCluster.waitUntilAsserted(() -> {
            assertThat(api.getText("/metrics")).doesNotContain("shunt_queries_missed_total{type=\"sweep\"} 0");
            JsonNode newest = otherApi.get("/v1/traces").assertSuccess().at("/queries/0");
            JsonNode trace = otherApi.get(
                            "/v1/traces?query_id=" + newest.get("query_id").asString())
                    .assertSuccess()
                    .at("/queries/0");
            assertThat(trace.at("/explain/coordinator").asString()).isEqualTo("coordinator-0");
            assertThat(trace.has("failure")).isTrue();
        });
        var request = new SweepRequest(
                start, start.plusSeconds(1), List.of("intake-1"), null, false, Duration.ofSeconds(1), false);
        assertThatThrownBy(CLUSTER.getClient().sweep(request)::join)
                .cause()
                .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_UNAVAILABLE)
                .hasMessageContaining("stations=[intake-1]");
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void refusesEverythingWithoutACatalogMajority() throws Exception {
        CLUSTER.getProcesses().kill(List.of("catalog-0"));

        assertThat(api.post("/v1/screen", "{\"deadline_ms\": 500, \"scans\": [" + formatScan(9, "a", "") + "]}")
                        .status())
                .isIn(503, 504);
        assertThat(changeRules("\"delete\": [\"ivory\"]")
                        .body()
                        .at("/error/code")
                        .asString())
                .isIn("CATALOG_UNAVAILABLE", "OUTCOME_UNKNOWN");
        assertThat(api.get("/v1/decisions?parcel=parcel-a&deadline_ms=500").status())
                .isIn(503, 504);
        TestCluster.waitUntilAsserted(() -> api.get("/health/ready").assertError(503, "NOT_READY"));
    }

    private static void applyIntakeFaults(FaultSettings settings) throws IOException {
        for (String nodeId : List.of("intake-0", "intake-1")) {
            CLUSTER.getFaults().set(nodeId, settings);
            // The node replies only after it has applied the settings.
            CLUSTER.getFaults().readMetrics(nodeId, TestCluster.TIMEOUT).join();
        }
    }

    /** Sends the body 200 ms after the server has read the headers. */
    private static JsonNode screenWithSlowUpload(int deadlineMillis) throws IOException, InterruptedException {
        URI url = URI.create(ApiCaller.getBaseUrl(CLUSTER, "coordinator-0"));
        String body = "{\"deadline_ms\": %d, \"scans\": [%s]}".formatted(deadlineMillis, formatScan(40, "slow", ""));
        try (Socket socket = new Socket(url.getHost(), url.getPort())) {
            socket.getOutputStream()
                    .write(
                            "POST /v1/screen HTTP/1.1\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nConnection: close\r\nContent-Length: %d\r\n\r\n"
                                    .formatted(CLUSTER.getDirectory().readToken(), body.length())
                                    .getBytes(UTF_8));
            assertThat(socket.getInputStream().read()).isPositive();
            Thread.sleep(200);
            socket.getOutputStream().write(body.getBytes(UTF_8));
            String response = new String(socket.getInputStream().readAllBytes(), UTF_8);
            return JSON.readTree(response.substring(response.indexOf('{')));
        }
    }

    private static double readMetric(String text, String name) {
        return text.lines()
                .filter(line -> line.startsWith(name))
                .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
                .sum();
    }

    private static List<String> findMetricNames(String text) {
        return Pattern.compile("shunt_[a-z_]+")
                .matcher(text)
                .results()
                .map(match -> match.group())
                .distinct()
                .toList();
    }

    private static Outcome screen(String... scans) {
        return api.post("/v1/screen", "{\"scans\": [" + String.join(",", scans) + "]}");
    }

    private static Outcome sweep(int second, String extraFields) {
        return api.post(
                "/v1/sweep",
                "{\"from\": \"%s\", \"to\": \"%s\"%s}"
                        .formatted(formatTime(second), formatTime(second + 1), extraFields));
    }

    private static Outcome changeRules(String fields) {
        return api.post("/v1/rules/changes", "{" + fields + "}");
    }

    private static String formatScan(int second, String id, String extraFields) {
        return "{\"station\": \"intake-0\", \"id\": \"%s\", \"scanned_at\": \"%s\", \"parcel\": \"parcel-%s\"%s}"
                .formatted(id, formatTime(second), id, extraFields);
    }

    private static String formatTime(int second) {
        return start.plusSeconds(second).toString();
    }

    private static String joinItems(int count, IntFunction<String> formatter) {
        return IntStream.range(0, count).mapToObj(formatter).collect(Collectors.joining(","));
    }

    private static List<String> listValues(JsonNode parent, String array, String field) {
        return parent.get(array)
                .valueStream()
                .map(item -> item.get(field).asString())
                .toList();
    }
}
