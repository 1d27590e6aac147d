package io.shunt.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricMetadata;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.shunt.protocol.wire.FleetMetrics;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.Metric;
import io.shunt.protocol.wire.MetricValues;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.ResourceBundle;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Formats the nodes' metrics in the Prometheus text format. A name gives its type: {@code _total} is a counter,
 * {@code _bucket} with its {@code _sum} and {@code _count} is a histogram, and any other is a gauge.
 */
final class PrometheusText {
    static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    private static final Pattern LABEL = Pattern.compile("(\\w+)=\"([^\"]*)\"");
    private static final ResourceBundle HELP_TEXTS = ResourceBundle.getBundle("io.shunt.http.metrics", Locale.ROOT);

    /** {@code labels} excludes a bucket's {@code bound}, which is NaN for any other sample. */
    private record Key(String name, Labels labels, double bound, double scale) {}

    private final Map<String, Map<Labels, Double>> valuesByName = new HashMap<>();
    private final Map<String, Map<Labels, Map<Double, Long>>> bucketsByFamily = new HashMap<>();

    private PrometheusText() {}

    /** With {@code labelsNodes}, each sample names its node, role and rack, and each node has a {@code node_up}. */
    static String format(FleetMetrics metrics, boolean labelsNodes) {
        var text = new PrometheusText();
        Map<String, Key> keyByText = new HashMap<>();
        for (MetricValues node : metrics.getNodesList()) {
            Labels nodeLabels = labelsNodes ? createNodeLabels(node.getMember()) : Labels.EMPTY;
            if (labelsNodes) {
                text.addSample(parseKey("node_up"), nodeLabels, node.getValuesCount() > 0 ? 1 : 0);
            }
            for (Metric metric : node.getValuesList()) {
                text.addSample(keyByText.computeIfAbsent(metric.getName(), PrometheusText::parseKey), nodeLabels, metric.getValue());
            }
        }
        var output = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(output, text.createSnapshots());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.toString(UTF_8);
    }

    private static Labels createNodeLabels(Member member) {
        return Labels.of("node", member.getId(), "role", member.getRole().name().toLowerCase(Locale.ROOT), "rack", Integer.toString(member.getRack()));
    }

    private static Key parseKey(String text) {
        String name = text.replaceFirst("\\{.*", "");
        Labels labels = Labels.EMPTY;
        double bound = Double.NaN;
        for (var match = LABEL.matcher(text); match.find(); ) {
            if (match.group(1).equals("le")) {
                bound = Double.parseDouble(match.group(2).replace("Inf", "Infinity"));
            } else {
                labels = labels.add(match.group(1), match.group(2));
            }
        }
        String exportedName = name.replace("_microseconds_total", "_seconds_total");
        return new Key(exportedName.replace("_bucket", ""), labels, bound, exportedName.equals(name) ? 1 : 1e6);
    }

    private void addSample(Key key, Labels nodeLabels, double value) {
        Labels labels = nodeLabels.merge(key.labels());
        if (Double.isNaN(key.bound())) {
            valuesByName.computeIfAbsent(key.name(), _ -> new HashMap<>()).put(labels, value / key.scale());
        } else {
            bucketsByFamily.computeIfAbsent(key.name(), _ -> new HashMap<>()).computeIfAbsent(labels, _ -> new TreeMap<>()).put(key.bound(), (long) value);
        }
    }

    private MetricSnapshots createSnapshots() {
        List<MetricSnapshot> snapshots = new ArrayList<>();
        bucketsByFamily.forEach((family, bucketsByLabels) -> {
            Map<Labels, Double> sums = valuesByName.getOrDefault(family + "_sum", Map.of());
            valuesByName.keySet().removeAll(List.of(family + "_sum", family + "_count"));
            var histogram = new ArrayList<HistogramDataPointSnapshot>();
            bucketsByLabels.forEach((labels, totalByBound) -> {
                var buckets = ClassicHistogramBuckets.builder();
                long previousTotal = 0;
                for (Map.Entry<Double, Long> bucket : totalByBound.entrySet()) {
                    buckets.bucket(bucket.getKey(), bucket.getValue() - previousTotal);
                    previousTotal = bucket.getValue();
                }
                histogram.add(HistogramDataPointSnapshot.builder().labels(labels).classicHistogramBuckets(buckets.build()).sum(sums.getOrDefault(labels, 0.0)).build());
            });
            snapshots.add(new HistogramSnapshot(createMetadata(family), histogram));
        });
        valuesByName.forEach((name, values) -> snapshots.add(name.endsWith("_total")
                ? new CounterSnapshot(createMetadata(name), values.entrySet().stream().map(entry -> new CounterDataPointSnapshot(entry.getValue(), entry.getKey(), null, 0)).toList())
                : new GaugeSnapshot(createMetadata(name), values.entrySet().stream().map(entry -> new GaugeDataPointSnapshot(entry.getValue(), entry.getKey(), null)).toList())));
        return new MetricSnapshots(snapshots);
    }

    private static MetricMetadata createMetadata(String name) {
        return new MetricMetadata("shunt_" + name.replaceFirst("_total$", ""), HELP_TEXTS.containsKey(name) ? HELP_TEXTS.getString(name) : null);
    }
}
