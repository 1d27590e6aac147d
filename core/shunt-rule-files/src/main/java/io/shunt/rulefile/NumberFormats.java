package io.shunt.rulefile;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Recognizes the number formats under which a cell does not display its value. POI's formatter shows the value for some of them. */
final class NumberFormats {
    /** Quoted and escaped text, padding, and the brackets of a color, a condition or a locale. */
    private static final Pattern LITERAL = Pattern.compile("\"[^\"]*\"|[\\\\_*].|\\[[^\\]]*]");

    private static final Pattern CONDITION = Pattern.compile("\\[" + Comparison.REGEX + "]");
    private static final Pattern WHITE = Pattern.compile("(?i)\\[(?:white|color ?2)]");
    private static final int MAX_NUMBER_SECTION_COUNT = 3;
    private static final Pattern ZERO_PLACEHOLDER = Pattern.compile("(?i)0|general|@");
    private static final Pattern PLACEHOLDER = Pattern.compile("(?i)[0#?ymdhs]|general|@");
    private static final Pattern TEXT_PLACEHOLDER = Pattern.compile("(?i)general|@");

    /** A comma that no placeholder follows divides by 1,000. */
    private static final Pattern SCALING_COMMA = Pattern.compile("[0#?.],+(?![,0#?])");

    /** {@code code} has no literal text. */
    private record Section(String code, @Nullable Comparison condition, boolean isWhite) {}

    private NumberFormats() {}

    /** Returns whether {@code format} displays no digit for {@code value}, as {@code #,###} and {@code 0;-0;;@} do for 0. */
    static boolean hidesValue(String format, double value) {
        Pattern required = value == 0 ? ZERO_PLACEHOLDER : PLACEHOLDER;
        return !required.matcher(selectSection(format, value).code()).find();
    }

    static boolean scalesValue(String format, double value) {
        return value != 0
                && SCALING_COMMA.matcher(selectSection(format, value).code()).find();
    }

    /** Of the colors that a format can name, only white hides a value on a usual fill. */
    static CellColors getColors(String format, double value) {
        return format.contains("[") && selectSection(format, value).isWhite()
                ? CellColors.WHITE_FONT
                : CellColors.INHERITED;
    }

    static boolean hidesText(String format) {
        if (format.indexOf(';') < 0) {
            return false;
        }
        List<Section> sections = parseSections(format);
        return sections.size() > MAX_NUMBER_SECTION_COUNT
                && !TEXT_PLACEHOLDER.matcher(sections.getLast().code()).find();
    }

    /** Without conditions, the sections are for positive numbers, negative ones, 0 and text. */
    private static Section selectSection(String format, double value) {
        List<Section> sections = parseSections(format);
        boolean hasTextSection =
                sections.size() > 1 && sections.getLast().code().contains("@");
        int count = Math.min(MAX_NUMBER_SECTION_COUNT, sections.size() - (hasTextSection ? 1 : 0));
        for (int index = 0; index < count; index++) {
            Comparison condition = sections.get(index).condition();
            boolean isSelected = condition != null
                    ? condition.matches(value)
                    : index == count - 1 || (index == 0 ? value > 0 || (value == 0 && count == 2) : value < 0);
            if (isSelected) {
                return sections.get(index);
            }
        }
        return new Section("General", null, /* isWhite= */ false);
    }

    private static List<Section> parseSections(String format) {
        String stripped = LITERAL.matcher(format)
                .replaceAll(literal -> CONDITION.matcher(literal.group()).matches()
                                || WHITE.matcher(literal.group()).matches()
                        ? "$0"
                        : " ");
        return Stream.of(stripped.split(";", -1))
                .map(section -> {
                    Matcher condition = CONDITION.matcher(section);
                    Comparison comparison = condition.find() ? Comparison.fromMatch(condition) : null;
                    Matcher white = WHITE.matcher(condition.replaceAll(" "));
                    boolean isWhite = white.find();
                    return new Section(white.replaceAll(" "), comparison, isWhite);
                })
                .toList();
    }
}
