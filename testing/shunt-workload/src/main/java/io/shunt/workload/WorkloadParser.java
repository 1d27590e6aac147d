package io.shunt.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shunt.api.Limits;
import io.shunt.node.fault.FaultDecorators;
import io.shunt.workload.Workload.Burst;
import io.shunt.workload.Workload.ClientInterface;
import io.shunt.workload.Workload.Clients;
import io.shunt.workload.Workload.Cluster;
import io.shunt.workload.Workload.Cost;
import io.shunt.workload.Workload.ExtraChange;
import io.shunt.workload.Workload.PoisonRows;
import io.shunt.workload.Workload.QueryClass;
import io.shunt.workload.Workload.Rules;
import io.shunt.workload.Workload.Scans;
import io.shunt.workload.Workload.ScreenClass;
import io.shunt.workload.Workload.SecondScorer;
import io.shunt.workload.Workload.SweepClass;
import io.shunt.workload.Workload.Window;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonPointer;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads workload files. An invalid one raises an {@link IllegalArgumentException} that names the field. */
public final class WorkloadParser {
    private static final int MAX_FILE_BYTES = 1 << 20;
    private static final int MAX_PROCESS_COUNT = 10_000;
    private static final int MAX_STREAM_COUNT = 1_000_000;
    private static final double MAX_RATE_PER_SECOND = 10_000_000;
    private static final double MAX_ZIPF_EXPONENT = 10;
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    private WorkloadParser() {}

    public static Workload parse(Path file) throws IOException {
        return parse(file, Map.of());
    }

    /**
     * Parses {@code file} after replacing some of its values.
     *
     * @param overrides JSON values by path, such as {@code 8000} for {@code scans.rate_per_s} or {@code [50, 90]} for
     *     {@code faults[2].delay_ms}; {@code null} removes the field or list item, and other text is a string
     */
    public static Workload parse(Path file, Map<String, String> overrides) throws IOException {
        try {
            if (Files.size(file) > MAX_FILE_BYTES) {
                throw new IllegalArgumentException("size=" + Files.size(file) + ", expected at most " + MAX_FILE_BYTES);
            }
            return parse(new String(Files.readAllBytes(file), UTF_8).replaceFirst("^\uFEFF", ""), overrides);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
        }
    }

    public static Workload parse(String json, Map<String, String> overrides) {
        JsonNode root;
        try {
            root = MAPPER.readTree(json);
        } catch (JacksonException e) {
            String line =
                    e.getLocation() == null ? "" : " at line " + e.getLocation().getLineNr();
            throw new IllegalArgumentException("invalid JSON" + line + ": " + e.getOriginalMessage(), e);
        }
        overrides.forEach((path, value) -> applyOverride(root, path, value));
        JsonNode seedNode = root.path("seed");
        boolean hasValidSeed = seedNode.isIntegralNumber() && seedNode.canConvertToLong();
        long seed = hasValidSeed ? seedNode.longValue() : 0;
        Fields fields = new Fields(root, "", seed)
                .allow("name seed warmup_s duration_s cluster scans rules cost clients queries faults report_windows");
        fields.require(hasValidSeed || !fields.has("seed"), "seed", "a 64-bit integer");

        Cluster cluster = readCluster(fields.getObject("cluster"));
        List<QueryClass> queries = fields.getObjects("queries", query -> readQueryClass(query, cluster));
        fields.require(hasDistinctNames(queries, QueryClass::name), "queries", "a distinct class in each entry");
        List<Window> windows = fields.getObjects("report_windows", WorkloadParser::readWindow);
        fields.require(hasDistinctNames(windows, Window::name), "report_windows", "a distinct name in each entry");
        long durationNanos = fields.getNanos("duration_s");
        fields.require(durationNanos > 0, "duration_s", "more than 0");
        return new Workload(
                fields.getText("name"),
                seed,
                fields.getNanos("warmup_s", 0),
                durationNanos,
                cluster,
                readScans(fields.getObject("scans"), cluster),
                readRules(fields.getObject("rules")),
                readCost(fields.getObject("cost")),
                readClients(fields.getObject("clients"), cluster),
                queries,
                fields.getObjects("faults", new FaultParser(cluster)::readFault),
                windows,
                root.toString());
    }

