package io.shunt.checker;

import io.shunt.api.Scan;
import java.util.List;

/** A scan with its fields in the form that conditions compare: the readings of a text, and the codes of a code field. */
record ParsedScan(
        Scan scan,
        ParsedParty shipper,
        ParsedParty consignee,
        List<Text> description,
        List<NaiveLattice> descriptionLattices,
        List<String> hsCodes,
        List<String> unNumbers,
        List<String> origins,
        List<String> destinations) {
    private static final CachingParser<Text> DESCRIPTIONS = new CachingParser<>(Text::parseField);
    private static final CachingParser<NaiveLattice> LATTICES = new CachingParser<>(NaiveLattice::parseDescription);
    private static final CachingParser<String> HS_CODES = new CachingParser<>(NaiveCodes::parseHsCodes);
    private static final CachingParser<String> UN_NUMBERS = new CachingParser<>(NaiveCodes::parseUnNumbers);
    private static final CachingParser<String> COUNTRIES = new CachingParser<>(NaiveCodes::parseCountries);

    static ParsedScan parse(Scan scan) {
        return new ParsedScan(
                scan,
                ParsedParty.parse(scan.shipper()),
                ParsedParty.parse(scan.consignee()),
                DESCRIPTIONS.parseField(scan.description()),
                LATTICES.parseField(scan.description()),
                HS_CODES.parseField(scan.hsCode()),
                UN_NUMBERS.parseField(scan.unNumber()),
                COUNTRIES.parseField(scan.origin()),
                COUNTRIES.parseField(scan.destination()));
    }
}
