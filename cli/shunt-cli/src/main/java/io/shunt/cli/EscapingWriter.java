package io.shunt.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.HexFormat;

/**
 * Escapes the control and direction characters that JSON may hold unescaped, so that users' text cannot command the terminal. The
 * escapes are valid JSON, and mean the same there.
 */
final class EscapingWriter extends Writer {
    private final PrintWriter target;

    EscapingWriter(PrintWriter target) {
        this.target = target;
    }

    @Override
    public void write(char[] characters, int offset, int length) {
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

    /** Throws the errors that {@code target} only records, so that {@code checkError} of an enclosing writer reports them. */
    @Override
    public void flush() throws IOException {
        if (target.checkError()) {
            throw new IOException("a write has failed");
        }
    }

    @Override
    public void close() {
        target.close();
    }
}
