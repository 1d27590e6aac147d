package io.shunt.rules;

import com.ibm.icu.util.ULocale;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the names or keywords in a list item that may hold several, as "Parts of an item" in docs/matching-specification.md defines. */
final class ItemParts {
    private static final String SEPARATORS = "|｜/／";
    /** These may separate the items of a list that a program has sent as one. */
    private static final String LIST_SEPARATORS = ",，;；、•\t\n\r";

    private static final Pattern LIST_SEPARATOR = Pattern.compile("[" + LIST_SEPARATORS + "]");
    private static final int MIN_SEPARATE_KEYWORD_LENGTH = 3;
    private static final Pattern BAR = Pattern.compile("[|｜]");

    /**
     * A slash, unless it is in parentheses, between two digits or between two single letters. A lookbehind steps back by code points
     * only if a literal supplementary character follows in the pattern, so it ends with zero repetitions of one.
     */
    private static final Pattern SLASH = Pattern.compile(
            "(?!(?<=\\p{Nd}).\\p{Nd}|(?<=\\p{LC})(?<![\\p{L}\\p{M}]\\p{LC}).\\p{LC}(?![\\p{L}\\p{M}]))[/／](?![^(（]*[)）])𠀀{0}");

    /** These often follow a slash inside one name. */
    private static final AffixTrie TRADE_WORDS =
            new AffixTrie(Stream.of("import", "export", "offshore"), AffixTrie.FORWARD);

    /** Loaded on first use, because few catalogs need ICU's names of regions. */
    private static final class Countries {
        private static final Set<String> NAMES = Stream.concat(
                        Stream.of("UK", "U.K.", "US", "U.S.", "USA", "U.S.A.", "UAE", "U.A.E.", "Hong Kong", "Turkey"),
                        Stream.of(Locale.getISOCountries())
                                .map(code -> ULocale.getDisplayCountry("und_" + code, ULocale.ENGLISH)))
                .map(name -> name.toLowerCase(Locale.ROOT))
                .collect(Collectors.toUnmodifiableSet());
    }

    private ItemParts() {}

    static List<String> splitItem(RuleField field, String item) {
        if (!containsAny(item, SEPARATORS)) {
            return Collections.emptyList();
        }
        List<String> parts = new ArrayList<>();
        for (String part : BAR.split(item, -1)) {
            if (part.length() < item.length() && (field != RuleField.PARTY || isName(part))) {
                parts.add(part);
            }
            if (field == RuleField.PARTY) {
                addSides(SLASH.split(part, -1), parts);
            }
        }
        return List.copyOf(parts);
    }

    static String[] splitList(String item) {
        return containsAny(item, LIST_SEPARATORS) ? LIST_SEPARATOR.split(item, -1) : new String[] {item};
    }

    /** "ivory, rhino horn" may be two keywords, but "Horses, live" is one, so each matches only as a whole description. */
    static List<String> listSeparatedKeywords(String item) {
        if (!containsAny(item, LIST_SEPARATORS + "/／")) {
            return List.of();
        }
        List<String> keywords = Stream.of(splitList(item))
                .flatMap(ItemParts::splitSides)
                .filter(text -> getPlainReading(text).countLetters(0) >= MIN_SEPARATE_KEYWORD_LENGTH)
                .toList();
        return keywords.size() > 1 ? keywords : List.of();
    }

    static Stream<String> splitSides(String name) {
        return containsAny(name, "/／") ? SLASH.splitAsStream(name) : Stream.of(name);
    }

    /** Compares the text as written, because the readings of "Ma Li" and "M. Ali" would match Mali. */
    static boolean isCountry(String side) {
        return Countries.NAMES.contains(side.toLowerCase(Locale.ROOT));
    }

    static boolean containsAny(String item, String characters) {
        for (int index = 0; index < characters.length(); index++) {
            if (item.indexOf(characters.charAt(index)) >= 0) {
                return true;
            }
        }
        return false;
    }

    /** One word after a longer name belongs to it: "Dov Liberation Party/Front" does not ban "Front". So does a country after a legal form. */
    private static void addSides(String[] sides, List<String> parts) {
        for (int index = 0; sides.length > 1 && index < sides.length; index++) {
            String side = sides[index];
            String previous = index == 0 ? "" : sides[index - 1];
            boolean followsForm = hasTrailingForm(previous);
            if (isName(side)
                    && !(followsForm && isCountry(side))
                    && (countTokens(getPlainReading(previous)) <= 2
                            || followsForm
                            || CharacterFolding.isWhitespace(previous.charAt(previous.length() - 1))
                            || CharacterFolding.isWhitespace(side.charAt(0))
                            || hasSeveralWords(side))) {
                parts.add(side);
            }
        }
    }

    /** "Velmatek NV/SA" does not ban every SA. */
    static boolean isName(String part) {
        NormalizedText name = getPlainReading(part);
        String core = LegalForms.ALL.getCore(name);
        return name.toString().codePoints().count() > 1 && !LegalForms.ALL.isForm(core) && !TRADE_WORDS.hasEntry(core);
    }

    private static boolean hasTrailingForm(String side) {
        NormalizedText name = getPlainReading(side);
        return countTokens(name) > 1 && LegalForms.ALL.findEnds(name).cardinality() > 1;
    }

    /** Legal forms do not count. */
    static boolean hasSeveralWords(String name) {
        String phrase = LegalForms.ALL.getCore(getPlainReading(name));
        return phrase.indexOf(NormalizedText.HARD_GAP) >= 0
                || phrase.codePoints().filter(CharacterFolding::isUnspaced).count() > 2;
    }

    private static long countTokens(NormalizedText text) {
        return 1
                + text.toString()
                        .chars()
                        .filter(character -> NormalizedText.isGap((char) character))
                        .count();
    }

    static NormalizedText getPlainReading(String text) {
        return NormalizedText.createReadings(text)[0];
    }
}
