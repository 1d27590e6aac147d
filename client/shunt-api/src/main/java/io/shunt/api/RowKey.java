package io.shunt.api;

import java.util.HexFormat;

/** The identity of a row: the first 128 bits of the SHA-256 hash of the scan's canonical encoding. */
public record RowKey(long high, long low) {
    /** Returns the 32 hexadecimal digits that results show as {@code row_key}. */
    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
    }
}
