package io.shunt.rules;

import com.ibm.icu.text.UnicodeSet;
import java.util.regex.Pattern;

/** The visual reading takes a dash after kana for the prolonged sound mark, although it can also be punctuation. */
final class KanaDashes {
    private static final char FIRST_KANA = '\u3041';
    private static final String DASHES = String.join("", new UnicodeSet("[:Dash:]"));
    private static final Pattern KANA_AND_DASH =
            Pattern.compile("([\\p{IsHiragana}\\p{IsKatakana}][\\p{M}ﾞﾟ]?)[" + Pattern.quote(DASHES) + "]");

    private KanaDashes() {}

    /** Returns {@code text} with a period instead of each dash after kana. */
    static String replaceDashes(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (text.charAt(index) >= FIRST_KANA) {
                return KANA_AND_DASH.matcher(text).replaceAll("$1.");
            }
        }
        return text;
    }
}
