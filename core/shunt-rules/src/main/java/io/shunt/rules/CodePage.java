package io.shunt.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A single-byte encoding in which another system may have decoded UTF-8, so that {@code ö} became {@code Ã¶}. */
enum CodePage {
    WINDOWS_1252("windows-1252"),
    WINDOWS_1250("windows-1250"),
    WINDOWS_1251("windows-1251"),
    ISO_8859_1("ISO-8859-1"),
    IBM_437("IBM437"),
    IBM_850("IBM850"),
    MAC_ROMAN("x-MacRoman");

    private static final int ASCII_END = 0x80;
    private static final int MIN_LEAD_BYTE = 0xC2;
    private static final int MAX_SEQUENCE_LENGTH = 4;

    /** The character of each byte from {@link #ASCII_END}. An undefined byte has the control character of its value. */
    private final String characters;

    /** The byte of each character, as a string of ISO 8859-1. */
    @SuppressWarnings("ImmutableEnumChecker") // Only the constructor writes it.
    private final Map<Character, String> exactBytes = new HashMap<>();

    /** The bytes, in ascending order, that each character may have been before a change of letter case. */
    @SuppressWarnings("ImmutableEnumChecker") // Only the constructor writes it.
    private final Map<Character, String> caselessBytes = new HashMap<>();

    CodePage(String charsetName) {
        var decoded = new StringBuilder();
        for (char value = ASCII_END; value <= 0xFF; value++) {
            char mapped = new String(new byte[] {(byte) value}, Charset.forName(charsetName)).charAt(0);
            char character = mapped == '\uFFFD' ? value : mapped;
            decoded.append(character);
            exactBytes.put(character, String.valueOf(value));
            for (char variant : new HashSet<>(
                    List.of(character, Character.toLowerCase(character), Character.toUpperCase(character)))) {
                caselessBytes.merge(variant, String.valueOf(value), String::concat);
            }
        }
        characters = decoded.toString();
    }

    /** {@code value} is from 0x80 to 0xFF. */
    char decodeByte(int value) {
        return characters.charAt(value - ASCII_END);
    }

    static boolean mayBeMisdecoded(String text) {
        for (int index = 1; index < text.length(); index++) {
            if (text.charAt(index) >= ASCII_END && text.charAt(index - 1) >= ASCII_END) {
                return true;
            }
        }
        return false;
    }

    /** Decodes each run of non-ASCII characters whose bytes in this code page are valid UTF-8. */
    String repairText(String text) {
        Alternatives repairs = repairRuns(text, exactBytes);
        return repairs == null ? text : repairs.getFirst();
    }

    /** Like {@link #repairText} for a text whose letter case may have changed since. Returns null if it repairs nothing. */
    @Nullable
    Alternatives repairIgnoringCase(String text) {
        return repairRuns(text, caselessBytes);
    }

    private static @Nullable Alternatives repairRuns(String text, Map<Character, String> bytesByCharacter) {
        Alternatives repairs = null;
        int copiedEnd = 0;
        for (int start = 0, end; start < text.length(); start = end + 1) {
            end = start;
            while (end < text.length() && text.charAt(end) >= ASCII_END) {
                end++;
            }
            List<List<String>> letters = end - start < 2 ? List.of() : decodeRun(text, start, end, bytesByCharacter);
            if (!letters.isEmpty()) {
                repairs = repairs == null ? new Alternatives() : repairs;
                repairs.append(text.substring(copiedEnd, start));
                letters.forEach(repairs::append);
                copiedEnd = end;
            }
        }
        if (repairs != null) {
            repairs.append(text.substring(copiedEnd));
        }
        return repairs;
    }

    /** Returns the candidates of each code point, or an empty list if the run is not misdecoded UTF-8. */
    private static List<List<String>> decodeRun(
            String text, int start, int end, Map<Character, String> bytesByCharacter) {
        List<List<String>> letters = new ArrayList<>();
        for (int index = start; index < end; ) {
            String leadBytes = bytesByCharacter.getOrDefault(text.charAt(index), "");
            if (leadBytes.isEmpty() || leadBytes.charAt(leadBytes.length() - 1) < MIN_LEAD_BYTE) {
                return List.of();
            }
            int length = 1;
            while (length < Math.min(MAX_SEQUENCE_LENGTH, end - index)
                    && isContinuation(bytesByCharacter.get(text.charAt(index + length)))) {
                length++;
            }
            boolean mayBeCut = index + length == text.length();
            List<String> candidates = length > 1 ? decodeSequence(text, index, length, bytesByCharacter) : List.of();
            while (candidates.isEmpty() && length > 2) {
                candidates = decodeSequence(text, index, --length, bytesByCharacter);
            }
            if (candidates.isEmpty()) {
                return mayBeCut ? letters : List.of();
            }
            letters.add(candidates);
            index += length;
        }
        return letters;
    }

    private static boolean isContinuation(@Nullable String bytes) {
        return bytes != null && bytes.charAt(0) < 0xC0;
    }

    /** Returns each code point other than U+FFFD whose UTF-8 the {@code length} characters from {@code start} may be. */
    private static List<String> decodeSequence(
            String text, int start, int length, Map<Character, String> bytesByCharacter) {
        var sequences = new Alternatives();
        for (int index = start; index < start + length; index++) {
            sequences.append(List.of(
                    bytesByCharacter.getOrDefault(text.charAt(index), "").split("", 0)));
        }
        return sequences.listCombinations(length).stream()
                .map(bytes -> new String(bytes.getBytes(StandardCharsets.ISO_8859_1), UTF_8))
                .filter(decoded -> decoded.indexOf('\uFFFD') < 0 && decoded.codePointCount(0, decoded.length()) == 1)
                .toList();
    }
}
