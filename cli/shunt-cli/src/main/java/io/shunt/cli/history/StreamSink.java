package io.shunt.cli.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shunt.api.DecisionPage;
import io.shunt.cli.TextTable;
import io.shunt.protocol.file.DurableFiles;
import java.io.FileDescriptor;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the feed to standard output. After a crash, the last page can be repeated. */
final class StreamSink implements FeedSink {
    /** Makes the flushed output survive a power loss. */
    interface OutputSync {
        void syncOutput() throws IOException;
    }

    private final PrintWriter output;
    private final OutputSync outputSync;
    private final @Nullable Path cursorFile;
    private final @Nullable String savedCursor;

    StreamSink(PrintWriter output, OutputSync outputSync, @Nullable Path cursorFile) throws IOException {
        this.output = output;
        this.outputSync = outputSync;
        this.cursorFile = cursorFile;
        savedCursor = cursorFile != null && Files.exists(cursorFile)
                ? Files.readString(cursorFile).strip()
                : null;
    }

    /** A pipe or a terminal cannot be synced. */
    static void syncStandardOutput() throws IOException {
        if (Files.isRegularFile(Path.of("/dev/stdout"))) {
            FileDescriptor.out.sync();
        }
    }

    @Override
    public @Nullable String findCursor() {
        return savedCursor;
    }

    @Override
    public PageWrite encodePage(DecisionPage page) {
        List<String> parts =
                FeedLines.encodeParts(page, lines -> new String(TextTable.escapeForTerminal(lines), UTF_8));
        return () -> writeParts(parts, page.cursor());
    }

    private void writeParts(List<String> parts, String cursor) throws IOException {
        parts.forEach(output::write);
        if (output.checkError()) {
            throw new IOException("cannot write to standard output");
        }
        if (cursorFile != null) {
            outputSync.syncOutput();
            DurableFiles.replace(DurableFiles.resolveOutputFile(cursorFile), cursor + "\n");
        }
    }

    @Override
    public void close() {}
}
