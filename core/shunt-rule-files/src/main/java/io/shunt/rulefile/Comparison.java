package io.shunt.rulefile;

import java.util.regex.Matcher;

/** A spreadsheet's comparison of a cell with a constant, such as {@code >=100}. */
record Comparison(String operator, double operand) {
    static final String NUMBER = "[+-]?(?:\\d+\\.?\\d*|\\.\\d+)(?:[eE][+-]?\\d+)?";
    static final String REGEX = "\\h*(?<operator><>|[<>]=?|=)\\h*(?<operand>" + NUMBER + ")\\h*";

    /** The pattern of {@code matcher} contains {@link #REGEX}. */
    static Comparison fromMatch(Matcher matcher) {
        return new Comparison(matcher.group("operator"), Double.parseDouble(matcher.group("operand")));
    }

    boolean matches(double value) {
        return operator.contains(value < operand ? "<" : value > operand ? ">" : "=");
    }
}
