package io.shunt.checker;

import static java.util.Objects.requireNonNull;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.UnicodeSet;
import io.shunt.api.Conditions;
import io.shunt.api.Scan;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The conditions of one rule or filter, tested one after another as docs/matching-specification.md states them. */
record NaiveConditions(
        Conditions source,
        List<PartyPattern> parties,
        List<String> exemptNames,
        List<Keyword> keywords,
        List<String> hsPrefixes,
        List<String> unNumbers) {

    private static final UnicodeSet PUNCTUATION = new UnicodeSet("[:P:]").freeze();

    record Keyword(Text text, boolean isWholeField) {
        boolean occursIn(Text field) {
            return field.contains(text) && (!isWholeField || field.getLength() == text.getLength());
        }
    }

    static NaiveConditions parse(Conditions conditions, int matchingVersion) {
        return new NaiveConditions(
                conditions,
                conditions.party().stream()
                        .flatMap(item -> ItemSpellings.parseParty(item, conditions.match(), matchingVersion))
                        .toList(),
                conditions.exceptParty().stream()
                        .map(NaiveConditions::foldExemptName)
                        .toList(),
                conditions.keyword().stream()
                        .flatMap(item -> Stream.concat(
                                Stream.concat(
                                                ItemSpellings.parseKeyword(item, matchingVersion),
                                                ItemSpellings.parseLossySpellings(item, 3, matchingVersion))
                                        .map(text -> new Keyword(text, /* isWholeField= */ false)),
                                Stream.concat(
                                                ItemSpellings.parseListedKeywords(item, matchingVersion),
                                                ItemSpellings.parseLossySpellings(item, 2, matchingVersion))
                                        .map(text -> new Keyword(text, /* isWholeField= */ true))))
                        .toList(),
                conditions.hsPrefix().stream().map(NaiveCodes::keepDigits).toList(),
                conditions.unNumber().stream()
                        .flatMap(item -> NaiveCodes.parseUnNumbers(item, matchingVersion).stream())
                        .toList());
    }

    boolean matches(ParsedScan parsed, Map<String, Integer> scores) {
        Scan scan = parsed.scan();
        return isWithin(scan.weightG(), source.minWeightG(), source.maxWeightG())
                && isWithin(scan.valueCents(), source.minValueCents(), source.maxValueCents())
                && holds(source.origin(), code -> parsed.origins().contains(code.toUpperCase(Locale.ROOT)))
                && holds(source.destination(), code -> parsed.destinations().contains(code.toUpperCase(Locale.ROOT)))
                && holds(hsPrefixes, prefix -> parsed.hsCodes().stream().anyMatch(code -> code.startsWith(prefix)))
                && holds(unNumbers, number -> parsed.unNumbers().contains(number))
                && holds(source.parcel(), scan.parcel()::equals)
                && holds(source.missing(), field -> isMissing(parsed, field))
                && holds(keywords, keyword -> hasKeyword(parsed, keyword))
                && holds(parties, name -> hasParty(parsed.shipper(), name) || hasParty(parsed.consignee(), name))
                && reachesMinScore(scores);
    }

    private static boolean hasKeyword(ParsedScan parsed, Keyword keyword) {
        return parsed.description().stream().anyMatch(keyword::occursIn)
                || parsed.descriptionLattices().stream().anyMatch(lattice -> lattice.hasKeyword(keyword.text()));
    }

    private boolean hasParty(ParsedParty field, PartyPattern name) {
        return field.text() != null && name.matches(field) && !exemptNames.contains(foldExemptName(field.text()));
    }

    private static String foldExemptName(String name) {
        return Normalizer2.getNFCInstance()
                .normalize(name)
                .codePoints()
                .filter(codePoint -> !Reading.WHITESPACE.contains(codePoint) && !PUNCTUATION.contains(codePoint))
                .mapToObj(codePoint -> Character.toString(UCharacter.foldCase(codePoint, UCharacter.FOLD_CASE_DEFAULT)))
                .collect(Collectors.joining());
    }

    private boolean reachesMinScore(Map<String, Integer> scores) {
        if (source.minScore() == null) {
            return true;
        }
        Integer score = scores.get(Objects.requireNonNullElse(source.scorer(), Conditions.DEFAULT_SCORER));
        return score != null && score >= source.minScore();
    }

    private static <T> boolean holds(List<T> items, Predicate<T> isMatch) {
        for (int index = 0; index < items.size(); index++) {
            if (isMatch.test(items.get(index))) {
                return true;
            }
        }
        return items.isEmpty();
    }

    private static boolean isWithin(@Nullable Long value, @Nullable Long min, @Nullable Long max) {
        return (min == null || (value != null && value >= min)) && (max == null || (value != null && value <= max));
    }

    private static boolean isBlank(@Nullable String text) {
        return text == null
                || text.codePoints()
                        .allMatch(codePoint ->
                                Reading.WHITESPACE.contains(codePoint) || Reading.INVISIBLE.contains(codePoint));
    }

    private static boolean isMissing(ParsedScan parsed, String field) {
        Scan scan = parsed.scan();
        return switch (field.toLowerCase(Locale.ROOT)) {
            case "scanner" -> isBlank(scan.scanner());
            case "shipper" -> isBlank(scan.shipper());
            case "consignee" -> isBlank(scan.consignee());
            case "origin" -> parsed.origins().isEmpty();
            case "destination" -> parsed.destinations().isEmpty();
            case "hs_code" -> parsed.hsCodes().isEmpty();
            case "un_number" ->
                parsed.unNumbers().isEmpty()
                        || (parsed.version() >= 6
                                && NaiveCodes.hasOnlyDetails(requireNonNull(scan.unNumber()), parsed.version()));
            case "description" -> isBlank(scan.description());
            case "weight_g" -> scan.weightG() == null;
            case "value_cents" -> scan.valueCents() == null;
            case "cost_factor" -> scan.costFactor() == null;
            default -> throw new IllegalArgumentException("missing=" + field + " is not an optional scan field");
        };
    }
}
