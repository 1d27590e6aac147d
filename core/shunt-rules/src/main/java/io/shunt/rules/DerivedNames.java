package io.shunt.rules;

import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the shorter names that a {@code party} item also stands for, as "Derived names" in docs/matching-specification.md defines. */
final class DerivedNames {
    static final Pattern ALIAS_MARKER = Pattern.compile("(?i)[ \u00A0(\\[,]"
            + "(?:[afn][./]?k[./]?a|d[./]?b[./]?a|t/a|(?:also |formerly |now )?known as|formerly|(?:trading|doing business) as|alias)"
            + "[.:\\h]");

    /** Group 1 is the text in brackets, which may hold further ones. Groups 2 and 3 are text in quotes. */
    private static final Pattern ASIDE = Pattern.compile("""
            (?x) [OPEN] ((?: [^OPENCLOSE]++ | [OPEN][^OPENCLOSE]*+[CLOSE]? )*+) (?:[CLOSE]|\\z)
            | (?: (?<![\\p{L}\\p{N}]) | (?=[QUOTE]++[^QUOTE]++[QUOTE]) ) [QUOTE]++ ([^QUOTE]++) [QUOTE]*+
            | (?<![\\p{L}\\p{N}]) [SINGLE]++ ([^SINGLE]++) [SINGLE]++ (?![\\p{L}\\p{N}])
            """.replace("OPEN", "(\\[{<（［｛【〔〈《「『")
            .replace("CLOSE", ")\\]}>）］｝】〕〉》」』")
            .replace("QUOTE", "\"“”„«»＂")
            .replace("SINGLE", "'‘’‚‹›"));

    private static final Pattern FINAL_PERIODS = Pattern.compile("[\\h.]*");
    private static final Pattern ARTICLE = Pattern.compile("(?i)^\\h*the\\h|,\\h*the\\h*\\z");
    private static final Pattern COMMA = Pattern.compile("[,，]");

    private DerivedNames() {}

    /** {@code name} is an item or one of its parts. */
    static void forEachName(String name, BiConsumer<String, NameScope> action) {
        String[] aliases = ALIAS_MARKER.split(name, -1);
        if (aliases.length == 1
                && name.chars().allMatch(DerivedNames::isOrdinary)
                && !ARTICLE.matcher(name).lookingAt()) {
            return;
        }
        Stream.of(aliases)
                .flatMap(alias -> Stream.of(alias, removeAsides(alias)))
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

    /** Most names have no other characters, and need no pattern. */
    private static boolean isOrdinary(int character) {
        return Character.isLetterOrDigit(character) || " .-&".indexOf(character) >= 0;
    }

    /** "SC (Dalian) Industry and Trade" does not ban every "Industry and Trade". */
    private static String removeAsides(String name) {
        Matcher aside = ASIDE.matcher(name);
        return aside.find() && ItemParts.isName(name.substring(0, aside.start())) ? aside.replaceAll(".") : name;
    }

    /** Each of these texts may be a further name, or only a qualifier such as a city. */
    private static Stream<String> listFragments(String name) {
        return Stream.of(
                        ItemParts.splitSides(name),
                        Stream.of(ASIDE.matcher(name).replaceAll(".")),
                        COMMA.splitAsStream(name).filter(DerivedNames::hasLegalForm),
                        ASIDE.matcher(name).results().flatMap(aside -> listAsideNames(name, aside)))
                .flatMap(fragments -> fragments);
    }

    private static Stream<String> listAsideNames(String name, MatchResult aside) {
        boolean isTrailing = FINAL_PERIODS.matcher(name.substring(aside.end())).matches();
        return Stream.of(isTrailing ? aside.group(1) : null, aside.group(2), aside.group(3))
                .filter(Objects::nonNull);
    }

    private static boolean hasLegalForm(String text) {
        NormalizedText name = ItemParts.getPlainReading(text);
        return LegalForms.ALL.getCore(name).length() < name.length() && !LegalForms.hasOnlyForms(text);
    }
}
