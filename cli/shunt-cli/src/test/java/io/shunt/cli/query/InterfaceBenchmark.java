package io.shunt.cli.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Limits;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.api.SweepRequest;
import io.shunt.cli.TestCluster;
import io.shunt.cli.TextTable;
import io.shunt.client.ShuntClient;
import io.shunt.json.JsonOutput;
import io.shunt.json.ScanJson;
import io.shunt.node.config.ClusterSpec;
import io.shunt.rules.format.RuleJson;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.core.JsonGenerator;

/**
 * Times each operation through the Java client, HTTP and {@code bin/shunt}, alternately and with new data each time, and
 * prints the median and the worst run. It is not part of the test suite; docs/benchmarking.md has its command.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class InterfaceBenchmark {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(
            new ClusterSpec().setNodeCounts(4, 2, 0, 1, 3).setStandInCosts(0, 0), TestCluster.WITHOUT_FAULTS);

    private static final Duration TIMEOUT = Limits.MAX_DEADLINE;
    private static final int RUN_COUNT = 3;
    private static final Pattern ROW_COUNT = Pattern.compile("\"row_count\":(\\d+)");

    /** Prepares one run, which is not timed, and returns the part that is. */
    private interface Operation {
        Callable<?> prepare() throws IOException;
    }

    private final TextTable table = new TextTable("OPERATION, MEDIAN (WORST) MS", "JAVA", "HTTP", "CLI");
    private final ShuntClient client = CLUSTER.getClient();
    private final Instant start = Instant.now().truncatedTo(ChronoUnit.SECONDS).minusSeconds(600);
    private long nextId;

    @TempDir
    Path directory;

    @Test
    @Order(1)
    void timeQueriesAndSmallChanges() throws Exception {
        timeRules(20);
        for (int scanCount : new int[] {1, 10_000}) {
            timeScans(scanCount);
        }
        timeSweep(100, start.plusSeconds(10));
        timeSweep(1_000_000, start.plusSeconds(20));
        System.out.println(table.format());
    }

    @Test
    @Order(2)
    void timeLargeChanges() throws Exception {
        timeRules(20_000);
        timeRules(200_000);
        System.out.println(table.format());
    }

    private void timeScans(int scanCount) throws Exception {
        Supplier<String> bodies = () -> formatList("scans", createScans(scanCount, start), ScanJson::write);
        timeOperations(
                "screen " + scanCount,
                () -> {
                    ScreenRequest request = new ScreenRequest(createScans(scanCount, start), TIMEOUT);
                    return () -> assertThat(client.screen(request).join().storeOutcome())
                            .succeedsWithin(TIMEOUT);
                },
                () -> prepareHttp("/v1/screen", bodies.get(), scanCount),
                () -> prepareCommand(scanCount, "screen", "--json", writeFile(bodies.get())));
        timeOperations(
                "store " + scanCount,
                () -> {
                    List<Scan> scans = createScans(scanCount, start);
                    return () -> client.store(scans, TIMEOUT).join();
                },
                () -> prepareHttp("/v1/scans", bodies.get(), -1));
    }

    private void timeSweep(int rowCount, Instant from) throws Exception {
        for (int storedCount = 0; storedCount < rowCount; storedCount += 10_000) {
            client.store(createScans(Math.min(rowCount, 10_000), from), TIMEOUT).join();
        }
        Instant to = from.plusSeconds(1);
        SweepRequest request = new SweepRequest(from, to, null, null, true, TIMEOUT, false);
        timeOperations(
                "sweep " + rowCount,
                () -> () -> assertThat(client.sweep(request).join().rows().stream()
                                .filter(row -> !row.id().isEmpty())
                                .count())
                        .isEqualTo(rowCount),
                () -> prepareHttp(
                        "/v1/sweep",
                        "{\"from\": \"%s\", \"to\": \"%s\", \"include\": \"all\"}".formatted(from, to),
                        rowCount),
                () -> prepareCommand(
                        rowCount,
                        "sweep",
                        "--json",
                        "--include",
                        "all",
                        "--from",
                        from.toString(),
                        "--to",
                        to.toString()));
    }

    private void timeRules(int ruleCount) throws Exception {
        timeOperations(
                "change " + ruleCount + " rules",
                () -> {
                    RuleChange change = RuleChange.of(createRules(ruleCount), List.of());
                    return () -> client.changeRules(change, TIMEOUT).join();
                },
                () -> prepareHttp(
                        "/v1/rules/changes", formatList("upsert", createRules(ruleCount), RuleJson::writeRule), -1),
                () -> prepareCommand(
                        -1,
                        "rules",
                        "import",
                        writeFile(formatList("rules", createRules(ruleCount), RuleJson::writeRule))));
        timeOperations(
                "read " + ruleCount + " rules",
                () -> () -> assertThat(client.getRules(TIMEOUT).join().rules().size())
                        .isEqualTo(ruleCount),
                () -> prepareHttp("/v1/rules", null, -1),
                () -> prepareCommand(-1, "rules", "export"));
    }

    /** The first round warms up and is not counted. */
    private void timeOperations(String name, Operation... operations) throws Exception {
        double[][] millis = new double[operations.length][RUN_COUNT];
        for (int round = 0; round <= RUN_COUNT; round++) {
            for (int index = 0; index < operations.length; index++) {
                Callable<?> run = operations[index].prepare();
                long startNanos = System.nanoTime();
                run.call();
                millis[index][Math.max(0, round - 1)] = (System.nanoTime() - startNanos) / 1e6;
            }
        }
        Object[] row = {name, "", "", ""};
        for (int index = 0; index < operations.length; index++) {
            Arrays.sort(millis[index]);
            row[index + 1] = String.format(
                    Locale.ROOT, "%.1f (%.1f)", millis[index][RUN_COUNT / 2], millis[index][RUN_COUNT - 1]);
        }
        table.addRow(row);
        System.out.println(Arrays.toString(row));
    }

    private static Callable<?> prepareHttp(String path, String body, int expectedRowCount) throws IOException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(ApiCaller.getBaseUrl(CLUSTER, "coordinator-0") + path))
                .header("Authorization", "Bearer " + CLUSTER.getDirectory().readToken())
                .method(
                        body == null ? "GET" : "POST",
                        body == null ? BodyPublishers.noBody() : BodyPublishers.ofByteArray(body.getBytes(UTF_8)))
                .build();
        return () -> {
            HttpResponse<InputStream> response = ApiCaller.HTTP.send(request, BodyHandlers.ofInputStream());
            String prefix = drainOutput(response.body());
            assertThat(response.statusCode()).as(prefix).isEqualTo(200);
            return assertThat(findRowCount(prefix)).isEqualTo(expectedRowCount);
        };
    }

    private static Callable<?> prepareCommand(int expectedRowCount, String... arguments) {
        ProcessBuilder command = new ProcessBuilder(Stream.of(
                                Stream.of("../../bin/shunt"),
                                Stream.of(arguments),
                                Stream.of(
                                        "--dir",
                                        CLUSTER.getDirectory().getRoot().toString()))
                        .flatMap(part -> part)
                        .toList())
                .redirectErrorStream(true);
        return () -> {
            Process process = command.start();
            String prefix = drainOutput(process.getInputStream());
            assertThat(process.waitFor()).as(prefix).isZero();
            return assertThat(findRowCount(prefix)).isEqualTo(expectedRowCount);
        };
    }

    /** Reads all of the output, and returns its start. */
    private static String drainOutput(InputStream output) throws IOException {
        try (output) {
            String prefix = new String(output.readNBytes(500), UTF_8);
            output.transferTo(OutputStream.nullOutputStream());
            return prefix;
        }
    }

    /** Returns -1 if the output is not a query result. */
    private static int findRowCount(String output) {
        Matcher match = ROW_COUNT.matcher(output);
        return match.find() ? Integer.parseInt(match.group(1)) : -1;
    }

    private List<Scan> createScans(int count, Instant second) {
        return Stream.generate(() -> nextId++)
                .limit(count)
                .map(id -> Scan.builder(
                                "intake-" + id % 4,
                                Long.toString(id),
                                second.plusMillis(id % 1000),
                                "LF" + (10_000_000 + id))
                        .scanner("tunnel-2")
                        .shipper("Acme Tools " + id % 5000 + " Ltd")
                        .consignee("Norte SA")
                        .origin("GB")
                        .destination("NA")
                        .hsCode("050710")
                        .description("carved figures")
                        .weightG(id % 40_000)
                        .valueCents(45_000L)
                        .build())
                .toList();
    }

    /** Every rule differs from that of the previous call. */
    private List<Rule> createRules(int count) {
        long revision = nextId++;
        return IntStream.range(0, count)
                .mapToObj(index -> new Rule(
                        "rule-" + index,
                        Action.BLOCK,
                        "Sanctions list " + revision,
                        Conditions.builder()
                                .party("Vostok Trading " + revision + "x" + index + " LLC")
                                .destination("NA", "GB")
                                .build()))
                .toList();
    }

    private static <T> String formatList(String field, List<T> items, BiConsumer<JsonGenerator, T> itemWriter) {
        return JsonOutput.format(json -> {
            json.writeStartObject();
            JsonOutput.writeArray(json, field, items, itemWriter);
            json.writeEndObject();
        });
    }

    private String writeFile(String content) throws IOException {
        return Files.writeString(directory.resolve("input.json"), content).toString();
    }
}
