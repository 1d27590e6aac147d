package io.shunt.checker;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UCharacterCategory;
import com.ibm.icu.lang.UScript;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.SpoofChecker;
import com.ibm.icu.text.UnicodeSet;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The two ways to fold text that shunt-rules/README.md defines. Folded text has letters, digits, a
 * space for whitespace, and a comma, an ampersand or a period for punctuation.
 */
final class Reading {
    static final Reading PLAIN = new Reading(/* isVisual= */ false);
    static final Reading VISUAL = new Reading(/* isVisual= */ true);

    static final UnicodeSet WHITESPACE = new UnicodeSet("[[:Z:]\\u0009-\\u000D\\u0085]").freeze();
    static final UnicodeSet INVISIBLE = new UnicodeSet("[:Default_Ignorable_Code_Point:]").freeze();

    private static final UnicodeSet DROPPED = new UnicodeSet("[[:M:]\\u0640]").freeze();
    private static final UnicodeSet APOSTROPHES = new UnicodeSet(0x2B9, 0x2BF).freeze();
    private static final UnicodeSet ALPHANUMERIC = new UnicodeSet("[[:L:][:Nd:][:Nl:]]").freeze();
    private static final UnicodeSet COMMAS = new UnicodeSet("[,\\u060C\\u3001]").freeze();
    private static final UnicodeSet HIRAGANA = new UnicodeSet(0x3041, 0x3096).freeze();
    private static final Pattern LATIN_VARIANT_NAME =
            Pattern.compile("LATIN SMALL LETTER ([A-Z]) WITH .*|LATIN LETTER SMALL CAPITAL ([A-Z])");
    private static final Map<Integer, String> REPLACEMENTS = Stream.of(
                    "ßss", "æae", "œoe", "þth", "ðd", "ŋn", "ĸk", "əe", "\u0629\u0647", "\u06C3\u0647", "\u0671\u0627")
            .collect(Collectors.toMap(pair -> pair.codePointAt(0), pair -> pair.substring(1)));
    private static final SpoofChecker CONFUSABLES = new SpoofChecker.Builder().build();

    private final boolean isVisual;
    private final Map<Integer, String> foldedByCodePoint = new ConcurrentHashMap<>();

    private Reading(boolean isVisual) {
        this.isVisual = isVisual;
    }

    String foldText(String source) {
        var folded = new StringBuilder();
        source.codePoints()
                .forEach(codePoint -> folded.append(foldedByCodePoint.computeIfAbsent(codePoint, this::foldCodePoint)));
        return folded.toString();
    }

    private String foldCodePoint(int codePoint) {
        if (DROPPED.contains(codePoint)) {
            return "";
        }
        if (WHITESPACE.contains(codePoint)) {
            return " ";
        }
        if (INVISIBLE.contains(codePoint) || APOSTROPHES.contains(codePoint)) {
            return ".";
        }
        String parts = Normalizer2.getNFKDInstance().normalize(Character.toString(codePoint));
        boolean isDecomposed = !parts.equals(Character.toString(codePoint));
        if (isDecomposed && ALPHANUMERIC.contains(codePoint)) {
            return foldParts(parts);
        }
        if (isDecomposed && UCharacter.getType(codePoint) == UCharacterCategory.OTHER_NUMBER) {
            return "." + foldParts(parts) + ".";
        }
        if (UCharacter.isDigit(codePoint)) {
            return Integer.toString(UCharacter.digit(codePoint));
        }
        if (ALPHANUMERIC.contains(codePoint)) {
            String letter = foldLetter(codePoint);
            return UScript.breaksBetweenLetters(UScript.getScript(codePoint)) ? "." + letter + "." : letter;
        }
        if (codePoint == '&') {
            return isVisual ? "&and." : "&";
        }
        if (isVisual && (ALPHANUMERIC.containsSome(parts) || parts.contains("&"))) {
            return "." + foldParts(parts) + ".";
        }
        return COMMAS.containsSome(parts) ? "," : parts.contains("&") ? "&" : ".";
    }

    private String foldParts(String parts) {
        return parts.codePoints().mapToObj(this::foldCodePoint).collect(Collectors.joining());
    }

    private String foldLetter(int letter) {
        return findLookAlike(letter)
                .filter(lookAlike -> isVisual && lookAlike < 128)
                .map(Reading::toLowerCase)
                .orElseGet(() -> getBaseLetter(letter));
    }

    private static String getBaseLetter(int letter) {
        String base = replaceVariant(UCharacter.toLowerCase(UCharacter.toUpperCase(letter)));
        int upperCase = UCharacter.toUpperCase(base.codePointAt(0));
        return findLookAlike(upperCase)
                .map(lookAlike -> lookAlike == 'l' && UCharacter.isUpperCase(upperCase) ? "i" : toLowerCase(lookAlike))
                .orElse(base);
    }

    private static String toLowerCase(int letter) {
        return Character.toString(UCharacter.toLowerCase(letter));
    }

    private static String replaceVariant(int letter) {
        Matcher name = LATIN_VARIANT_NAME.matcher(Objects.requireNonNullElse(UCharacter.getName(letter), ""));
        if (name.matches()) {
            return name.replaceFirst("$1$2").toLowerCase(Locale.ROOT);
        }
        return REPLACEMENTS.getOrDefault(
                letter, Character.toString(HIRAGANA.contains(letter) ? letter + 'ア' - 'あ' : letter));
    }

    private static Optional<Integer> findLookAlike(int letter) {
        if (letter < 128 || UScript.getScript(letter) == UScript.THAI) {
            return Optional.empty();
        }
        int[] skeleton =
                CONFUSABLES.getSkeleton(Character.toString(letter)).codePoints().toArray();
        return skeleton.length == 1 && UCharacter.isLetter(skeleton[0]) ? Optional.of(skeleton[0]) : Optional.empty();
    }
}