    private static void applyOverride(JsonNode root, String path, String text) {
        JsonNode value;
        try {
            value = MAPPER.readTree(text);
        } catch (JacksonException e) {
            value = MAPPER.getNodeFactory().stringNode(text);
        }
        JsonPointer pointer = JsonPointer.compile("/" + path.replace("]", "").replaceAll("[.\\[]", "/"));
        JsonPointer last = pointer.last();
        JsonNode parent = root.at(pointer.head());
        if (parent.isMissingNode() && root.at(pointer.head().head()) instanceof ObjectNode grandparent) {
            parent = grandparent.putObject(pointer.head().last().getMatchingProperty());
        }
        if (parent instanceof ObjectNode object) {
            if (value.isNull()) {
                object.remove(last.getMatchingProperty());
            } else {
                object.set(last.getMatchingProperty(), value);
            }
        } else if (parent instanceof ArrayNode array && array.has(last.getMatchingIndex())) {
            if (value.isNull()) {
                array.remove(last.getMatchingIndex());
            } else {
                array.set(last.getMatchingIndex(), value);
            }
        } else {
            throw new IllegalArgumentException("cannot set path=" + path + ": its object or list item does not exist");
        }
    }

    private static <T> boolean hasDistinctNames(List<T> items, Function<T, String> getName) {
        return items.stream().map(getName).distinct().count() == items.size();
    }

    private static Cluster readCluster(Fields fields) {
        fields.allow("intake rule mixed coordinators catalog racks zones repair_after_s cpu_limit rtt_ms");
        Map<Role, Integer> counts = new EnumMap<>(Role.class);
        Map<Role, Double> cpuLimits = new EnumMap<>(Role.class);
        Fields limits = fields.getObject("cpu_limit").allow("intake rule mixed coordinator catalog");
        for (Role role : Role.values()) {
            counts.put(
                    role,
                    switch (role) {
                        case RULE, MIXED -> fields.getCount(role.getLabel(), 0, MAX_PROCESS_COUNT, 0);
                        case INTAKE, CATALOG -> fields.getCount(role.getLabel(), 1, MAX_PROCESS_COUNT);
                        case COORDINATOR -> fields.getCount("coordinators", 1, MAX_PROCESS_COUNT);
                    });
            if (limits.has(role.getLabel())) {
                cpuLimits.put(role, limits.getNumber(role.getLabel(), 0.01, 1024));
            }
        }
        Fields rtt = fields.getObject("rtt_ms").allow("same_rack cross_rack");
        int rackCount = fields.getCount("racks", 1, MAX_PROCESS_COUNT, 1);
        var cluster = new Cluster(
                counts,
                rackCount,
                fields.getCount("zones", 1, rackCount, 1),
                fields.has("repair_after_s") ? Duration.ofNanos(fields.getNanos("repair_after_s")) : null,
                cpuLimits,
                Math.round(rtt.getNumber("same_rack", 0, 60_000, 0) * 1e6),
                Math.round(rtt.getNumber("cross_rack", 0, 60_000, 0) * 1e6));
        fields.require(
                cluster.getCount(Role.RULE) + cluster.getCount(Role.MIXED) > 0,
                "rule",
                "at least 1 rule or mixed process to run joins");
        return cluster;
    }

    private static Scans readScans(Fields fields, Cluster cluster) {
        fields.allow("rate_per_s streams stream_zipf key_zipf bursts reshuffle_at_s resend_share resend_after_ms");
        return new Scans(
                fields.getNumber("rate_per_s", 0, MAX_RATE_PER_SECOND),
                fields.getCount("streams", 1, MAX_STREAM_COUNT, cluster.getCount(Role.INTAKE)),
                fields.getNumber("stream_zipf", 0, MAX_ZIPF_EXPONENT, 0),
                fields.getNumber("key_zipf", 0, MAX_ZIPF_EXPONENT, 0),
                fields.getObjects("bursts", WorkloadParser::readBurst),
                fields.getList("reshuffle_at_s", Fields::getNanos).stream()
                        .sorted()
                        .toList(),
                fields.getNumber("resend_share", 0, 1, 0),
                fields.getNanosRange("resend_after_ms", 0));
    }

    private static Burst readBurst(Fields fields) {
        fields.allow("at_s for_s factor hottest_streams");
        long startNanos = fields.getNanos("at_s");
        return new Burst(
                startNanos,
                startNanos + fields.getNanos("for_s"),
                fields.getNumber("factor", 0, 10_000),
                fields.getCount("hottest_streams", 0, MAX_STREAM_COUNT, MAX_STREAM_COUNT));
    }

    private static Rules readRules(Fields fields) {
        fields.allow("count hit_rate change_every_s rules_per_change hot_key_share shadow_share extra_changes");
        return new Rules(
                fields.getCount("count", 1, Limits.MAX_RULE_COUNT),
                fields.getNumber("hit_rate", 0, 1, 0),
                fields.getNanosRange("change_every_s", 0).high() > 0
                        ? fields.getPeriodNanosRange("change_every_s")
                        : null,
                fields.getRange("rules_per_change", 0, Limits.MAX_RULE_COUNT, 1),
                fields.getNumber("hot_key_share", 0, 1, 0.5),
                fields.getNumber("shadow_share", 0, 1, 0),
                fields.getObjects("extra_changes", WorkloadParser::readExtraChange));
    }

