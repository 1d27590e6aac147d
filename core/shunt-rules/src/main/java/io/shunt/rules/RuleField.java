package io.shunt.rules;

import io.shunt.api.Conditions;
import io.shunt.api.NameMatch;
import io.shunt.api.Rule;
import io.shunt.api.RuleMode;
import io.shunt.api.ShuntException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The fields of a rule, in the order in which files list them. */
public enum RuleField {
    ID(Type.TEXT),
    ACTION(Type.TEXT),
    MODE(Type.TEXT),
    PARTY(Type.LIST),
    MATCH(Type.TEXT),
    EXCEPT_PARTY(Type.LIST),
    KEYWORD(Type.LIST),
    HS_PREFIX(Type.LIST),
    ORIGIN(Type.LIST),
    DESTINATION(Type.LIST),
    UN_NUMBER(Type.LIST),
    MIN_WEIGHT_G(Type.INTEGER),
    MAX_WEIGHT_G(Type.INTEGER),
    MIN_VALUE_CENTS(Type.INTEGER),
    MAX_VALUE_CENTS(Type.INTEGER),
    SCORER(Type.TEXT),
    MIN_SCORE(Type.INTEGER),
    MISSING(Type.LIST),
    NOTE(Type.TEXT),
    SOURCE(Type.TEXT);

    /** The type of a field's value. */
    public enum Type {
        TEXT,
        LIST,
        INTEGER
    }

    public static final List<RuleField> ALL = List.of(values());

    private static final int MAX_QUOTED_LENGTH = 80;
    private static final Map<String, RuleField> BY_NAME =
            Arrays.stream(values()).collect(Collectors.toMap(RuleField::toString, Function.identity()));

    private final Type type;
    private final String externalName = name().toLowerCase(Locale.ROOT);

    RuleField(Type type) {
        this.type = type;
    }

    /** Returns the field that JSON calls {@code name}, or null. */
    public static @Nullable RuleField findByName(String name) {
        return BY_NAME.get(name);
    }

    public Type getType() {
        return type;
    }

    public boolean isCondition() {
        return this != ID && this != ACTION && this != MODE && this != NOTE && this != SOURCE;
    }

    /** Returns the list's items, the text of a single value, or nothing if the field is absent or has its default. */
    public List<String> getValues(Rule rule) {
        Conditions conditions = rule.conditions();
        return switch (this) {
            case ID -> List.of(rule.id());
            case ACTION -> List.of(formatConstant(rule.action()));
            case MODE -> rule.mode() == RuleMode.ENFORCE ? List.of() : List.of(formatConstant(rule.mode()));
            case MATCH ->
                conditions.match() == NameMatch.TOKENS ? List.of() : List.of(formatConstant(conditions.match()));
            case PARTY -> conditions.party();
            case EXCEPT_PARTY -> conditions.exceptParty();
            case KEYWORD -> conditions.keyword();
            case HS_PREFIX -> conditions.hsPrefix();
            case ORIGIN -> conditions.origin();
            case DESTINATION -> conditions.destination();
            case UN_NUMBER -> conditions.unNumber();
            case MIN_WEIGHT_G -> toValues(conditions.minWeightG());
            case MAX_WEIGHT_G -> toValues(conditions.maxWeightG());
            case MIN_VALUE_CENTS -> toValues(conditions.minValueCents());
            case MAX_VALUE_CENTS -> toValues(conditions.maxValueCents());
            case SCORER -> toValues(conditions.scorer());
            case MIN_SCORE -> toValues(conditions.minScore());
            case MISSING -> conditions.missing();
            case NOTE -> rule.note().isEmpty() ? List.of() : List.of(rule.note());
            case SOURCE -> rule.source().isEmpty() ? List.of() : List.of(rule.source());
        };
    }

    /** Returns the one of {@code constants} that {@code text} names in any letter case, or throws {@link ShuntException}. */
    public <E extends Enum<E>> E parseConstant(String text, E[] constants) {
        for (E constant : constants) {
            if (constant.name().equalsIgnoreCase(text)) {
                return constant;
            }
        }
        throw createError(
                text,
                Arrays.stream(constants)
                        .map(constant -> quote(formatConstant(constant)))
                        .collect(Collectors.joining(" or ", "is invalid, expected ", "")));
    }

    static String formatConstant(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    /** Returns an {@code INVALID_ARGUMENT} error that names this field and {@code value}. */
    public ShuntException createError(Object value, String problem) {
        return ShuntException.invalidArgument(
                this + "=" + (value instanceof String text ? quote(text) : value) + " " + problem);
    }

    /** Quotes a user's text for an error message, abbreviated and without control characters. */
    public static String quote(String text) {
        StringBuilder quoted = new StringBuilder("\"");
        text.codePoints().limit(MAX_QUOTED_LENGTH).forEach(codePoint -> {
            int type = Character.getType(codePoint);
            if (type == Character.CONTROL || type == Character.SURROGATE) {
                quoted.append("\\u%04x".formatted(codePoint));
            } else {
                quoted.appendCodePoint(codePoint);
            }
        });
        return quoted + (text.codePointCount(0, text.length()) > MAX_QUOTED_LENGTH ? "...\"" : "\"");
    }

    /** Removes leading and trailing whitespace, including the no-break spaces that {@link String#strip} keeps. */
    public static String strip(String text) {
        int start = 0;
        int end = text.length();
        while (start < end && CharacterFolding.isWhitespace(text.charAt(start))) {
            start++;
        }
        while (start < end && CharacterFolding.isWhitespace(text.charAt(end - 1))) {
            end--;
        }
        return text.substring(start, end);
    }

    private static List<String> toValues(@Nullable Object value) {
        return value == null ? List.of() : List.of(value.toString());
    }

    /** Returns the name in JSON and CSV. */
    @Override
    public String toString() {
        return externalName;
    }
}
