package io.shunt.catalog.witness;

import com.google.protobuf.ByteString;
import io.shunt.protocol.wire.WitnessRecord;
import java.io.IOException;

/** The durable record of a {@link CatalogWitness}. Calls block, and only one runs at a time. */
public interface WitnessStore {
    /** Returns an empty record if there is no intact one. */
    WitnessRecord readRecord() throws IOException;

    /** Replaces the record atomically. On return it survives power loss. */
    void writeRecord(WitnessRecord record) throws IOException;

    /** On return the result of {@link #readRecord} survives power loss, even if an earlier process has failed to sync it. */
    default void syncRecord() throws IOException {}

    /** Returns a value that changes if the store is moved to another machine or directory. */
    ByteString readLocation() throws IOException;

    /** A store for a node without a file system. */
    final class InMemory implements WitnessStore {
        private volatile WitnessRecord storedRecord = WitnessRecord.getDefaultInstance();

        private volatile ByteString location = ByteString.EMPTY;

        public void setLocation(ByteString newLocation) {
            location = newLocation;
        }

        @Override
        public ByteString readLocation() {
            return location;
        }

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
