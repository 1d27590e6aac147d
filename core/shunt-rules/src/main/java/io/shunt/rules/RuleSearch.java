package io.shunt.rules;

import io.shunt.api.Conditions;
import io.shunt.api.Limits;
import io.shunt.api.Rule;
import io.shunt.api.Scan;
import io.shunt.api.ShuntException;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.codec.ScanFields;
import io.shunt.protocol.codec.ScanParser;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/**
 * Selects the rules that concern a text: those that mention it, and those with an item that would match it in a scan. Both
 * use the engine's own matching, so a search cannot miss a rule for a spelling that screening ignores. Not thread-safe.
 */
public final class RuleSearch implements Predicate<Rule> {
    private final ScanParser parser = new ScanParser();
    private final String lowerCaseText;
    private final ScanFields scanWithText;
    private final Predicate<ScanFields> textAsName;

    public RuleSearch(String text) {
        lowerCaseText = text.strip().toLowerCase(Locale.ROOT);
        Scan scan = createScanBuilder()
                .shipper(text)
                .description(text)
                .hsCode(text)
                .unNumber(text)
                .build();
        scanWithText = new ScanParser().locateFields(ScanCodec.encode(scan));
        textAsName = compileName(text);
    }

    @Override
    public boolean test(Rule rule) {
        Conditions conditions = rule.conditions();
        return RuleField.ALL.stream()
                        .flatMap(field -> field.getValues(rule).stream())
                        .anyMatch(this::mentionsText)
                || matchesText(
                        conditions.party(),
                        (builder, items) -> builder.party(items).match(conditions.match()))
                || matchesText(conditions.keyword(), Conditions.Builder::keyword)
                || matchesText(conditions.hsPrefix(), Conditions.Builder::hsPrefix)
                || matchesText(conditions.unNumber(), Conditions.Builder::unNumber);
    }

    private boolean mentionsText(String value) {
        // Only a note can be longer than a scan's field.
        String start = value.length() <= Limits.MAX_SCAN_FIELD_LENGTH
                ? value
                : value.substring(0, value.offsetByCodePoints(Limits.MAX_SCAN_FIELD_LENGTH, -1));
        return value.toLowerCase(Locale.ROOT).contains(lowerCaseText)
                || textAsName.test(parser.locateFields(
                        ScanCodec.encode(createScanBuilder().shipper(start).build())));
    }

    private boolean matchesText(
            List<String> items, BiFunction<Conditions.Builder, String[], Conditions.Builder> setter) {
        return !items.isEmpty()
                && ScanFilter.compile(setter.apply(Conditions.builder(), items.toArray(String[]::new))
                                .build())
                        .test(scanWithText);
    }

    private static Predicate<ScanFields> compileName(String text) {
        try {
            return ScanFilter.compile(Conditions.builder().party(text).build());
        } catch (ShuntException _) {
            // A text without a letter or digit can still be a substring.
            return _ -> false;
        }
    }

    private static Scan.Builder createScanBuilder() {
        return Scan.builder("search", "0", Instant.EPOCH, "search");
    }
}
