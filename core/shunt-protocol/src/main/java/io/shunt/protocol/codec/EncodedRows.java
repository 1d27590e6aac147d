package io.shunt.protocol.codec;

import com.google.protobuf.ByteString;
import java.util.List;

/** A list of result rows that also gives their wire form, so that a writer of another format need not decode them. */
public interface EncodedRows {
    /** Returns the row at {@code index} as {@link RowVerdictCodec#encode} wrote it. */
    ByteString getEncodedRow(int index);

    /** Returns the size of all encoded rows. It reads no row of a paged result. */
    long getEncodedBytes();

    /** Returns the names of a row's scores, in their order. */
    List<String> getScorerNames();
}
