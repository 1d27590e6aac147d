package io.shunt.rules;

import java.util.List;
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

    private static final int MIN_SEPARATE_NAME_LENGTH = 5;

    private DerivedNames() {}

    /** {@code name} is an item or one of its parts. */
    static void forEachName(String name, MatchingVersion version, BiConsumer<String, NameScope> action) {
        if (version.isAtLeast(MatchingVersion.V6)) {
            listSeparatedNames(name).forEach(section -> action.accept(section, NameScope.WHOLE_NAME));
        }
        boolean mayHaveAliases = mayHaveAliasMarker(name);
        if (mayHaveAliases || mayHaveAside(name) || mayHaveArticle(name)) {
            Stream.of(mayHaveAliases ? ALIAS_MARKER.split(name, -1) : new String[] {name})
                    .flatMap(alias -> Stream.of(alias, removeAsides(alias)))
                    .flatMap(alias -> Stream.of(alias, ARTICLE.matcher(alias).replaceAll("")))
                    .distinct()
                    .filter(shortName -> !shortName.equals(name) && ItemParts.isName(shortName))
                    .forEach(shortName -> action.accept(
                            shortName, ItemParts.hasSeveralWords(shortName) ? NameScope.TOKENS : NameScope.WHOLE_NAME));
        }
        if (!mayHaveAside(name) && !ItemParts.containsAny(name, ",，/／")) {
            return;
        }
        listFragments(name)
                .filter(fragment ->
                        !fragment.equals(name) && ItemParts.isName(fragment) && !ItemParts.isCountry(fragment))
                .forEach(fragment -> action.accept(fragment, NameScope.WHOLE_NAME));
    }

    /** The initials of a legal form, as in "S. de R.L.", belong to no person. */
    static void addWithoutInitials(String name, BiConsumer<String, NameScope> action) {
        String shortened = MiddleInitials.removeInitials(name);
        if (shortened.length() < name.length()
                && ItemParts.isName(shortened)
                && countFormLetters(shortened) == countFormLetters(name)) {
            boolean isSpecific = ItemParts.hasSeveralWords(shortened) && !hasOnlyCommonWords(getCore(shortened));
            action.accept(shortened, isSpecific ? NameScope.TOKENS : NameScope.WHOLE_NAME);
        }
    }

    /** "Velmatek, Quorvane" may be two names, whereas the case of "TARVELLI, Osvin" shows one. */
    private static List<String> listSeparatedNames(String name) {
        String[] sections = ItemParts.splitList(name);
        if (sections.length == 1
                || (sections.length == 2
                        && ItemParts.containsAny(name, ",，")
                        && !hasLowerCase(sections[0])
                        && hasLowerCase(sections[1]))) {
            return List.of();
        }
        List<String> names = Stream.of(sections)
                .map(String::strip)
                .filter(DerivedNames::mayBeSeparateName)
                .toList();
        return names.size() > 1 ? names : List.of();
    }

    private static boolean hasLowerCase(String text) {
        return text.codePoints().anyMatch(Character::isLowerCase);
    }

    private static boolean mayBeSeparateName(String section) {
        String core = getCore(section);
        return NormalizedText.countLetters(core, 0, core.length()) >= MIN_SEPARATE_NAME_LENGTH
                && ItemParts.isName(section)
                && !LegalForms.hasOnlyForms(section)
                && !ItemParts.isCountry(section)
                && !hasOnlyCommonWords(core)
                && !Addressing.isSuffix(core);
    }

    /** Returns whether each word of {@code phrase} is an organization word or in a word group. */
    static boolean hasOnlyCommonWords(String phrase) {
        return Stream.of(phrase.split(" ", -1))
                .allMatch(word -> PersonalNames.ORGANIZATION_WORDS.contains(word) || WordVariants.isCommonWord(word));
    }

    private static String getCore(String name) {
        return LegalForms.ALL.getCore(ItemParts.getPlainReading(name));
    }

    private static int countFormLetters(String name) {
        String core = getCore(name);
        return ItemParts.getPlainReading(name).countLetters(0) - NormalizedText.countLetters(core, 0, core.length());
    }

    /** The tests of this kind spare most names the patterns, which would take most of the time to index them. */
    private static boolean mayHaveAside(String name) {
        for (int index = 0; index < name.length(); index++) {
            char character = name.charAt(index);
            // An apostrophe inside a word opens nothing.
            boolean isApostrophe = character == '\'' && index > 0 && Character.isLetter(name.charAt(index - 1));
            if (!Character.isLetterOrDigit(character) && !isApostrophe && " .,-&/".indexOf(character) < 0) {
                return true;
            }
        }
        return false;
    }

    /** Any horizontal whitespace but a space makes {@link #mayHaveAside} true. */
    private static boolean mayHaveArticle(String name) {
        String text = name.strip();
        return text.regionMatches(true, 0, "the ", 0, 4) || text.regionMatches(true, text.length() - 3, "the", 0, 3);
    }

    /** Tests the first two letters of each word, which is several times faster than {@link #ALIAS_MARKER}. */
    static boolean mayHaveAliasMarker(String name) {
        for (int index = 1; index + 2 < name.length(); index++) {
            if (!Character.isLetter(name.charAt(index - 1)) && mayStartAliasMarker(name, index)) {
                return true;
            }
        }
        return false;
    }

    private static boolean mayStartAliasMarker(String name, int start) {
        char second = Character.toLowerCase(name.charAt(start + 1));
        return switch (Character.toLowerCase(name.charAt(start))) {
            case 'a', 'f', 'n', 'd' ->
                "kb./".indexOf(second) >= 0
                        || name.regionMatches(true, start, "alias", 0, 5)
                        || name.regionMatches(true, start, "formerly", 0, 8)
                        || name.regionMatches(true, start, "doing", 0, 5);
            case 'k' -> second == 'n';
            case 't' -> second == '/' || name.regionMatches(true, start, "trading as", 0, 10);
            default -> false;
        };
    }

    /**
     * "SC (Dalian) Industry and Trade" does not ban every "Industry and Trade". Between a legal form and quotes stands the kind
     * of a business, so "JSC Commercial Bank 'Velma'" does not ban every "Commercial Bank".
     */
    private static String removeAsides(String name) {
        Matcher aside = ASIDE.matcher(name);
        if (!aside.find()) {
            return name;
        }
        String head = name.substring(0, aside.start());
        NormalizedText reading = ItemParts.getPlainReading(head);
        boolean isQuoted = aside.group(1) == null;
        return ItemParts.isName(head)
                        && !LegalForms.hasOnlyForms(head)
                        && !(isQuoted
                                && LegalForms.ALL
                                                .findStarts(reading, reading.length())
                                                .cardinality()
                                        > 1)
                ? aside.replaceAll(".")
                : name;
    }

    /** Each of these texts may be a further name, or only a qualifier such as a city. */
    private static Stream<String> listFragments(String name) {
        List<MatchResult> asides =
                mayHaveAside(name) ? ASIDE.matcher(name).results().toList() : List.of();
        return Stream.of(
                        ItemParts.splitSides(name),
                        asides.isEmpty()
                                ? Stream.<String>empty()
                                : Stream.of(ASIDE.matcher(name).replaceAll(".")),
                        COMMA.splitAsStream(name).filter(DerivedNames::hasLegalForm),
                        asides.stream().flatMap(aside -> listAsideNames(name, aside)))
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
