package io.shunt.checker;

import io.shunt.api.Scan;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A scan with its fields in the form that conditions compare: the readings of a text, and the codes of a code field. */
record ParsedScan(
        Scan scan,
        List<Text> shipper,
        List<Text> consignee,
        List<Text> description,
        List<String> hsCodes,
        List<String> unNumbers,
        List<String> origins,
        List<String> destinations) {
    static ParsedScan parse(Scan scan) {
        return new ParsedScan(
                scan,
                parseField(scan.shipper(), PartyName::parseField),
                parseField(scan.consignee(), PartyName::parseField),
                parseField(scan.description(), Text::parseField),
                parseField(scan.hsCode(), NaiveCodes::parseHsCodes),
                parseField(scan.unNumber(), NaiveCodes::parseUnNumbers),
                parseField(scan.origin(), NaiveCodes::parseCountries),
                parseField(scan.destination(), NaiveCodes::parseCountries));
    }

    private static <T> List<T> parseField(@Nullable String field, Function<String, List<T>> parser) {
        return field == null ? List.of() : parser.apply(field);
    }
}
