package io.shunt.http;

import io.shunt.protocol.wire.FleetMetrics;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.MetricValues;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.ResourceBundle;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Formats the nodes' {@link Metrics} in the Prometheus text format. A name gives its type: {@code _total} is a counter,
 * {@code _bucket} with its {@code _sum} and {@code _count} is a histogram, and any other is a gauge.
 */
final class PrometheusText {
    static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    private static final String BUCKET_SUFFIX = "_bucket";

    /** Counters are integers, and Prometheus expects base units, so such a counter is exported in seconds. */
    private static final String MICROSECONDS_SUFFIX = "_microseconds_total";

    private static final String BOUND_LABEL = "le=\"";

    private static final ResourceBundle HELP_TEXTS = ResourceBundle.getBundle("io.shunt.http.metrics", Locale.ROOT);

    /** One value. {@code labels} excludes a bucket's {@code bound}, which is its last label. */
    private record Sample(
            String name, String labels, @Nullable String bound, double value) {
        double parseBound() {
            return bound == null || bound.equals("+Inf") ? Double.POSITIVE_INFINITY : Double.parseDouble(bound);
        }
    }

    private PrometheusText() {}

    /** With {@code labelsNodes}, each sample names its node, role and rack, and each node has a {@code node_up}. */
    static String format(FleetMetrics metrics, boolean labelsNodes) {
        List<Sample> samples = new ArrayList<>();
        for (MetricValues node : metrics.getNodesList()) {
            String nodeLabels = labelsNodes ? formatNodeLabels(node.getMember()) : "";
            if (labelsNodes) {
                samples.add(new Sample("node_up", nodeLabels, null, node.getValuesCount() > 0 ? 1 : 0));
            }
            node.getValuesList()
                    .forEach(metric -> samples.add(parseSample(metric.getName(), nodeLabels, metric.getValue())));
        }
        Map<String, String> histogramByName = new HashMap<>();
        samples.stream()
                .map(Sample::name)
                .filter(name -> name.endsWith(BUCKET_SUFFIX))
                .distinct()
                .forEach(name -> {
                    String family = name.substring(0, name.length() - BUCKET_SUFFIX.length());
                    List.of(name, family + "_sum", family + "_count")
                            .forEach(member -> histogramByName.put(member, family));
                });
        Map<String, List<Sample>> samplesByFamily = samples.stream()
                .collect(Collectors.groupingBy(
                        sample -> histogramByName.getOrDefault(sample.name(), sample.name()),
                        TreeMap::new,
                        Collectors.toCollection(ArrayList::new)));
        StringBuilder text = new StringBuilder();
        samplesByFamily.forEach((family, members) -> {
            String type = histogramByName.containsValue(family)
                    ? "histogram"
                    : family.endsWith("_total") ? "counter" : "gauge";
            if (HELP_TEXTS.containsKey(family)) {
                text.append("# HELP shunt_" + family + " " + HELP_TEXTS.getString(family) + "\n");
            }
            text.append("# TYPE shunt_").append(family).append(' ').append(type).append('\n');
            members.sort(Comparator.comparing(Sample::labels)
                    .thenComparing(Sample::name)
                    .thenComparingDouble(Sample::parseBound));
            members.forEach(sample -> appendSample(text, sample));
        });
        return text.toString();
    }

    private static String formatNodeLabels(Member member) {
        return "node=\"%s\",role=\"%s\",rack=\"%d\""
                .formatted(
                        member.getId()
                                .replace("\\", "\\\\")
                                .replace("\"", "\\\"")
                                .replace("\n", "\\n"),
                        member.getRole().name().toLowerCase(Locale.ROOT),
                        member.getRack());
    }

    private static Sample parseSample(String key, String nodeLabels, double value) {
        if (key.contains(MICROSECONDS_SUFFIX)) {
            return parseSample(key.replace(MICROSECONDS_SUFFIX, "_seconds_total"), nodeLabels, value / 1e6);
        }
        int braceIndex = key.indexOf('{');
        if (braceIndex < 0) {
            return new Sample(key, nodeLabels, null, value);
        }
        String name = key.substring(0, braceIndex);
        String labels = key.substring(braceIndex + 1, key.length() - 1);
        String bound = null;
        if (name.endsWith(BUCKET_SUFFIX)) {
            int boundIndex = labels.lastIndexOf(BOUND_LABEL);
            bound = labels.substring(boundIndex + BOUND_LABEL.length(), labels.length() - 1);
            labels = labels.substring(0, Math.max(0, boundIndex - 1));
        }
        return new Sample(name, joinLabels(nodeLabels, labels), bound, value);
    }

    private static void appendSample(StringBuilder text, Sample sample) {
        String labels = joinLabels(sample.labels(), sample.bound() == null ? "" : BOUND_LABEL + sample.bound() + '"');
        text.append("shunt_").append(sample.name());
        if (!labels.isEmpty()) {
            text.append('{').append(labels).append('}');
        }
        text.append(' ');
        long integer = (long) sample.value();
        if ((double) integer == sample.value()) {
            text.append(integer);
        } else {
            text.append(sample.value());
        }
        text.append('\n');
    }

    private static String joinLabels(String first, String second) {
        return first.isEmpty() || second.isEmpty() ? first + second : first + ',' + second;
    }
}
