package io.shunt.node.server;

import io.shunt.node.fault.SlowRequest;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.query.execution.QueryObserver;
import java.io.ByteArrayOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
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
        return SlowRequest.createObserver(coordinatorId, new Appender(executor)::addRequest);
    }

    /** Runs one write at a time. After a stall all requests are slow, and a hand-off for each would prolong it. */
    private final class Appender {
        private final BackgroundExecutor executor;
        private List<SlowRequest> pendingRequests = new ArrayList<>();
        private boolean isWriting;

        Appender(BackgroundExecutor executor) {
            this.executor = executor;
        }

        void addRequest(SlowRequest request) {
            pendingRequests.add(request);
            if (!isWriting) {
                startWrite();
            }
        }

        private void startWrite() {
            isWriting = !pendingRequests.isEmpty();
            if (isWriting) {
                List<SlowRequest> requests = pendingRequests;
                pendingRequests = new ArrayList<>();
                executor.submit(() -> appendLines(requests), _ -> startWrite(), error -> {
                    LOG.warn("Appending to {} failed", file, error);
                    startWrite();
                });
            }
        }
    }

    /** Makes one system call, so that the lines of other event loops do not interleave. */
    private Path appendLines(List<SlowRequest> requests) throws IOException {
        var lines = new ByteArrayOutputStream();
        for (SlowRequest request : requests) {
            lines.write(MAPPER.writeValueAsBytes(request));
            lines.write('\n');
        }
        try (var output = new FileOutputStream(file.toFile(), /* append= */ true)) {
            lines.writeTo(output);
        }
        return file;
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
