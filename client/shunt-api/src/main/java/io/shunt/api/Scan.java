package io.shunt.api;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * One reading of a parcel. Two scans are the same row if and only if they are equal.
 *
 * <p>Construction replaces an empty string with null, and throws {@link ShuntException} for an invalid field.
 *
 * @param station the id of the intake node beside the scanner
 * @param costFactor multiplies the stand-in cost of this row, from 1 to 100
 */
public record Scan(
        String station,
        @Nullable String scanner,
        String id,
        Instant scannedAt,
        String parcel,
        @Nullable String shipper,
        @Nullable String consignee,
        @Nullable String origin,
        @Nullable String destination,
        @Nullable String hsCode,
        @Nullable String unNumber,
        @Nullable String description,
        @Nullable Long weightG,
        @Nullable Long valueCents,
        @Nullable Double costFactor) {

    public Scan {
        // ScanParser.isEvidentlyValid accepts encoded scans without this constructor, so it needs each new check too.
        station = requireText("station", station);
        scanner = validateText("scanner", scanner);
        id = requireText("id", id);
        if (scannedAt == null) {
            throw ShuntException.invalidArgument("scanned_at is required");
        }
        parcel = requireText("parcel", parcel);
        shipper = validateText("shipper", shipper);
        consignee = validateText("consignee", consignee);
        origin = validateCountry("origin", origin);
        destination = validateCountry("destination", destination);
        hsCode = validateText("hs_code", hsCode);
        unNumber = validateText("un_number", unNumber);
        description = validateText("description", description);
        validateNotNegative("weight_g", weightG);
        validateNotNegative("value_cents", valueCents);
        if (costFactor != null && !(costFactor >= 1 && costFactor <= 100)) {
            throw ShuntException.invalidArgument("cost_factor=" + costFactor + ", expected 1 to 100");
        }
    }

    /** Starts a scan from its required fields. */
    public static Builder builder(String station, String id, Instant scannedAt, String parcel) {
        return new Builder(station, id, scannedAt, parcel);
    }

    private static String requireText(String field, @Nullable String value) {
        String text = validateText(field, value);
        if (text == null) {
            throw ShuntException.invalidArgument(field + " is required");
        }
        return text;
    }

    private static @Nullable String validateText(String field, @Nullable String value) {
        if (value == null || value.isEmpty()) {
            return null;
        }
        if (value.length() > Limits.MAX_SCAN_FIELD_LENGTH) {
            throw ShuntException.invalidArgument("%s has length=%d, expected at most %d"
                    .formatted(field, value.length(), Limits.MAX_SCAN_FIELD_LENGTH));
        }
        // UTF-8 cannot encode an unpaired surrogate, so two different scans would share a row key.
        for (int index = 0; index < value.length(); index++) {
            if (Character.isSurrogate(value.charAt(index))) {
                if (Character.isBmpCodePoint(value.codePointAt(index))) {
                    throw ShuntException.invalidArgument(field + " has an unpaired surrogate at index=" + index);
                }
                index++;
            }
        }
        return value;
    }

    private static @Nullable String validateCountry(String field, @Nullable String value) {
        String text = validateText(field, value);
        String code = text == null ? "" : CountryCodes.extractCode(text);
        if (!code.isEmpty() && !CountryCodes.isAssigned(code)) {
            throw ShuntException.invalidArgument(
                    field + "=\"" + text + "\" is not an ISO 3166-1 alpha-2 code or a customs territory code");
        }
        return text;
    }

    private static void validateNotNegative(String field, @Nullable Long value) {
        if (value != null && value < 0) {
            throw ShuntException.invalidArgument(field + "=" + value + ", expected at least 0");
        }
    }

    /** Sets the optional fields of a {@link Scan}. */
    public static final class Builder {
        private final String station;
        private final String id;
        private final Instant scannedAt;
        private final String parcel;
        private @Nullable String scanner;
        private @Nullable String shipper;
        private @Nullable String consignee;
        private @Nullable String origin;
        private @Nullable String destination;
        private @Nullable String hsCode;
        private @Nullable String unNumber;
        private @Nullable String description;
        private @Nullable Long weightG;
        private @Nullable Long valueCents;
        private @Nullable Double costFactor;

        private Builder(String station, String id, Instant scannedAt, String parcel) {
            this.station = station;
            this.id = id;
            this.scannedAt = scannedAt;
            this.parcel = parcel;
        }

        public Builder scanner(@Nullable String scanner) {
            this.scanner = scanner;
            return this;
        }

        public Builder shipper(@Nullable String shipper) {
            this.shipper = shipper;
            return this;
        }

        public Builder consignee(@Nullable String consignee) {
            this.consignee = consignee;
            return this;
        }

        public Builder origin(@Nullable String origin) {
            this.origin = origin;
            return this;
        }

        public Builder destination(@Nullable String destination) {
            this.destination = destination;
            return this;
        }

        public Builder hsCode(@Nullable String hsCode) {
            this.hsCode = hsCode;
            return this;
        }

        public Builder unNumber(@Nullable String unNumber) {
            this.unNumber = unNumber;
            return this;
        }

        public Builder description(@Nullable String description) {
            this.description = description;
            return this;
        }

        public Builder weightG(@Nullable Long weightG) {
            this.weightG = weightG;
            return this;
        }

        public Builder valueCents(@Nullable Long valueCents) {
            this.valueCents = valueCents;
            return this;
        }

        public Builder costFactor(@Nullable Double costFactor) {
            this.costFactor = costFactor;
            return this;
        }

        public Scan build() {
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
                    weightG,
                    valueCents,
                    costFactor);
        }
    }
}
