package io.shunt.storage.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shunt.protocol.wire.ScanRecord;

/** The key of the parcel index. Segments store it, so the function never changes. */
public final class ParcelHash {
    private static final long MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

    private ParcelHash() {}

    public static int hashParcel(String parcel) {
        byte[] text = parcel.getBytes(UTF_8);
        return hashText(text, 0, text.length);
    }

    /** Hashes the parcel of the encoded scan from {@code start} to {@code end}. Each earlier field has a length prefix. */
    public static int hashScan(byte[] bytes, int start, int end) {
        for (int offset = start; offset < end; ) {
            int fieldNumber = bytes[offset++] >> 3;
            int length = 0;
            for (int shift = 0; offset < end; shift += 7) {
                byte next = bytes[offset++];
                length |= (next & 0x7F) << shift;
                if (next >= 0) {
                    break;
                }
            }
            length = Math.clamp(length, 0, end - offset);
            if (fieldNumber == ScanRecord.PARCEL_FIELD_NUMBER) {
                return hashText(bytes, offset, length);
            }
            offset += length;
        }
        return hashText(bytes, start, 0);
    }

    /** Never returns {@link DecisionRows#GAP_HASH}. */
    private static int hashText(byte[] bytes, int start, int length) {
        long state = length;
        int offset = start;
        for (; offset + Long.BYTES <= start + length; offset += Long.BYTES) {
            state = mix(state ^ Bytes.getLong(bytes, offset));
        }
        long rest = 0;
        for (; offset < start + length; offset++) {
            rest = rest << Byte.SIZE | (bytes[offset] & 0xFF);
        }
        int hash = (int) mix(mix(state ^ rest));
        return hash == DecisionRows.GAP_HASH ? 1 : hash;
    }

    private static long mix(long value) {
        long product = value * MULTIPLIER;
        return product ^ product >>> Integer.SIZE;
    }
}
