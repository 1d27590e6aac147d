package io.shunt.protocol.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.shunt.protocol.wire.ScanRecord;
import java.util.Arrays;

/**
 * An encoded scan with the position of each field, for readers that need no {@link io.shunt.api.Scan}. A field is named by
 * its number in {@link ScanRecord}. Only the structure is validated, not the content.
 */
public final class ScanFields {
    /** Stands for an absent weight or value. It is below every valid one. */
    public static final long ABSENT = -1;

    /** The array has at least this many arbitrary bytes after the encoding, so that a reader can load whole words past a field's end. */
    public static final int PADDING_BYTES = 16;

    private static final int MAX_RETAINED_BYTES = 64 << 10;

    private byte[] bytes = {};

    /** The start and end of each length-delimited field. */
    private final int[] offsets = new int[2 * ScanRecord.DESCRIPTION_FIELD_NUMBER];

    int presenceMask;
    long weightG;
    long valueCents;
    double costFactor = 1;

    ScanFields() {}

    /** Copies {@code payload}, whose fields the parser then sets. */
    void load(ByteString payload) {
        if (bytes.length < payload.size() + PADDING_BYTES || bytes.length > MAX_RETAINED_BYTES) {
            bytes = new byte[payload.size() + PADDING_BYTES];
        }
        payload.copyTo(bytes, 0);
        presenceMask = 0;
        costFactor = 1;
    }

    void loadSingleField(int fieldNumber, byte[] source, int start, int end) {
        // A reader may load the byte before a field, which in an encoding is its length.
        if (bytes.length < 1 + end - start + PADDING_BYTES) {
            bytes = new byte[1 + end - start + PADDING_BYTES];
        }
        bytes[0] = 0;
        System.arraycopy(source, start, bytes, 1, end - start);
        Arrays.fill(offsets, 0);
        presenceMask = 0;
        if (start < end) {
            setOffsets(fieldNumber, 1, 1 + end - start);
            presenceMask = 1 << fieldNumber;
        }
        weightG = ABSENT;
        valueCents = ABSENT;
        costFactor = 1;
    }

    void setOffsets(int fieldNumber, int start, int end) {
        offsets[2 * fieldNumber - 2] = start;
        offsets[2 * fieldNumber - 1] = end;
    }

    /** The caller must not modify the array. */
    public byte[] getBytes() {
        return bytes;
    }

    /** Returns the offset of a field's UTF-8 text, which is empty if the field is absent. */
    public int getStart(int fieldNumber) {
        return offsets[2 * fieldNumber - 2];
    }

    public int getEnd(int fieldNumber) {
        return offsets[2 * fieldNumber - 1];
    }

    /** Returns the empty string for an absent field. */
    public String getText(int fieldNumber) {
        int length = getEnd(fieldNumber) - getStart(fieldNumber);
        return length == 0 ? "" : new String(bytes, getStart(fieldNumber), length, UTF_8);
    }

    /** Returns a mask in which bit {@code i} is set if the field with number {@code i} is present. */
    public int getPresenceMask() {
        return presenceMask;
    }

    public boolean has(int fieldNumber) {
        return (presenceMask & (1 << fieldNumber)) != 0;
    }

    public long getWeightG() {
        return weightG;
    }

    public long getValueCents() {
        return valueCents;
    }

    /** Returns 1 if the field is absent. */
    public double getCostFactor() {
        return costFactor;
    }
}
