package io.shunt.rules;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.text.Normalizer2;
import java.util.regex.Pattern;

/** The names of {@code except_party}. They compare far more strictly than phrases, because a match clears a parcel. */
final class Exemptions {
    private static final Pattern SPACING_OR_PUNCTUATION = Pattern.compile("[\\p{IsWhite_Space}\\p{P}]+");

    private Exemptions() {}

    /** Removes case, spacing and punctuation. */
    static String normalizeName(String name) {
        var normalized = new StringBuilder(name.length());
        SPACING_OR_PUNCTUATION
                .matcher(Normalizer2.getNFCInstance().normalize(name))
                .replaceAll("")
                .codePoints()
                .forEach(codePoint -> normalized.appendCodePoint(UCharacter.foldCase(codePoint, true)));
        return normalized.toString();
    }
}
