package io.shunt.rules;

import com.ibm.icu.text.Normalizer2;
import java.util.Set;
import java.util.regex.Pattern;

/** The Korean legal forms. Korean has spaces between words, but often none between a name and its legal form. */
final class HangulForms {
    /** A test compares this list with docs/matching-specification.md. */
    static final Set<String> FORMS = Set.of("사단법인 유한공사 유한책임회사 유한회사 재단법인 주식회사 합명회사 합자회사 협동조합".split(" "));

    private static final String COMPOSED_FORMS = String.join("|", FORMS);
    private static final Pattern FORM =
            Pattern.compile(COMPOSED_FORMS + "|" + Normalizer2.getNFDInstance().normalize(COMPOSED_FORMS));

    private HangulForms() {}

    /** Returns {@code text} with a period before and after each form. */
    static String separateForms(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (isHangul(text.charAt(index))) {
                return FORM.matcher(text).replaceAll(".$0.");
            }
        }
        return text;
    }

    /** Accepts the conjoining jamo and the syllables. */
    private static boolean isHangul(char character) {
        return (character >= '\u1100' && character <= '\u11FF') || (character >= '\uAC00' && character <= '\uD7A3');
    }
}
