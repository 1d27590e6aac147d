package io.shunt.rules;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;

import com.ibm.icu.text.Normalizer2;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Separates a name from a legal form in the same word of a field, as "Joined legal forms" in docs/matching-specification.md defines. */
final class JoinedForms {
    /** A shorter name and its legal form, without a space, are often another word: "Tere SA" is not "Teresa". */
    static final int MIN_NAME_LENGTH = 5;

    private static final List<String> TRAILING_FORMS = List.of("""
            bhd cjsc coltd corp doo fzco fze gmbh inc jsc kft limited llc llp ltd ltda oao ojsc ooo pjsc plc pteltd ptyltd
            pvtltd sarl sdnbhd srl sro zao
            """.split("\\s"));

    /** These end too many words, so they count only in this case, and not after an upper-case letter. */
    private static final List<String> CAPITALIZED_FORMS = List.of("AB AG AS BV Co KG NV Oy SA SAS SpA".split(" "));

    private static final List<String> LEADING_FORMS = List.of("cjsc jsc llc oao ojsc ooo pjsc zao".split(" "));

    /** A damaged name has marks and symbols in place of its letters. */
    private static final Pattern FORM =
            Pattern.compile("(?<=NAME)(?:(?i:%s)|(?<!\\p{Lu})(?:%s))(?!LETTER)|(?<!LETTER)(?i:%s)(?=NAME)"
                    .formatted(
                            String.join("|", TRAILING_FORMS),
                            String.join("|", CAPITALIZED_FORMS),
                            String.join("|", LEADING_FORMS))
                    .replace("NAME", "[[a-zA-Z?\\u0080-\\uD7FF\\uE000-\\uFFFF]&&\\H]{" + MIN_NAME_LENGTH + "}")
                    .replace("LETTER", "[a-zA-Z\\u00C0-\\u1FFF]"));

    private static final int MIN_FORM_LENGTH = 2;

    private static final int FIRST_INVISIBLE_CHARACTER = 0xAD;
    private static final int FIRST_INVISIBLE_LETTER = 0x115F;
    private static final int FIRST_STYLED_LETTER = 0x2000;

    // No invisible character and no styled Latin letter is in this range of ideographs and syllables.
    private static final int FIRST_IDEOGRAPH = 0x3400;
    private static final int LAST_SYLLABLE = 0xD7FF;

    // For each two letters in any case, the forms that end or start with them.
    private static final String[][] TRAILING_FORMS_BY_END = new String[1 << 10][];
    private static final String[][] LEADING_FORMS_BY_START = new String[1 << 10][];

    static {
        // An empty array for each pair would cost every word a cache miss.
        String[] noForms = {};
        Arrays.fill(TRAILING_FORMS_BY_END, noForms);
        Arrays.fill(LEADING_FORMS_BY_START, noForms);
        Stream.concat(TRAILING_FORMS.stream(), CAPITALIZED_FORMS.stream())
                .forEach(form -> addForm(TRAILING_FORMS_BY_END, form, form.length() - MIN_FORM_LENGTH));
        LEADING_FORMS.forEach(form -> addForm(LEADING_FORMS_BY_START, form, 0));
    }

    private JoinedForms() {}

    private static void addForm(String[][] formsByPair, String form, int pairStart) {
        int pair = packPair(form.charAt(pairStart), form.charAt(pairStart + 1));
        formsByPair[pair] =
                Stream.concat(Stream.of(formsByPair[pair]), Stream.of(form)).toArray(String[]::new);
    }

    private static int packPair(int first, int second) {
        return (first & 31) << 5 | (second & 31);
    }

    /** Adds {@code text} with spaces around each joined form to {@code results}, if it has one. */
    static void addSeparatedText(String text, Collection<String> results) {
        byte[] bytes = text.getBytes(ISO_8859_1);
        String separated =
                mayHaveForm(bytes, 0, bytes.length) ? FORM.matcher(text).replaceAll(" $0 ") : text;
        if (separated.length() > text.length()) {
            results.add(separated);
        }
    }

    /** Returns {@code text} without invisible characters, and with ASCII for fullwidth and other styled Latin letters. */
    static String simplifyText(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (findReplacement(text.codePointAt(index)) != null) {
                return text.codePoints()
                        .mapToObj(codePoint ->
                                requireNonNullElse(findReplacement(codePoint), Character.toString(codePoint)))
                        .collect(Collectors.joining());
            }
        }
        return text;
    }

    private static @Nullable String findReplacement(int codePoint) {
        if (codePoint < FIRST_INVISIBLE_CHARACTER
                || (codePoint >= FIRST_IDEOGRAPH && codePoint <= LAST_SYLLABLE)
                || (codePoint < FIRST_INVISIBLE_LETTER && Character.isLetter(codePoint))) {
            return null;
        }
        if (CharacterFolding.isInvisible(codePoint)) {
            return "";
        }
        String letters = codePoint >= FIRST_STYLED_LETTER && Character.isLetter(codePoint)
                ? Normalizer2.getNFKDInstance().getDecomposition(codePoint)
                : null;
        return letters != null && letters.chars().allMatch(letter -> letter < 0x80) ? letters : null;
    }

    /**
     * Returns false only if {@link #addSeparatedText} adds nothing. Each character outside ASCII must be negative bytes or a
     * {@code ?}. It spares most names the pattern.
     */
    static boolean mayHaveForm(byte[] bytes, int start, int end) {
        for (int runStart = start, runEnd; runStart < end; runStart = runEnd + 1) {
            runEnd = runStart;
            while (runEnd < end && (char) ((bytes[runEnd] | 0x20) - 'a') < 26) {
                runEnd++;
            }
            if (runEnd - runStart >= MIN_FORM_LENGTH
                    && (hasTrailingForm(bytes, runStart, runEnd, runStart > start && mayBeLetter(bytes[runStart - 1]))
                            || hasLeadingForm(bytes, runStart, runEnd, runEnd < end && mayBeLetter(bytes[runEnd])))) {
                return true;
            }
        }
        return false;
    }

    private static boolean mayBeLetter(byte character) {
        return character < 0 || character == '?';
    }

    /** The range is a run of ASCII letters, whose word {@code isContinued} if another letter may precede it. */
    private static boolean hasTrailingForm(byte[] bytes, int start, int end, boolean isContinued) {
        if (end - start < MIN_NAME_LENGTH + MIN_FORM_LENGTH && !isContinued) {
            return false;
        }
        for (String form : TRAILING_FORMS_BY_END[packPair(bytes[end - 2], bytes[end - 1])]) {
            if (end - start - form.length() >= (isContinued ? 0 : MIN_NAME_LENGTH)
                    && hasFormAt(bytes, end - form.length(), form)) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasLeadingForm(byte[] bytes, int start, int end, boolean isContinued) {
        if (end - start < MIN_NAME_LENGTH + MIN_FORM_LENGTH && !isContinued) {
            return false;
        }
        for (String form : LEADING_FORMS_BY_START[packPair(bytes[start], bytes[start + 1])]) {
            if (end - start - form.length() >= (isContinued ? 0 : MIN_NAME_LENGTH) && hasFormAt(bytes, start, form)) {
                return true;
            }
        }
        return false;
    }

    /** A lower-case letter of {@code form} matches either case. */
    private static boolean hasFormAt(byte[] bytes, int start, String form) {
        for (int index = 0; index < form.length(); index++) {
            if ((bytes[start + index] | (form.charAt(index) & 0x20)) != form.charAt(index)) {
                return false;
            }
        }
        return true;
    }
}
