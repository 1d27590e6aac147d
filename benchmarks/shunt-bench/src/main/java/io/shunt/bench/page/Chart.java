package io.shunt.bench.page;

import static io.shunt.bench.page.Formats.escapeMarkup;
import static io.shunt.bench.page.Formats.formatNumber;

import io.shunt.workload.fault.FaultMark;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** A line chart as a standalone SVG element. On a logarithmic axis, 0 has its own line under the smallest decade. */
final class Chart {
    private static final int WIDTH = 640;
    private static final int LEFT = 62;
    private static final int RIGHT = WIDTH - 18;
    private static final int TOP = 44;
    private static final int BOTTOM = 230;
    private static final int LEGEND_TOP = BOTTOM + 52;
    private static final int LEGEND_LINE_HEIGHT = 16;
    private static final double CHARACTER_WIDTH = 6.4;
    private static final int MAX_MARKED_POINT_COUNT = 20;
    private static final List<String> COLORS =
            List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#333333", "#8c6d31");

    record Point(double x, double y) {}

    private final String title;
    private final String xLabel;
    private final boolean isLogarithmic;
    private final Map<String, List<Point>> lines = new LinkedHashMap<>();
    private final List<FaultMark> faults = new ArrayList<>();
    private final StringBuilder svg = new StringBuilder();
    private String note = "";
    private double maxX;
    private double minY;
    private double maxY;

    Chart(String title, String xLabel, boolean isLogarithmic) {
        this.title = title;
        this.xLabel = xLabel;
        this.isLogarithmic = isLogarithmic;
    }

    void addLine(String name, List<Point> points) {
        lines.put(name, points);
    }

    /** Sets a line under the title. A long one is truncated, and its tooltip has the whole text. */
    void setNote(String note) {
        this.note = note;
    }

    /** Shades the scheduled faults. The independent episodes are too many to show. */
    void markFaults(List<FaultMark> marks) {
        marks.stream().filter(mark -> !mark.isIndependent()).forEach(faults::add);
    }

    /** Returns one SVG element with {@code charts} from top to bottom. */
    static String renderColumn(List<Chart> charts) {
        var content = new StringBuilder();
        int height = 0;
        for (Chart chart : charts) {
            int chartHeight = chart.draw();
            content.append("<g transform='translate(0 " + height + ")'>")
                    .append(chart.svg)
                    .append("</g>");
            height += chartHeight;
        }
        return String.format(
                Locale.ROOT,
                "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' role='img' font-family='sans-serif' font-size='11' fill='#222'><rect width='100%%' height='100%%' fill='#fff'/>%s</svg>\n",
                WIDTH,
                height,
                content);
    }

    /** Fills {@link #svg}, and returns the height of the chart. */
    private int draw() {
        List<Point> points = lines.values().stream().flatMap(List::stream).toList();
        maxX = Math.ceil(Math.max(1, points.stream().mapToDouble(Point::x).max().orElse(1)));
        DoubleSummaryStatistics values =
                points.stream().mapToDouble(Point::y).filter(y -> y > 0).summaryStatistics();
        double largest = values.getCount() == 0 ? 1 : values.getMax();
        minY = isLogarithmic ? Math.floor(Math.log10(Math.min(values.getMin(), largest))) - 1 : 0;
        maxY = isLogarithmic
                ? Math.ceil(Math.log10(largest))
                : Math.ceil(largest / chooseStep(largest)) * chooseStep(largest);

        append("<text x='4' y='16' font-size='14' font-weight='600'>%s</text>", escapeMarkup(title));
        append("<text x='4' y='31' font-size='10' fill='#666'>%1$s<title>%1$s</title></text>", escapeMarkup(note));
        renderFaults();
        renderAxes(isLogarithmic ? 1 : chooseStep(largest));
        return renderLines();
    }

