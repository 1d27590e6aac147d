package io.shunt.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.Console;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** Left-aligned columns for a terminal. */
public final class TextTable {
    /** A longer cell overflows its column, so that one long value does not widen every row. */
    private static final int MAX_COLUMN_WIDTH = 48;

    private final List<String[]> rows = new ArrayList<>();
    private final int[] widths;

    public TextTable(String... headings) {
        widths = new int[headings.length];
        addRow((Object[]) headings);
    }

    /** Replaces control and direction characters with their escapes, so that users' text cannot command the terminal. */
    public static String escapeText(String text) {
        StringBuilder escaped = null;
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (isUnsafe(character)) {
                escaped = escaped == null ? new StringBuilder().append(text, 0, index) : escaped;
                escaped.append("\\u").append(HexFormat.of().toHexDigits(character));
            } else if (escaped != null) {
                escaped.append(character);
            }
        }
        return escaped == null ? text : escaped.toString();
    }

    static boolean isUnsafe(char character) {
        return Character.isISOControl(character)
                || (character >= 0x202A && character <= 0x202E)
                || (character >= 0x2066 && character <= 0x2069);
    }

    /** Returns {@code lines}, escaped if standard output is a terminal. A file must keep every character. */
    @SuppressWarnings("SystemConsoleNull") // It is null again from JDK 25 on.
    public static byte[] escapeForTerminal(byte[] lines) {
        Console console = System.console();
        return console == null || !console.isTerminal()
                ? lines
                : new String(lines, UTF_8)
                        .lines()
                        .map(line -> escapeText(line) + "\n")
                        .collect(joining())
                        .getBytes(UTF_8);
    }

    public void addRow(Object... cells) {
        String[] row = new String[widths.length];
        for (int index = 0; index < row.length; index++) {
            row[index] = escapeText(cells[index].toString());
            widths[index] = Math.max(widths[index], Math.min(MAX_COLUMN_WIDTH, row[index].length()));
        }
        rows.add(row);
    }

    /** Returns the lines, each with its line break. */
    public String format() {
        StringBuilder text = new StringBuilder();
        for (String[] row : rows) {
            int padding = 0;
            for (int index = 0; index < row.length; index++) {
                if (!row[index].isEmpty()) {
                    text.repeat(' ', padding).append(row[index]);
                    padding = 0;
                }
                padding += Math.max(0, widths[index] - row[index].length()) + 2;
            }
            text.append('\n');
        }
        return text.toString();
    }
}
