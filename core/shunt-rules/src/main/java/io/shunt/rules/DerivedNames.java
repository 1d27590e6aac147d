package io.shunt.rules;

import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the shorter names that a {@code party} item also stands for, as "Derived names" in docs/matching-specification.md defines. */
final class DerivedNames {
    static final Pattern ALIAS_MARKER = Pattern.compile("(?i)[ \u00A0(\\[,]"
            + "(?:[afn][./]?k[./]?a|d[./]?b[./]?a|t/a|(?:also |formerly |now )?known as|formerly|(?:trading|doing business) as|alias)"
            + "[.:\\h]");

    private static final String BRACKETED = "[(\\[（]([^()\\[\\]（）]*)[)\\]）]";
    private static final Pattern BRACKETS = Pattern.compile(BRACKETED);
    private static final Pattern TRAILING_BRACKETS = Pattern.compile(BRACKETED + "[\\h.]*\\z");
    private static final Pattern ARTICLE = Pattern.compile("(?i)^\\h*the\\h|,\\h*the\\h*\\z");
    private static final Pattern COMMA = Pattern.compile("[,，]");

    /** Most names have none of these, and need no pattern. */
    private static final String PUNCTUATION = "([（,，/／";

    private DerivedNames() {}

    /** {@code name} is an item or one of its parts. */
    static void forEachName(String name, BiConsumer<String, NameScope> action) {
        String[] aliases = ALIAS_MARKER.split(name, -1);
        if (aliases.length == 1
                && !ItemParts.containsAny(name, PUNCTUATION)
                && !ARTICLE.matcher(name).lookingAt()) {
            return;
        }
        Stream.of(aliases)
                .flatMap(alias -> Stream.of(alias, removeBrackets(alias)))
                .flatMap(alias -> Stream.of(alias, ARTICLE.matcher(alias).replaceAll("")))
                .distinct()
                .filter(shortName -> !shortName.equals(name) && ItemParts.isName(shortName))
                .forEach(shortName -> action.accept(
                        shortName, ItemParts.hasSeveralWords(shortName) ? NameScope.TOKENS : NameScope.WHOLE_NAME));
        listFragments(name)
                .filter(fragment ->
                        !fragment.equals(name) && ItemParts.isName(fragment) && !ItemParts.isCountry(fragment))
                .forEach(fragment -> action.accept(fragment, NameScope.WHOLE_NAME));
    }

    /** "SC (Dalian) Industry and Trade" does not ban every "Industry and Trade". */
    private static String removeBrackets(String name) {
        Matcher brackets = BRACKETS.matcher(name);
        return brackets.find() && ItemParts.isName(name.substring(0, brackets.start()))
                ? brackets.replaceAll(".")
                : name;
    }

    /** Each of these texts may be a further name, or only a qualifier such as a city. */
    private static Stream<String> listFragments(String name) {
        Matcher brackets = TRAILING_BRACKETS.matcher(name);
        return Stream.of(
                        ItemParts.splitSides(name),
                        Stream.of(BRACKETS.matcher(name).replaceAll(".")),
                        COMMA.splitAsStream(name).filter(DerivedNames::hasLegalForm),
                        Stream.ofNullable(brackets.find() ? brackets.group(1) : null))
                .flatMap(fragments -> fragments);
    }

    private static boolean hasLegalForm(String text) {
        NormalizedText name = ItemParts.getPlainReading(text);
        return LegalForms.ALL.getCore(name).length() < name.length() && !LegalForms.hasOnlyForms(text);
    }
}