    private static ExtraChange readExtraChange(Fields fields) {
        fields.allow("at_s rules revert_after_s");
        return new ExtraChange(
                fields.getNanos("at_s"),
                fields.getCount("rules", 1, Limits.MAX_RULE_COUNT),
                fields.getNanos("revert_after_s", Workload.FOREVER_NANOS));
    }

    private static Cost readCost(Fields fields) {
        fields.allow("score_us join_us heavy_row_share heavy_row_factor heavy_rows_by score_wait_us poison_rows"
                + " second_scorer scorer_process score_on_demand scorer_activations_at_s");
        List<Long> activationNanos = fields.getList("scorer_activations_at_s", Fields::getNanos).stream()
                .sorted()
                .toList();
        fields.require(
                activationNanos.size() <= FaultDecorators.MAX_INJECTED_SCORER_DIGEST,
                "scorer_activations_at_s",
                "at most " + FaultDecorators.MAX_INJECTED_SCORER_DIGEST + " times");
        Fields poison = fields.getObject("poison_rows").allow("every_s block_s");
        return new Cost(
                fields.getNanos("score_us", 0),
                fields.getNanos("score_wait_us", 0),
                fields.getNanos("join_us", 0),
                fields.getNumber("heavy_row_share", 0, 1, 0),
                fields.getRange("heavy_row_factor", 1, 100, 1),
                fields.has("heavy_rows_by")
                        && fields.getChoice("heavy_rows_by", "row", "stream").equals("stream"),
                fields.has("poison_rows")
                        ? new PoisonRows(poison.getPeriodNanosRange("every_s"), poison.getNanosRange("block_s"))
                        : null,
                fields.has("second_scorer") ? readSecondScorer(fields.getObject("second_scorer")) : null,
                fields.getBoolean("scorer_process"),
                fields.getBoolean("score_on_demand"),
                activationNanos);
    }

    private static SecondScorer readSecondScorer(Fields fields) {
        fields.allow("score_us wait_us needed_share");
        List<Double> neededShares = fields.getList("needed_share", (item, name) -> item.getNumber(name, 0, 1));
        fields.require(!neededShares.isEmpty(), "needed_share", "a share from 0 to 1, or a list of them");
        return new SecondScorer(fields.getNanos("score_us", 0), fields.getNanos("wait_us", 0), neededShares);
    }

    private static Clients readClients(Fields fields, Cluster cluster) {
        fields.allow("count interface");
        return new Clients(
                fields.getCount("count", 1, MAX_PROCESS_COUNT, cluster.getCount(Role.INTAKE)),
                fields.has("interface") ? fields.getEnum("interface", ClientInterface.class) : ClientInterface.JAVA);
    }

    private static QueryClass readQueryClass(Fields fields, Cluster cluster) {
        boolean isScreen = fields.getChoice("type", "screen", "sweep").equals("screen");
        fields.allow("class type deadline_ms "
                + (isScreen
                        ? "scans_per_query"
                        : "rate_per_s intake_nodes window_ms lag_ms per_rule_change selectivity"));
        String name = fields.getText("class");
        Range deadlineNanos = fields.getRange("deadline_ms", 0.001, (double) Limits.MAX_DEADLINE.toMillis())
                .multiply(1e6);
        if (isScreen) {
            return new ScreenClass(
                    name, deadlineNanos, fields.getRange("scans_per_query", 1, Limits.MAX_SCANS_PER_REQUEST, 1));
        }
        return new SweepClass(
                name,
                deadlineNanos,
                fields.getNumber("rate_per_s", 0, MAX_RATE_PER_SECOND, 0),
                fields.getRange("intake_nodes", 1, MAX_PROCESS_COUNT, cluster.getCount(Role.INTAKE)),
                fields.getNanosRange("window_ms"),
                fields.getNanosRange("lag_ms", 0),
                fields.getRange("per_rule_change", 0, 100_000, 0),
                fields.has("selectivity") ? fields.getRange("selectivity", 0, 1) : null);
    }

    private static Window readWindow(Fields fields) {
        fields.allow("name at_s for_s");
        long startNanos = fields.getNanos("at_s");
        return new Window(fields.getText("name"), startNanos, startNanos + fields.getNanos("for_s"));
    }
}
