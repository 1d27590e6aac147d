package io.shunt.rules;

import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.ShuntException;
import io.shunt.protocol.codec.ScanCodec;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks rules. {@link RuleIndex} accepts exactly the rules that pass. */
public final class RuleValidator {
    public static final int MAX_ID_LENGTH = 256;
    public static final int MAX_NOTE_LENGTH = 4_096;
    public static final int MAX_ITEM_LENGTH = 512;
    public static final int MAX_ITEM_COUNT = 10_000;

    private static final Pattern SOURCE_NAME = Pattern.compile("[\\p{L}\\p{N}][\\p{L}\\p{M}\\p{N}._-]{0,63}");

    private static final Pattern NA_OR_ID = Pattern.compile("(?i)NA|ID");

    private static final String LONG_TEXT_FEATURE = "a text whose UTF-16 code units exceed its limit";

    private RuleValidator() {}

    /** Throws {@link ShuntException} unless {@code source} is a valid name of a source. */
    public static void validateSource(String source) {
        if (!SOURCE_NAME.matcher(source).matches()) {
            throw RuleField.SOURCE.createError(
                    source, "is invalid, expected a letter or digit, then up to 63 letters, digits, '.', '_' or '-'");
        }
    }

    /** Throws {@link ShuntException} with the rule's id, the field and its value if {@code rule} is invalid. */
    public static void validate(Rule rule, List<String> scorerNames) {
        compile(rule, scorerNames);
    }

    /** Throws {@link ShuntException} if an item is damaged or ambiguous, unless {@code storedRule} already has it. */
    public static void validateNewItems(Rule rule, @Nullable Rule storedRule) {
        try {
            NewItems.validate(rule, storedRule);
        } catch (ShuntException e) {
            throw addRuleId(rule, e);
        }
    }

    /** Names what release 0.5.0 cannot compile in the valid {@code rule}, or returns null. */
    public static @Nullable String findGatedFeature(Rule rule) {
        return rule.id().length() > MAX_ID_LENGTH || rule.note().length() > MAX_NOTE_LENGTH
                ? LONG_TEXT_FEATURE
                : findGatedFeature(rule.conditions());
    }

    /** Like {@link #findGatedFeature(Rule)}, for a {@code where}. */
    public static @Nullable String findGatedFeature(Conditions conditions) {
        if (conditions.unNumber().stream()
                .anyMatch(item -> NA_OR_ID.matcher(item).find())) {
            return "a un_number with NA or ID";
        }
        boolean hasLongItem = Stream.of(
                        conditions.party(),
                        conditions.exceptParty(),
                        conditions.keyword(),
                        conditions.hsPrefix(),
                        conditions.origin(),
                        conditions.destination(),
                        conditions.unNumber(),
                        conditions.missing())
                .flatMap(List::stream)
                .anyMatch(item -> item.length() > MAX_ITEM_LENGTH);
        return hasLongItem ? LONG_TEXT_FEATURE : null;
    }

    /** The limits of a rule count code points. */
    public static int countCharacters(String text) {
        return text.codePointCount(0, text.length());
    }

    static CompiledConditions compile(Rule rule, List<String> scorerNames) {
        validateId(rule.id());
        try {
            if (rule.action() == null) {
                throw ShuntException.invalidArgument("action is required");
            }
            if (!rule.conditions().parcel().isEmpty()) {
                throw ShuntException.invalidArgument("parcel is allowed only in a sweep's where");
            }
            validateText(RuleField.NOTE, rule.note(), MAX_NOTE_LENGTH);
            if (!rule.source().isEmpty()) {
                validateSource(rule.source());
            }
            CompiledConditions conditions = new CompiledConditions(rule.conditions(), scorerNames);
            if (conditions.isEmpty()) {
                throw ShuntException.invalidArgument("at least one condition is required");
            }
            return conditions;
        } catch (ShuntException e) {
            throw addRuleId(rule, e);
        }
    }

    private static ShuntException addRuleId(Rule rule, ShuntException error) {
        return new ShuntException(error.getCode(), "rule " + RuleField.quote(rule.id()) + ": " + error.getMessage());
    }

    private static void validateId(String id) {
        if (id.isEmpty()) {
            throw ShuntException.invalidArgument("id is required");
        }
        validateText(RuleField.ID, id, MAX_ID_LENGTH);
        if (!RuleField.strip(id).equals(id)) {
            throw RuleField.ID.createError(id, "starts or ends with whitespace");
        }
        for (int index = 0; index < id.length(); index++) {
            if (Character.isISOControl(id.charAt(index))) {
                throw RuleField.ID.createError(id, "has a control character at index=" + index);
            }
        }
    }

    static void validateText(RuleField field, String text, int maxLength) {
        if (countCharacters(text) > maxLength) {
            throw field.createError(
                    text, "has length=%d, expected at most %d".formatted(countCharacters(text), maxLength));
        }
        // UTF-8 cannot encode an unpaired surrogate, so the stored rule would differ from this one.
        int index = ScanCodec.findUnpairedSurrogate(text);
        if (index >= 0) {
            throw field.createError(text, "has an unpaired surrogate at index=" + index);
        }
    }
}
