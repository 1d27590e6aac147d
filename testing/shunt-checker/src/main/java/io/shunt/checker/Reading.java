package io.shunt.checker;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UCharacterCategory;
import com.ibm.icu.lang.UScript;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.SpoofChecker;
import com.ibm.icu.text.Transliterator;
import com.ibm.icu.text.UnicodeSet;
import java.util.BitSet;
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
 * The two ways to fold text that docs/matching-specification.md defines. Folded text has letters, digits, a
 * space for whitespace, and for punctuation a comma, a hyphen (any other delimiter), an ampersand or a period.
 */
final class Reading {
    static final Reading PLAIN = new Reading(/* isVisual= */ false);
    static final Reading VISUAL = new Reading(/* isVisual= */ true);

    static final UnicodeSet WHITESPACE = new UnicodeSet("[[:Z:]\\u0009-\\u000D\\u0085]").freeze();
    static final UnicodeSet INVISIBLE = new UnicodeSet("[:Default_Ignorable_Code_Point:]").freeze();

    private static final int LONG_VOWEL_MARK = 0x30FC;
    private static final UnicodeSet DROPPED = new UnicodeSet("[[:M:]\\u0640]").freeze();
    private static final UnicodeSet APOSTROPHES = new UnicodeSet(0x2B9, 0x2BF).freeze();
    private static final UnicodeSet ALPHANUMERIC = new UnicodeSet("[[:L:][:Nd:][:Nl:]]").freeze();
    private static final UnicodeSet COMMAS = new UnicodeSet("[,\\u055D\\u060C\\u07F8\\u1363\\u1802\\u3001]").freeze();
    private static final UnicodeSet DELIMITERS = new UnicodeSet("[[:P:]-[.\\&]]").freeze();
    static final UnicodeSet DASHES = new UnicodeSet("[:Dash:]").freeze();
    static final UnicodeSet CASELESS_LETTERS = new UnicodeSet("[[:Lo:]-[:sc=Latin:]]").freeze();
    private static final UnicodeSet KANA = new UnicodeSet("[[:Lo:]&[[:sc=Hiragana:][:sc=Katakana:]]]").freeze();
    // The tests for a character outside ASCII change no match, and spare most text the alternatives.
    private static final Pattern KOREAN_FORM_EDGE = Pattern.compile(
            "(?=\\P{ASCII})(?=%1$s)|(?<=\\P{ASCII})(?<=%1$s)".formatted(WordLists.toRegex(WordLists.KOREAN_FORMS)));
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

    static boolean isUnspaced(int codePoint) {
        var scripts = new BitSet();
        UScript.getScriptExtensions(codePoint, scripts);
        return scripts.stream().allMatch(UScript::breaksBetweenLetters);
    }

    String foldText(String source) {
        var folded = new StringBuilder();
        int neighbor = ' ';
        for (int codePoint :
                KOREAN_FORM_EDGE.matcher(source).replaceAll(".").codePoints().toArray()) {
            boolean isLongVowelMark = isVisual && KANA.contains(neighbor) && DASHES.contains(codePoint);
            String replacement = foldedByCodePoint.computeIfAbsent(
                    isLongVowelMark ? LONG_VOWEL_MARK : codePoint, this::foldCodePoint);
            if (!replacement.isEmpty()) {
                if (CASELESS_LETTERS.contains(neighbor) != CASELESS_LETTERS.contains(codePoint)) {
                    folded.append('.');
                }
                folded.append(replacement);
                neighbor = codePoint;
            }
        }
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
            return isUnspaced(codePoint) ? "." + letter + "." : letter;
        }
        if (codePoint == '&') {
            return isVisual ? "&and." : "&";
        }
        if (isVisual && (ALPHANUMERIC.containsSome(parts) || parts.contains("&"))) {
            return "." + foldParts(parts) + ".";
        }
        if (DELIMITERS.contains(parts)) {
            return COMMAS.contains(parts) ? "," : "-";
        }
        return parts.contains("&") ? "&" : ".";
    }

    private String foldParts(String parts) {
        return parts.codePoints().mapToObj(this::foldCodePoint).collect(Collectors.joining());
    }

    private String foldLetter(int letter) {
        if (!isVisual) {
            return getBaseLetter(letter);
        }
        int lookAlike = findLookAlike(letter).orElse(letter);
        if (UCharacter.toLowerCase(lookAlike) < 128) {
            return toLowerCase(lookAlike);
        }
        return getBaseLetter(UScript.getScript(letter) == UScript.HAN ? lookAlike : letter);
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
        if (UScript.getScript(letter) == UScript.HAN) {
            return Transliterator.getInstance("Hant-Hans").transliterate(Character.toString(letter));
        }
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
