package io.shunt.simulator;

import io.shunt.workload.history.Event;
import io.shunt.workload.history.HistoryReader;
import io.shunt.workload.history.HistoryWriter;
import io.shunt.workload.history.RowPredictor;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.function.Consumer;

/** One client's history, in the compact format of the benchmark's files. */
final class MemoryHistory implements Consumer<Event> {
    private final RowPredictor predictor;
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private final HistoryWriter writer;
    private boolean closed;

    MemoryHistory(RowPredictor predictor) {
        this.predictor = predictor;
        try {
            writer = new HistoryWriter(buffer, predictor);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void accept(Event event) {
        writer.accept(event);
    }

    /** Ends the history, and returns its events. */
    Iterator<Event> closeAndRead() {
        try {
            if (!closed) {
                closed = true;
                writer.close();
            }
            return new HistoryReader(new ByteArrayInputStream(buffer.toByteArray()), "simulated history", predictor);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
