package io.shunt.workload.generator;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Synthetic field values in two disjoint sets: listed values, which the generated catalog names, and unlisted values,
 * which it never names alone. A scan of unlisted values is therefore clear under any skew, without running a matcher.
 */
final class Vocabulary {
    /** Unlisted weights are uniform from 1 to this value. */
    static final int MAX_UNLISTED_WEIGHT_G = 30_000;

    static final int MAX_UNLISTED_VALUE_CENTS = 500_000;

    private static final String CONSONANTS = "dbfghjklmnprstvz";
    private static final String VOWELS = "oaeiu";
    /** The smallest index whose word has three syllables. */
    private static final int LONG_WORD_INDEX = 80 + 80 * 80;

    private static final List<String> TRADES = List.of(
            "Trading",
            "Shipping",
            "Industries",
            "Export",
            "Logistics",
            "Tools",
            "Electronics",
            "Marine Services",
            "Import Export",
            "Textiles",
            "Petroleum",
            "Engineering",
            "General Trading",
            "Machinery",
            "Foods",
            "Air");
    private static final List<String> LEGAL_FORMS = List.of("Ltd", "LLC", "S.A.", "GmbH", "Inc.", "d.o.o.", "SAS");
    private static final Pattern ADDED_LEGAL_FORM = Pattern.compile(
            LEGAL_FORMS.stream().map(Pattern::quote).collect(Collectors.joining("|", "(?i)^OOO |, (", ")$")));
    private static final List<String> GOODS = List.of(
            "spare parts",
            "carved figures",
            "cotton shirts",
            "printed books",
            "kitchen tools",
            "cables, adapters",
            "toys",
            "samples",
            "ceramic tiles",
            "phone cases",
            "running shoes",
            "dried fruit");
    private static final List<String> LISTED_COUNTRIES = Stream.of(Locale.getISOCountries())
            .filter(code -> code.hashCode() % 8 == 0)
            .toList();
    private static final List<String> UNLISTED_COUNTRIES = Stream.of(Locale.getISOCountries())
            .filter(code -> !LISTED_COUNTRIES.contains(code))
            .toList();

    private Vocabulary() {}

    /** Returns a distinct word for each index. The first are as short as "dox". No legal form has these endings. */
    static String getListedWord(int index) {
        return createWord(index / 4).append("xzqj".charAt(index % 4)).toString();
    }

    /** Returns a shipper's name without its legal form. One in eight has a listed word as its prefix. */
    static String getShipperName(int key) {
        String word = key % 8 == 7 ? getListedWord(key / 8) + "er" : createLongWord(key, "nls");
        return capitalize(word) + " " + getTrade(key);
    }

    static String getConsigneeName(int key) {
        String word = capitalize(createLongWord(key, "mt"));
        return (key % 16 == 5 ? addDiacritics(word) : word) + " " + getTrade(key / 3);
    }

    static String getDescription(int key) {
        return createLongWord(key, "dp") + " " + getGoods(key);
    }

    static String getGoods(int index) {
        return getItem(GOODS, index);
    }

    static String getTrade(int index) {
        return getItem(TRADES, index);
    }

    static String getLegalForm(int index) {
        return getItem(LEGAL_FORMS, index);
    }

    /** Returns the name of a party rule without the legal forms that {@link RuleGenerator} adds. */
    static String removeLegalForms(String name) {
        return ADDED_LEGAL_FORM.matcher(name).replaceAll("");
    }

    static String getListedCountry(int index) {
        return getItem(LISTED_COUNTRIES, index);
    }

    static String getUnlistedCountry(int index) {
        return getItem(UNLISTED_COUNTRIES, index);
    }

    /** Returns 6 digits, with a heading below 50 and an even subheading. */
    static String getUnlistedHsCode(int index) {
        return createHsHeading(index, 1) + formatTwoDigits(index / 97 % 50 * 2);
    }

    /** Returns 6 digits, with a heading that unlisted codes share and an odd subheading. */
    static String getListedHsCode(int index) {
        return createHsHeading(index, 1) + formatTwoDigits(index / 97 % 50 * 2 + 1);
    }

    /** Returns 4 digits, with a heading of 50 or more. */
    static String getListedHsHeading(int index) {
        return createHsHeading(index, 50);
    }

    static String getUnNumber(int index, boolean isListed) {
        return "UN" + (1000 + index % 1250 * 2 + (isListed ? 0 : 1));
    }

    static String capitalize(String word) {
        return Character.toUpperCase(word.charAt(0)) + word.substring(1);
    }

    static String addDiacritics(String text) {
        return text.replace('e', 'é').replace('a', 'á');
    }

    static String formatTwoDigits(int number) {
        return (number < 10 ? "0" : "") + number;
    }

    private static String createHsHeading(int index, int firstHeading) {
        return formatTwoDigits(1 + index % 97) + formatTwoDigits(firstHeading + index % 49);
    }

    /** Each kind of word has its own {@code endings}, so no two kinds share a word. */
    private static String createLongWord(int index, String endings) {
        return createWord(LONG_WORD_INDEX + index)
                .append(endings.charAt(index % endings.length()))
                .toString();
    }

    /** Writes {@code index} in bijective numeration, with syllables as digits. */
    private static StringBuilder createWord(int index) {
        int syllableCount = CONSONANTS.length() * VOWELS.length();
        var word = new StringBuilder();
        for (int rest = index; rest >= 0; rest = rest / syllableCount - 1) {
            word.append(CONSONANTS.charAt(rest % CONSONANTS.length())).append(VOWELS.charAt(rest % VOWELS.length()));
        }
        return word;
    }

    private static String getItem(List<String> items, int index) {
        return items.get(index % items.size());
    }
}
