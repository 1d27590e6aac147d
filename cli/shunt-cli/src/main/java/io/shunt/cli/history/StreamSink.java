package io.shunt.cli.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shunt.api.DecisionPage;
import io.shunt.protocol.file.DurableFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the feed to standard output. After a crash, the last page can be repeated. */
final class StreamSink implements FeedSink {
    private final PrintWriter output;
    private final @Nullable Path cursorFile;
    private final @Nullable String savedCursor;

    StreamSink(PrintWriter output, @Nullable Path cursorFile) throws IOException {
        this.output = output;
        this.cursorFile = cursorFile;
        savedCursor = cursorFile != null && Files.exists(cursorFile)
                ? Files.readString(cursorFile).strip()
                : null;
    }

    @Override
    public @Nullable String findCursor() {
        return savedCursor;
    }

    @Override
    public PageWrite encodePage(DecisionPage page) {
        List<String> parts = FeedLines.encodeParts(page, lines -> new String(lines, UTF_8));
        return () -> writeParts(parts, page.cursor());
    }

    private void writeParts(List<String> parts, String cursor) throws IOException {
        parts.forEach(output::write);
        if (output.checkError()) {
            throw new IOException("cannot write to standard output");
        }
        if (cursorFile != null) {
            DurableFiles.replace(cursorFile, cursor + "\n");
        }
    }

    @Override
    public void close() {}
}
