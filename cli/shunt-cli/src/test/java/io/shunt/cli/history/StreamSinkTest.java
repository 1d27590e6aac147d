package io.shunt.cli.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.DecisionHistory;
import io.shunt.api.DecisionPage;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StreamSinkTest {
    @Test
    void savesNoCursorUntilItsOutputIsSynced(@TempDir Path directory) throws Exception {
        Path cursorFile = directory.resolve("cursor");
        var output = new StringWriter();
        var page = new DecisionPage(
                List.of(),
                List.of(new DecisionHistory.Gap("group-0", null, null, "lost")),
                "next",
                Instant.EPOCH,
                true);
        List<String> syncedOutputs = new ArrayList<>();
        var sink = new StreamSink(
                new PrintWriter(new BufferedWriter(output)),
                () -> {
                    syncedOutputs.add(output.toString());
                    if (syncedOutputs.size() == 1) {
                        throw new IOException("sync failed");
                    }
                },
                cursorFile);

        assertThatThrownBy(sink.encodePage(page)::run).hasMessage("sync failed");

        assertThat(syncedOutputs.getFirst()).contains("lost");
        assertThat(cursorFile).doesNotExist();
        sink.encodePage(page).run();
        assertThat(cursorFile).hasContent("next");
    }
}
