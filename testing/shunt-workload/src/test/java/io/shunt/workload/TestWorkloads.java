package io.shunt.workload;

import io.shunt.workload.generator.ArrivalSchedule;
import io.shunt.workload.generator.Query;
import io.shunt.workload.generator.ScanGenerator;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Small workloads for tests. */
public final class TestWorkloads {
    public static final long SECOND = 1_000_000_000L;
    public static final long MILLISECOND = 1_000_000L;

    private static final String JSON = """
            {"name": "test", "seed": 5, "warmup_s": 2, "duration_s": 20,
             "cluster": {"intake": 8, "rule": 4, "mixed": 2, "coordinators": 2, "catalog": 3, "racks": 4},
             "scans": {"rate_per_s": 1000, "streams": 32, "stream_zipf": 0.7, "key_zipf": 1.1},
             "rules": {"count": 200, "hit_rate": 0.02},
             "cost": {"score_us": 100, "join_us": 400},
             "queries": [
               {"class": "belt", "type": "screen", "scans_per_query": [1, 3], "deadline_ms": [150, 300]},
               {"class": "sweep", "type": "sweep", "rate_per_s": 20, "intake_nodes": 4, "window_ms": 100, "deadline_ms": 400}]}
            """;

    private TestWorkloads() {}

    /** Each override is {@code path=value}, with single quotes for JSON's double quotes. */
    public static Workload createWorkload(String... overrides) {
        Map<String, String> values = new LinkedHashMap<>();
        for (String override : overrides) {
            String[] parts = override.split("=", 2);
            values.put(parts[0], parts[1].replace('\'', '"'));
        }
        return WorkloadParser.parse(JSON, values);
    }

    public static ScanGenerator createGenerator(String... overrides) {
        return new ScanGenerator(createWorkload(overrides), Instant.parse("2027-01-07T10:00:00Z"));
    }

    public static List<Query> listQueries(ScanGenerator generator, int shardIndex, int shardCount) {
        List<Query> queries = new ArrayList<>();
        new ArrivalSchedule(generator, shardIndex, shardCount).forEachRemaining(queries::add);
        return queries;
    }

    public static <T extends Query> List<T> listQueries(ScanGenerator generator, Class<T> type) {
        return listQueries(generator, 0, 1).stream()
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }
}
