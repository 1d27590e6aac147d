package io.shunt.cli.history;

import io.shunt.api.DecisionPage;
import io.shunt.json.DecisionJson;
import io.shunt.json.JsonOutput;
import io.shunt.protocol.file.DurableFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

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
    public void writePage(DecisionPage page) throws IOException {
        try (JsonGenerator json = JsonOutput.createGenerator(output)) {
            DecisionJson.writeLines(json, page.gaps(), page.decisions());
        }
        if (output.checkError()) {
            throw new IOException("cannot write to standard output");
        }
        if (cursorFile != null) {
            DurableFiles.replace(cursorFile, page.cursor() + "\n");
        }
    }

    @Override
    public void close() {}
}
