package io.shunt.rules;

import io.shunt.protocol.StepCounter;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A single-byte encoding in which another system may have decoded UTF-8, so that {@code ö} became {@code Ã¶}. */
enum CodePage {
    WINDOWS_1252("windows-1252"),
    WINDOWS_1250("windows-1250"),
    WINDOWS_1251("windows-1251"),
    ISO_8859_1("ISO-8859-1"),
    IBM_437("IBM437"),
    IBM_850("IBM850"),
    MAC_ROMAN("x-MacRoman"),
    ISO_8859_2("ISO-8859-2", MatchingVersion.V6),
    ISO_8859_3("ISO-8859-3", MatchingVersion.V6),
    ISO_8859_4("ISO-8859-4", MatchingVersion.V6),
    ISO_8859_7("ISO-8859-7", MatchingVersion.V6),
    ISO_8859_9("ISO-8859-9", MatchingVersion.V6),
    ISO_8859_13("ISO-8859-13", MatchingVersion.V6),
    ISO_8859_15("ISO-8859-15", MatchingVersion.V6),
    ISO_8859_16("ISO-8859-16", MatchingVersion.V6),
    WINDOWS_1253("windows-1253", MatchingVersion.V6),
    WINDOWS_1254("windows-1254", MatchingVersion.V6),
    WINDOWS_1255("windows-1255", MatchingVersion.V6),
    WINDOWS_1256("windows-1256", MatchingVersion.V6),
    WINDOWS_1257("windows-1257", MatchingVersion.V6),
    WINDOWS_1258("windows-1258", MatchingVersion.V6),
    IBM_737("x-IBM737", MatchingVersion.V6),
    IBM_775("IBM775", MatchingVersion.V6),
    IBM_852("IBM852", MatchingVersion.V6),
    IBM_857("IBM857", MatchingVersion.V6),
    IBM_866("IBM866", MatchingVersion.V6),
    KOI8_R("KOI8-R", MatchingVersion.V6),
    KOI8_U("KOI8-U", MatchingVersion.V6),
    MAC_CENTRAL_EUROPE("x-MacCentralEurope", MatchingVersion.V6),
    MAC_CYRILLIC("x-MacCyrillic", MatchingVersion.V6);

    private static final int ASCII_END = 0x80;
    private static final int CONTROLS_END = 0xA0;
    private static final int MIN_LEAD_BYTE = 0xC2;
    private static final int MAX_SEQUENCE_LENGTH = 4;
    private static final int STEPS_PER_POSITION = 6;

    /** For each length of a UTF-8 sequence, the lowest code point that needs it. */
    private static final int[] MIN_CODE_POINTS = {0, 0, 0x80, 0x800, 0x10000};

    /** The character of each byte from {@link #ASCII_END}. An undefined byte has the control character of its value, or else U+FFFD. */
    private final String characters;

    /** The byte of each character, as a string of ISO 8859-1. */
    @SuppressWarnings("ImmutableEnumChecker") // Only the constructor writes it.
    private final Map<Character, String> exactBytes = new HashMap<>();

    /** The bytes, in ascending order, that each character may have been before a change of letter case or a replacement by U+FFFD. */
    @SuppressWarnings("ImmutableEnumChecker") // Only the constructor writes it.
    private final Map<Character, String> caselessBytes = new HashMap<>();

    private final MatchingVersion firstVersion;

    CodePage(String charsetName) {
        this(charsetName, MatchingVersion.V4);
    }

    CodePage(String charsetName, MatchingVersion firstVersion) {
        this.firstVersion = firstVersion;
        var decoded = new StringBuilder();
        for (char value = ASCII_END; value <= 0xFF; value++) {
            char mapped = new String(new byte[] {(byte) value}, Charset.forName(charsetName)).charAt(0);
            char character = mapped == '\uFFFD' && value < CONTROLS_END ? value : mapped;
            decoded.append(character);
            if (character != '\uFFFD') {
                exactBytes.put(character, String.valueOf(value));
            }
            if (character != '\uFFFD' || value < 0xC0) {
                for (char variant : new HashSet<>(List.of(
                        mapped, character, Character.toLowerCase(character), Character.toUpperCase(character)))) {
                    caselessBytes.merge(variant, String.valueOf(value), String::concat);
                }
            }
        }
        characters = decoded.toString();
    }

    static List<CodePage> listCodePages(MatchingVersion version) {
        return Stream.of(values())
                .filter(codePage -> version.isAtLeast(codePage.firstVersion))
                .toList();
    }

    /** Sound Greek, Cyrillic or Arabic text has single words that are valid UTF-8 in the later code pages, so these repair all runs or none. */
    private boolean needsAllRuns() {
        return firstVersion.isAtLeast(MatchingVersion.V6);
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
        return repairText(text, StepCounter.UNLIMITED);
    }

    String repairText(String text, StepCounter steps) {
        Alternatives repairs = hasSequence(text, exactBytes) ? repairExactly(Alternatives.of(text), steps) : null;
        return repairs == null ? text : repairs.getFirst();
    }

    /** Like {@link #repairText} for all choices of {@code pattern}. Returns null if it repairs nothing. */
    @Nullable
    Alternatives repairExactly(Alternatives pattern, StepCounter steps) {
        return repairRuns(pattern.positions(), exactBytes, steps);
    }

