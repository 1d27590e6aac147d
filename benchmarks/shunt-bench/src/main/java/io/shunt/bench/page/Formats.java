package io.shunt.bench.page;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Comparator;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** How figures are written in tables and charts. */
public final class Formats {
    private Formats() {}

    public static String formatShare(double share) {
        return formatNumber(share * 100) + "%";
    }

    /** Lists the entries in descending order of their values. */
    public static <T extends Number> String formatRanking(Map<String, T> values, Function<T, String> formatValue) {
        return values.entrySet().stream()
                .sorted(Comparator.comparingDouble(entry -> -entry.getValue().doubleValue()))
                .map(entry -> entry.getKey() + " " + formatValue.apply(entry.getValue()))
                .collect(Collectors.joining(", "));
    }

    public static String formatRatio(@Nullable Double ratio) {
        return ratio == null ? "-" : String.format(Locale.ROOT, "%.3f", ratio);
    }

    /** Writes three significant digits at least, and no exponent. */
    public static String formatNumber(double number) {
        return Math.abs(number) >= 100
                ? Long.toString(Math.round(number))
                : BigDecimal.valueOf(number)
                        .round(new MathContext(3))
                        .stripTrailingZeros()
                        .toPlainString();
    }

    /** Makes {@code value} plain text in an HTML or SVG element or attribute. */
    static String escapeMarkup(Object value) {
        return value.toString()
                .replace("&", "&amp;")
                .replace("<", "&lt;")
                .replace(">", "&gt;")
                .replace("\"", "&quot;");
    }
}
