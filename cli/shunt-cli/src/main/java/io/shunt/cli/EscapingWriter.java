package io.shunt.cli;

import java.io.IOException;
import java.io.Writer;
import java.util.HexFormat;

/**
 * Escapes the control and direction characters that JSON may hold unescaped, so that users' text cannot command the terminal. The
 * escapes are valid JSON, and mean the same there.
 */
final class EscapingWriter extends Writer {
    private final Writer target;

    EscapingWriter(Writer target) {
        this.target = target;
    }

    @Override
    public void write(char[] characters, int offset, int length) throws IOException {
        int startIndex = offset;
        for (int index = offset; index < offset + length; index++) {
            if (characters[index] >= ' ' && TextTable.isUnsafe(characters[index])) {
                target.write(characters, startIndex, index - startIndex);
                target.write("\\u" + HexFormat.of().toHexDigits(characters[index]));
                startIndex = index + 1;
            }
        }
        target.write(characters, startIndex, offset + length - startIndex);
    }

    @Override
    public void flush() throws IOException {
        target.flush();
    }

    @Override
    public void close() throws IOException {
        target.close();
    }
}
