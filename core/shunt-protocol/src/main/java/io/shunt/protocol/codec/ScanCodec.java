package io.shunt.protocol.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.shunt.api.RowKey;
import io.shunt.api.Scan;
import io.shunt.api.ShuntException;
import io.shunt.protocol.wire.ScanRecord;
import io.shunt.protocol.wire.Time;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Instant;

/**
 * The canonical encoding of a scan: a {@link ScanRecord} with its fields in order of number and absent fields omitted.
 * Row keys and stored segments depend on these bytes, so they must never change.
 */
public final class ScanCodec {
    private ScanCodec() {}

    public static ByteString encode(Scan scan) {
        ScanRecord.Builder record = ScanRecord.newBuilder()
                .setStation(scan.station())
                .setScannedAt(encodeTime(scan.scannedAt()))
                .setId(scan.id())
                .setParcel(scan.parcel());
        if (scan.scanner() != null) {
            record.setScanner(scan.scanner());
        }
        if (scan.shipper() != null) {
            record.setShipper(scan.shipper());
        }
        if (scan.consignee() != null) {
            record.setConsignee(scan.consignee());
        }
        if (scan.origin() != null) {
            record.setOrigin(scan.origin());
        }
        if (scan.destination() != null) {
            record.setDestination(scan.destination());
        }
        if (scan.hsCode() != null) {
            record.setHsCode(scan.hsCode());
        }
        if (scan.unNumber() != null) {
            record.setUnNumber(scan.unNumber());
        }
        if (scan.description() != null) {
            record.setDescription(scan.description());
        }
        if (scan.weightG() != null) {
            record.setWeightG(scan.weightG());
        }
        if (scan.valueCents() != null) {
            record.setValueCents(scan.valueCents());
        }
        if (scan.costFactor() != null) {
            record.setCostFactor(scan.costFactor());
        }
        return record.build().toByteString();
    }

    /** {@link ScanParser#decode} for a single scan. */
    public static Scan decode(ByteString payload) {
        return new ScanParser().decode(payload);
    }

    /** {@link ScanParser#locateFields} for a single scan. */
    public static ScanFields locateFields(ByteString payload) {
        return new ScanParser().locateFields(payload);
    }

    /** Returns the station of a payload that {@link #encode} produced, in which it is the first field. */
    public static String decodeStation(ByteString payload) {
        try {
            CodedInputStream input = payload.newCodedInput();
            input.readTag();
            return input.readString();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static Scan decodeRecord(ByteString payload) {
        ScanRecord record;
        try {
            record = ScanRecord.parseFrom(payload);
        } catch (InvalidProtocolBufferException e) {
            throw ShuntException.invalidArgument("malformed scan: " + e.getMessage());
        }
        if (!record.getUnknownFields().isEmpty()) {
            throw ShuntException.invalidArgument("scan has unknown field numbers="
                    + record.getUnknownFields().asMap().keySet());
        }
        if (!record.hasScannedAt()) {
            throw ShuntException.invalidArgument("scanned_at is required");
        }
        return new Scan(
                record.getStation(),
                record.getScanner(),
                record.getId(),
                decodeTime(record.getScannedAt()),
                record.getParcel(),
                record.getShipper(),
                record.getConsignee(),
                record.getOrigin(),
                record.getDestination(),
                record.getHsCode(),
                record.getUnNumber(),
                record.getDescription(),
                record.hasWeightG() ? record.getWeightG() : null,
                record.hasValueCents() ? record.getValueCents() : null,
                record.hasCostFactor() ? record.getCostFactor() : null);
    }

    /** Returns the row key of a payload that {@link #encode} produced. */
    public static RowKey computeKey(ByteString payload) {
        return computeKey(payload.toByteArray(), payload.size());
    }

    static RowKey computeKey(byte[] payload, int length) {
        ByteBuffer hash = ByteBuffer.wrap(Sha256.hash(payload, length));
        return new RowKey(hash.getLong(), hash.getLong());
    }

    public static Time encodeTime(Instant time) {
        return Time.newBuilder()
                .setEpochSecond(time.getEpochSecond())
                .setNano(time.getNano())
                .build();
    }

    public static Instant decodeTime(Time time) {
        try {
            return Instant.ofEpochSecond(time.getEpochSecond(), time.getNano());
        } catch (DateTimeException | ArithmeticException e) {
            throw ShuntException.invalidArgument("epoch_second=" + time.getEpochSecond() + " is out of range");
        }
    }

    /** Returns the index of the first unpaired surrogate, which UTF-8 cannot encode, or -1. */
    public static int findUnpairedSurrogate(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (Character.isSurrogate(text.charAt(index)) && Character.isBmpCodePoint(text.codePointAt(index++))) {
                return index - 1;
            }
        }
        return -1;
    }
}
