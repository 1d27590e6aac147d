package io.shunt.rulefile;

import java.util.List;
import java.util.regex.Pattern;

/** Recognizes the number formats under which a cell does not display its value. POI's formatter shows the value for some of them. */
final class NumberFormats {
    /** Quoted and escaped text, padding, and the brackets of a color, a condition or a locale. */
    private static final Pattern LITERAL = Pattern.compile("\"[^\"]*\"|[\\\\_*].|\\[[^\\]]*]");

    private static final Pattern CONDITION = Pattern.compile("\\[[<>=]");
    private static final Pattern ZERO_PLACEHOLDER = Pattern.compile("(?i)0|general|@");
    private static final Pattern PLACEHOLDER = Pattern.compile("(?i)[0#?ymdhs]|general|@");

    /** A comma that no placeholder follows divides by 1,000. */
    private static final Pattern SCALING_COMMA = Pattern.compile("[0#?.],+(?![,0#?])");

    private NumberFormats() {}

    /** Returns whether {@code format} may display no digit for {@code value}, as {@code #,###} and {@code 0;-0;;@} do for 0. */
    static boolean mayHideValue(String format, double value) {
        Pattern required = value == 0 ? ZERO_PLACEHOLDER : PLACEHOLDER;
        return listSections(format, value).stream()
                .anyMatch(section -> !required.matcher(section).find());
    }

    static boolean mayScaleValue(String format, double value) {
        return value != 0
                && listSections(format, value).stream()
                        .anyMatch(section -> SCALING_COMMA.matcher(section).find());
    }

    /** Returns, without their literal text, the sections that may apply. They are for positive numbers, negative ones, 0 and text. */
    private static List<String> listSections(String format, double value) {
        List<String> sections = List.of(LITERAL.matcher(format).replaceAll(" ").split(";", -1));
        if (CONDITION.matcher(format).find()) {
            return sections.subList(0, Math.min(3, sections.size()));
        }
        int index = value > 0 ? 0 : value < 0 ? 1 : 2;
        return List.of(sections.get(index < sections.size() ? index : 0));
    }
}
