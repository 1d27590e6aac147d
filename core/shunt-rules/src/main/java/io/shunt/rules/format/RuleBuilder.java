package io.shunt.rules.format;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.NameMatch;
import io.shunt.api.Rule;
import io.shunt.api.RuleMode;
import io.shunt.api.ShuntException;
import io.shunt.rules.RuleField;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the fields of one rule from any format. Each setter takes the fields of one {@link RuleField.Type}. */
public final class RuleBuilder {
    private final Conditions.Builder conditions = Conditions.builder();
    private String id = "";
    private String note = "";
    private String source = "";
    private @Nullable String action;
    private String mode = RuleMode.ENFORCE.name();
    private String match = NameMatch.TOKENS.name();

    public void setText(RuleField field, String text) {
        switch (field) {
            case ID -> id = text;
            case ACTION -> action = text;
            case MODE -> mode = text;
            case MATCH -> match = text;
            case NOTE -> note = text;
            case SOURCE -> source = text;
            case SCORER -> conditions.scorer(text);
            default -> throw new IllegalArgumentException("field=" + field + " is not text");
        }
    }

    public void setItems(RuleField field, List<String> itemList) {
        String[] items = itemList.toArray(String[]::new);
        switch (field) {
            case PARTY -> conditions.party(items);
            case EXCEPT_PARTY -> conditions.exceptParty(items);
            case KEYWORD -> conditions.keyword(items);
            case HS_PREFIX -> conditions.hsPrefix(items);
            case ORIGIN -> conditions.origin(items);
            case DESTINATION -> conditions.destination(items);
            case UN_NUMBER -> conditions.unNumber(items);
            case MISSING -> conditions.missing(items);
            default -> throw new IllegalArgumentException("field=" + field + " is not a list");
        }
    }

    public void setInteger(RuleField field, long value) {
        switch (field) {
            case MIN_WEIGHT_G -> conditions.minWeightG(value);
            case MAX_WEIGHT_G -> conditions.maxWeightG(value);
            case MIN_VALUE_CENTS -> conditions.minValueCents(value);
            case MAX_VALUE_CENTS -> conditions.maxValueCents(value);
            case MIN_SCORE -> {
                if (value != (int) value) {
                    throw field.createError(value, "is out of range, expected a 32-bit integer");
                }
                conditions.minScore((int) value);
            }
            default -> throw new IllegalArgumentException("field=" + field + " is not an integer");
        }
    }

    void setParcels(List<String> parcels) {
        conditions.parcel(parcels.toArray(String[]::new));
    }

    Conditions buildConditions() {
        return conditions
                .match(RuleField.MATCH.parseConstant(match, NameMatch.values()))
                .build();
    }

    public Rule build() {
        if (id.isEmpty()) {
            throw ShuntException.invalidArgument("id is required");
        }
        if (action == null) {
            throw ShuntException.invalidArgument("rule " + RuleField.quote(id) + ": action is required");
        }
        return new Rule(
                id,
                RuleField.ACTION.parseConstant(action, Action.values()),
                note,
                buildConditions(),
                source,
                RuleField.MODE.parseConstant(mode, RuleMode.values()));
    }
}
