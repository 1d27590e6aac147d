package io.shunt.rules;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UScript;
import com.ibm.icu.text.SpoofChecker;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Maps a decomposed letter to the lower-case one that stands for its variants and look-alikes. */
final class Letters {
    private static final int ASCII_LIMIT = 0x80;
    private static final SpoofChecker CONFUSABLES = new SpoofChecker.Builder().build();

    /** Unicode decomposes neither a stroke, a hook nor a small capital, so only the name tells the base letter. */
    private static final Pattern LATIN_VARIANT_NAME =
            Pattern.compile("LATIN (?:SMALL LETTER ([A-Z]) WITH .*|LETTER SMALL CAPITAL ([A-Z]))");

    private Letters() {}

    /** Returns the same letters for both cases of {@code letter}. */
    static String getBaseLetter(int letter) {
        String lowerCase = Character.toString(letter).toUpperCase(Locale.ROOT).toLowerCase(Locale.ROOT);
        var base = new StringBuilder();
        replaceVariant(lowerCase).codePoints().forEach(part -> base.appendCodePoint(foldByCapitalShape(part)));
        return base.toString();
    }

    /** Returns the ASCII letter that {@code letter} looks like in its own case, or else its base letter. */
    static String getVisualLetter(int letter) {
        int lookAlike = getLookAlike(letter);
        if (lookAlike < ASCII_LIMIT) {
            return Character.toString(Character.toLowerCase(lookAlike));
        }
        // Two ideographs that look alike can have different simplified forms.
        return getBaseLetter(UScript.getScript(letter) == UScript.HAN ? lookAlike : letter);
    }

    private static String replaceVariant(String letter) {
        int codePoint = letter.codePointAt(0);
        return switch (codePoint) {
            case 'ß' -> "ss";
            case 'æ' -> "ae";
            case 'œ' -> "oe";
            case 'þ' -> "th";
            case 'ð' -> "d";
            case 'ŋ' -> "n";
            case 'ĸ' -> "k";
            case 'ə' -> "e";
            case '\u0629', '\u06C3' -> "\u0647"; // Teh marbuta to heh.
            case '\u0671' -> "\u0627"; // Alef wasla to alef.
            default -> {
                if (codePoint >= 'ぁ' && codePoint <= 'ゖ') {
                    yield Character.toString(codePoint - 'ぁ' + 'ァ');
                }
                if (UScript.getScript(codePoint) == UScript.HAN) {
                    yield HanVariants.simplifyText(letter);
                }
                if (codePoint < ASCII_LIMIT || UScript.getScript(codePoint) != UScript.LATIN) {
                    yield letter;
                }
                Matcher name = LATIN_VARIANT_NAME.matcher(UCharacter.getExtendedName(codePoint));
                yield name.matches() ? name.replaceFirst("$1$2").toLowerCase(Locale.ROOT) : letter;
            }
        };
    }

    private static int foldByCapitalShape(int lowerCase) {
        int capital = Character.toUpperCase(lowerCase);
        int lookAlike = getLookAlike(capital);
        // The skeleton of every capital that looks like "I" is "l".
        return lookAlike == 'l' && Character.isUpperCase(capital) ? 'i' : Character.toLowerCase(lookAlike);
    }

    /** Returns {@code letter} if it has no look-alike. The skeletons of Thai would merge its commonest consonants. */
    private static int getLookAlike(int letter) {
        if (letter < ASCII_LIMIT || UScript.getScript(letter) == UScript.THAI) {
            return letter;
        }
        int[] skeleton =
                CONFUSABLES.getSkeleton(Character.toString(letter)).codePoints().toArray();
        return skeleton.length == 1 && Character.isLetter(skeleton[0]) ? skeleton[0] : letter;
    }
}
