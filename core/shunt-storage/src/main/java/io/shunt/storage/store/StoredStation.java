package io.shunt.storage.store;

import com.google.protobuf.UnsafeByteOperations;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.storage.row.Rows;

/** A station, and the group id and station index under which a segment has its rows. */
public record StoredStation(String name, int groupId, int stationIndex) {
    static StoredStation decode(byte[] rows, int offset) {
        return new StoredStation(
                ScanCodec.decodeStation(UnsafeByteOperations.unsafeWrap(
                        rows, offset + Rows.HEADER_BYTES, Rows.getLength(rows, offset) - Rows.HEADER_BYTES)),
                Rows.getGroupId(rows, offset),
                Rows.getStationIndex(rows, offset));
    }

    /** Returns whether {@code group} makes sweeps look for the station's rows under this group id and index. */
    public boolean belongsTo(ReplicaGroup group) {
        return group.getId() == groupId && group.getStationsList().indexOf(name) == stationIndex;
    }
}
