package io.shunt.rules;

import io.shunt.api.Rule;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an item that is damaged or holds several, and so would not ban what its author meant. The catalog applies it to
 * every change, whatever its format or client. A stored rule keeps such items, so that it can still be edited and exported.
 */
final class NewItems {
    /** An {@code except_party} must equal a scan's text, which may itself be damaged, and a wrong one clears nothing. */
    private static final List<RuleField> FIELDS = List.of(RuleField.PARTY, RuleField.KEYWORD, RuleField.HS_PREFIX);

    /** In a word that is no URL. */
    private static final Pattern QUESTION_MARK = Pattern.compile("(?<!\\S)(?!\\S*://)[^\\s?]*+\\?");

    /** Other valid sequences also occur in sound text, as in {@code „Groß“}. Matching decodes all of them. */
    private static final Pattern CERTAIN_MISDECODING = Pattern.compile("[ÃÂ][^\\p{ASCII}»”’]|â€|(?:[ÐÑ]\\P{ASCII}){2}");

    private static final Pattern NAME_SEPARATOR = Pattern.compile("(?i)[,，]|\\h(?:and|or|[&+–—-])\\h");

    /** What people and programs write for an empty cell. */
    private static final Pattern PLACEHOLDER = Pattern.compile(
            "(?i)[(<]?(?:n/a|n\\.a\\.|na|nan|null|nil|none|blank|empty|undefined|not applicable|tbd|any|all)[)>]?|\\\\N|0(?:[.,]0+)?");

    private static final String PLACEHOLDER_PROBLEM =
            "looks like a placeholder for no value, and would keep the rule's other conditions from matching; remove it, or ";

    private NewItems() {}

    /** Throws {@link io.shunt.api.ShuntException} for an item of {@code rule} that its {@code storedRule} lacks. */
    static void validate(Rule rule, @Nullable Rule storedRule) {
        List<String> unNumbers = rule.conditions().unNumber();
        if (isPlaceholder(rule, RuleField.UN_NUMBER)
                && (storedRule == null || !storedRule.conditions().unNumber().equals(unNumbers))) {
            throw RuleField.UN_NUMBER.createError(
                    unNumbers.getFirst(), PLACEHOLDER_PROBLEM + "write UN0000 if it is meant");
        }
        for (RuleField field : FIELDS) {
            Set<String> storedItems = storedRule == null
                    ? Set.of()
                    : Set.copyOf(field.getValues(storedRule).stream()
                            .map(RuleField::strip)
                            .toList());
            for (String item : field.getValues(rule)) {
                String problem = storedItems.contains(RuleField.strip(item))
                        ? null
                        : isPlaceholder(rule, field)
                                ? PLACEHOLDER_PROBLEM + "append a period if it is meant"
                                : findProblem(field, item);
                if (problem != null) {
                    throw field.createError(item, problem);
                }
            }
        }
    }

    /** Returns whether the field's only item is a placeholder, and the rule has another condition. */
    private static boolean isPlaceholder(Rule rule, RuleField field) {
        List<String> items = field.getValues(rule);
        return items.size() == 1
                && PLACEHOLDER.matcher(RuleField.strip(items.getFirst())).matches()
                && RuleField.ALL.stream()
                        .anyMatch(other -> other != field
                                && other != RuleField.MATCH
                                && other.isCondition()
                                && !other.getValues(rule).isEmpty());
    }

    private static @Nullable String findProblem(RuleField field, String item) {
        if (field == RuleField.HS_PREFIX) {
            return !item.chars().allMatch(Terms::isDigit) && HsPrefixes.isListOfCodes(item)
                    ? "is no code of HS 2022, but may be several; make each an item, or write one code with digits only"
                    : null;
        }
        if (!Phrases.hasToken(item)) {
            return "has no letter or digit";
        }
        String damage = findDamage(item);
        return damage == null && field == RuleField.PARTY ? findSecondName(item) : damage;
    }

    private static @Nullable String findDamage(String item) {
        if (item.indexOf('\uFFFD') >= 0) {
            return "has U+FFFD, which replaces a character that an encoding lost; type that character again";
        }
        if (item.indexOf('?') >= 0 && QUESTION_MARK.matcher(item).find()) {
            return "has a \"?\", which may replace a character that an encoding lost; type that character again and save as UTF-8, or remove the \"?\"";
        }
        String repaired = CodePage.WINDOWS_1252.repairText(item);
        return !repaired.equals(item) && CERTAIN_MISDECODING.matcher(item).find()
                ? "is UTF-8 that was decoded as Windows-1252; open the file as UTF-8, or write "
                        + RuleField.quote(repaired)
                : null;
    }

    private static @Nullable String findSecondName(String item) {
        for (Matcher marker = DerivedNames.ALIAS_MARKER.matcher(item);
                DerivedNames.mayHaveAliasMarker(item) && marker.find(); ) {
            if (ItemParts.isName(item.substring(0, marker.start())) && ItemParts.isName(item.substring(marker.end()))) {
                return "may be two names around %s; make each an item, or put a hyphen before that word if it belongs to the name"
                        .formatted(RuleField.quote(marker.group().substring(1).strip()));
            }
        }
        for (Matcher separator = NAME_SEPARATOR.matcher(item); separator.find(); ) {
            String first = item.substring(0, separator.start());
            String second = item.substring(separator.end());
            if (areCompanies(first, second)) {
                return "may be the two companies %s and %s; make each an item, or join them with a hyphen and no space if they are one name"
                        .formatted(RuleField.quote(first.strip()), RuleField.quote(second.strip()));
            }
        }
        return null;
    }

    /** A legal form must be next to the separator, because {@code OOO Smith and Sons Ltd} is one company. */
    private static boolean areCompanies(String first, String second) {
        return (hasTrailingForm(first)
                        ? hasTrailingForm(second) && !hasLeadingForm(second)
                        : hasLeadingForm(first) && hasLeadingForm(second))
                && ItemParts.isName(first)
                && ItemParts.isName(second)
                && !LegalForms.hasOnlyForms(second);
    }

    private static boolean hasTrailingForm(String text) {
        return LegalForms.COMMON.findEnds(ItemParts.getPlainReading(text)).cardinality() > 1;
    }

    private static boolean hasLeadingForm(String text) {
        NormalizedText name = ItemParts.getPlainReading(text);
        return LegalForms.COMMON.findStarts(name, name.length()).cardinality() > 1;
    }
}
