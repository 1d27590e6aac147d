package io.shunt.catalog.witness;

import io.shunt.protocol.wire.WitnessRecord;
import java.io.IOException;

/** The durable record of a {@link CatalogWitness}. Calls block, and only one runs at a time. */
public interface WitnessStore {
    /** Returns an empty record if there is no intact one. */
    WitnessRecord readRecord() throws IOException;

    /** Replaces the record atomically. On return it survives power loss. */
    void writeRecord(WitnessRecord record) throws IOException;

    /** A store for a node without a file system. */
    final class InMemory implements WitnessStore {
        private volatile WitnessRecord storedRecord = WitnessRecord.getDefaultInstance();

        @Override
        public WitnessRecord readRecord() {
            return storedRecord;
        }

        @Override
        public void writeRecord(WitnessRecord record) {
            storedRecord = record;
        }
    }
}
