package io.shunt.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;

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

    /** The character of each byte from {@link #ASCII_END}. An undefined byte has the control character of its value. */
    private final String characters;

    CodePage(String charsetName) {
        var decoded = new StringBuilder();
        for (int value = ASCII_END; value <= 0xFF; value++) {
            char character = new String(new byte[] {(byte) value}, Charset.forName(charsetName)).charAt(0);
            decoded.append(character == '\uFFFD' ? (char) value : character);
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
        StringBuilder repaired = null;
        int copiedEnd = 0;
        for (int start = 0, end; start < text.length(); start = end + 1) {
            end = start;
            while (end < text.length() && text.charAt(end) >= ASCII_END) {
                end++;
            }
            String run = end - start < 2 ? "" : decodeRun(text, start, end);
            if (!run.isEmpty()) {
                repaired = repaired == null ? new StringBuilder() : repaired;
                repaired.append(text, copiedEnd, start).append(run);
                copiedEnd = end;
            }
        }
        return repaired == null
                ? text
                : repaired.append(text, copiedEnd, text.length()).toString();
    }

    /** Returns an empty string if the run is not misdecoded UTF-8. */
    private String decodeRun(String text, int start, int end) {
        if (ASCII_END + characters.indexOf(text.charAt(start)) < MIN_LEAD_BYTE) {
            return "";
        }
        byte[] bytes = new byte[end - start];
        for (int index = start; index < end; index++) {
            int offset = characters.indexOf(text.charAt(index));
            if (offset < 0) {
                return "";
            }
            bytes[index - start] = (byte) (ASCII_END + offset);
        }
        String decoded = new String(bytes, UTF_8);
        return decoded.indexOf('\uFFFD') < 0 ? decoded : "";
    }
}
