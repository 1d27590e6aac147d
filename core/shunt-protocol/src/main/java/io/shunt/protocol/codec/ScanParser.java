package io.shunt.protocol.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.shunt.api.CountryCodes;
import io.shunt.api.Limits;
import io.shunt.api.Scan;
import io.shunt.protocol.wire.ScanRecord;
import io.shunt.protocol.wire.Time;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Reads encoded scans through one buffer, so that a row allocates only what the caller asks for. It parses exactly the
 * bytes that {@link ScanCodec#encode} produces, and leaves any others to the protobuf parser. Success proves that they
 * are canonical, so they need no second encoding before they are hashed. Not thread-safe.
 */
public final class ScanParser {
    private static final int REQUIRED_FIELD_MASK = 1 << ScanRecord.STATION_FIELD_NUMBER
            | 1 << ScanRecord.ID_FIELD_NUMBER
            | 1 << ScanRecord.PARCEL_FIELD_NUMBER;

    private final ScanFields fields = new ScanFields();
    private byte[] bytes = fields.getBytes();
    private int size;
    private int position;
    private boolean isCanonical;

    /** Finds the fields of a scan that was validated before, without decoding them. The next call overwrites them. */
    public ScanFields locateFields(ByteString payload) {
        if (!load(payload) && !load(ScanCodec.encode(ScanCodec.decodeRecord(payload)))) {
            throw new IllegalStateException("the encoding of a valid scan is not canonical");
        }
        return fields;
    }

    /** Like {@link #locateFields}, but returns null if the structure is not canonical. */
    @Nullable
    ScanFields tryLocateFields(byte[] source, int offset, int length) {
        return load(UnsafeByteOperations.unsafeWrap(source, offset, length)) ? fields : null;
    }

    /** Returns a scan whose only field is the text in a range of {@code source}. The next call overwrites it. */
    public ScanFields createSingleField(int fieldNumber, byte[] source, int start, int end) {
        fields.loadSingleField(fieldNumber, source, start, end);
        return fields;
    }

    /** Returns the time of the scan that {@link #locateFields} was last given. */
    public Instant decodeTime() {
        Instant time = readTime();
        return time != null && isCanonical
                ? time
                : ScanCodec.decodeRecord(ByteString.copyFrom(bytes, 0, size)).scannedAt();
    }

    /** Decodes and validates a scan, and throws {@link ShuntException} if it is malformed or invalid. */
    public Scan decode(ByteString payload) {
        Scan scan = load(payload) ? createScan() : null;
        return scan != null ? scan : ScanCodec.decodeRecord(payload);
    }

    /** Validates like {@link #decode}, for bytes that need not be canonical. The result has the canonical ones. */
    public EncodedScan canonicalize(ByteString payload) {
        Instant scannedAt = load(payload) ? readTime() : null;
        if (scannedAt == null || !isCanonical || (!isEvidentlyValid() && createScan() == null)) {
            return EncodedScan.of(ScanCodec.decodeRecord(payload));
        }
        return new EncodedScan(
                fields.getText(ScanRecord.STATION_FIELD_NUMBER), scannedAt, ScanCodec.computeKey(bytes, size), payload);
    }

    /** Returns whether the structure of {@code payload} is canonical. It examines neither the time nor the text. */
    private boolean load(ByteString payload) {
        fields.load(payload);
        bytes = fields.getBytes();
        size = payload.size();
        position = 0;
        isCanonical = true;
        return readFields();
    }

    /** Recognizes the usual valid scan, which is short and ASCII, without creating it. {@link Scan} judges the others. */
    private boolean isEvidentlyValid() {
        int textBits = 0;
        for (int number = ScanRecord.STATION_FIELD_NUMBER; number <= ScanRecord.DESCRIPTION_FIELD_NUMBER; number++) {
            int end = number == ScanRecord.SCANNED_AT_FIELD_NUMBER ? 0 : fields.getEnd(number);
            for (int offset = fields.getStart(number); offset < end; offset++) {
                textBits |= bytes[offset];
            }
        }
        return textBits >= 0
                && size <= Limits.MAX_SCAN_FIELD_LENGTH
                && (fields.presenceMask & REQUIRED_FIELD_MASK) == REQUIRED_FIELD_MASK
                && !fields.has(ScanRecord.COST_FACTOR_FIELD_NUMBER)
                && isAbsentOrCountry(ScanRecord.ORIGIN_FIELD_NUMBER)
                && isAbsentOrCountry(ScanRecord.DESTINATION_FIELD_NUMBER);
    }

    private boolean isAbsentOrCountry(int fieldNumber) {
        int start = fields.getStart(fieldNumber);
        return !fields.has(fieldNumber)
                || (fields.getEnd(fieldNumber) == start + 2
                        && CountryCodes.isAssigned((char) bytes[start], (char) bytes[start + 1]));
    }

    private boolean readFields() {
        // Each field's offset depends on the previous one, so that chain stays in local variables.
        int offset = 0;
        int presenceMask = 0;
        for (int number = ScanRecord.STATION_FIELD_NUMBER; number <= ScanRecord.DESCRIPTION_FIELD_NUMBER; number++) {
            if (offset == size || bytes[offset] != (number << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED)) {
                fields.setOffsets(number, 0, 0);
                continue;
            }
            // If the tag is the last byte, this reads the padding, and either branch then fails.
            long length = bytes[offset + 1];
            int start = offset + 2;
            if (length <= 0) {
                position = offset + 1;
                length = readVarint();
                start = position;
                // The epoch itself is an empty message, but empty text is omitted.
                isCanonical &= length != 0 || number == ScanRecord.SCANNED_AT_FIELD_NUMBER;
            }
            if (length > size - start) {
                return false;
            }
            offset = start + (int) length;
            fields.setOffsets(number, start, offset);
            presenceMask |= 1 << number;
        }
        position = offset;
        fields.presenceMask = presenceMask;
        fields.weightG = readNumber(ScanRecord.WEIGHT_G_FIELD_NUMBER);
        fields.valueCents = readNumber(ScanRecord.VALUE_CENTS_FIELD_NUMBER);
        readCostFactor();
        return isCanonical && position == size;
    }

    private @Nullable Scan createScan() {
        String station = readText(ScanRecord.STATION_FIELD_NUMBER);
        Instant scannedAt = readTime();
        String id = readText(ScanRecord.ID_FIELD_NUMBER);
        String parcel = readText(ScanRecord.PARCEL_FIELD_NUMBER);
        String scanner = readText(ScanRecord.SCANNER_FIELD_NUMBER);
        String shipper = readText(ScanRecord.SHIPPER_FIELD_NUMBER);
        String consignee = readText(ScanRecord.CONSIGNEE_FIELD_NUMBER);
        String origin = readText(ScanRecord.ORIGIN_FIELD_NUMBER);
        String destination = readText(ScanRecord.DESTINATION_FIELD_NUMBER);
        String hsCode = readText(ScanRecord.HS_CODE_FIELD_NUMBER);
        String unNumber = readText(ScanRecord.UN_NUMBER_FIELD_NUMBER);
        String description = readText(ScanRecord.DESCRIPTION_FIELD_NUMBER);
        if (!isCanonical || scannedAt == null) {
            return null;
        }
        return new Scan(
                station,
                scanner,
                id,
                scannedAt,
                parcel,
                shipper,
                consignee,
                origin,
                destination,
                hsCode,
                unNumber,
                description,
                fields.has(ScanRecord.WEIGHT_G_FIELD_NUMBER) ? fields.weightG : null,
                fields.has(ScanRecord.VALUE_CENTS_FIELD_NUMBER) ? fields.valueCents : null,
                fields.has(ScanRecord.COST_FACTOR_FIELD_NUMBER) ? fields.costFactor : null);
    }

    private String readText(int fieldNumber) {
        String text = fields.getText(fieldNumber);
        // Malformed UTF-8 decodes to this character. The protobuf parser tells it from a well-formed one.
        isCanonical &= text.indexOf('\uFFFD') < 0;
        return text;
    }

    private @Nullable Instant readTime() {
        if (!fields.has(ScanRecord.SCANNED_AT_FIELD_NUMBER)) {
            return null;
        }
        int end = fields.getEnd(ScanRecord.SCANNED_AT_FIELD_NUMBER);
        position = fields.getStart(ScanRecord.SCANNED_AT_FIELD_NUMBER);
        long epochSecond = readNonZero(Time.EPOCH_SECOND_FIELD_NUMBER);
        long nano = readNonZero(Time.NANO_FIELD_NUMBER);
        boolean isValid = position == end && epochSecond <= Instant.MAX.getEpochSecond() && nano < 1_000_000_000;
        return isValid ? Instant.ofEpochSecond(epochSecond, nano) : null;
    }

    /** Reads a field without presence, which the encoder omits if it is 0. */
    private long readNonZero(int fieldNumber) {
        if (!skipTag(fieldNumber, WireFormat.WIRETYPE_VARINT)) {
            return 0;
        }
        long value = readVarint();
        isCanonical &= value != 0;
        return value;
    }

    private long readNumber(int fieldNumber) {
        if (!skipTag(fieldNumber, WireFormat.WIRETYPE_VARINT)) {
            return ScanFields.ABSENT;
        }
        fields.presenceMask |= 1 << fieldNumber;
        return readVarint();
    }

    /** It is the last field. */
    private void readCostFactor() {
        if (size - position == 1 + Double.BYTES
                && skipTag(ScanRecord.COST_FACTOR_FIELD_NUMBER, WireFormat.WIRETYPE_FIXED64)) {
            fields.presenceMask |= 1 << ScanRecord.COST_FACTOR_FIELD_NUMBER;
            fields.costFactor =
                    ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getDouble(position);
            position = size;
        }
    }

    /** Every field number is below 16, so its tag is one byte. */
    private boolean skipTag(int fieldNumber, int wireType) {
        boolean isPresent = position < size && bytes[position] == (fieldNumber << 3 | wireType);
        position += isPresent ? 1 : 0;
        return isPresent;
    }

    /** Reads the shortest encoding of a value that is not negative. Negative values are left to the protobuf parser. */
    private long readVarint() {
        return position < size && bytes[position] >= 0 ? bytes[position++] : readLongVarint();
    }

    private long readLongVarint() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE - 1 && position < size; shift += 7) {
            byte next = bytes[position++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                isCanonical &= next != 0;
                return value;
            }
        }
        isCanonical = false;
        return 0;
    }
}
