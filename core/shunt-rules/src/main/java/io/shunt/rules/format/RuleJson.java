package io.shunt.rules.format;

import static java.util.Objects.requireNonNull;

import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.RuleSet;
import io.shunt.api.ShuntException;
import io.shunt.json.JsonInput;
import io.shunt.json.JsonOutput;
import io.shunt.rules.RuleField;
import io.shunt.rules.RuleValidator;
import java.util.List;
import tools.jackson.core.JsonGenerator;

/** The JSON form of rules and conditions. Reading checks names and types; {@link RuleValidator} checks the values. */
public final class RuleJson {
    private RuleJson() {}

    public static Rule readRule(JsonInput input) {
        RuleBuilder builder = readFields(input, /* conditionsOnly= */ false);
        try {
            return builder.build();
        } catch (ShuntException e) {
            throw input.createError(e.getMessage());
        }
    }

    public static Conditions readConditions(JsonInput input) {
        return readFields(input, /* conditionsOnly= */ true).buildConditions();
    }

    /** Writes the rule without its absent fields, and each list as an array. */
    public static void writeRule(JsonGenerator generator, Rule rule) {
        generator.writeStartObject();
        for (RuleField field : RuleField.ALL) {
            List<String> values = field.getValues(rule);
            if (values.isEmpty()) {
                continue;
            }
            generator.writeName(field.toString());
            switch (field.getType()) {
                case TEXT -> generator.writeString(values.getFirst());
                case INTEGER -> generator.writeNumber(values.getFirst());
                case LIST -> generator.writeArray(values.toArray(String[]::new), 0, values.size());
            }
        }
        generator.writeEndObject();
    }

    /** Writes {@code {"version": 8, "digest": "...", "rules": [...]}}. */
    public static void writeRuleSet(JsonGenerator generator, RuleSet ruleSet) {
        generator.writeStartObject();
        generator.writeNumberProperty("version", ruleSet.version());
        generator.writeStringProperty("digest", ruleSet.digest());
        JsonOutput.writeArray(generator, "rules", ruleSet.rules(), RuleJson::writeRule);
        generator.writeEndObject();
    }

    private static RuleBuilder readFields(JsonInput input, boolean conditionsOnly) {
        RuleBuilder builder = new RuleBuilder();
        input.beginObject();
        for (String name = input.nextField(); name != null; name = input.nextField()) {
            if (conditionsOnly && name.equals("parcel")) {
                builder.setParcels(input.isNull() ? List.of() : readItems(input));
                continue;
            }
            RuleField field = RuleField.findByName(name);
            if (field == null || (conditionsOnly && !field.isCondition())) {
                throw input.createUnknownFieldError();
            }
            if (input.isNull()) {
                continue;
            }
            switch (field.getType()) {
                case TEXT -> builder.setText(field, input.readRequiredString());
                case INTEGER -> builder.setInteger(field, requireNonNull(input.readLong()));
                case LIST ->
                    builder.setItems(field, input.isArray() ? readItems(input) : List.of(readSingleItem(field, input)));
            }
        }
        return builder;
    }

    private static String readSingleItem(RuleField field, JsonInput input) {
        String item = input.readRequiredString();
        try {
            // RuleValidator refuses a longer item.
            if (RuleValidator.countCharacters(item) <= RuleValidator.MAX_ITEM_LENGTH) {
                ListCell.checkString(field, item);
            }
        } catch (ShuntException e) {
            throw input.createError(e.getMessage());
        }
        return item;
    }

    private static List<String> readItems(JsonInput input) {
        return input.isArray()
                ? requireNonNull(input.readList(RuleValidator.MAX_ITEM_COUNT, JsonInput::readRequiredString))
                : List.of(input.readRequiredString());
    }
}