    /** Like {@link #repairText} for a text whose letter case may have changed since. Returns null if it repairs nothing. */
    @Nullable
    Alternatives repairIgnoringCase(String text, StepCounter steps) {
        steps.addSteps(needsAllRuns() ? 1 : text.length());
        return hasSequence(text, caselessBytes)
                ? repairRuns(Alternatives.of(text).positions(), caselessBytes, steps)
                : null;
    }

    /** Spares most text the allocation of its positions. */
    private boolean hasSequence(String text, Map<Character, String> bytesByCharacter) {
        for (int index = 1; index < text.length(); index++) {
            if (text.charAt(index) >= ASCII_END
                    && isContinuation(bytesByCharacter.getOrDefault(text.charAt(index), ""))
                    && isLead(bytesByCharacter.getOrDefault(text.charAt(index - 1), ""))) {
                return true;
            }
            if (text.charAt(index - 1) >= ASCII_END && needsAllRuns()) {
                return false;
            }
        }
        return false;
    }

    private @Nullable Alternatives repairRuns(
            List<List<String>> positions, Map<Character, String> bytesByCharacter, StepCounter steps) {
        steps.addSteps(STEPS_PER_POSITION * positions.size());
        List<List<String>> repairs = new ArrayList<>();
        int copiedEnd = 0;
        for (int start = 0, end; start < positions.size(); start = end + 1) {
            List<String> run = new ArrayList<>();
            for (end = start;
                    end < positions.size() && positions.get(end).getFirst().charAt(0) >= ASCII_END;
                    end++) {
                run.add(findBytes(positions.get(end), bytesByCharacter));
            }
            List<List<String>> letters = decodeRun(run, end == positions.size());
            if (!letters.isEmpty()) {
                repairs.addAll(positions.subList(copiedEnd, start));
                repairs.addAll(letters);
                copiedEnd = end;
            } else if (needsAllRuns() && start < end && end < positions.size()) {
                return null;
            }
        }
        if (copiedEnd == 0) {
            return null;
        }
        repairs.addAll(positions.subList(copiedEnd, positions.size()));
        return new Alternatives(repairs);
    }

    /** Returns the bytes of all {@code choices}, in ascending order. */
    private static String findBytes(List<String> choices, Map<Character, String> bytesByCharacter) {
        if (choices.size() == 1) {
            return bytesByCharacter.getOrDefault(choices.getFirst().charAt(0), "");
        }
        var bytes = new StringBuilder();
        choices.stream()
                .flatMapToInt(choice ->
                        bytesByCharacter.getOrDefault(choice.charAt(0), "").chars())
                .sorted()
                .forEach(bytes::appendCodePoint);
        return bytes.toString();
    }

    /** Returns the choices of each code point, or an empty list if the bytes of {@code run} are not UTF-8. */
    private static List<List<String>> decodeRun(List<String> run, boolean endsText) {
        List<List<String>> letters = new ArrayList<>();
        for (int index = 0; index < run.size(); ) {
            if (!isLead(run.get(index))) {
                return List.of();
            }
            int length = 1;
            while (length < Math.min(MAX_SEQUENCE_LENGTH, run.size() - index)
                    && isContinuation(run.get(index + length))) {
                length++;
            }
            boolean mayBeCut = endsText && index + length == run.size();
            List<String> choices = length > 1 ? decodeSequence(run.subList(index, index + length)) : List.of();
            while (choices.isEmpty() && length > 2) {
                choices = decodeSequence(run.subList(index, index + --length));
            }
            if (choices.isEmpty()) {
                return mayBeCut ? letters : List.of();
            }
            letters.add(choices);
            index += length;
        }
        return letters;
    }

    private static boolean isLead(String bytes) {
        return !bytes.isEmpty() && bytes.charAt(bytes.length() - 1) >= MIN_LEAD_BYTE;
    }

    private static boolean isContinuation(String bytes) {
        return !bytes.isEmpty() && bytes.charAt(0) < 0xC0;
    }

    /** Returns each code point other than U+FFFD whose UTF-8 has one byte of each element of {@code sequence}. */
    private static List<String> decodeSequence(List<String> sequence) {
        List<String> choices = new ArrayList<>(2);
        String leads = sequence.getFirst();
        int payloadBitCount = 7 - sequence.size();
        for (int index = 0; index < leads.length(); index++) {
            // A lead byte starts with a one for each byte of its sequence, and then a zero.
            if (leads.charAt(index) >> payloadBitCount == (2 << sequence.size()) - 2) {
                addCodePoints(sequence, 1, leads.charAt(index) & ((1 << payloadBitCount) - 1), choices);
            }
        }
        return choices;
    }

    /** {@code value} has the bits of the bytes before {@code byteIndex}. */
    private static void addCodePoints(List<String> sequence, int byteIndex, int value, List<String> choices) {
        if (byteIndex < sequence.size()) {
            String bytes = sequence.get(byteIndex);
            for (int index = 0; index < bytes.length() && bytes.charAt(index) < 0xC0; index++) {
                addCodePoints(sequence, byteIndex + 1, value << 6 | (bytes.charAt(index) & 0x3F), choices);
            }
        } else if (value >= MIN_CODE_POINTS[sequence.size()]
                && value <= Character.MAX_CODE_POINT
                && value != '\uFFFD'
                && (value < Character.MIN_SURROGATE || value > Character.MAX_SURROGATE)) {
            choices.add(Character.toString(value));
        }
    }
}