    private void renderFaults() {
        Set<Integer> labelledFaults = new HashSet<>();
        double[] labelEnds = new double[2];
        faults.sort(Comparator.comparingDouble(FaultMark::startS));
        for (FaultMark fault : faults) {
            double left = scaleX(Math.min(fault.startS(), maxX));
            double width = Math.max(1.5, scaleX(Math.min(fault.endS(), maxX)) - left);
            append(
                    "<rect x='%.1f' y='%d' width='%.1f' height='%d' fill='#b8860b' opacity='0.13'><title>%s</title></rect>",
                    left, TOP, width, BOTTOM - TOP, escapeMarkup(fault.describe()));
            int row = left >= labelEnds[0] ? 0 : 1;
            if (left >= labelEnds[row] && labelledFaults.add(fault.faultIndex())) {
                append(
                        "<text x='%.1f' y='%d' font-size='10' fill='#7a5a08'>%s</text>",
                        left, TOP - 3 - row * 11, escapeMarkup(fault.kind()));
                labelEnds[row] = left + fault.kind().length() * CHARACTER_WIDTH;
            }
        }
    }

    private void renderAxes(double stepY) {
        createTicks(minY, maxY, stepY).forEach(position -> {
            double value = isLogarithmic ? (position == minY ? 0 : Math.pow(10, position)) : position;
            append("<path d='M%d %.1fH%d' stroke='#ddd'/>", LEFT, scaleY(value), RIGHT);
            append(
                    "<text x='%d' y='%.1f' text-anchor='end'>%s</text>",
                    LEFT - 6, scaleY(value) + 4, formatNumber(value));
        });
        createTicks(0, maxX, chooseStep(maxX))
                .forEach(x -> append(
                        "<text x='%.1f' y='%d' text-anchor='middle'>%s</text>",
                        scaleX(x), BOTTOM + 16, formatNumber(x)));
        append(
                "<text x='%d' y='%d' text-anchor='middle' fill='#666'>%s</text>",
                (LEFT + RIGHT) / 2, BOTTOM + 32, xLabel);
    }

    /** Draws the lines and their legend, and returns the height of the chart. */
    private int renderLines() {
        double legendX = LEFT;
        int legendY = LEGEND_TOP;
        int index = 0;
        for (Map.Entry<String, List<Point>> line : lines.entrySet()) {
            String color = COLORS.get(index % COLORS.size());
            String stroke = "stroke='%s' stroke-dasharray='%s'"
                    .formatted(color, index++ / COLORS.size() % 2 == 0 ? "none" : "4 2");
            append("<polyline fill='none' stroke-width='1.5' stroke-linejoin='round' %s points='", stroke);
            line.getValue().forEach(point -> append("%.1f,%.1f ", scaleX(point.x()), scaleY(point.y())));
            append("'><title>%s</title></polyline>", escapeMarkup(line.getKey()));
            if (line.getValue().size() <= MAX_MARKED_POINT_COUNT) {
                line.getValue()
                        .forEach(point -> append(
                                "<circle cx='%.1f' cy='%.1f' r='2.5' fill='%s'/>",
                                scaleX(point.x()), scaleY(point.y()), color));
            }
            double entryWidth = 30 + line.getKey().length() * CHARACTER_WIDTH;
            if (legendX > LEFT && legendX + entryWidth > WIDTH) {
                legendX = LEFT;
                legendY += LEGEND_LINE_HEIGHT;
            }
            append("<path d='M%.1f %dh14' stroke-width='3' %s/>", legendX, legendY - 4, stroke);
            append("<text x='%.1f' y='%d'>%s</text>", legendX + 18, legendY, escapeMarkup(line.getKey()));
            legendX += entryWidth;
        }
        return legendY + 10;
    }

    private static DoubleStream createTicks(double first, double last, double step) {
        return IntStream.rangeClosed(0, (int) ((last - first) / step + 1e-9))
                .mapToDouble(index -> first + index * step);
    }

    /** Returns 1, 2 or 5 times a power of ten, which divides {@code range} into at most 8 parts. */
    private static double chooseStep(double range) {
        double magnitude = Math.pow(10, Math.floor(Math.log10(range / 8)));
        return DoubleStream.of(1, 2, 5, 10)
                .map(factor -> factor * magnitude)
                .filter(step -> step * 8 >= range)
                .findFirst()
                .orElse(range);
    }

    private double scaleX(double x) {
        return LEFT + (RIGHT - LEFT) * x / maxX;
    }

    private double scaleY(double y) {
        double position = isLogarithmic ? Math.max(minY, Math.log10(y)) : y;
        return BOTTOM - (BOTTOM - TOP) * (position - minY) / (maxY - minY);
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
    private void append(String format, Object... arguments) {
        svg.append(String.format(Locale.ROOT, format, arguments));
    }
}
