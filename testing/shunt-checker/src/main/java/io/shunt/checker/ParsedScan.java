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
        List<String> destinations,
        int version) {
    private static final VersionedParser<Text> DESCRIPTIONS = new VersionedParser<>(Text::parseField);
    private static final VersionedParser<NaiveLattice> LATTICES = new VersionedParser<>(NaiveLattice::parseDescription);
    private static final VersionedParser<String> HS_CODES = new VersionedParser<>(NaiveCodes::parseHsCodes);
    private static final VersionedParser<String> UN_NUMBERS = new VersionedParser<>(NaiveCodes::parseUnNumbers);
    private static final CachingParser<String> COUNTRIES = new CachingParser<>(NaiveCodes::parseCountries);

    static ParsedScan parse(Scan scan, int version) {
        return new ParsedScan(
                scan,
                ParsedParty.parse(scan.shipper(), version),
                ParsedParty.parse(scan.consignee(), version),
                DESCRIPTIONS.parseField(scan.description(), version),
                LATTICES.parseField(scan.description(), version),
                HS_CODES.parseField(scan.hsCode(), version),
                UN_NUMBERS.parseField(scan.unNumber(), version),
                COUNTRIES.parseField(scan.origin()),
                COUNTRIES.parseField(scan.destination()),
                version);
    }
}
