package io.shunt.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A range of a name in brackets or quotes, as "Derived names" in docs/matching-specification.md defines it. */
record Aside(int start, int end, String content, boolean isQuoted) {
    private static final String OPENING_BRACKETS = "([{<（［｛【〔〈《「『";
    private static final String CLOSING_BRACKETS = ")]}>）］｝】〕〉》」』";
    private static final List<Pattern> QUOTATIONS = List.of(
            Pattern.compile("[\"＂„“”«»]+([^\"＂„“”«»]+)[\"＂„“”«»]+"),
            Pattern.compile("(?<![\\p{N}\\p{L}])[\"＂„“”«»]+([^\"＂„“”«»]+)\\z"),
            Pattern.compile("(?<![\\p{N}\\p{L}])['‚‘’‹›]+([^'‚‘’‹›]+)['‚‘’‹›]++(?![\\p{N}\\p{L}])"));

    static List<Aside> findAll(String name) {
        List<Aside> asides = new ArrayList<>();
        for (int index = 0; index < name.length(); ) {
            Aside aside = OPENING_BRACKETS.indexOf(name.charAt(index)) >= 0
                    ? readBrackets(name, index)
                    : readQuotation(name, index);
            if (aside != null) {
                asides.add(aside);
            }
            index = aside == null ? index + 1 : aside.end;
        }
        return asides;
    }

    /** Returns {@code name} with a period instead of each aside. */
    static String removeAll(String name) {
        var rest = new StringBuilder(name);
        findAll(name).reversed().forEach(aside -> rest.replace(aside.start, aside.end, "."));
        return rest.toString();
    }

    private static Aside readBrackets(String name, int start) {
        boolean isNested = false;
        for (int index = start + 1; index < name.length(); index++) {
            if (CLOSING_BRACKETS.indexOf(name.charAt(index)) < 0) {
                isNested |= OPENING_BRACKETS.indexOf(name.charAt(index)) >= 0;
            } else if (isNested) {
                isNested = false;
            } else {
                return new Aside(start, index + 1, name.substring(start + 1, index), false);
            }
        }
        return new Aside(start, name.length(), name.substring(start + 1), false);
    }

    private static @Nullable Aside readQuotation(String name, int start) {
        for (Pattern quotation : QUOTATIONS) {
            Matcher match = quotation.matcher(name).useTransparentBounds(true).region(start, name.length());
            if (match.lookingAt()) {
                return new Aside(start, match.end(), match.group(1), true);
            }
        }
        return null;
    }
}
