package io.shunt.node.server;

import io.shunt.node.fault.SlowRequest;
import io.shunt.protocol.BackgroundExecutor;
import io.shunt.query.execution.QueryObserver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/** A file of {@link SlowRequest}s, one JSON object a line. Only a coordinator that runs with faults enabled writes one. */
public final class SlowRequestLog {
    private static final Logger LOG = LoggerFactory.getLogger(SlowRequestLog.class);
    private static final JsonMapper MAPPER = new JsonMapper();

    private final Path file;

    public SlowRequestLog(Path faultFile) {
        file = Path.of(faultFile + ".slow");
    }

    QueryObserver createObserver(String coordinatorId, BackgroundExecutor executor) {
        return SlowRequest.createObserver(
                coordinatorId,
                request -> executor.submit(
                        () -> Files.writeString(
                                file,
                                MAPPER.writeValueAsString(request) + "\n",
                                StandardOpenOption.CREATE,
                                StandardOpenOption.APPEND),
                        _ -> {},
                        error -> LOG.warn("Appending to {} failed", file, error)));
    }

    /** Returns the requests of all the node's processes, without a last line that is still being written. */
    public List<SlowRequest> readRequests() throws IOException {
        String text = Files.exists(file) ? Files.readString(file) : "";
        return text.substring(0, text.lastIndexOf('\n') + 1)
                .lines()
                .map(line -> MAPPER.readValue(line, SlowRequest.class))
                .toList();
    }
}
